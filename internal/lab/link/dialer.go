package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
)

// A Dialer makes TCP connections from a site.
type Dialer struct {
	network *Network
	from    *site
}

// AddDialingSite creates a camp whose only machine is in this process, and so needs no proxy. Each of its
// connections takes one open file in place of three.
func (n *Network) AddDialingSite(name string, p Profile) (*Dialer, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.sites[name] != nil {
		return nil, fmt.Errorf("site %q exists already", name)
	}
	from := &site{kind: Camp}
	from.setProfile(p)
	n.sites[name] = from
	return &Dialer{n, from}, nil
}

// DialContext connects to an address that has been placed in a site.
func (d *Dialer) DialContext(ctx context.Context, _, addr string) (net.Conn, error) {
	n := d.network
	target, err := netip.ParseAddrPort(addr)
	out := path{mu: &n.mu, from: d.from, to: n.siteOf(target)}
	if err != nil || out.to == nil {
		return nil, fmt.Errorf("%s lies in no site", addr)
	}
	conn, client := net.Pipe()
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	if answered := handshake(client, out); !stop() || !answered {
		return nil, fmt.Errorf("%s doesn't answer", addr)
	}
	server, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(target))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(prepare(server), client.SetReadDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, server.Close())
	}
	go func() {
		ctx, cancel := context.WithCancel(n.ctx)
		defer cancel()
		context.AfterFunc(ctx, func() { server.Close(); client.Close() })
		relayBothWays(ctx, pipeEnd{client}, server, out)
	}()
	return conn, nil
}

// A pipeEnd can't close only one way.
type pipeEnd struct{ net.Conn }

func (p pipeEnd) CloseWrite() error { return p.Close() }
