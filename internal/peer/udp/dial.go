package udp

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/apernet/quic-go"
)

// sendingMax bounds how long Dial waits for its first packet, which a proxy or a name server may hold up.
const sendingMax = 20 * time.Millisecond

// A Dialer makes a site's attempts at one voter.
type Dialer struct {
	Socket func(context.Context) (net.Conn, error)
	TLS    *tls.Config
	Rates  *Rates
}

// An Attempt is a site's handshake with a voter. A nil one has failed.
type Attempt struct {
	sent, answered, done chan struct{}
	cancel               context.CancelFunc

	conn *Conn
	err  error
}

// Dial begins a handshake with a voter that has lately answered within roundTrip. If that is zero, the path may be dead,
// and so the greeting is sent only once. Await or Abandon must follow.
// It returns once the first packet has left, so the answer comes ahead of that to anything sent afterwards.
func (d Dialer) Dial(ctx context.Context, roundTrip time.Duration) *Attempt {
	a := &Attempt{sent: make(chan struct{}), answered: make(chan struct{}), done: make(chan struct{})}
	ctx, a.cancel = context.WithTimeout(ctx, 2*handshakeIdleMax)
	go func() {
		defer close(a.done)
		defer a.cancel()
		a.conn, a.err = d.run(ctx, a, roundTrip)
	}()
	a.awaits(a.sent, sendingMax)
	return a
}

func (d Dialer) run(ctx context.Context, a *Attempt, roundTrip time.Duration) (*Conn, error) {
	raw, err := d.Socket(ctx)
	if err != nil {
		return nil, err
	}
	socket := &siteSocket{Conn: raw, attempt: a, expected: roundTrip}
	transport := &quic.Transport{Conn: socket}
	release := func() {
		raw.Close()
		transport.Close()
	}
	q, err := transport.Dial(ctx, raw.RemoteAddr(), d.TLS, configWith(downWindow, -1))
	if err != nil {
		release()
		return nil, err
	}
	context.AfterFunc(q.Context(), release)
	stream, err := q.OpenStream()
	if err != nil {
		release()
		return nil, err
	}
	return newConn(q, stream, socket, d.Rates, "", upGuess, socket.roundTrip), nil
}

// awaits reports whether an event has come before the attempt has ended, or the time is up.
func (a *Attempt) awaits(event <-chan struct{}, d time.Duration) bool {
	select {
	case <-event:
	case <-a.done:
	case <-time.After(d):
	}
	return happened(event)
}

func happened(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}

// AnsweredWithin waits for the voter's first packet. Until that has come, UDP may be blocked.
func (a *Attempt) AnsweredWithin(d time.Duration) bool { return a != nil && a.awaits(a.answered, d) }

// Await returns the connection.
func (a *Attempt) Await() (*Conn, error) {
	if a == nil {
		return nil, net.ErrClosed
	}
	<-a.done
	return a.conn, a.err
}

// Abandon ends the attempt, and its connection.
func (a *Attempt) Abandon() {
	if a == nil {
		return
	}
	a.cancel()
	if conn, err := a.Await(); err == nil {
		conn.Close()
	}
}
