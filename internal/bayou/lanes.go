package bayou

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"emberline/internal/mem/prefetch"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
)

// One core can't decide a mass return fast enough, and the order of its writes is given. So lanes guess at the results of
// the next thousand, all against the same tables, and the draft then applies each guess unless an earlier write has changed
// what it read. It decides the rest itself. This file hands out that work; state/lane_round.go tells whether a guess holds.
// journal/deciding-on-several-cores.md and journal/rounds-of-a-whole-batch.md have the figures.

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
	// Moves returns the resource that a write means to put somewhere, or "". That too is only a hint.
	Moves(w *Write) (resource string, to geo.Point)
}

const (
	// roundMax trades the time that it takes to wake lanes against guesses that clash.
	roundMax = 1024
	// roundMin is more than a calm primary takes at a time. Lanes cost more in all than they save, so they are for floods.
	roundMin = 128
	// After a round in which few guesses have held, as when a fleet is loaded, so many writes are decided without.
	pauseWrites = 1024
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

	next, held int // of the round's guesses, the one at hand and how many have held
	size       int // the most writes of the next round
	pauseUntil CSN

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
	skipped bool // the round had done enough work
	holds   bool // its write would read the same on the tables
	applied bool // as its chain has supposed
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
	d.guesser = &guesser{Lanes: lanes, draft: d, rules: rules, size: roundMax}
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
	} else if len(g.writes) >= roundMin { // a round may be spent early, so the size follows how many guesses hold
		if g.size = min(max(4*g.held, roundMin), roundMax); g.held < roundMin/2 {
			g.pauseUntil = g.draft.at + pauseWrites
		}
	}
	if g.writes, g.next, g.held = nil, 0, 0; !g.Check && (len(writes) < roundMin || g.draft.at < g.pauseUntil) {
		return 0
	}
	g.now, g.writes = now, writes[:min(len(writes), g.size)]
	g.divide(g.writes, g.rules.Subject)
	g.round.Begin(g.draft.tables, len(g.writes), func(i int) state.Intent {
		w := g.writes[i]
		resource, to := g.rules.Moves(w)
		return state.Intent{Position: schema.Position{Stream: uint64(w.Stream), Seq: w.Seq}, ID: w.ID, Supposed: g.links[i].next != 0, Resource: resource, To: to}
	})
	clear(g.done[:len(g.lots)])
	g.work.Store(0)
	g.left.Store(int32(len(g.lots)))
	g.wake()
	g.round.Close(func(i int) (id, result string) {
		g.await(&g.done[g.links[i].lot])
		return g.writes[i].ID, g.guesses[i].result
	})
	return len(g.writes)
}

// await has the draft guess too until a lot is done. If none is left to take, it spins, since the last ones end within microseconds.
func (g *guesser) await(done *atomic.Bool) {
	const spinsMax = 1 << 17 // about 100 µs. To yield takes a lock that all the process's threads want.
	for spins := 1; !done.Load(); spins++ {
		if !g.lanes[0].guessLot(g) && spins%spinsMax == 0 {
			runtime.Gosched()
		}
	}
}

// wake starts the lanes that have stopped. Each stops again when the round has no lot left.
func (g *guesser) wake() {
	for _, l := range g.lanes[1:] {
		if !l.running.Swap(true) {
			g.Start(func() {
				for l.guessLot(g) {
				}
				l.running.Store(false)
			})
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
		prefetch.Texts(g.writes[i].ID, g.writes[i].Body)
	}
	attempt(func() { l.rules.Expect(&l.Lane, coming) })
	work, spent := 0, int(g.work.Load())
	for _, i := range lot {
		// Without a bound, cheap writes would wait for many costly ones after them.
		if g.guesses[i] = (guess{skipped: spent+work > blockWorkMax}); !g.guesses[i].skipped {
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

// isSpent reports whether the rest of a round is better guessed at again.
func (g *guesser) isSpent() bool {
	return g != nil && g.next < len(g.writes) && (g.round.IsSpent() || g.guesses[g.next].skipped)
}

// take returns the guess at the round's next write, if that holds.
func (g *guesser) take() *guess {
	if g == nil || g.writes == nil {
		return nil
	}
	const ahead = 16
	i := g.next
	if i+ahead < len(g.writes) {
		g.round.Expect(&g.guesses[i+ahead].Guess)
	}
	guess := &g.guesses[i]
	before, follows := g.before(i)
	if guess.holds = (!follows || g.guesses[before].applied) && g.round.Holds(&guess.Guess); !guess.holds {
		return nil
	} else if g.held++; g.Check {
		g.check(g.writes[i], guess)
	}
	return guess
}

// apply applies the entry of that write, and moves on to the next. It leaves to its caller one that is not as guessed.
// A chain's first write has rested on no other, so its chain stands if deciding it again has changed nothing.
func (g *guesser) apply(e *Entry) bool {
	if g == nil || g.writes == nil {
		return false
	}
	i, guess := g.next, &g.guesses[g.next]
	_, follows := g.before(i)
	g.next++
	guess.applied = (guess.holds || !follows && guess.result == e.Result) && g.round.Apply(i, g.of(i)) == nil
	return guess.applied
}

// check also gives the guess the work of the serial draft, so that lanes alter nothing in a simulation.
func (g *guesser) check(w *Write, guess *guess) {
	e, work, err := g.draft.own.decide(g.draft.tables, w)
	if guess.work = work; err == nil && e.Result != guess.result {
		panic(fmt.Sprintf("bayou: the guess at write %q is %q, but its result is %q", w.ID, guess.result, e.Result))
	}
}
