package footprint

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

// A State is the one in which the next step would be made.
type State interface {
	Fleet() *fleet.Fleet
	// Key returns that of an id, or ids.None.
	Key(id string) ids.Key
	// IsFree reports whether no booking but self has a claim on a resource during w.
	IsFree(n fleet.Number, w schema.Window, self ids.Key) bool
	// Passed returns the Seq of the last write of a stream that has been applied.
	Passed(stream uint64) uint64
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
func (d *Drift) AddStep(f *Step) {
	d.everything = d.everything || !f.knowsWrites
	for _, t := range f.touches[f.reads:] {
		if t.kind == ofSlot {
			t.kind = ofFreed // it is free in the other
		}
		d.add(t)
	}
}

// AddRepeat adds a step that has been decided again, with the same result. Its rows may rest on others that differ.
func (d *Drift) AddRepeat(was, is *Step) {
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

// Spares reports whether a step would read the same if it were made next.
func (d *Drift) Spares(f *Step, now State) bool {
	return f.knowsReads && f.knowsWrites && d.misses(now, f.touches[:f.reads], f.areas) &&
		!slices.ContainsFunc(f.passed, func(p schema.Position) bool { return now.Passed(p.Stream) != p.Seq })
}

// SparesGuess is Spares for a guess. It takes for granted that the guesses before that in its chain have been applied.
func (d *Drift) SparesGuess(g *Guess, now State) bool {
	changed := func(id string) bool {
		k := now.Key(id)
		return k != ids.None && d.has(touch{kind: ofKey, chain: g.chain, number: uint32(k)})
	}
	return g.known && d.misses(now, g.touches, g.areas) && !slices.ContainsFunc(g.unknown, changed)
}

// AppendFreed appends the slots that have been given up, unless the drift IsEverywhere.
func (d *Drift) AppendFreed(slots []fleet.Slot) []fleet.Slot {
	for _, t := range d.list {
		if t.kind == ofFreed {
			slots = append(slots, fleet.Slot{Window: t.Window, Resource: fleet.Number(t.number)})
		}
	}
	return slots
}

// misses reports whether the drift is clear of some reads and searches.
func (d *Drift) misses(now State, reads []touch, areas []Area) bool {
	if d.everything {
		return false
	}
	if d.index == nil {
		d.index = new(driftIndex)
	}
	x, members := d.index, now.Fleet()
	for _, t := range d.list[len(x.earlier):] {
		x.add(members, t)
	}
	for _, t := range reads {
		if d.has(t) || t.kind == ofForeseen && asWindow(members.Member(fleet.Number(t.number)).At) != t.Window {
			return false
		}
	}
	return !slices.ContainsFunc(areas, func(a Area) bool { return x.opens(now, &a) })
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
func (x *driftIndex) opens(now State, a *Area) bool {
	members := now.Fleet()
	for _, to := range x.moved {
		if len(x.moved) > driftScanMax || a.has(to.Vector) && a.wouldYield(now, to.Resource) {
			return true
		}
	}
	freed := func(s touch) bool {
		return a.chain.isBlindTo(s.chain) && a.has(members.Member(fleet.Number(s.number)).Vector) && a.wouldYield(now, fleet.Number(s.number))
	}
	for period := range periodsOf(a.Window) {
		if mayMatch(x.freed[period], a.Window, freed) {
			return true
		}
	}
	return mayMatch(x.long, a.Window, freed)
}

func (a *Area) has(v geo.Vector) bool { return a.Centre.DistanceTo(v) <= a.Reach }

// wouldYield reports false if a search would pass over a resource wherever that was.
func (a *Area) wouldYield(now State, n fleet.Number) bool {
	return now.Fleet().Member(n).KindKey == a.Kind && (a.Others || now.IsFree(n, a.Window, a.Self))
}
