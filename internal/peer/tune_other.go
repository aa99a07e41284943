//go:build !linux

package peer

// tune does nothing: only Linux lets a program choose its congestion control.
func tune(uintptr, string) {}

func setCongestion(uintptr, string) {}

func congestionOf(uintptr) string { return "" }

func pathOf(uintptr) path { return path{} }
