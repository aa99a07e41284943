package node

import (
	"net"
	"testing"
	"time"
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
		if shaking.begin(&idleConn{host: byte(2 + i%30)}, time.Time{}); i == handshakesMax {
			shaking.begin(member, time.Time{})
		}
	}
	if member.closed || len(shaking.open) != handshakesMax {
		t.Errorf("%d are open, and the member's is closed: %t", len(shaking.open), member.closed)
	}
}

func TestSitesThatAllDialAtOnceDoNotPushEachOtherOut(t *testing.T) {
	var shaking handshakes
	var sites []*idleConn
	for i := range 3 * handshakesMax {
		sites = append(sites, &idleConn{host: byte(i)})
		if taken := shaking.begin(sites[i], time.Time{}); taken != (i < handshakesMax) || sites[0].closed {
			t.Fatalf("number %d is taken: %t, and the first is closed: %t", i, taken, sites[0].closed)
		}
	}
	if !shaking.begin(&idleConn{}, time.Time{}.Add(handshakeUsual)) || !sites[0].closed {
		t.Error("one that is overdue keeps its place")
	}
}
