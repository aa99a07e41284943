//go:build !linux

package peer

import (
	"net"
	"time"
)

// tune does nothing: only Linux lets a program choose its congestion control.
func tune(uintptr, string, int) {}

func unpace(uintptr) {}

func setCongestion(uintptr, string) {}

func roundTrips(uintptr) (least, present time.Duration) { return 0, 0 }

func makeRoom(net.Conn) {}

func limit(net.Conn, int) {}
