// Package uplink carries a stream of bytes between a site and a voter, over a link whose rate nobody knows.
//
// Bytes that a socket has taken can't be overtaken, and sockets and modems take many seconds' worth. So the
// reader reports what has arrived, and the writer hands over only what the link is about to carry. The
// rest stays in the log, where an urgent write can pass it. This needs nothing of the operating system.
//
// A stream may have several connections. One then carries only reports, and a site spreads its bytes
// over the others, so that a lost packet slows only a part of them. But a connection that paces
// itself, as QUIC does, takes everything over.
package uplink

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// A report is due after reportAfter bytes, so a quiet link has none, and at most every reportEvery.
	reportAfter = 8 << 10
	reportEvery = 40 * time.Millisecond
	// heldMax bounds what has been written and not yet taken by Read. The connections are read at
	// all times, since reports come the same way.
	heldMax = 4 << 20
	// What Read has taken is reported in such steps, so that a slow reader holds no Write up for long.
	takenStep = 32 << 10
	// FirstConn is the one that every stream has.
	FirstConn = 0
	// ReportsConn carries no chunks. Behind those, on a starved uplink, reports would stall the download.
	ReportsConn = 1
	// SelfPacedConn takes only what the link is about to carry. Reports then only make room, and can be rarer.
	SelfPacedConn        = ConnsMax - 1
	selfPacedReportEvery = 200 * time.Millisecond
)

// ErrProtocol means that the peer has sent what no honest one would.
var ErrProtocol = errors.New("bad frame on the uplink")

// A Stream is one end. One goroutine may Write while another Reads.
type Stream struct {
	began    time.Time
	patience time.Duration
	done     chan struct{} // closed by Close
	backedUp signal

	readable, writable, reportable, noticed signal

	mu      sync.Mutex
	conns   [ConnsMax]*conn
	closed  bool
	failure error // of the first connection to end

	// The way out.
	pacer    pacer
	written  uint64 // chunks
	heard    report
	appetite appetite // of a site. A voter leaves a backlog unread on purpose, and then takes it in bursts
	turn     int

	// The way in.
	held        map[uint64]chunk
	next        uint64 // the chunk that Read needs
	rest        []byte // of the one before it
	state, told report
	notice      string // the peer's latest
	silence     time.Duration
	renewedAt   time.Duration
}

type conn struct {
	io.ReadWriteCloser
	sent int64 // under the stream's lock

	writing sync.Mutex
	frame   []byte
}

// New returns a stream, which needs its first connection or a self-paced one before it is written to.
// Write fails once the peer has taken nothing for as long as patience.
func New(roundTrip, patience time.Duration) *Stream {
	return &Stream{
		began: time.Now(), patience: patience, done: make(chan struct{}),
		backedUp: newSignal(), readable: newSignal(), writable: newSignal(), reportable: newSignal(), noticed: newSignal(),
		pacer: pacer{roundTrip: roundTrip}, held: map[uint64]chunk{},
	}
}

// Dial is New for the site's end.
func Dial(roundTrip, patience time.Duration) *Stream {
	s := New(roundTrip, patience)
	s.pacer.upward = true
	s.pacer.open(openingRate, uplinkOpeningMax, s.now())
	return s
}

// Add gives the stream a connection, under a number that both ends agree on. It closes one that it can't use.
func (s *Stream) Add(number int, c io.ReadWriteCloser) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || number >= ConnsMax || s.conns[number] != nil {
		c.Close()
		return
	}
	s.conns[number] = &conn{ReadWriteCloser: c}
	go s.receive(number, c)
	if s.reporter() != s.conns[number] {
		return
	}
	go s.keepReporting(s.conns[number])
	if s.told.total() > 0 {
		s.reportable.raise() // the last may be stuck behind chunks
	}
}

func (s *Stream) reporter() *conn {
	return cmp.Or(s.conns[SelfPacedConn], s.conns[ReportsConn], s.conns[0])
}

// SelfPaced reports whether the stream has such a connection.
func (s *Stream) SelfPaced() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conns[SelfPacedConn] != nil
}

// Silence returns for how long the peer has certainly sent nothing. A lost packet hides those behind it until
// it has been sent again, perhaps twice, unless the connection can tell when any packet last came.
func (s *Stream) Silence() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	silence := s.now() - s.state.at
	if c := s.conns[SelfPacedConn]; c != nil {
		if packets, ok := c.ReadWriteCloser.(interface{ Silence() time.Duration }); ok {
			return min(silence, packets.Silence())
		}
	}
	return max(silence-2*s.pacer.roundTrip, 0)
}

// AwaitBacklog returns once much that was written is under way. It reports false if the stream closes first.
func (s *Stream) AwaitBacklog() bool {
	select {
	case <-s.backedUp:
		return true
	case <-s.done:
		return false
	}
}

// AwaitRate is the same for bytes having crossed, one way or the other, at more than so many a second.
// It looks only at stretches that a backlog began, so it costs an idle link nothing.
func (s *Stream) AwaitRate(rate float64) bool {
	const stretch, step = 10 * time.Second, 200 * time.Millisecond
	crossed := func() (in, out int64) {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.state.total(), s.heard.total()
	}
	for again := true; again; again = s.AwaitBacklog() {
		inBefore, outBefore := crossed()
		for began := time.Now(); time.Since(began) < stretch; time.Sleep(step) {
			if in, out := crossed(); max(in-inBefore, out-outBefore) > carried(rate, time.Since(began))+windowMin {
				return true
			}
		}
	}
	return false
}

// Done is closed by Close.
func (s *Stream) Done() <-chan struct{} { return s.done }

// Closed reports whether that has happened.
func (s *Stream) Closed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.closed
}

// now is never zero.
func (s *Stream) now() time.Duration { return time.Since(s.began) + 1 }

// Write returns when the link is about to carry the last of p.
// If p begins a site's backlog, it also waits for a sign that the link is still there.
func (s *Stream) Write(p []byte) (n int, err error) {
	s.mu.Lock()
	began := s.now()
	unproven := s.pacer.beginsBacklog(len(p), began)
	s.mu.Unlock()
	for n < len(p) {
		c, via, err := s.awaitTurn(p[n:])
		if err == nil {
			err = via.write(c.append)
		}
		if err != nil {
			return n, err
		}
		n += len(c.data)
	}
	if unproven {
		return n, s.awaitReportAfter(began)
	}
	return n, nil
}

func (s *Stream) awaitReportAfter(since time.Duration) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for giveUp := s.now() + s.patience; s.pacer.reportedAt <= since; s.await(s.writable, giveUp-s.now()) {
		if s.failure != nil {
			return s.failure
		} else if s.now() >= giveUp {
			return os.ErrDeadlineExceeded
		}
	}
	return nil
}

// awaitTurn cuts the next chunk from p when it may go.
func (s *Stream) awaitTurn(p []byte) (chunk, *conn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for giveUp := s.now() + s.patience; s.failure == nil; {
		now := s.now()
		c, wait := chunk{s.written, p[:min(len(p), s.pacer.chunkSize())]}, s.pacer.wait(now)
		if s.pacer.sent+c.weight() > s.heard.taken+s.appetite.ahead(now) {
			wait = never
		} else if s.conns[SelfPacedConn] != nil {
			wait = s.pacer.waitIfCut(now)
		}
		switch {
		case wait == 0:
			via := cmp.Or(s.conns[SelfPacedConn], s.leastBusy())
			s.written, via.sent = s.written+1, via.sent+c.weight()
			if s.pacer.send(c.weight(), now); s.pacer.underWay() >= windowMin {
				s.backedUp.raise()
			}
			return c, via, nil
		case now >= giveUp:
			return c, nil, os.ErrDeadlineExceeded
		}
		s.await(s.writable, min(wait, giveUp-now))
	}
	return chunk{}, nil, s.failure
}

// leastBusy returns the connection with the least under way. Those that have little take turns.
// A voter keeps to the first: with BBR it needs no more, and would only wait for their slow starts.
func (s *Stream) leastBusy() *conn {
	if !s.pacer.upward {
		return s.conns[0]
	}
	load := func(i int) int64 { return max(s.conns[i].sent-s.heard.arrived[i], reportAfter) }
	best := -1
	for step := range ConnsMax {
		if i := (s.turn + 1 + step) % ConnsMax; s.conns[i] != nil && i != ReportsConn && (best < 0 || load(i) < load(best)) {
			best = i
		}
	}
	s.turn = best
	return s.conns[best]
}

func (c *conn) write(appendFrame func([]byte) []byte) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.frame = appendFrame(c.frame[:0])
	_, err := c.Write(c.frame)
	return err
}

// Read returns all that has come in order before it returns the failure of a connection.
func (s *Stream) Read(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.renewedAt = s.now(); len(s.rest) == 0 || s.closed; {
		left := never
		if s.silence > 0 {
			left = s.renewedAt + s.silence - s.now()
		}
		switch c, ok := s.held[s.next]; {
		case s.closed:
			return 0, net.ErrClosed
		case ok:
			delete(s.held, s.next)
			s.next, s.rest, s.state.taken = s.next+1, c.data, s.state.taken+c.weight()
			s.reportIfDue()
		case s.failure != nil:
			return 0, s.failure
		case left <= 0:
			return 0, os.ErrDeadlineExceeded
		default:
			s.await(s.readable, left)
		}
	}
	n := copy(p, s.rest)
	s.rest = s.rest[n:]
	return n, nil
}

// Notify sends a few bytes past all that the peer has yet to read, with the next report. It does nothing
// if there is little to pass, and a later notice may replace it. So write the same in its turn as well.
func (s *Stream) Notify(notice []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pacer.sent-s.heard.taken > 2*takenStep {
		s.state.notice = string(notice)
		s.reportable.raise()
	}
}

// AwaitNotice returns the peer's next notice, or nil once the stream is closed.
func (s *Stream) AwaitNotice() []byte {
	select {
	case <-s.noticed:
	case <-s.done:
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return []byte(s.notice)
}

// SetSilence makes Read fail once it has waited this long.
func (s *Stream) SetSilence(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d != s.silence {
		s.silence = d
		s.readable.raise()
	}
}

// receive reads a connection to its end.
func (s *Stream) receive(number int, from io.Reader) {
	in := bufio.NewReaderSize(from, 64)
	for err := error(nil); err == nil; {
		var c chunk
		var r report
		c, r, err = readFrame(in)
		s.mu.Lock()
		switch {
		case err != nil:
		case c.data != nil:
			err = s.take(number, c)
		default:
			err = s.hear(r)
		}
		if err != nil {
			s.fail(err)
		}
		s.mu.Unlock()
	}
}

func (s *Stream) take(via int, c chunk) error {
	if _, again := s.held[c.number]; again || c.number < s.next || s.state.total()+c.weight() > s.state.taken+heldMax {
		return fmt.Errorf("%w: chunk %d has come before, or there is no room for it", ErrProtocol, c.number)
	}
	s.held[c.number] = c
	s.state.at, s.state.arrived[via] = s.now(), s.state.arrived[via]+c.weight()
	if s.state.total() >= windowMin && time.Since(s.began) < s.pacer.roundTrip/2 {
		s.pacer.open(downlinkRate, heldMax, s.now())
		s.writable.raise()
	}
	if c.number == s.next {
		s.readable.raise()
	}
	s.reportIfDue()
	return nil
}

func (s *Stream) hear(r report) error {
	if r.total() > s.pacer.sent || r.taken > r.total() {
		return fmt.Errorf("%w: more is reported than was sent", ErrProtocol)
	}
	if r.notice != "" {
		s.notice = r.notice
		s.noticed.raise()
	}
	if len(s.held) == 0 {
		s.renewedAt = s.now() // the peer is alive, and may be waiting for reports itself
	}
	if r.total() >= s.heard.total() && r.taken >= s.heard.taken { // or it has been overtaken
		if s.heard = r; !s.pacer.upward {
			s.appetite.hear(r, s.pacer.sent, s.now())
		}
		s.pacer.hear(r.total(), r.at, s.now())
		s.writable.raise()
	}
	return nil
}

func (s *Stream) reportIfDue() {
	if s.state.total()-s.told.total() >= reportAfter || s.state.taken-s.told.taken >= takenStep {
		s.reportable.raise()
	}
}

// keepReporting ends when the stream does, or has a better connection for the purpose.
func (s *Stream) keepReporting(via *conn) {
	for {
		select {
		case <-s.reportable:
		case <-s.done:
			return
		}
		s.mu.Lock()
		r, best, gap := s.state, s.reporter(), s.pacer.reportGap()
		if best == s.conns[SelfPacedConn] {
			gap = max(gap, min(s.pacer.roundTrip, selfPacedReportEvery))
		}
		if best == via {
			s.told, s.state.notice = r, ""
		}
		s.mu.Unlock()
		if best != via {
			s.reportable.raise()
			return
		}
		_ = via.write(r.append) // whoever reads the connection will meet its end too
		time.Sleep(gap)
	}
}

// Close ends all the connections at once.
func (s *Stream) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return net.ErrClosed
	}
	s.closed = true
	s.fail(net.ErrClosed)
	close(s.done)
	for _, c := range s.conns {
		if c != nil {
			c.Close()
		}
	}
	return nil
}

func (s *Stream) fail(err error) {
	if s.failure == nil {
		s.failure = err
	}
	s.readable.raise()
	s.writable.raise()
}

// await gives up the lock until a signal is raised, or for d at most.
func (s *Stream) await(raised signal, d time.Duration) {
	s.mu.Unlock()
	defer s.mu.Lock()
	select {
	case <-raised:
	case <-time.After(d):
	}
}

// A signal wakes the one goroutine that waits for it, now or next.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
