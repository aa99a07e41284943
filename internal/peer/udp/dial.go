package udp

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/apernet/quic-go"
)

// An Attempt is a site's handshake with a voter.
type Attempt struct {
	roundTrip time.Duration
	answered  atomic.Bool
	cancel    context.CancelFunc

	done chan struct{}
	conn *Conn
	err  error
}

// Dial begins a handshake with a voter that has lately answered within roundTrip. Await or Abandon must follow.
// It returns once the first packet has left, so the answer comes ahead of that to anything sent afterwards.
func Dial(ctx context.Context, addr netip.AddrPort, config *tls.Config, roundTrip time.Duration, rates *Rates) *Attempt {
	a := &Attempt{roundTrip: roundTrip, done: make(chan struct{})}
	ctx, a.cancel = context.WithCancel(ctx)
	sent := make(chan struct{})
	go func() {
		defer close(a.done)
		defer a.cancel()
		a.conn, a.err = a.run(ctx, net.UDPAddrFromAddrPort(addr), config, rates, sent)
	}()
	select {
	case <-sent:
	case <-a.done:
	}
	return a
}

func (a *Attempt) run(ctx context.Context, addr *net.UDPAddr, config *tls.Config, rates *Rates, sent chan<- struct{}) (*Conn, error) {
	raw, err := net.DialUDP("udp", nil, addr)
	if err != nil {
		return nil, err
	}
	transport := &quic.Transport{Conn: &siteSocket{PacketConn: raw, raw: raw, attempt: a, sent: sent}}
	release := func() {
		raw.Close()
		transport.Close()
	}
	began := time.Now()
	q, err := transport.Dial(ctx, addr, config, configWith(downWindow, -1))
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
	return newConn(q, stream, rates, "", upGuess, min(a.roundTrip, time.Since(began))), nil
}

// WorthWaiting returns how soon the handshake should end. That is zero if nothing has come back, since UDP may be blocked.
func (a *Attempt) WorthWaiting() time.Duration {
	if !a.answered.Load() {
		return 0
	}
	return min(a.roundTrip, time.Second) / 4
}

// Await returns the connection.
func (a *Attempt) Await() (*Conn, error) {
	<-a.done
	return a.conn, a.err
}

// Abandon ends the attempt, which may be nil, and its connection.
func (a *Attempt) Abandon() {
	if a == nil {
		return
	}
	a.cancel()
	if conn, err := a.Await(); err == nil {
		conn.Close()
	}
}
