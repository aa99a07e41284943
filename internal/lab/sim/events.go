package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	ms      = time.Millisecond
	forever = time.Duration(math.MaxInt64)
)

// An event happens at a moment. If it has an owner, it waits while that process is paused,
// and dies with it.
type event struct {
	at    time.Duration
	order uint64 // breaks ties
	owner *process
	do    func()
}

func (e *event) before(o *event) bool { return e.at < o.at || e.at == o.at && e.order < o.order }

// events is the simulated clock. Its heap is written out because container/heap would
// allocate for each event.
type events struct {
	now    time.Duration
	queue  []event
	pushed uint64
}

func (q *events) after(d time.Duration, do func()) { q.push(q.now+d, nil, do) }

func (q *events) push(at time.Duration, owner *process, do func()) {
	q.pushed++
	h := append(q.queue, event{max(at, q.now), q.pushed, owner, do})
	for i := len(h) - 1; i > 0 && h[i].before(&h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	q.queue = h
}

func (q *events) pop() event {
	h, last := q.queue, len(q.queue)-1
	first := h[0]
	h[0], h[last] = h[last], event{}
	h = h[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && h[child+1].before(&h[child]) {
			child++
		}
		if !h[child].before(&h[i]) {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	q.queue = h
	return first
}

// A timer fires once after each reset. Putting it off, the usual case, costs no event.
type timer struct {
	owner  *process
	fire   func()
	due    time.Duration // zero while stopped
	queued time.Duration // of the event that will look at it; zero if there is none
}

func (t *timer) stop() { t.due = 0 }

func (t *timer) reset(d time.Duration) {
	w := t.owner.world
	t.due = w.now + max(d, time.Microsecond)
	if t.queued != 0 && t.queued <= t.due {
		return
	}
	at := t.due
	t.queued = at
	w.push(at, t.owner, func() {
		if t.queued != at {
			return
		}
		t.queued = 0
		if t.due > w.now {
			t.reset(t.due - w.now)
		} else if t.due != 0 {
			t.stop()
			t.fire()
		}
	})
}

// soon fires the timer within d, or when it was due if that is sooner.
func (t *timer) soon(d time.Duration) {
	if t.due == 0 || t.due > t.owner.world.now+d {
		t.reset(d)
	}
}

// chance is a source of randomness. All of a run's come from its seed.
type chance struct{ *rand.Rand }

// split returns a new generator, whose draws don't move this one.
func (c chance) split() chance { return chance{rand.New(rand.NewPCG(c.Uint64(), c.Uint64()))} }

// drawFrom has the world draw from another generator while do runs.
func (w *world) drawFrom(c chance, do func()) {
	defer func(usual chance) { w.chance = usual }(w.chance)
	w.chance = c
	do()
}

func (c chance) oneIn(n int) bool { return c.IntN(n) == 0 }

func (c chance) between(least, most time.Duration) time.Duration {
	return least + time.Duration(c.Int64N(int64(most-least)+1))
}

// roughly draws from a range so that each order of magnitude is about as likely.
func (c chance) roughly(least, most time.Duration) time.Duration {
	doublings := 0
	for least<<(doublings+1) < most {
		doublings++
	}
	from := least << c.IntN(doublings+1)
	return c.between(from, min(2*from, most))
}

func pick[T any](c chance, from ...T) T { return from[c.IntN(len(from))] }
