package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"golang.org/x/net/proxy"

	"emberline/internal/peer/udp"
	"emberline/internal/peer/uplink"
	"emberline/internal/trust"
)

const (
	// connectMax is short because fresh attempts keep coming, and beat an old one's back-off.
	connectMax = 3500 * time.Millisecond
	// One attempt at a time waits for patientMax, in case the path is only slow. That outlasts any round trip at which a link works.
	patientMax = 15 * time.Second
	// Linux starts a connection whose SYN went three times with a window of one packet, not ten. Over a satellite
	// that costs over a second, so such an attempt gives way to the next fresh one. So does an eager one whose SYN
	// went twice, since its greeting by QUIC was lost with the first.
	connectStale, eagerStale, staleGivesWay = 2 * time.Second, time.Second, 300 * time.Millisecond

	// handshakeHeadStart is how long one handshake with an address keeps others from starting.
	handshakeHeadStart = 2 * time.Second
	// crowdedPause is about how long a site leaves a peer alone that has hung up on a handshake.
	crowdedPause = time.Second
)

// ErrSurplus means that another attempt at the same address got there first.
var ErrSurplus = errors.New("already connecting")

// Dial connects to a peer, without the proxy if it is local. It sends only TCP's first packet until that is
// answered, which is the cheapest way to ask five times a second whether a cut has ended.
func (t *Transport) Dial(ctx context.Context, addr string, local bool) (*Conn, error) {
	return t.dial(ctx, addr, local, nil)
}

// DialEagerly is Dial for a far voter, but greets it by QUIC at once while the uplink seems to be cut. That saves a
// round trip when the link returns. It takes 2.6 KB, which cross the uplink if the cut lies beyond that.
func (t *Transport) DialEagerly(ctx context.Context, addr string) (*Conn, error) {
	if !t.quic.mayGreet(time.Now()) {
		return t.Dial(ctx, addr, false)
	}
	return t.dial(ctx, addr, false, t.tryQUIC(ctx, addr, 0))
}

func (t *Transport) dial(ctx context.Context, addr string, local bool, attempt *udp.Attempt) (_ *Conn, err error) {
	dialed := time.Now()
	if t.id.Role != trust.Voter && t.isCrowded(addr, dialed) {
		attempt.Abandon()
		return nil, ErrSurplus
	}
	raw, err := t.connect(ctx, addr, local)
	if err != nil {
		attempt.Abandon()
		return nil, err
	}
	if !local && ctx.Value(visitKey{}) == nil {
		t.visits.callOff(time.Now())
	}
	connecting := time.Since(dialed)
	far := !local && connecting >= t.quic.roundTripMin
	if far {
		t.quic.reached(time.Now())
	}
	grace := connecting / 8
	if connecting >= eagerStale {
		grace = staleGivesWay
	}
	if !far || !attempt.AnsweredWithin(grace) {
		attempt.Abandon()
		attempt = nil
	}
	if !t.beginHandshake(addr, dialed) {
		attempt.Abandon()
		raw.Close()
		return nil, ErrSurplus
	}
	defer func() { t.endHandshake(addr, err) }()
	config := t.outward
	if local {
		config = t.client
	} else if far && attempt == nil {
		attempt = t.tryQUIC(ctx, addr, min(connecting, connectMax))
	}
	return t.shakeHands(ctx, addr, t.secure(raw, tls.Client, config), attempt, connecting)
}

// shakeHands opens a link on whichever of two connections is ready first. The other joins it if and when it is.
func (t *Transport) shakeHands(ctx context.Context, addr string, tcp *secured, attempt *udp.Attempt, roundTrip time.Duration) (*Conn, error) {
	byTCP, byQUIC, began := make(chan error, 1), make(chan *udp.Conn, 1), time.Now()
	go func() { byTCP <- tcp.handshake(ctx) }()
	go func() {
		if conn, err := attempt.Await(); err == nil {
			byQUIC <- conn
		}
	}()
	select {
	case conn := <-byQUIC:
		c, stream, err := t.openStream(uplink.SelfPacedConn, conn, conn.RoundTrip())
		go stream.watch(conn)
		go func() {
			if <-byTCP == nil {
				stream.join(uplink.FirstConn, tcp)
			}
		}()
		return c, err
	case err := <-byTCP:
		if err != nil || !isPaced(tcp) {
			attempt.Abandon()
			return t.withoutStream(tcp, err)
		}
	}
	c, stream, err := t.openStream(uplink.FirstConn, tcp, min(roundTrip, time.Since(began)))
	go stream.widen(ctx, addr)
	settled := make(chan struct{})
	go func() {
		defer close(settled)
		if conn, err := attempt.Await(); err == nil {
			stream.join(uplink.SelfPacedConn, conn)
			go stream.watch(conn)
		}
	}()
	if attempt.AnsweredWithin(0) { // it is about to end, and whatever is written before then must get through TCP's slow start
		select {
		case <-settled:
		case <-time.After(min(roundTrip, time.Second) / 4):
		}
	}
	return c, err
}

func (t *Transport) withoutStream(tcp *secured, handshake error) (*Conn, error) {
	switch {
	case handshake != nil:
		return nil, handshake
	case tcp.ConnectionState().NegotiatedProtocol == "":
		return nil, t.hearRange(tcp)
	}
	return t.plainConn(tcp)
}

func (t *Transport) connect(ctx context.Context, addr string, local bool) (conn net.Conn, err error) {
	patience := connectMax
	if _, taken := t.patient.LoadOrStore(addr, true); !taken {
		defer t.patient.Delete(addr)
		patience = patientMax
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if local {
		return t.dialer.DialContext(ctx, "tcp", addr)
	} else if t.far != nil {
		return t.far.DialContext(ctx, "tcp", addr)
	}
	var dialer proxy.Dialer = t.dialer
	if t.proxy != "" {
		if dialer, err = proxy.SOCKS5("tcp", t.proxy, nil, dialer); err != nil {
			return nil, err
		}
	}
	began := time.Now()
	conn, err = dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", addr)
	if err == nil && time.Since(began) >= connectStale {
		time.Sleep(staleGivesWay)
	}
	return conn, err
}

// beginHandshake spares a returning link the handshakes of all the attempts that
// were waiting for it.
func (t *Transport) beginHandshake(addr string, dialed time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.shaking[addr]) < handshakeHeadStart || dialed.Before(t.shaken[addr]) {
		return false
	}
	t.shaking[addr] = time.Now()
	return true
}

// ShakesHands reports whether a peer has answered a dial, and the handshake with it is still under way.
func (t *Transport) ShakesHands() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.shaking) > 0
}

// isCrowded reports whether the peer has just hung up on a handshake, as it does when it has too many.
func (t *Transport) isCrowded(addr string, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.crowded, func(_ string, until time.Time) bool { return now.After(until) })
	_, crowded := t.crowded[addr]
	return crowded
}

func (t *Transport) endHandshake(addr string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.shaking, addr)
	maps.DeleteFunc(t.shaken, func(_ string, at time.Time) bool { return time.Since(at) > patientMax })
	if err == nil {
		t.shaken[addr] = time.Now()
	} else if errors.Is(err, io.EOF) || errors.Is(err, io.ErrClosedPipe) || errors.Is(err, syscall.ECONNRESET) {
		t.crowded[addr] = time.Now().Add(crowdedPause/2 + rand.N(crowdedPause))
	}
}
