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

// Every link opens on TCP, whose first packet is the cheapest way to ask five times a second whether
// a cut has ended. Once a voter has answered that, a site shakes hands by QUIC and by TLS at the same
// time. If QUIC gets through, it joins the link's stream and carries all of it. The TCP connection
// stays, idle, since its end tells at once that the peer's process has died.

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

// tryQUIC begins a handshake with the very address that raw has reached, or returns nil. Nothing may go round a proxy.
func (t *Transport) tryQUIC(ctx context.Context, raw net.Conn, local bool, roundTrip time.Duration) *udp.Attempt {
	if local || t.proxy != "" || t.id.Role == trust.Voter || t.quic.off || roundTrip < t.quic.roundTripMin || t.quic.paused(time.Now()) {
		return nil
	}
	return udp.Dial(ctx, raw.RemoteAddr().(*net.TCPAddr).AddrPort(), withProtocols(t.client, joinProtocol), roundTrip, &t.quic.rates)
}

// moveToQUIC adds the attempt's connection to the stream, if and when there is one. It waits only for a
// handshake that is about to end, since whatever is written before then must get through TCP's slow start.
func (t *Transport) moveToQUIC(attempt *udp.Attempt, c *Conn, stream *uplink.Stream, secret [16]byte) {
	if attempt == nil {
		return
	}
	settled := make(chan struct{})
	go func() {
		conn, opened := t.joinByQUIC(attempt, c, stream, secret), time.Now()
		if close(settled); conn == nil {
			return
		}
		if <-stream.Done(); conn.Unanswered() >= silentFor {
			t.quic.fellSilent(opened, time.Now())
		}
	}()
	select {
	case <-settled:
	case <-time.After(attempt.WorthWaiting()):
	}
}

func (t *Transport) joinByQUIC(attempt *udp.Attempt, c *Conn, stream *uplink.Stream, secret [16]byte) *udp.Conn {
	conn, err := attempt.Await()
	if err != nil {
		return nil
	}
	if t.id.PeerOf(conn.TLS()).Credential != c.Credential {
		conn.Close()
		return nil
	}
	_, _ = conn.Write(append(secret[:], uplink.SelfPacedConn)) // the stream will meet any failure
	stream.Add(uplink.SelfPacedConn, conn)
	return conn
}

// AnswerQUIC lets a voter's links move to QUIC, on the UDP port with the number of its TCP one, until ctx ends.
func (t *Transport) AnswerQUIC(ctx context.Context, tcp net.Addr) error {
	if t.id.Role != trust.Voter || t.quic.off {
		return nil
	}
	listener, err := udp.Listen(tcp.String(), withProtocols(t.server, joinProtocol), &t.quic.rates)
	if err != nil {
		return err
	}
	listener.Serve(ctx, t.admitQUIC)
	return nil
}

func (t *Transport) admitQUIC(conn *udp.Conn) {
	_ = t.joinable.admit(conn, t.id.PeerOf(conn.TLS()).Credential) // it closes one that names no link
}
