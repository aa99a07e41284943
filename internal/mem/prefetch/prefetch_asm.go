//go:build amd64 || arm64

package prefetch

// prefetch gives one or more addresses to the processor's instruction, which Go offers only to its own runtime.
//
//go:noescape
func prefetch(addresses *uintptr, count int)
