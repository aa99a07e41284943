package bayou

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"emberline/internal/state"
)

// Lanes say how a draft shares its work among cores. With the zero value it decides every write by itself.
// They change neither the order nor any result.
type Lanes struct {
	// Count is how many cores guess at results, with the draft's own.
	Count int
	// Start runs a function alongside its caller. With one lane it is never called.
	Start func(func())
	// Check is for tests. The draft then guesses even at a single write, decides each again, and panics if the two differ.
	Check bool
}

// LaneRules are what lanes need of a draft's rules.
type LaneRules interface {
	// Fork returns rules for one lane, which fetch earlier commits in their own way. The draft is at r.
	Fork(r state.Reader, commit func(CSN) (id, body, result string)) Rules
	// Subject returns the id of what a write is about. It is only a hint.
	Subject(w *Write) string
}

const (
	// roundMax trades the time that it takes to wake lanes against guesses that clash.
	roundMax = 256
	// roundMin is more than a calm primary takes at a time. Lanes cost more in all than they save, so they are for floods.
	roundMin = 128
	// lotMin is about how many writes a lane takes at a time.
	lotMin = 8
	// Lanes are woken so many writes before a round ends, since that can take as long as they then work.
	wakeAhead = 64
	// waitsMax gives way to other goroutines for about a millisecond.
	waitsMax = 4000
	// After a round in which most guesses have failed, as when a fleet is loaded, so many writes are decided without.
	pauseWrites = 4 * roundMax
)

// A guesser has lanes guess at the results of a draft's next writes, a round at a time; see state.Round.
type guesser struct {
	Lanes
	draft *Draft
	rules LaneRules
	lanes []*lane // the first is the draft's own goroutine
	round state.Round

	now     time.Time
	writes  []*Write // of the round
	links   [roundMax]link
	lots    [][]uint16 // what a lane takes at a time: whole chains, one after another
	order   []uint16   // the memory of those
	guesses [roundMax]guess

	next, failed int // of the round's guesses, to be applied and so far
	pauseUntil   CSN
	more         bool // another round is likely to follow

	_    [64]byte
	left atomic.Int32 // lots that no lane has taken
	work atomic.Int64 // of the guesses so far
	_    [64]byte
	done [roundMax]atomic.Bool // by lot
}

// A link is a write's place in its chain. All are places in the round.
type link struct {
	first, before, next, last, lot uint16
	applied                        bool // its guess
}

type guess struct {
	state.Guess
	result string
	work   int
}

type lane struct {
	state.Lane
	decider
	running atomic.Bool
}

// UseLanes comes before the first batch.
func (d *Draft) UseLanes(lanes Lanes, rules LaneRules) {
	if lanes.Count == 0 {
		return
	}
	d.guesser = &guesser{Lanes: lanes, draft: d, rules: rules}
	for range lanes.Count {
		l := new(lane)
		l.decider = decider{d, rules.Fork(d.tables, l.recall), nil}
		d.guesser.lanes = append(d.guesser.lanes, l)
	}
}

// guess makes a round of the first of some writes, and returns how many that has.
func (g *guesser) guess(writes []*Write, now time.Time) int {
	if g == nil {
		return 0
	} else if g.failed > len(g.writes)/2 {
		g.pauseUntil = g.draft.at + pauseWrites
	}
	if g.writes, g.next, g.failed = nil, 0, 0; !g.Check && (len(writes) < roundMin || g.draft.at < g.pauseUntil) {
		return 0
	}
	g.now, g.writes = now, writes[:min(len(writes), roundMax)]
	g.more = len(writes)-len(g.writes)+int(g.draft.queued.Load()) >= roundMin
	g.plan()
	g.round.Begin(g.draft.tables, len(g.writes), func(i int) (state.Position, string, bool) {
		w := g.writes[i]
		return state.Position{Stream: uint64(w.Stream), Seq: w.Seq}, w.ID, g.links[i].next != 0
	})
	clear(g.done[:len(g.lots)])
	g.work.Store(0)
	g.left.Store(int32(len(g.lots)))
	g.wake()
	g.round.Close(func(i int) (id, result string) {
		for waits := 1; !g.done[g.links[i].lot].Load(); waits++ {
			if !g.lanes[0].guessLot(g) && waits%4096 == 0 {
				runtime.Gosched()
			}
		}
		return g.writes[i].ID, g.guesses[i].result
	})
	return len(g.writes)
}

// wake starts the lanes that have stopped. Each waits a while for a round, and stops when that has no lot left.
func (g *guesser) wake() {
	for _, l := range g.lanes[1:] {
		if l.running.Swap(true) {
			continue
		}
		g.Start(func() {
			for waits := 0; waits < waitsMax && g.left.Load() <= 0; waits++ {
				runtime.Gosched()
			}
			for l.guessLot(g) {
			}
			l.running.Store(false)
		})
	}
}

// plan makes the chains and the lots. Two subjects with one hash only share a chain for nothing.
func (g *guesser) plan() {
	var firsts [2 * roundMax]struct{ hash, first uint32 }
	for _, w := range g.writes {
		state.Fetch(w.ID, w.Body)
	}
	for i, w := range g.writes {
		hash := state.NameHash(g.rules.Subject(w)) | 1
		at := hash >> 1
		for firsts[at%(2*roundMax)].hash != 0 && firsts[at%(2*roundMax)].hash != hash {
			at++
		}
		if f, n := &firsts[at%(2*roundMax)], uint16(i); f.hash == 0 {
			f.hash, f.first, g.links[i] = hash, uint32(i), link{first: n, last: n}
		} else {
			head := &g.links[f.first]
			g.links[i] = link{first: head.first, before: head.last}
			g.links[head.last].next, head.last = n, n
		}
	}
	g.lots, g.order = g.lots[:0], g.order[:0]
	from := 0
	for i := range uint16(len(g.writes)) {
		for n, more := i, g.links[i].first == i; more; n, more = g.links[n].next, g.links[n].next != 0 {
			g.links[n].lot, g.order = uint16(len(g.lots)), append(g.order, n)
		}
		if size := len(g.order) - from; size >= lotMin || size > 0 && len(g.order) == len(g.writes) {
			g.lots, from = append(g.lots, g.order[from:]), len(g.order)
		}
	}
}

// guessLot reports false if none is left.
func (l *lane) guessLot(g *guesser) bool {
	if g.left.Load() <= 0 {
		return false
	}
	left := int(g.left.Add(-1))
	if left < 0 {
		return false
	}
	number := len(g.lots) - 1 - left
	l.Open(&g.round)
	l.rules.Tick(g.now)
	lot, coming := g.lots[number], make([]*Write, 0, state.ComingMax)
	for _, i := range lot[:min(len(lot), state.ComingMax)] {
		coming = append(coming, g.writes[i])
		state.Fetch(g.writes[i].ID, g.writes[i].Body)
	}
	l.rules.Expect(&l.Lane, coming)
	work := int(g.work.Load())
	before := work
	for _, i := range lot {
		if g.guesses[i] = (guess{}); work <= blockWorkMax {
			work += l.guess(g, int(i))
		}
	}
	g.work.Add(int64(work - before))
	g.done[number].Store(true)
	return true
}

// guess leaves express copies to the draft, and whatever goes wrong. It returns its work.
func (l *lane) guess(g *guesser, i int) int {
	defer func() { _ = recover() }() // the draft will meet it too, unless it is that a lane may change nothing
	w, link, chain := g.writes[i], &g.links[i], state.Chain(0)
	if g.links[link.first].last != link.first {
		chain = state.Chain(link.first + 1)
	}
	first, before := int(link.first) == i, int(link.before)
	if l.Begin(i, chain, first); !first && !l.Suppose(before, g.writes[before].ID, g.guesses[before].result) {
		return 0
	}
	if l.rules.IsUrgent(w) {
		return 0
	}
	e, work, err := l.decide(&l.Lane, w)
	if err == nil && work <= blockWorkMax { // a slip in the rules counts as more
		g.guesses[i] = guess{l.End(), e.Result, work}
	}
	return work
}

// apply applies the guess at the round's next write and returns it, if there is one that holds.
func (g *guesser) apply() *guess {
	if g == nil || g.writes == nil {
		return nil
	}
	const ahead = 16
	i := g.next
	if g.next++; i+ahead < len(g.writes) {
		g.round.Expect(&g.guesses[i+ahead].Guess)
	}
	if len(g.writes)-i == wakeAhead && g.more {
		g.wake()
	}
	guess, link := &g.guesses[i], &g.links[i]
	holds := (int(link.first) == i || g.links[link.before].applied) && g.round.Holds(&guess.Guess)
	if holds && g.Check {
		g.check(g.writes[i], guess)
	}
	if link.applied = holds && g.round.Apply(i, &guess.Guess) == nil; !link.applied {
		g.failed++
		return nil
	}
	return guess
}

func (g *guesser) check(w *Write, guess *guess) {
	e, work, err := g.draft.own.decide(g.draft.tables, w)
	if guess.work = work; err == nil && e.Result != guess.result {
		panic(fmt.Sprintf("bayou: the guess at write %q is %q, but its result is %q", w.ID, guess.result, e.Result))
	}
}
