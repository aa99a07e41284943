package bayou

import "slices"

// Shown returns the point that readers see. It never goes back.
func (l *Log[S]) Shown() Point { return l.shown.at }

// ShownCommitted reports whether readers see the named write as committed.
func (l *Log[S]) ShownCommitted(n Name) bool { return l.shown.committed[n.Stream] >= n.Seq }

// ShownTentative counts the writes that are tentative at the shown point.
func (l *Log[S]) ShownTentative() int {
	n := l.tail.len
	for _, run := range l.parked {
		n += len(run)
	}
	return n
}

// ShownState returns, at no cost, a state that holds exactly the shown commits, and
// any number of tentative writes. Like the two below, it is good until the next call.
func (l *Log[S]) ShownState() S { return l.shown.state }

// Committed returns the state at the shown point, with no tentative write.
func (l *Log[S]) Committed() S {
	if l.shown.pinned {
		return l.shown.base
	}
	l.clearHead()
	return l.state
}

// A Reading is the tentative view: the shown commits and the tail executed over them.
type Reading[S State[S]] struct{ v *view[S] }

// Tentative returns the tentative view, or false while a long tail is being executed
// for the first time.
func (l *Log[S]) Tentative() (Reading[S], bool) {
	l.refresh()
	return Reading[S]{l.shown}, l.shown.filled
}

// State returns the state of the view.
func (r Reading[S]) State() S { return r.v.state }

// Has reports whether the view includes the named write.
func (r Reading[S]) Has(n Name) bool { return r.v.cursor(n.Stream) >= n.Seq }

// Execution returns the nth tentative write of the view, from 0, and its verdict.
func (r Reading[S]) Execution(n int) (*Write, string) {
	return r.v.done[n].Write, r.v.done[n].verdict
}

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
func (l *Log[S]) Changed(cursor uint64) (ids []string, next uint64) {
	if _, ok := l.Tentative(); !ok || cursor == l.changes.last {
		return nil, cursor
	}
	foreign := cursor != 0 && (cursor < l.changes.first || cursor > l.changes.last)
	for _, s := range l.shown.done {
		if foreign || s.changedAt > cursor {
			ids = append(ids, s.ID)
		}
	}
	return slices.Clip(ids), l.changes.last
}
