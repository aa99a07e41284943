package bayou

import (
	"iter"
	"slices"
)

// Shown returns the point that readers see. It never goes back.
func (l *Log[S, L]) Shown() Point {
	if l.pinned != nil {
		return l.pinned.at
	}
	return l.head
}

// ShownCommitted reports whether readers see the named write as committed.
func (l *Log[S, L]) ShownCommitted(n Name) bool {
	if l.pinned != nil {
		return l.pinned.committed[n.Stream] >= n.Seq
	}
	return l.committed[n.Stream] >= n.Seq
}

// ShownTentative counts the writes that are tentative at the shown point.
func (l *Log[S, L]) ShownTentative() int {
	n := l.tail.len
	for run := range l.Parked() {
		n += len(run)
	}
	return n
}

// Committed returns the state at the shown point. Like a Reading, it is good until the next call.
func (l *Log[S, L]) Committed() S {
	if l.pinned != nil {
		return l.pinned.base
	}
	return l.state
}

// A Reading is the tentative view: the shown commits and the tail executed over them.
// It is held either by a layer or by a state.
type Reading[S State[S, L], L Layer] struct{ l *Log[S, L] }

// Tentative returns the tentative view, or false if it needs more replay than a reader
// can wait for. Work then carries on with it.
func (l *Log[S, L]) Tentative() (Reading[S, L], bool) {
	if l.refresh(); l.pinned != nil {
		return Reading[S, L]{l}, l.pinned.filled
	}
	return Reading[S, L]{l}, l.follower.filled && l.touched() == nil
}

// LastReading returns the view that Tentative or Changed has just found, with no more replay.
func (l *Log[S, L]) LastReading() Reading[S, L] { return Reading[S, L]{l} }

// Has reports whether the view includes the named write.
func (r Reading[S, L]) Has(n Name) bool { return r.l.cursor(n.Stream) >= n.Seq }

// Layer returns the layer that holds the view, if one does.
func (r Reading[S, L]) Layer() (layer L, ok bool) {
	if r.l.follower == nil {
		return layer, false
	}
	return r.l.follower.layer, true
}

// State returns the state that holds the view, if no layer does.
func (r Reading[S, L]) State() S { return r.l.pinned.state }

// Execution returns the nth write that State has executed, from 0, and its verdict.
func (r Reading[S, L]) Execution(n int) (*Write, string) {
	return r.l.pinned.done[n].Write, r.l.pinned.done[n].verdict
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
func (l *Log[S, L]) Changed(cursor uint64) (ids []string, next uint64) {
	if _, ok := l.Tentative(); !ok || cursor == l.changes.last {
		return nil, cursor
	}
	foreign := cursor != 0 && (cursor < l.changes.first || cursor > l.changes.last)
	for h := range l.shownWrites() {
		if foreign || h.changedAt > cursor {
			ids = append(ids, h.ID)
		}
	}
	return slices.Clip(ids), l.changes.last
}

// shownWrites yields the tentative writes of the shown view, in order.
func (l *Log[S, L]) shownWrites() iter.Seq[*held] {
	return func(yield func(*held) bool) {
		if l.pinned != nil {
			for _, s := range l.pinned.done {
				if !yield(s.held) {
					return
				}
			}
			return
		}
		for h := range l.uncommitted().inOrder() {
			if h.Seq <= l.cursor(h.Stream) && !yield(h) {
				return
			}
		}
	}
}
