package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"emberline/client"
)

const (
	writesPerRead = 5
	// awaitedPercent of the bookings wait for their final result, and the other
	// writes for their acknowledgement.
	awaitedPercent = 25
	// finalPatience is as long as a final result is waited for. One that takes
	// longer counts as taking this long.
	finalPatience = 30 * time.Second
	// inFlightMax keeps within the limit on open files. A request that finds no
	// room is sent late, and still timed from when it was due.
	inFlightMax = 6000
)

// A load is timed traffic in an open loop: requests fall due at random, at a
// steady mean rate, whether or not earlier ones have been answered.
type load struct {
	h     *harness
	phase phase
	// batch is the number of writes in a request. Batches all wait for their
	// commit, and have no reads between them.
	batch int

	halt     context.CancelFunc
	requests sync.WaitGroup
	room     chan struct{}
	elapsed  int           // see traffic.Client.Elapsed
	lastDue  time.Duration // of a write; read only after finish

	mu      sync.Mutex
	timings timings
	failure error // the first
}

// startLoad starts the clients of some replicas, which make rate writes a second
// between them. They must not be part of another load.
func (h *harness) startLoad(ctx context.Context, phase phase, replicas []*replica, rate, batch int) *load {
	l := &load{h: h, phase: phase, batch: batch, elapsed: h.elapsed, room: make(chan struct{}, inFlightMax)}
	dispatching, halt := context.WithCancel(ctx)
	l.halt = halt
	if rate == 0 {
		return l
	}
	rng, crowd := h.rng(phase, replicas[0]), crowdAt(replicas)
	meanGap := float64(batch) * float64(time.Second) / float64(rate)
	l.requests.Go(func() {
		for due := h.now(); sleep(dispatching, due-h.now()) == nil; due += time.Duration(rng.ExpFloat64() * meanGap) {
			l.lastDue = due
			l.write(ctx, rng, crowd.draw(rng), due)
			if batch == 1 && rng.IntN(writesPerRead) == 0 {
				l.read(ctx, crowd.draw(rng), due)
			}
		}
	})
	return l
}

// finish stops the load, waits for its answers, and fails if a request did.
func (l *load) finish() error {
	l.halt()
	l.requests.Wait()
	return l.failure
}

func (l *load) write(ctx context.Context, rng *rand.Rand, s *sender, due time.Duration) {
	p := pack(rng, l.batch, l.elapsed, s)
	l.elapsed += l.batch
	t := timing{kind: ack, replica: s.replica, due: due}
	var wait time.Duration
	// A returning camp's fresh writes queue behind its backlog, so none is awaited.
	if l.batch > 1 || l.phase != returningPhase && p.writes[0].Book != nil && rng.IntN(100) < awaitedPercent {
		t.kind, wait = final, finalPatience
	}
	l.launch(func() {
		t.sent = l.h.now()
		answered := func(first client.Result) {
			t.missed = first.Outcome == client.Pending
			l.record(t)
		}
		if err := l.h.send(ctx, s, l.phase, p, answered, wait); err != nil {
			l.fail(err)
		}
	})
}

func (l *load) read(ctx context.Context, s *sender, due time.Duration) {
	request := s.requests.NextRead()
	l.launch(func() {
		t := timing{kind: read, replica: s.replica, due: due, sent: l.h.now()}
		err := s.try(ctx, 0, func(api *client.Client) error { return request(ctx, api) })
		switch {
		case err == nil || errors.Is(err, client.ErrNotFound):
		case errors.Is(err, client.ErrBehind):
			t.missed = true
		default:
			l.fail(fmt.Errorf("read at %s: %w", s.replica.Name, err))
			return
		}
		l.record(t)
	})
}

func (l *load) launch(request func()) {
	l.room <- struct{}{}
	l.requests.Go(func() {
		defer func() { <-l.room }()
		request()
	})
}

func (l *load) record(t timing) {
	t.done = l.h.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.timings = append(l.timings, t)
}

func (l *load) fail(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failure = cmp.Or(l.failure, err)
}
