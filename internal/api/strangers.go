package api

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Until a request has shown a good token, its sender is a stranger. net/http reads all of its headers
// before anybody can look, and a limit on each connection would still let thousands of them fill the memory.
// So these limits hold for all strangers together.
const (
	// strangersMax bounds the connections that have never shown a token. The oldest gives way to a new
	// one, but only after strangerGrace, so that a flood delays honest clients and doesn't cut them off.
	strangersMax  = 1024
	strangerGrace = 2 * time.Second
	// strangerCostMax bounds the memory that strangers' requests take beyond freeCost each. The dearest connection gives way.
	strangerCostMax = 32 << 20

	byteCost = 8 // of a header, as it is parsed and copied
	freeCost = 4 << 10 * byteCost
)

// A lobby is a listener that holds strangers to those limits.
type lobby struct {
	net.Listener

	mu        sync.Mutex
	strangers list.List // of *visitor, the oldest first
	charged   map[*visitor]int64
	cost      int64 // the sum of charged
}

// A visitor is a connection of a lobby.
type visitor struct {
	net.Conn
	lobby *lobby
	since time.Time

	admitted atomic.Bool                  // a request with a good token is under way
	cost     atomic.Int64                 // since the connection was last idle
	place    atomic.Pointer[list.Element] // among the strangers, if it is one
}

func newLobby(l net.Listener) *lobby { return &lobby{Listener: l, charged: map[*visitor]int64{}} }

func (l *lobby) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for oldest := l.surplus(); oldest != nil; oldest = l.surplus() {
		if time.Since(oldest.since) < strangerGrace {
			time.Sleep(10 * time.Millisecond)
		} else {
			oldest.Close()
		}
	}
	v := &visitor{Conn: conn, lobby: l, since: time.Now()}
	l.mu.Lock()
	defer l.mu.Unlock()
	v.place.Store(l.strangers.PushBack(v))
	return v, nil
}

// surplus returns the oldest stranger if there is no room for another.
func (l *lobby) surplus() *visitor {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.strangers.Len() < strangersMax {
		return nil
	}
	return l.strangers.Front().Value.(*visitor)
}

// account brings a visitor's share up to date, and hangs up on those for whom there is then no room.
func (l *lobby) account(v *visitor) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.discharge(v)
	if cost := v.cost.Load() - freeCost; cost > 0 && !v.admitted.Load() {
		l.charged[v], l.cost = cost, l.cost+cost
	}
	for l.cost > strangerCostMax {
		var dearest *visitor
		for other, cost := range l.charged {
			if cost > l.charged[dearest] {
				dearest = other
			}
		}
		l.discharge(dearest)
		dearest.Conn.Close() // its server then closes the visitor
	}
}

func (l *lobby) discharge(v *visitor) {
	l.cost -= l.charged[v]
	delete(l.charged, v)
}

func (v *visitor) Read(p []byte) (int, error) {
	n, err := v.Conn.Read(p)
	v.charge(int64(n) * byteCost)
	return n, err
}

func (v *visitor) Close() error {
	v.admit()
	return v.Conn.Close()
}

// charge takes no lock for an ordinary request.
func (v *visitor) charge(cost int64) {
	if v.admitted.Load() {
		return
	}
	if v.cost.Add(cost) > freeCost {
		v.lobby.account(v)
	}
}

func (v *visitor) forgive() {
	if v.cost.Swap(0) > freeCost {
		v.lobby.account(v)
	}
}

// admit ends the limits on a connection until it is next idle.
func (v *visitor) admit() {
	v.admitted.Store(true)
	v.forgive()
	if place := v.place.Swap(nil); place != nil {
		v.lobby.mu.Lock()
		defer v.lobby.mu.Unlock()
		v.lobby.strangers.Remove(place)
	}
}

type visitorKey struct{}

func visitorOf(conn net.Conn) *visitor {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	return conn.(*visitor)
}

// admitSender is for a request whose token is good.
func admitSender(r *http.Request) {
	if v, ok := r.Context().Value(visitorKey{}).(*visitor); ok {
		v.admit()
	}
}

// attend prepares a server that is to serve on a lobby. It speaks only HTTP/1.1, since the limits here and on batches
// assume one request to a connection. See journal/only-http-1.md.
func attend(server *http.Server) {
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, visitorKey{}, visitorOf(conn))
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if v := visitorOf(conn); state == http.StateIdle {
			v.admitted.Store(false)
			v.forgive()
		}
	}
}
