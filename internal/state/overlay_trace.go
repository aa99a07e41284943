package state

import (
	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/footprint"
	"emberline/internal/state/ids"
)

// A Footprint is what one step of an overlay has read and changed, and how to make that step again.
// The zero Footprint stands for a step that has read and changed everything.
//
// A primary's results rest on this too; see Lane. So whoever adds an index or a row that a usual result changes must note its reads
// and writes, or have its reader call reads.All. TestWhateverALaneReadsIsAsTheSerialDraftReadsIt tries every method of Reader.
type Footprint struct {
	footprint.Step
	redo     redoLog
	numbered bool // nameTables.numbered, without which it has looked for no request
}

var untraced Footprint

// NoteChanges has the tables add all that they change to ts, until it is called with nil. Forks don't.
func (t *Tables) NoteChanges(ts *footprint.Touches) { t.writes = ts }

// A tracing is the footprint of the step at hand, so far.
type tracing struct {
	footprint.Trace
	redo     redoLog
	numbered bool
	step     int // the overlay had so many before it
}

// BeginTrace comes before a write is decided on o, and EndTrace after its result has been applied.
func (o *Overlay) BeginTrace() {
	t := &o.tracing
	t.Begin(0)
	t.numbered = o.names.numbered
	t.step, t.redo.rows, t.redo.grants = o.undo.len(), t.redo.rows[:0], t.redo.grants[:0]
	o.reads, o.writes = &t.Reads, &t.Writes
}

// EndTrace returns the footprint of all that has happened since BeginTrace, or a zero one if that was not called.
func (o *Overlay) EndTrace() *Footprint {
	if o.reads == nil {
		return &untraced
	}
	o.reads, o.writes = nil, nil
	f := &Footprint{Step: o.tracing.Step(o.names.ids), numbered: o.tracing.numbered}
	if f.KnowsReads() {
		f.redo = o.redoLogOfStep()
	}
	return f
}

// IsSpared reports whether a step with this footprint would read the same if it were made next, after some drift.
func (o *Overlay) IsSpared(f *Footprint, d *footprint.Drift) bool {
	return f.numbered == o.names.numbered && d.Spares(&f.Step, (*presentState)(&o.view))
}

// A presentState is a view as a footprint.Drift reads it.
type presentState view

func (p *presentState) Fleet() *fleet.Fleet { return p.fleet }

func (p *presentState) Key(id string) ids.Key { return p.names.ids.Find(id) }

func (p *presentState) Passed(stream uint64) uint64 { return p.rows.Passed(stream) }

func (p *presentState) IsFree(n fleet.Number, w schema.Window, self ids.Key) bool {
	return p.rows.claimant(n, w, self) == ids.None
}

func (v *view) isTracing() bool { return v.reads != nil && !v.tracing.IsFull() }

// findKey returns the key of an id that is about to be read, or None.
func (v *view) findKey(id string) ids.Key {
	k := v.names.ids.Find(id)
	if k == ids.None && id != "" && v.isTracing() {
		v.tracing.Unknown(id)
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
	if v.reads = &t.Reads; ok {
		n := v.fleet.Number(c.ID)
		v.reads.Slot(n, s.window)
		v.reads.Place(n)
	}
	t.Searched(footprint.Area{Centre: s.centre, Reach: s.reached, Window: s.window, Kind: s.kind, Search: s.number, Self: s.self, Others: s.except != nil})
	return c, ok
}

// BreadthMax is the most that Breadth could be, wherever the resources were.
func (s *Search) BreadthMax() int { return s.view.fleet.Len() }

// BreadthMatters tells an overlay that the result may depend on Breadth, and so on where any resource is.
func (s *Search) BreadthMatters() { s.view.reads.All() }
