package state

import "slices"

// A Drift is where an overlay may differ from the state in which the next steps of an earlier one were made: by the
// commits since, and by the steps before those that are new, gone or not as they were. Its zero value is nowhere.
type Drift struct {
	Touches
	indexed int // of the list
	index   *driftIndex
}

type driftIndex struct {
	marks   [(driftMarks + 2*resourceMarks) / 64]uint64 // of keys, places and service; several share a bit
	onlyBy  map[uint32]Chain                            // the marks that one chain alone has set
	periods [driftPeriods]driftPeriod                   // several share one too
	long    []touch                                     // the slots that overlap too many
	moved   []place                                     // where resources have come to be
}

// A driftPeriod has the slots that overlap some time, and a bit for the resources of each.
type driftPeriod struct {
	resources [periodWords]uint64
	slots     []touch
}

const (
	periodWords    = 16
	driftMarks     = 1 << 18
	resourceMarks  = 1 << 14
	driftPeriods   = 256
	periodMinutes  = 512
	periodsEachMax = 8
	// driftScanMax bounds the lists that a step is compared with. Beyond it, to decide the write again is quicker.
	driftScanMax = 2048
)

// Add adds what some commits have changed.
func (d *Drift) Add(ts *Touches) {
	if d.everything = d.everything || ts.everything || len(d.list)+len(ts.list) > touchesMax; !d.everything {
		d.list = append(d.list, ts.list...)
	}
}

// IsEverywhere reports whether no footprint can be clear of the drift.
func (d *Drift) IsEverywhere() bool { return d.everything }

// AddStep adds a step that only one of the two states has.
func (d *Drift) AddStep(f *Footprint) {
	d.everything = d.everything || !f.knowsWrites
	for _, t := range f.touches[f.reads:] {
		if t.kind == ofSlot {
			t.kind = ofFreed // it is free in the other
		}
		d.add(t)
	}
}

// AddRepeat adds a step that has been decided again, with the same result. Its rows may rest on others that differ.
func (d *Drift) AddRepeat(was, is *Footprint) {
	if !was.knowsWrites || !is.knowsWrites || !slices.Equal(was.touches[was.reads:], is.touches[is.reads:]) {
		d.AddStep(was)
		d.AddStep(is)
		return
	}
	for _, t := range is.touches[is.reads:] {
		if t.kind == ofKey {
			d.add(t)
		}
	}
}

// Clear empties d, at a cost that follows what it had.
func (d *Drift) Clear() {
	for _, t := range d.list[:d.indexed] {
		d.index.marks[t.mark()/64] = 0
		for period := range periodsOf(t.Window) {
			if p := &d.index.periods[period]; len(p.slots) > 0 {
				*p = driftPeriod{slots: p.slots[:0]}
			}
		}
		d.index.long, d.index.moved = d.index.long[:0], d.index.moved[:0]
	}
	if d.indexed > 0 {
		clear(d.index.onlyBy)
	}
	d.indexed = 0
	d.Touches.Clear()
}

// Spares reports whether a step with this footprint would read the same if it were made next in o.
func (d *Drift) Spares(o *Overlay, f *Footprint) bool {
	return f.knowsReads && f.knowsWrites && f.numbered == o.names.numbered && d.misses(&o.view, f.touches[:f.reads], f.areas) &&
		!slices.ContainsFunc(f.passed, func(p Position) bool { return o.Passed(p.Stream) != p.Seq })
}

// misses reports whether the drift is clear of some reads and searches.
func (d *Drift) misses(v *view, reads []touch, areas []area) bool {
	if d.everything {
		return false
	}
	if d.index == nil {
		d.index = &driftIndex{onlyBy: map[uint32]Chain{}}
	}
	x := d.index
	for ; d.indexed < len(d.list); d.indexed++ {
		x.add(v.fleet, d.list[d.indexed])
	}
	for _, t := range reads {
		if x.has(t) || t.kind == ofForeseen && v.fleet.members[t.number].At.asWindow() != t.Window {
			return false
		}
	}
	return !slices.ContainsFunc(areas, func(a area) bool { return x.opens(v, &a) })
}

func (t touch) mark() uint32 {
	switch t.kind {
	case ofKey, ofName:
		return t.number % driftMarks
	case ofPlace:
		return driftMarks + t.number%resourceMarks
	}
	return driftMarks + resourceMarks + t.number%resourceMarks
}

func periodsOf(w Window) func(yield func(int) bool) {
	return func(yield func(int) bool) {
		first := int(w.Start / periodMinutes)
		for n := first; n <= int(w.End/periodMinutes) && n < first+driftPeriods && yield(n%driftPeriods); n++ {
		}
	}
}

func (x *driftIndex) add(f *fleet, t touch) {
	switch {
	case t.kind != ofSlot && t.kind != ofFreed:
		mark := t.mark()
		if marked := x.isMarked(mark); !marked && t.chain != 0 {
			x.onlyBy[mark] = t.chain
		} else if marked && len(x.onlyBy) > 0 && x.onlyBy[mark] != t.chain {
			delete(x.onlyBy, mark)
		}
		if x.marks[mark/64] |= 1 << (mark % 64); t.kind == ofPlace {
			x.moved = append(x.moved, f.members[t.number].place(resourceNumber(t.number)))
		}
	case t.End-t.Start > periodsEachMax*periodMinutes:
		x.long = append(x.long, t)
	default:
		for period := range periodsOf(t.Window) {
			p := &x.periods[period]
			p.resources[t.number/64%periodWords] |= 1 << (t.number % 64)
			p.slots = append(p.slots, t)
		}
	}
}

func (x *driftIndex) isMarked(mark uint32) bool { return x.marks[mark/64]&(1<<(mark%64)) != 0 }

// isBlindTo reports whether a step of this chain has not seen what one of another has changed.
func (c Chain) isBlindTo(other Chain) bool { return c == 0 || c != other }

// has reports whether something that a step has read may have changed.
func (x *driftIndex) has(t touch) bool {
	if marked := x.isMarked(t.mark()) && t.chain.isBlindTo(x.onlyBy[t.mark()]); marked || t.kind != ofSlot {
		return marked
	}
	same := func(s touch) bool { return s.number == t.number && t.chain.isBlindTo(s.chain) }
	for period := range periodsOf(t.Window) {
		if p := &x.periods[period]; p.resources[t.number/64%periodWords]&(1<<(t.number%64)) != 0 && mayMatch(p.slots, t.Window, same) {
			return true
		}
	}
	return mayMatch(x.long, t.Window, same)
}

// mayMatch reports whether a slot that overlaps w may match.
func mayMatch(slots []touch, w Window, matches func(touch) bool) bool {
	for _, s := range slots {
		if len(slots) > driftScanMax || s.Overlaps(w) && matches(s) {
			return true
		}
	}
	return false
}

// opens reports whether a search might find another candidate in an area: one that has moved there, or has been freed there.
func (x *driftIndex) opens(v *view, a *area) bool {
	for _, to := range x.moved {
		if len(x.moved) > driftScanMax || a.has(to.vector) && a.wouldYield(v, to.resource) {
			return true
		}
	}
	freed := func(s touch) bool {
		return s.kind == ofFreed && a.chain.isBlindTo(s.chain) && a.has(v.fleet.members[s.number].vector) && a.wouldYield(v, resourceNumber(s.number))
	}
	for period := range periodsOf(a.Window) {
		if mayMatch(x.periods[period].slots, a.Window, freed) {
			return true
		}
	}
	return mayMatch(x.long, a.Window, freed)
}

func (a *area) has(v vector) bool { return a.centre.distanceTo(v) <= a.reach }

// wouldYield reports false if a search would pass over a resource wherever that was.
func (a *area) wouldYield(v *view, n resourceNumber) bool {
	return v.fleet.members[n].kindKey == a.kind && (a.others || v.rows.claimant(n, a.Window, a.self) == noKey)
}
