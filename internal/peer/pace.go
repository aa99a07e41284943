package peer

import (
	"context"
	"net"
	"syscall"
)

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
