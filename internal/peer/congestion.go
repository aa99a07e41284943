package peer

import (
	"net"
	"syscall"
	"time"
)

// Any other congestion control goes by the kernel's name for it.
const (
	// AutoCongestion, the default, uses each of two where it is the better.
	AutoCongestion = "auto"
	// SystemCongestion leaves the choice to the system.
	SystemCongestion = "system"

	// bulkCongestion doesn't take a satellite's random loss for congestion.
	bulkCongestion = "bbr"
	// liveCongestion doesn't stop every ten seconds to measure the round trip, as BBR does.
	// Over a satellite that holds bookings up for most of a second.
	liveCongestion = "cubic"

	bulkBytesMin = 12 << 10 // in one Send
	bulkLasts    = 3 * time.Second
)

// A gearbox changes one socket's congestion control to suit what is being sent. Sockets
// start out set for bulk, since most begin by catching up.
type gearbox struct {
	raw    syscall.RawConn // nil if the socket keeps what it has
	live   bool
	bulkAt time.Time
}

func newGearbox(conn net.Conn, congestion string) gearbox {
	g := gearbox{bulkAt: time.Now()}
	if tcp, ok := conn.(*net.TCPConn); ok && congestion == AutoCongestion {
		g.raw, _ = tcp.SyscallConn()
	}
	return g
}

func (g *gearbox) sending(size int, now time.Time) {
	if size >= bulkBytesMin {
		g.bulkAt = now
	}
	live := now.Sub(g.bulkAt) >= bulkLasts
	if g.raw == nil || live == g.live {
		return
	}
	g.live = live
	_ = g.raw.Control(func(fd uintptr) {
		if !live {
			setCongestion(fd, bulkCongestion) // even in passing, this forgets the old path's slow-start threshold
		}
		if live || pathLengthened(roundTrips(fd)) {
			setCongestion(fd, liveCongestion)
		}
	})
}

// pathLengthened reports whether the least round trip that the kernel remembers, from the
// last five minutes, is far below the present one. BBR would start from the former and keep
// it for ten seconds, with a window of twice the rate times that. CUBIC has no such memory.
func pathLengthened(least, present time.Duration) bool {
	const delayedAck = 50 * time.Millisecond
	return present > 2*least+delayedAck
}
