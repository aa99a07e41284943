package bayou

import "slices"

// Shown returns the point that readers see. It never goes back.
func (l *Log[S, L]) Shown() Point { return l.shown.at }

// ShownCommitted reports whether readers see the named write as committed.
func (l *Log[S, L]) ShownCommitted(n Name) bool { return l.shown.committed[n.Stream] >= n.Seq }

// ShownTentative counts the writes that are tentative at the shown point.
func (l *Log[S, L]) ShownTentative() int {
	n := l.tail.len
	for _, run := range l.parked {
		n += len(run)
	}
	return n
}

// Committed returns the state at the shown point. Like a Reading, it is good until the next call.
func (l *Log[S, L]) Committed() S { return l.shown.base }

// A Reading is the tentative view: the shown commits and the tail executed over them.
type Reading[S, L any] struct{ v *view[S, L] }

// Tentative returns the tentative view, or false if it needs more replay than a reader
// can wait for. Work then carries on with it.
func (l *Log[S, L]) Tentative() (Reading[S, L], bool) {
	v := l.shown
	switch {
	case l.wary > 0:
	case v.behind:
		l.refresh(sliceWork)
	default:
		l.refresh(lookWorkMax)
	}
	return Reading[S, L]{v}, v.filled && l.touched(v) == nil
}

// Layer returns the layer that holds the view.
func (r Reading[S, L]) Layer() L { return r.v.layer }

// Has reports whether the view includes the named write.
func (r Reading[S, L]) Has(n Name) bool { return r.v.cursor(n.Stream) >= n.Seq }

// changeCounter numbers the changes to tentative verdicts. It starts at a random
// value, so that a cursor from another replica or an earlier start is seen for what it is.
type changeCounter struct{ first, last uint64 }

func newChangeCounter(own Stream) changeCounter {
	start := uint64(own>>1) + 1
	return changeCounter{start, start}
}

func (c *changeCounter) tell(h *held, verdict string) {
	if h.told != verdict && h.told != "" {
		c.last++
		h.changedAt = c.last
	}
	h.told = verdict
}

// Changed returns the IDs of tentative writes whose verdict has changed since an
// earlier call returned the cursor, or ever if it is zero. For a cursor from elsewhere
// it can't tell, and returns them all.
func (l *Log[S, L]) Changed(cursor uint64) (ids []string, next uint64) {
	if _, ok := l.Tentative(); !ok || cursor == l.changes.last {
		return nil, cursor
	}
	foreign := cursor != 0 && (cursor < l.changes.first || cursor > l.changes.last)
	changed := l.inView(func(h *held) bool { return foreign || h.changedAt > cursor })
	for _, h := range changed {
		ids = append(ids, h.ID)
	}
	return slices.Clip(ids), l.changes.last
}

// inView returns the tentative writes of the shown view that pass a test, in order.
func (l *Log[S, L]) inView(wanted func(*held) bool) (writes []*held) {
	for s, have := range l.shown.have {
		run := l.tail.streams[s]
		for _, h := range run[:len(run)-len(beyond(run, have))] {
			if wanted(h) {
				writes = append(writes, h)
			}
		}
	}
	slices.SortFunc(writes, func(a, b *held) int { return a.Compare(b.Write) })
	return writes
}
