package bayou

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"emberline/internal/state"
)

// One core can't decide a mass return fast enough, and the order of its writes is given. So lanes guess at the results of
// the next few hundred, all against the same tables, and the draft then applies each guess unless an earlier write has changed
// what it read. It decides the rest itself. This file hands out that work; state/round.go tells whether a guess holds.
// journal/deciding-on-several-cores.md has the figures.

// Lanes say how a draft shares its work among cores. With the zero value it decides every write by itself.
// They change neither the order nor any result.
type Lanes struct {
	// Count is how many cores guess at results, with the draft's own.
	Count int
	// Start runs a function alongside its caller. With one lane it is never called.
	Start func(func())
	// Now is a clock for any goroutine. With one lane it is never called.
	Now func() time.Duration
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
	// To wake the lanes can take as long as they then work, so that begins when so many writes of a round are left.
	wakeAhead = 40
	// waitMax is how long a lane then spins for the next round. To yield instead costs more than the rules do.
	waitMax = 300 * time.Microsecond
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

	now    time.Time
	writes []*Write // of the round
	chains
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

type guess struct {
	state.Guess
	result  string
	work    int
	applied bool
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
	g.divide(g.writes, g.rules.Subject)
	g.round.Begin(g.draft.tables, len(g.writes), func(i int) (state.Position, string, bool) {
		w := g.writes[i]
		return state.Position{Stream: uint64(w.Stream), Seq: w.Seq}, w.ID, g.links[i].next != 0
	})
	clear(g.done[:len(g.lots)])
	g.work.Store(0)
	g.left.Store(int32(len(g.lots)))
	g.wake(0)
	g.round.Close(func(i int) (id, result string) {
		g.await(&g.done[g.links[i].lot])
		return g.writes[i].ID, g.guesses[i].result
	})
	return len(g.writes)
}

// await has the draft guess too until a lot is done. If none is left to take, it spins, since the last ones end within microseconds.
func (g *guesser) await(done *atomic.Bool) {
	for !done.Load() && g.lanes[0].guessLot(g) {
	}
	if done.Load() {
		return
	}
	for until := g.Now() + waitMax; !done.Load(); {
		if g.Now() > until {
			runtime.Gosched()
		}
	}
}

// wake starts the lanes that have stopped. Each waits so long for a round, and stops when that has no lot left.
func (g *guesser) wake(wait time.Duration) {
	for _, l := range g.lanes[1:] {
		if l.running.Swap(true) {
			continue
		}
		g.Start(func() {
			for until := g.Now() + wait; g.left.Load() <= 0 && g.Now() < until; {
			}
			for l.guessLot(g) {
			}
			l.running.Store(false)
		})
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
	attempt(func() { l.rules.Expect(&l.Lane, coming) })
	work, spent := 0, int(g.work.Load())
	for _, i := range lot {
		if g.guesses[i] = (guess{}); spent+work <= blockWorkMax { // or else cheap writes would wait for many costly ones after them
			attempt(func() { work += l.guess(g, int(i)) })
		}
	}
	g.work.Add(int64(work))
	g.done[number].Store(true)
	return true
}

// attempt drops a panic. The write is left to the draft, which meets the same unless it is only that a lane may change nothing.
func attempt(f func()) {
	defer func() { _ = recover() }()
	f()
}

// guess leaves express copies to the draft, and whatever goes wrong. It returns its work.
func (l *lane) guess(g *guesser, i int) int {
	w := g.writes[i]
	before, follows := g.before(i)
	if l.Begin(i, g.of(i), !follows); follows && !l.Suppose(before, g.writes[before].ID, g.guesses[before].result) || l.rules.IsUrgent(w) {
		return 0
	}
	e, work, err := l.decide(&l.Lane, w)
	if err == nil && work <= blockWorkMax { // a slip in the rules counts as more
		g.guesses[i] = guess{Guess: l.End(), result: e.Result, work: work}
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
		g.wake(waitMax)
	}
	guess := &g.guesses[i]
	before, follows := g.before(i)
	holds := (!follows || g.guesses[before].applied) && g.round.Holds(&guess.Guess)
	if holds && g.Check {
		g.check(g.writes[i], guess)
	}
	if guess.applied = holds && g.round.Apply(i, &guess.Guess) == nil; !guess.applied {
		g.failed++
		return nil
	}
	return guess
}

// check also gives the guess the work of the serial draft, so that lanes alter nothing in a simulation.
func (g *guesser) check(w *Write, guess *guess) {
	e, work, err := g.draft.own.decide(g.draft.tables, w)
	if guess.work = work; err == nil && e.Result != guess.result {
		panic(fmt.Sprintf("bayou: the guess at write %q is %q, but its result is %q", w.ID, guess.result, e.Result))
	}
}
