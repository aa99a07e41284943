// Package udp is a stream of bytes over QUIC, between a site and a voter. Unlike TCP it lets a program on any
// system choose its own congestion control, which is package rate.
package udp

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"github.com/apernet/quic-go"
)

const (
	handshakeIdleMax = 5 * time.Second // and twice that in all
	// idleMax only tidies up. Whoever reads the stream gives it up much sooner.
	idleMax = 3 * time.Minute

	// A window must cover the round trips in which a lost packet is sent again, or twice.
	downWindow, upWindow = 4 << 20, 1 << 20

	// unsentFor is how much Write takes ahead of the link, so that the link is busy while the next message is made.
	unsentFor = 150 * time.Millisecond
	// pieceFor is how much of that is handed to the library at a time.
	pieceFor = 50 * time.Millisecond

	knockEvery = 300 * time.Millisecond
)

func configWith(window uint64, streams int64) *quic.Config {
	return &quic.Config{
		Versions: []quic.Version{quic.Version1}, HandshakeIdleTimeout: handshakeIdleMax, MaxIdleTimeout: idleMax,
		InitialStreamReceiveWindow: window, InitialConnectionReceiveWindow: window,
		MaxStreamReceiveWindow: downWindow, MaxConnectionReceiveWindow: downWindow,
		MaxIncomingStreams: streams, MaxIncomingUniStreams: -1, EnableDatagrams: true,
		DisablePathMTUDiscovery: true, // the largest packets would save half a percent
		// A voter answers to wherever the site's last authentic packet came from. The library would first challenge a new
		// port, and never repeats either the challenge or its answer, so one lost packet would silence the voter for good.
		DisablePathManager: true,
	}
}

// A Conn is one end. One goroutine may Write while another Reads.
type Conn struct {
	quic     *quic.Conn
	stream   *quic.Stream
	socket   *siteSocket // nil at a voter
	control  *control
	meter    *meter
	knocker  *time.Timer
	ended    context.Context
	guessed  bool // its opening rate
	rates    *Rates
	hintedAt time.Time

	mu      sync.Mutex
	changed sync.Cond
	unsent  []byte
}

func newConn(q *quic.Conn, stream *quic.Stream, socket *siteSocket, rates *Rates, key string, guess float64, roundTrip time.Duration) *Conn {
	c := &Conn{quic: q, stream: stream, socket: socket, ended: q.Context(), guessed: true, rates: rates}
	c.meter = startMeter(c, roundTrip)
	guess = guessFor(roundTrip, guess)
	if known, ok := rates.recall(key, roundTrip, time.Now()); ok {
		guess, c.guessed = known, false
	}
	c.control, c.changed.L = newControl(guess, roundTrip), &c.mu
	c.control.learnt = func(rate float64, roundTrip time.Duration) { rates.keep(key, rate, roundTrip, time.Now()) }
	q.SetCongestionControl(c.control)
	context.AfterFunc(c.ended, func() { c.change(func() {}) })
	c.knocker = time.AfterFunc(idleMax, c.knock)
	c.knocker.Stop()
	go c.keepSending()
	go hearMeter(q, c.control)
	return c
}

// arrived returns the bytes so far, with their headers.
func (c *Conn) arrived() uint64 {
	if c.socket != nil {
		return c.socket.arrived.Load()
	}
	stats := c.quic.ConnectionStats()
	return stats.BytesReceived + headerBytes*stats.PacketsReceived
}

func (c *Conn) change(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
	c.changed.Broadcast()
}

// RoundTrip returns the path's, without queues.
func (c *Conn) RoundTrip() time.Duration { return c.control.roundTrip() }

// ConnectionState returns what the handshake has shown.
func (c *Conn) ConnectionState() tls.ConnectionState { return c.quic.ConnectionState().TLS }

// Unanswered returns how long ago the peer last acknowledged anything.
func (c *Conn) Unanswered() time.Duration { return c.control.unanswered() }

// Silence returns how long ago a site last got any packet. It is zero at a voter.
func (c *Conn) Silence() time.Duration {
	if c.socket == nil {
		return 0
	}
	return c.socket.age() - time.Duration(c.socket.arrivedAt.Load())
}

func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.stream.Read(p)
	c.meter.read(n)
	return n, err
}

// Write waits until the link is about to carry the first of p.
func (c *Conn) Write(p []byte) (n int, err error) {
	c.change(func() {
		for len(c.unsent) > c.control.carriedIn(unsentFor) && c.ended.Err() == nil {
			c.changed.Wait()
		}
		if err = context.Cause(c.ended); err == nil {
			c.unsent, n = append(c.unsent, p...), len(p)
		}
	})
	return n, err
}

// keepSending stands in for a socket's buffer. The library's own Write returns only when its bytes have left.
func (c *Conn) keepSending() {
	defer c.Close()
	var piece []byte
	for c.ended.Err() == nil {
		c.change(func() { c.unsent = c.unsent[len(piece):] })
		piece = c.awaitPiece()
		c.hint(time.Now())
		c.knocker.Reset(knockEvery)
		if _, err := c.stream.Write(piece); err != nil {
			return
		}
	}
}

// knock finds the end of a cut. The library doubles its wait each time, and would sit out as long again.
func (c *Conn) knock() {
	in, awaited := c.control.knock()
	if awaited && c.ended.Err() == nil && (in > 0 || c.quic.SendDatagram(nil) == nil) {
		c.knocker.Reset(max(in, knockEvery))
	}
}

func (c *Conn) awaitPiece() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.unsent) == 0 && c.ended.Err() == nil {
		c.unsent = nil
		c.changed.Wait()
	}
	return c.unsent[:min(len(c.unsent), max(c.control.carriedIn(pieceFor), packetMax))]
}

// Close ends the connection, and drops what has not been sent.
func (c *Conn) Close() error { return c.quic.CloseWithError(0, "") }
