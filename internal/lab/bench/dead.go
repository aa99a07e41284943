package bench

import (
	"context"
	"errors"
	"net"
	"sync"
)

var errKilled = errors.New("the replica has been killed")

// A dialer lets clients notice at once that a replica has been killed, as the system does for one on their own
// machine. A machine that has lost its power sends nothing, and they would wait out their patience.
type dialer struct {
	mu    sync.Mutex
	lives map[string]life // by address
}

type life struct {
	context.Context
	end context.CancelFunc
}

func (d *dialer) lifeOf(addr string) life {
	d.mu.Lock()
	defer d.mu.Unlock()
	l, ok := d.lives[addr]
	if !ok {
		l.Context, l.end = context.WithCancel(context.Background())
		d.lives[addr] = l
	}
	return l
}

func (d *dialer) killed(addr string) { d.lifeOf(addr).end() }

func (d *dialer) revived(addr string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.lives, addr)
}

func (d *dialer) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	alive := d.lifeOf(addr)
	if alive.Err() != nil {
		return nil, errKilled
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(alive, cancel)()
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return mortalConn{conn, context.AfterFunc(alive, func() { conn.Close() })}, nil
}

type mortalConn struct {
	net.Conn
	forget func() bool
}

func (c mortalConn) Close() error {
	c.forget()
	return c.Conn.Close()
}
