package footprint

import (
	"slices"

	"emberline/internal/mem/prefetch"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/ids"
)

// A Trace collects what the write at hand reads and changes. It is used again for each.
type Trace struct {
	Reads, Writes Touches
	areas         []Area
	passed        []schema.Position
	unknown       []string // ids that had no key when they were read
}

// An Area is where a search has found nothing free but the candidates that it has yielded.
type Area struct {
	Centre geo.Vector
	Reach  geo.Distance
	schema.Window
	Kind   string  // its fold.Key
	Search uint64  // its number
	Self   ids.Key // the booking whose slots count as free
	Others bool    // so do those of some more
	chain  Chain
}

// Begin empties the trace for a write of some chain.
func (t *Trace) Begin(chain Chain) {
	t.Reads.Clear()
	t.Writes.Clear()
	t.areas, t.passed, t.unknown, t.Reads.chain = t.areas[:0], t.passed[:0], t.unknown[:0], chain
}

// IsFull reports whether the write has read so much that it counts as having read everything.
func (t *Trace) IsFull() bool {
	return len(t.Reads.list)+len(t.areas)+len(t.passed)+len(t.unknown) >= footprintMax
}

// Unknown notes the read of an id that has no key.
func (t *Trace) Unknown(id string) {
	if !slices.Contains(t.unknown, id) {
		t.unknown = append(t.unknown, id)
	}
}

// Passed notes how far the write has found a stream to be.
func (t *Trace) Passed(p schema.Position) { t.passed = append(t.passed, p) }

// Searched notes how far a search has come. That replaces what it has noted before.
func (t *Trace) Searched(a Area) {
	if n := len(t.areas); n > 0 && t.areas[n-1].Search == a.Search {
		t.areas = t.areas[:n-1]
	}
	a.chain = t.Reads.chain
	t.areas = append(t.areas, a)
}

// A Step is what one write has read and changed in an overlay. The zero value stands for everything.
type Step struct {
	touches []touch // those that it has read, and then those that it has changed
	reads   int
	areas   []Area
	passed  []schema.Position // how far it has found some streams to be

	knowsReads, knowsWrites bool
}

// KnowsReads reports false if the write counts as having read everything.
func (s *Step) KnowsReads() bool { return s.knowsReads }

// Step ends the trace of a write whose result has been applied. That may have given keys to ids that had none.
func (t *Trace) Step(keys *ids.Table) Step {
	for _, id := range t.unknown {
		k := keys.Find(id)
		if t.Reads.Key(k); k == ids.None {
			t.Reads.All()
		}
	}
	if clear(t.unknown); t.Reads.everything || t.IsFull() {
		return Step{touches: slices.Clone(t.Writes.list), knowsWrites: !t.Writes.everything}
	}
	s := Step{slices.Concat(t.Reads.list, t.Writes.list), len(t.Reads.list), t.areas, t.passed, true, !t.Writes.everything}
	t.areas, t.passed = nil, nil
	return s
}

// A Guess is what a write has read while it was decided ahead of its turn. The zero value stands for everything.
type Guess struct {
	touches []touch
	areas   []Area
	unknown []string
	chain   Chain
	known   bool
}

// Guesses is the memory of the guesses of one round.
type Guesses struct{ all Guess }

// Reset lets that memory be used again.
func (gs *Guesses) Reset() {
	gs.all = Guess{touches: gs.all.touches[:0], areas: gs.all.areas[:0], unknown: gs.all.unknown[:0]}
}

// Guess ends the trace of a write that has only been decided. The guess is good until its memory is Reset.
func (t *Trace) Guess(in *Guesses) Guess {
	if t.Reads.everything || t.IsFull() || len(t.passed) > 0 {
		return Guess{}
	}
	return Guess{keep(&in.all.touches, t.Reads.list), keep(&in.all.areas, t.areas), keep(&in.all.unknown, t.unknown), t.Reads.chain, true}
}

func keep[T any](all *[]T, more []T) []T {
	*all = append(*all, more...)
	return (*all)[len(*all)-len(more):]
}

// Fetch adds the guess to a batch, since it is in the cache of the core that has made it.
func (g *Guess) Fetch(q *prefetch.Batch) {
	prefetch.List(q, g.touches)
	prefetch.List(q, g.areas)
}
