package peer

import (
	"net"
	"syscall"
	"time"
)

// Any other congestion control goes by the kernel's name for it.
const (
	// AutoCongestion, the default, is BBR without its pauses in live traffic; see starter.
	AutoCongestion = "auto"
	// SystemCongestion leaves the socket as the system makes it, as it is on any but Linux.
	SystemCongestion = "system"

	// bbr doesn't take a satellite's random loss for congestion, and keeps its window through
	// a lull. CUBIC gives that up, and then needs seconds to follow a flood of commits.
	bbr   = "bbr"
	cubic = "cubic"
	reno  = "reno" // which every kernel lets every user choose

	// A socket is backed up if a Send of so much finds as much still unsent.
	bulkBytesMin = 16 << 10
	calmFor      = 2 * time.Second
	// restartEvery leaves room for a heartbeat and a lost packet within BBR's ten seconds.
	restartEvery = 4 * time.Second
)

// A starter restarts BBR on a socket that is not backed up. Ten seconds after a start, BBR stops
// sending to drain its queue and measure the round trip. Over a satellite that holds bookings up
// for most of a second, and such a socket has no queue to drain. A restart keeps the window.
type starter struct {
	raw                   syscall.RawConn // nil if the socket keeps what it has
	backedUpAt, startedAt time.Time
}

func newStarter(conn net.Conn, congestion string) starter {
	s := starter{startedAt: time.Now()}
	if tcp, ok := conn.(*net.TCPConn); ok && congestion == AutoCongestion {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				if congestionOf(fd) == bbr {
					s.raw = raw
				}
			})
		}
	}
	return s
}

func (s *starter) sending(size int, now time.Time) {
	if s.raw == nil || size < bulkBytesMin && !s.due(now) {
		return // without a system call
	}
	_ = s.raw.Control(func(fd uintptr) {
		p := pathOf(fd)
		if !s.restarts(p, now) {
			return
		}
		setCongestion(fd, reno)
		setCongestion(fd, bbr) // even in passing, this forgets an old path's slow-start threshold
		if p.lengthened() {
			setCongestion(fd, cubic)
		}
	})
}

func (s *starter) due(now time.Time) bool {
	return now.Sub(s.backedUpAt) >= calmFor && now.Sub(s.startedAt) >= restartEvery
}

// restarts takes note of the path, and decides.
func (s *starter) restarts(p path, now time.Time) bool {
	if p.unsent >= bulkBytesMin {
		s.backedUpAt = now
	}
	if !s.due(now) || p.narrowed { // only the running BBR knows what window to go back to
		return false
	}
	s.startedAt = now
	return true
}

// A path is what the kernel knows of a socket's way to its peer.
type path struct {
	least, present time.Duration // round trips; the least is of the last five minutes
	unsent         int           // bytes
	narrowed       bool          // the window is held down for a while, for a loss or a measurement
}

// lengthened reports whether the least round trip is far below the present one. BBR would start from
// the former, with a window of twice the rate times that. CUBIC has no such memory.
func (p path) lengthened() bool {
	const delayedAck = 50 * time.Millisecond
	return p.present > 2*p.least+delayedAck
}
