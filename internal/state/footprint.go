package state

import (
	"slices"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/intern"
)

// A Footprint is what one step of an overlay has read and changed. Its write would get the same result again for as long as
// nothing that it has read differs; see Drift. The zero Footprint stands for one that has read and changed everything.
//
// Only the rows that change all the time are told apart: those of an id, the slots of a resource, and what its puts set.
// A change to any other row counts as a change to everything, so reading one need not be noted.
//
// A primary's results rest on this too; see Lane. So whoever adds an index or a row that a usual result changes must note its reads
// and writes, or have its reader call reads.all. TestWhateverALaneReadsIsAsTheSerialDraftReadsIt tries every method of Reader.
type Footprint struct {
	touches []touch // those that it has read, and then those that it has changed
	reads   int
	areas   []area
	passed  []schema.Position // how far it has found some streams to be
	redo    redoLog

	knowsReads, knowsWrites bool
	numbered                bool // names.numbered, without which it has looked for no request
}

var untraced Footprint

// A touch names a part of the state.
type touch struct {
	kind   touchKind
	chain  Chain  // that has read or changed it; see Round
	number uint32 // a key, a Number or a hash
	schema.Window
}

type touchKind uint8

const (
	ofKey      touchKind = iota // the record, slots, notices and extras of an id
	ofName                      // the same, of a request's name that may have no key, by its hash
	ofSlot                      // the claims on a resource during the window
	ofFreed                     // the same, where a claim has gone
	ofPlace                     // a resource as it was last put, with its position
	ofService                   // all of it but its position. Every look at its claims rests on whether it is in service.
	ofForeseen                  // the same, and that its position is the one that stands in the window; see Lane.foresee
)

// An area is where a search has found nothing free but the candidates that it has yielded.
type area struct {
	centre geo.Vector
	reach  geo.Distance
	schema.Window
	kind   string  // its fold.Key
	search uint64  // its number
	self   ids.Key // the booking whose slots count as free
	others bool    // so do those of some more
	chain  Chain
}

// Touches collect the parts of a state that are read or changed. A nil one takes no note.
type Touches struct {
	list       []touch
	everything bool
	chain      Chain // of those that are added next
}

const (
	// touchesMax is about where nearly every search of a tail has to be made again.
	touchesMax = 1 << 16
	// footprintMax bounds the reads of one step, and so the time that it takes to compare them with a Drift.
	footprintMax = 128
)

// Clear empties ts.
func (ts *Touches) Clear() { *ts = Touches{list: ts.list[:0]} }

func (ts *Touches) add(t touch) {
	if t.chain = ts.chain; len(ts.list) < touchesMax {
		ts.list = append(ts.list, t)
	} else {
		ts.everything = true
	}
}

func (ts *Touches) all() {
	if ts != nil {
		ts.everything = true
	}
}

func (ts *Touches) key(k ids.Key) {
	if ts != nil {
		ts.addKey(k)
	}
}

// addKey leaves out most repeats. A step comes back to its two or three ids a dozen times.
func (ts *Touches) addKey(k ids.Key) {
	const recent = 6
	for i := len(ts.list) - 1; i >= max(len(ts.list)-recent, 0); i-- {
		if t := &ts.list[i]; t.number == uint32(k) && t.kind == ofKey && t.chain == ts.chain {
			return
		}
	}
	if k != ids.None {
		ts.add(touch{kind: ofKey, number: uint32(k)})
	}
}

func (ts *Touches) name(name string) {
	if ts != nil {
		ts.add(touch{kind: ofName, number: uint32(intern.HashOf(name))})
	}
}

func (ts *Touches) slot(n fleet.Number, w schema.Window) {
	if ts != nil {
		ts.add(touch{kind: ofSlot, number: uint32(n), Window: w})
	}
}

func (ts *Touches) place(n fleet.Number) {
	if ts != nil {
		ts.add(touch{kind: ofPlace, number: uint32(n)})
	}
}

func (ts *Touches) service(n fleet.Number) {
	if ts != nil {
		ts.add(touch{kind: ofService, number: uint32(n)})
	}
}

// effect counts any effect as a change to everything, unless its rows are known to be told apart.
func (ts *Touches) effect(kind schema.EffectKind) {
	switch kind {
	case schema.PutBooking, schema.PutNotice, schema.PutTelling, schema.PutWant, schema.PutRequest, schema.Order, schema.CancelBooking, schema.PutResource, schema.Step, schema.Cover, schema.Doubt, schema.Unsettle, schema.Contest:
	default:
		ts.all()
	}
}

// booking notes that a booking gets a record, and exchanges some slots for others.
func (ts *Touches) booking(k ids.Key, released, granted []fleet.Slot) {
	if ts == nil {
		return
	}
	ts.addKey(k)
	for _, g := range released {
		ts.add(touch{kind: ofFreed, number: uint32(g.Resource), Window: g.Window})
	}
	for _, g := range granted {
		ts.slot(g.Resource, g.Window)
	}
}

// put notes that a fleet is about to get a member.
func (ts *Touches) put(f *fleet.Fleet, m *fleet.Member) {
	if ts == nil {
		return
	}
	if n, ok := f.Find(m.ID); !ok {
		ts.all()
	} else if ts.place(n); !m.OnlyMoves(f.Member(n)) {
		ts.service(n)
	}
}

// NoteChanges has the tables add all that they change to ts, until it is called with nil. Forks don't.
func (t *Tables) NoteChanges(ts *Touches) { t.writes = ts }

// A tracing is the footprint of the step at hand, so far.
type tracing struct {
	reads, writes Touches
	areas         []area
	passed        []schema.Position
	redo          redoLog
	numbered      bool
	step          int      // the overlay had so many before it
	unknown       []string // ids that had no key when they were read
}

// BeginTrace comes before a write is decided on o, and EndTrace after its result has been applied.
func (o *Overlay) BeginTrace() {
	t := &o.tracing
	t.reads.Clear()
	t.writes.Clear()
	t.numbered = o.names.numbered
	t.step, t.redo.rows, t.redo.grants = o.undo.len(), t.redo.rows[:0], t.redo.grants[:0]
	t.areas, t.passed, t.unknown, o.reads, o.writes = nil, nil, t.unknown[:0], &t.reads, &t.writes
}

// EndTrace returns the footprint of all that has happened since BeginTrace, or a zero one if that was not called.
func (o *Overlay) EndTrace() *Footprint {
	t := &o.tracing
	if o.reads == nil {
		return &untraced
	}
	for _, id := range t.unknown {
		k := o.names.ids.Find(id)
		if o.reads.key(k); k == ids.None {
			o.reads.all()
		}
	}
	clear(t.unknown)
	if o.reads, o.writes = nil, nil; t.reads.everything || t.size() >= footprintMax {
		return &Footprint{touches: slices.Clone(t.writes.list), knowsWrites: !t.writes.everything}
	}
	return &Footprint{slices.Concat(t.reads.list, t.writes.list), len(t.reads.list), t.areas, t.passed, o.redoLogOfStep(), true, !t.writes.everything, t.numbered}
}

func (t *tracing) size() int {
	return len(t.reads.list) + len(t.areas) + len(t.passed) + len(t.unknown)
}

func (v *view) isTracing() bool { return v.reads != nil && v.tracing.size() < footprintMax }

// findKey returns the key of an id that is about to be read, or None.
func (v *view) findKey(id string) ids.Key {
	k := v.names.ids.Find(id)
	if t := &v.tracing; k == ids.None && id != "" && v.isTracing() && !slices.Contains(t.unknown, id) {
		t.unknown = append(t.unknown, id)
	}
	return k
}

// Next returns the nearest candidate that it has not returned yet.
func (s *Search) Next() (Candidate, bool) {
	v := s.view
	if !v.isTracing() {
		return s.next()
	}
	t := &v.tracing
	v.reads = nil // the area stands for the calendars that are passed over
	c, ok := s.next()
	if v.reads = &t.reads; ok {
		n := v.fleet.Number(c.ID)
		v.reads.slot(n, s.window)
		v.reads.place(n)
	}
	if n := len(t.areas); n > 0 && t.areas[n-1].search == s.number {
		t.areas = t.areas[:n-1]
	}
	t.areas = append(t.areas, area{s.centre, s.reached, s.window, s.kind, s.number, s.self, s.except != nil, t.reads.chain})
	return c, ok
}

// BreadthMax is the most that Breadth could be, wherever the resources were.
func (s *Search) BreadthMax() int { return s.view.fleet.Len() }

// BreadthMatters tells an overlay that the result may depend on Breadth, and so on where any resource is.
func (s *Search) BreadthMatters() { s.view.reads.all() }
