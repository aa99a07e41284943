package state

import (
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/schema/numbered"
	"emberline/internal/state/fleet"
	"emberline/internal/state/footprint"
)

// A Round is some consecutive writes whose results the primary guesses at on several cores, all against the same tables.
// It has two phases. From Begin to Close nothing changes the tables, and lanes read them (lane.go). Then the writes are
// taken in order, and Apply applies each guess unless a write before it has changed what it read. So the results are those
// of deciding one by one.
//
// The writes about one booking make a chain. One lane guesses at them all, and supposes that the earlier ones will hold.
//
// Tables have at most one Round, which is used again and again.
type Round struct {
	tables *Tables
	number uint32
	first  uint64            // the commit of the first write
	writes []schema.Position // in order
	drift  footprint.Drift   // what the tables have changed since Begin

	moves  []move              // in order
	moving [movingWords]uint64 // has a bit for the resource of each

	// What lanes must forget of the slots that their searches have found taken.
	freed        []fleet.Slot
	freedUnknown bool

	results  numbered.Commits
	follower follower // its own, since the tables apply other results in between
}

// A move is where a write of the round means to put a resource.
type move struct {
	write    int
	resource fleet.Number
	to       geo.Point
}

const movingWords = 128

// An Intent is what a round is told of a write beforehand.
type Intent struct {
	schema.Position
	ID       string
	Supposed bool   // its chain goes on
	Resource string // that it puts or moves, if any. This is only a hint.
	To       geo.Point
}

// Begin starts a round of n writes, which are to be the next commits of t.
// It does the work that reading t, or supposing some of those, would otherwise do.
func (r *Round) Begin(t *Tables, n int, write func(i int) Intent) {
	r.freed, r.freedUnknown, t.writes = r.drift.AppendFreed(r.freed[:0]), r.tables == nil || r.drift.IsEverywhere(), nil
	t.indexed, t.names.index = listIndex{}, listIndex{} // or else overlays would add to it
	t.fleet.FollowMoves()
	t.editIndex(len(t.edits.Places()))
	r.writes, r.moves, r.moving = r.writes[:0], r.moves[:0], [movingWords]uint64{}
	for i := range n {
		w := write(i)
		r.writes = append(r.writes, w.Position)
		if w.Supposed || schema.IsCounted(w.ID) { // a counter that got its key out of turn would get no page
			t.names.ids.Intern(w.ID)
		}
		if w.Resource == "" {
			continue
		} else if n, ok := t.fleet.Find(w.Resource); ok {
			t.settleOrder(schema.Target{Table: schema.ResourceTable, ID: w.Resource})
			r.moves = append(r.moves, move{i, n, w.To})
			r.moving[n/64%movingWords] |= 1 << (n % 64)
		}
	}
	r.drift.Clear()
	r.tables, r.number, r.first, t.writes = t, r.number+1, t.head+1, &r.drift.Touches
	t.names.share(true)
}

// share says whether lanes are at work. Meanwhile nobody may add a name.
func (n *nameTables) share(shared bool) {
	n.hasLanes = true
	n.shared = shared
	n.ids.SetShared(shared)
	n.owners.SetShared(shared)
	n.sources.SetShared(shared)
}

// Close takes the guessed results in order, while lanes may still be at work on the later ones. They must have
// stopped when the last has been returned. A write without a guess has an empty result.
func (r *Round) Close(result func(i int) (id, result string)) {
	f := &r.follower
	if f.meanings == nil {
		f.meanings, f.last = new(meanings), new(meanings)
	}
	entry := func(i int) (schema.Position, string, string) {
		id, result := result(i)
		return r.writes[i], id, result
	}
	f.numberer.Number(&r.results, len(r.writes), entry)
	r.tables.names.share(false)
	f.begin(r.tables, &r.results)
}

// Holds reports whether the write of a guess would read the same if it were decided next. That takes for
// granted that the guesses before it in its chain have been applied.
func (r *Round) Holds(g *Guess) bool {
	return g.numbered == r.tables.names.numbered && r.drift.SparesGuess(&g.reads, (*presentState)(&r.tables.view))
}

// IsSpent reports whether no further guess can hold, as after a new hold or a service window.
func (r *Round) IsSpent() bool { return r.drift.IsEverywhere() }

// Expect fetches a guess from the cache of the core that has made it.
func (r *Round) Expect(g *Guess) { g.reads.Fetch(&r.follower.ahead) }

// Apply is Tables.Apply for the ith result, if that is known to be right. All the writes before it must have been applied, in either way.
func (r *Round) Apply(i int, chain footprint.Chain) error {
	f := &r.follower
	r.drift.SetChain(chain)
	err := f.apply(i, r.first+uint64(i))
	r.drift.SetChain(0)
	f.notePassed()
	return err
}
