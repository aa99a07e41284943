//go:build !linux

package peer

// tune does nothing: only Linux lets a program choose its congestion control.
func tune(uintptr, string, int) {}

func setCongestion(uintptr, string) {}
