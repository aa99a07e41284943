//go:build amd64 || arm64

package prefetch

// prefetch gives one or more addresses to the processor's instruction, which Go offers only to its own runtime.
//
//go:noescape
func prefetch(addresses *uintptr, count int)

// loadEach reads a byte at each of one or more addresses.
//
//go:noescape
func loadEach(addresses *uintptr, count int)
