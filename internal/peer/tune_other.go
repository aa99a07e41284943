//go:build !linux

package peer

import "net"

// tune does nothing: only Linux lets a program choose its congestion control.
func tune(uintptr, string, int) {}

func unpace(uintptr) {}

func setCongestion(uintptr, string) {}

func congestionOf(uintptr) string { return "" }

func pathOf(uintptr) path { return path{} }

func limit(net.Conn, int) {}
