//go:build !amd64 && !arm64

package state

func prefetch(*uintptr, int) {}

func loadEach(*uintptr, int) {}
