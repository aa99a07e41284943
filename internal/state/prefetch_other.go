//go:build !amd64 && !arm64

package state

import "unsafe"

func fetchLine(unsafe.Pointer) {}

func fetchLines(unsafe.Pointer, int) {}
