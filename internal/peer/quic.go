package peer

import (
	"context"
	"net"
	"sync"
	"time"

	"emberline/internal/peer/udp"
	"emberline/internal/peer/uplink"
	"emberline/internal/trust"
)

// A site shakes hands with a voter by QUIC and by TLS on TCP at the same time, and the first to end opens the link. QUIC
// carries all of it once it is there. The TCP connection stays, idle, since its end tells at once that the peer's process has died.

const (
	// On a shorter path slow start costs next to nothing. A modem that speeds TCP up by answering for the far end looks so too.
	quicRoundTripMin = 40 * time.Millisecond

	// A firewall may pass a handshake and then drop the rest. So after silentEndsMax links in a row have
	// ended with QUIC unanswered for longer than a heartbeat, new ones keep to TCP for quicPause.
	silentEndsMax = 3
	silentFor     = 4 * time.Second
	quicPause     = 10 * time.Minute
)

// quicUse is what a transport has learnt of QUIC.
type quicUse struct {
	off          bool
	roundTripMin time.Duration
	rates        udp.Rates

	mu         sync.Mutex
	silentEnds int
	silentAt   time.Time // the last of them
	reachedAt  time.Time // when a dial was last answered

	greetedUntil time.Time // each greeting moves it on by greetingGap
}

func (q *quicUse) paused(now time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.silentEnds >= silentEndsMax && now.Sub(q.silentAt) < quicPause
}

// fellSilent counts links that were open together as one.
func (q *quicUse) fellSilent(opened, now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if now.Sub(q.silentAt) >= quicPause {
		q.silentEnds = 0
	}
	if opened.After(q.silentAt) {
		q.silentEnds, q.silentAt = q.silentEnds+1, now
	}
}

// reached takes note of an answer by TCP. If none came for a while after QUIC fell silent, the whole link was cut.
func (q *quicUse) reached(now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.silentAt.Sub(q.reachedAt) > silentFor && now.Sub(q.silentAt) > silentFor && q.silentEnds < silentEndsMax {
		q.silentEnds = 0
	}
	q.reachedAt = now
}

// After the first greetingsBurst, which cover a short drop, one greeting goes every greetingGap. That takes 10 kbit/s,
// which leaves the slowest terminal room for the dials themselves.
const greetingsBurst, greetingGap = 20, 2 * time.Second

// mayGreet reports whether no dial has been answered lately, and the uplink can afford one more greeting. It counts that.
func (q *quicUse) mayGreet(now time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	owed := max(q.greetedUntil.Sub(now), 0)
	if now.Sub(q.reachedAt) <= silentFor || owed >= greetingsBurst*greetingGap {
		return false
	}
	q.greetedUntil = now.Add(owed + greetingGap)
	return true
}

// tryQUIC begins a handshake, or returns nil. The round trip is zero if no answer has shown it.
func (t *Transport) tryQUIC(ctx context.Context, addr string, roundTrip time.Duration) *udp.Attempt {
	if t.id.Role == trust.Voter || t.quic.off || t.quic.paused(time.Now()) {
		return nil
	}
	socket := func(ctx context.Context) (net.Conn, error) { return t.dialUDP(ctx, addr) }
	return udp.Dialer{Socket: socket, TLS: t.outward, Rates: &t.quic.rates}.Dial(ctx, roundTrip)
}

// OnQUIC reports whether QUIC carries the link.
func (c *Conn) OnQUIC() bool {
	stream, paced := c.stream.(*uplink.Stream)
	return paced && stream.SelfPaced()
}

// watch waits for a link's end, to see whether its QUIC connection had fallen silent.
func (s dialedStream) watch(conn *udp.Conn) {
	opened := time.Now()
	if <-s.Done(); conn.Unanswered() >= silentFor {
		s.transport.quic.fellSilent(opened, time.Now())
	}
}

// AnswerQUIC takes a voter's links on the UDP port with the number of its TCP one, until ctx ends. It calls
// opened for each that is new, in a goroutine of its own, and waits for those calls.
func (t *Transport) AnswerQUIC(ctx context.Context, tcp net.Addr, opened func(*Conn)) error {
	if t.id.Role != trust.Voter || t.quic.off {
		return nil
	}
	listener, err := udp.Listen(tcp.String(), t.server, &t.quic.rates)
	if err == nil {
		t.serveQUIC(ctx, listener, opened)
	}
	return err
}

func (t *Transport) serveQUIC(ctx context.Context, listener *udp.Listener, opened func(*Conn)) {
	var links sync.WaitGroup
	defer links.Wait()
	listener.Serve(ctx, func(conn *udp.Conn) {
		if c, err := t.admit(conn, conn.RoundTrip()); err == nil {
			links.Go(func() { opened(c) })
		}
	})
}
