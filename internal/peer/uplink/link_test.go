package uplink

import (
	"bytes"
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

const segmentSize = 1448

// A wire is one direction of a link. Behind it lie sockets without a limit, which take turns on it.
type wire struct {
	mu    sync.Mutex
	rate  float64
	delay time.Duration
	free  time.Time
	cut   bool
	given int
}

func (w *wire) set(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

// carry returns once a segment has passed, and says when it arrives.
func (w *wire) carry(size int) (arrives time.Time, lost bool) {
	w.mu.Lock()
	w.free = time.Now().Add(max(time.Until(w.free), 0) + time.Duration(float64(size)/w.rate*float64(time.Second)))
	passed, delay, lost := w.free, w.delay, w.cut
	w.mu.Unlock()
	time.Sleep(time.Until(passed))
	return passed.Add(delay), lost
}

// An end is one of a connection's.
type end struct {
	*io.PipeReader
	out    *wire
	socket chan []byte
}

func (e *end) Write(p []byte) (int, error) {
	e.out.set(func() { e.out.given += len(p) })
	e.socket <- bytes.Clone(p)
	return len(p), nil
}

// flow carries what an end writes, with a delay of its own on top of the wire's.
func flow(t *testing.T, via *wire, late time.Duration) (socket chan []byte, far *io.PipeReader) {
	type segment struct {
		data    []byte
		arrives time.Time
	}
	far, into := io.Pipe()
	socket, flying := make(chan []byte, 1<<16), make(chan segment, 1<<16)
	go func() {
		defer close(flying)
		for {
			select {
			case <-t.Context().Done():
				return
			case data := <-socket:
				for len(data) > 0 {
					for len(data) < segmentSize && len(socket) > 0 {
						data = append(data, <-socket...)
					}
					n := min(len(data), segmentSize)
					if arrives, lost := via.carry(n); !lost {
						flying <- segment{data[:n], arrives.Add(late)}
					}
					data = data[n:]
				}
			}
		}
	}()
	go func() {
		defer into.CloseWithError(net.ErrClosed)
		for s := range flying {
			time.Sleep(time.Until(s.arrives))
			_, _ = into.Write(s.data) // fails once the reader has closed
		}
	}()
	return socket, far
}

const patience = 2 * time.Minute

// A testLink joins a camp and a voter. It must be made in a synctest bubble.
type testLink struct {
	t           *testing.T
	up, down    *wire
	camp, voter *Stream
	conns       int
}

// newLink takes its rates in kbit/s.
func newLink(t *testing.T, roundTrip time.Duration, up, down float64) *testLink {
	l := &testLink{t: t, up: &wire{rate: up * 125, delay: roundTrip / 2}, down: &wire{rate: down * 125, delay: roundTrip / 2}}
	camp, voter := l.connect(0)
	l.camp = start(Dial, camp, roundTrip, patience)
	time.Sleep(time.Hour) // so that their clocks differ
	l.voter = start(New, voter, roundTrip, patience)
	t.Cleanup(l.close)
	return l
}

func (l *testLink) close() {
	l.camp.Close()
	l.voter.Close()
	time.Sleep(time.Hour) // for the wires to empty
}

func (l *testLink) connect(late time.Duration) (camp, voter *end) {
	camp, voter = &end{out: l.up}, &end{out: l.down}
	camp.socket, voter.PipeReader = flow(l.t, l.up, late)
	voter.socket, camp.PipeReader = flow(l.t, l.down, late)
	l.conns++
	return camp, voter
}

func (l *testLink) widen(late time.Duration) {
	number := l.conns
	camp, voter := l.connect(late)
	l.camp.Add(number, camp)
	l.voter.Add(number, voter)
}

func start(end func(roundTrip, patience time.Duration) *Stream, c io.ReadWriteCloser, roundTrip, patience time.Duration) *Stream {
	s := end(roundTrip, patience)
	s.Add(FirstConn, c)
	return s
}
