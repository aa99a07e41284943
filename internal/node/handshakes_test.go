package node

import (
	"net"
	"testing"
)

type idleConn struct {
	net.Conn
	host   byte
	closed bool
}

func (c *idleConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, c.host)} }
func (c *idleConn) Close() error         { c.closed = true; return nil }

func TestStrangersHandshakesPushOutOnlyEachOther(t *testing.T) {
	var shaking handshakes
	member := &idleConn{host: 1}
	for i := range 3 * handshakesMax {
		if shaking.begin(&idleConn{host: byte(2 + i%30)}); i == handshakesMax {
			shaking.begin(member)
		}
	}
	if member.closed || len(shaking.open) != handshakesMax {
		t.Errorf("%d are open, and the member's is closed: %t", len(shaking.open), member.closed)
	}
}
