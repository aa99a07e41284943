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
	name := bulkCongestion
	if g.live = live; live {
		name = liveCongestion
	}
	_ = g.raw.Control(func(fd uintptr) { setCongestion(fd, name) })
}
