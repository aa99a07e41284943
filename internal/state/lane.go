package state

import (
	"slices"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/footprint"
	"emberline/internal/state/intern"
	"emberline/internal/state/ledger"
	"emberline/internal/state/paging"
	"emberline/internal/state/taken"
)

// A Lane is an overlay on which a write is decided as if on the tables below, alongside other lanes; see Round.
// Like any overlay it notes what it reads. Unlike others it is not tentative, and it changes nothing that it shares.
type Lane struct {
	Overlay
	tables Tables // a shallow copy, for the sake of its scratch space
	round  *Round
	opened uint32 // the number of the last round that it has taken part in
	at     int    // the write at hand, in the round

	kept footprint.Guesses // the memory of those that it has returned in this round
}

// A Guess is what deciding one write in a Lane has read. The zero Guess never holds.
type Guess struct {
	reads    footprint.Guess
	numbered bool // as in a Footprint
}

// mayChange comes before a read changes the tables or their names.
func (n *nameTables) mayChange() {
	if n.shared {
		panic(intern.ErrShared)
	}
}

// Open comes before a lane's first guess in each round. Its earlier guesses are then of no use.
func (l *Lane) Open(r *Round) {
	if l.opened == r.number {
		return
	}
	l.tables, l.base = *r.tables, &l.tables
	l.tables.rows, l.tables.writes, l.tables.spare = &l.tables, nil, spare{}
	if l.taken.Forget(r.freed); r.freedUnknown || l.opened != r.number-1 {
		l.taken = taken.Index{}
	}
	l.round, l.opened = r, r.number
	l.kept.Reset()
	l.reset()
}

// reset keeps what searches have learned of the tables.
func (l *Lane) reset() {
	l.taken.Forget(l.granted)
	learned := l.taken
	l.Reset()
	l.taken, l.tentative, l.isLane = learned, false, true
}

// Begin comes before the ith write of the round is decided. If that is the first of its chain, the lane forgets what it has supposed.
func (l *Lane) Begin(i int, chain footprint.Chain, first bool) {
	if first && l.undo.len() > 0 {
		l.reset()
	}
	l.tracing.Begin(chain)
	l.at, l.reads = i, &l.tracing.Reads
}

// Suppose comes after Begin, and applies the guessed result of the chain's previous write, which is the ith of the round.
// It reports false for any but the usual results about bookings.
func (l *Lane) Suppose(i int, id, result string) bool {
	c, at, commit := &l.change, l.round.writes[i], l.round.first+uint64(i)
	if l.beginStep(at.Stream); l.read(c, id, result) != nil || c.Old || c.Outcome > schema.Duplicate {
		return false
	}
	for i := range c.Effects {
		if !slices.Contains([]schema.EffectKind{schema.PutBooking, schema.PutNotice, schema.PutShortage, schema.PutRequest, schema.Order}, c.Effects[i].Kind) {
			return false
		}
	}
	c.Position, c.commit = at, commit
	l.findKeys(c)
	return l.apply(c, ledger.Record{Order: uint32(commit), Bits: ledger.Known}) == nil
}

// End comes after the write has been decided. The guess is good until the lane's next round.
func (l *Lane) End() Guess { return Guess{l.tracing.Guess(&l.kept), l.names.numbered} }

// The rest are the answers in which an Overlay differs from the tables, or that no footprint covers.

// Expect implements Expecter. What a lane has supposed is in its cache.
func (l *Lane) Expect(writes []Coming) { l.tables.Expect(writes) }

// foresee returns where an earlier write of the round means to put a resource. A crew often moves a unit and then asks for it.
func (l *Lane) foresee(resource string) (at geo.Point, ok bool) {
	n, ok := l.fleet.Find(resource)
	if !ok || l.round.moving[n/64%movingWords]>>(n%64)&1 == 0 {
		return at, false
	}
	for _, m := range slices.Backward(l.round.moves) {
		if m.resource == n && m.write < l.at {
			l.reads.Foreseen(n, m.to)
			return m.to, true
		}
	}
	return at, false
}

// Resource implements Reader.
func (l *Lane) Resource(id string) (r schema.Resource, tentative, ok bool) {
	at, ok := l.foresee(id)
	if !ok {
		return l.Overlay.Resource(id)
	}
	r, tentative, ok = l.tables.Resource(id)
	r.At = at
	return r, tentative, ok
}

// Search implements Reader.
func (l *Lane) Search(q Query) *Search {
	if q.Near == nil {
		if at, ok := l.foresee(q.Around); ok {
			q.Near = &at
		}
	}
	return l.Overlay.Search(q)
}

// Passed implements Reader. The round's earlier writes will all have passed, whatever their results are.
func (l *Lane) Passed(stream uint64) uint64 {
	for _, at := range slices.Backward(l.round.writes[:l.at]) {
		if at.Stream == stream {
			return at.Seq
		}
	}
	return l.tables.passed[stream]
}

// Head implements Reader.
func (l *Lane) Head() uint64 { return l.round.first + uint64(l.at) - 1 }

// Sum implements Reader.
func (l *Lane) Sum() uint64 {
	l.reads.All()
	return l.sum
}

// IsForeign implements Reader.
func (l *Lane) IsForeign(id, by string) bool {
	if l.tables.clients.isFree(id) { // any write may be the first under it
		l.reads.All()
	}
	return l.tables.IsForeign(id, by)
}

// ShutsOut implements Reader.
func (l *Lane) ShutsOut(via schema.Credential) bool { return l.tables.ShutsOut(via) }

// History implements Reader.
func (l *Lane) History(id string) []uint64 {
	if l.reads.Key(l.findKey(id)); l.undo.len() > 0 {
		l.reads.All() // an overlay lists no edits
	}
	return l.tables.History(id)
}

// Lists build indexes that lanes share, and no rule needs them.

func (*Lane) Bookings(Filter, paging.Cursor, int) ([]Booking, *paging.Cursor) {
	panic(intern.ErrShared)
}
func (*Lane) Changes(Filter, schema.Minute, paging.Cursor, int) ChangeList { panic(intern.ErrShared) }
func (*Lane) Unfilled(UnfilledFilter, schema.Minute, paging.Cursor, int) ([]Unfilled, *paging.Cursor) {
	panic(intern.ErrShared)
}
func (*Lane) Doubles(string, schema.Minute) *Doubles { panic(intern.ErrShared) }
func (*Lane) IndexShortages(schema.Minute) bool      { panic(intern.ErrShared) }
func (*Lane) Activity([]string, Activity) Activity   { panic(intern.ErrShared) }
func (*Lane) SetMeter(Meter)                         { panic(intern.ErrShared) }
func (*Lane) Snapshot() Reader                       { panic(intern.ErrShared) }
