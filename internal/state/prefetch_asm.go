//go:build amd64 || arm64

package state

import "unsafe"

// fetchLine is the processor's prefetch instruction, which Go offers only to its own runtime.
//
//go:noescape
func fetchLine(p unsafe.Pointer)

// fetchLines is fetchLine for all the lines that hold some bytes, of which there is at least one.
//
//go:noescape
func fetchLines(p unsafe.Pointer, size int)
