package peer

import (
	"context"
	"math"
	"net"
	"syscall"
)

// A sender gets these shares of a link's rate. Both leave room for headers, and the first
// for the acknowledgements of a download as well.
const uplinkPercent, downlinkPercent = 88, 95

func bytesPerSecond(kbit uint32, percent int64) int {
	return int(min(int64(kbit)*1000/8*percent/100, math.MaxInt32))
}

// SetPeerKbit limits the connection to the peer's downlink, once that is known. Otherwise slow start
// overruns the link's queue, and nothing can be read for seconds while the holes are filled. Only
// the goroutine that sends may call it.
func (c *Conn) SetPeerKbit(kbit uint32) {
	if kbit != c.peerKbit {
		c.peerKbit = kbit
		limit(c.socket.Conn, bytesPerSecond(kbit, downlinkPercent))
	}
}

// A pace dials one socket that sends no faster than the uplink, and can lift that limit.
// An address from --join has to be dialed so, and may then prove to be a neighbour's.
type pace struct {
	*net.Dialer
	raw syscall.RawConn // a proxy's connection would hide it
}

func (p *pace) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := p.Dialer.DialContext(ctx, network, addr)
	if tcp, ok := conn.(*net.TCPConn); ok {
		p.raw, _ = tcp.SyscallConn()
	}
	return conn, err
}

func (p *pace) lift() {
	if p.raw != nil {
		_ = p.raw.Control(unpace) // fails only if closed
	}
}
