package state

import (
	"slices"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
)

// A Drift is where an overlay may differ from the state in which the next steps of an earlier one were made: by the
// commits since, and by the steps before those that are new, gone or not as they were. Its zero value is nowhere.
type Drift struct {
	Touches
	index *driftIndex
}

// A driftIndex finds the first so many touches of a Drift. Those of one key or resource are in one bucket.
type driftIndex struct {
	last    [2 * driftBuckets]int32 // 1 + the place in the list of each bucket's last touch
	earlier []int32                 // the same, of the touch before each in its bucket

	// These may give a search another candidate.
	freed [driftPeriods][]touch // by the time that they overlap; several periods share a list
	long  []touch               // those that overlap too many
	moved []fleet.Place         // where resources have come to be
}

const (
	driftBuckets   = 1 << 13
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
	if x := d.index; x != nil {
		for _, t := range d.list[:len(x.earlier)] {
			if x.last[t.bucket()] = 0; t.kind == ofFreed {
				for period := range periodsOf(t.Window) {
					x.freed[period] = x.freed[period][:0]
				}
			}
		}
		x.earlier, x.long, x.moved = x.earlier[:0], x.long[:0], x.moved[:0]
	}
	d.Touches.Clear()
}

// Spares reports whether a step with this footprint would read the same if it were made next in o.
func (d *Drift) Spares(o *Overlay, f *Footprint) bool {
	return f.knowsReads && f.knowsWrites && f.numbered == o.names.numbered && d.misses(&o.view, f.touches[:f.reads], f.areas) &&
		!slices.ContainsFunc(f.passed, func(p schema.Position) bool { return o.Passed(p.Stream) != p.Seq })
}

// misses reports whether the drift is clear of some reads and searches.
func (d *Drift) misses(v *view, reads []touch, areas []area) bool {
	if d.everything {
		return false
	}
	if d.index == nil {
		d.index = new(driftIndex)
	}
	x := d.index
	for _, t := range d.list[len(x.earlier):] {
		x.add(v.fleet, t)
	}
	for _, t := range reads {
		if d.has(t) || t.kind == ofForeseen && asWindow(v.fleet.Member(fleet.Number(t.number)).At) != t.Window {
			return false
		}
	}
	return !slices.ContainsFunc(areas, func(a area) bool { return x.opens(v, &a) })
}

func (t touch) bucket() uint32 {
	if t.kind == ofKey || t.kind == ofName {
		return t.number % driftBuckets
	}
	return driftBuckets + t.number%driftBuckets
}

func periodsOf(w schema.Window) func(yield func(int) bool) {
	return func(yield func(int) bool) {
		first := int(w.Start / periodMinutes)
		for n := first; n <= int(w.End/periodMinutes) && n < first+driftPeriods && yield(n%driftPeriods); n++ {
		}
	}
}

func (x *driftIndex) add(f *fleet.Fleet, t touch) {
	last := &x.last[t.bucket()]
	x.earlier = append(x.earlier, *last)
	switch *last = int32(len(x.earlier)); {
	case t.kind == ofPlace:
		x.moved = append(x.moved, f.Member(fleet.Number(t.number)).Place(fleet.Number(t.number)))
	case t.kind != ofFreed:
	case t.End-t.Start > periodsEachMax*periodMinutes:
		x.long = append(x.long, t)
	default:
		for period := range periodsOf(t.Window) {
			x.freed[period] = append(x.freed[period], t)
		}
	}
}

// isBlindTo reports whether a step of this chain has not seen what one of another has changed.
func (c Chain) isBlindTo(other Chain) bool { return c == 0 || c != other }

// has reports whether something that a step has read may have changed.
func (d *Drift) has(read touch) bool {
	for at, left := d.index.last[read.bucket()], driftScanMax; at != 0; at, left = d.index.earlier[at-1], left-1 {
		if t := &d.list[at-1]; left == 0 || t.number == read.number && t.alters(read) && read.chain.isBlindTo(t.chain) {
			return true
		}
	}
	return false
}

// alters is for a change and a read that have one bucket and one number.
func (t *touch) alters(read touch) bool {
	switch t.kind {
	case ofSlot, ofFreed:
		return read.kind == ofSlot && t.Overlaps(read.Window)
	case ofService:
		return read.kind != ofPlace
	}
	return t.kind == read.kind
}

// mayMatch reports whether a slot that overlaps w may match.
func mayMatch(slots []touch, w schema.Window, matches func(touch) bool) bool {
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
		if len(x.moved) > driftScanMax || a.has(to.Vector) && a.wouldYield(v, to.Resource) {
			return true
		}
	}
	freed := func(s touch) bool {
		return a.chain.isBlindTo(s.chain) && a.has(v.fleet.Member(fleet.Number(s.number)).Vector) && a.wouldYield(v, fleet.Number(s.number))
	}
	for period := range periodsOf(a.Window) {
		if mayMatch(x.freed[period], a.Window, freed) {
			return true
		}
	}
	return mayMatch(x.long, a.Window, freed)
}

func (a *area) has(v geo.Vector) bool { return a.centre.DistanceTo(v) <= a.reach }

// wouldYield reports false if a search would pass over a resource wherever that was.
func (a *area) wouldYield(v *view, n fleet.Number) bool {
	return v.fleet.Member(n).KindKey == a.kind && (a.others || v.rows.claimant(n, a.Window, a.self) == ids.None)
}
