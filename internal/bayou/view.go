package bayou

import (
	"maps"
	"slices"
)

// A view is a committed state with tentative writes executed over it, in order.
//
// A short tail is executed in place, on the log's own state, and only when somebody
// looks: a commit just rolls it back. A long tail would make every commit cost a long
// replay, so its view is pinned instead: it stands on a fork of the state, commits go
// on beside it, and now and then a new view is built in slices and takes its place.
type view[S State[S]] struct {
	pinned    bool
	at        Point
	committed Vector // at that point
	base      S      // the state at that point; pinned views only

	state S
	done  []step // in the tentative order
	have  Vector // the highest Seq in done

	seen    uint64 // tail.added when the view last had nothing left to execute
	filled  bool   // that has happened at least once
	skipped bool   // some writes belong too far back to be fitted in
}

type step struct {
	*held
	verdict string
	workSum int // of this step and those before it
}

const (
	// inPlaceWritesMax and inPlaceWorkMax bound a replay that a reader waits for, to
	// some 15 ms. The second also bounds how far a late write rolls a pinned view back.
	inPlaceWritesMax = 8192
	inPlaceWorkMax   = 150_000
	// sliceWork is how much of a view is built between other jobs.
	sliceWork = 20_000
)

func (l *Log[S]) viewInPlace() *view[S] {
	return &view[S]{at: l.head, committed: l.committed, state: l.state, have: Vector{}, filled: l.tail.len == 0}
}

func (l *Log[S]) viewPinned() *view[S] {
	l.clearHead()
	return &view[S]{
		pinned: true, at: l.head, committed: maps.Clone(l.committed),
		base: l.state.Fork(), state: l.state.Fork(), have: Vector{},
	}
}

func (v *view[S]) cursor(s Stream) uint64 { return max(v.have[s], v.committed[s]) }

func (v *view[S]) work() int {
	if len(v.done) == 0 {
		return 0
	}
	return v.done[len(v.done)-1].workSum
}

// place returns how many executed writes come before w.
func (v *view[S]) place(w *held) int {
	i, _ := slices.BinarySearchFunc(v.done, w, func(s step, w *held) int { return s.Compare(w.Write) })
	return i
}

// clearHead leaves the log's own state with no tentative write in it.
func (l *Log[S]) clearHead() {
	if !l.shown.pinned {
		l.rollBack(l.shown, 0)
	}
}

func (l *Log[S]) rollBack(v *view[S], keep int) {
	if keep == len(v.done) {
		return
	}
	l.counters.Rollbacks++
	v.state.Undo(keep)
	for _, s := range slices.Backward(v.done[keep:]) {
		v.have[s.Stream] = s.Seq - 1
	}
	clear(v.done[keep:])
	v.done, v.seen = v.done[:keep], 0
}

// advance fits into v the writes that it lacks, until budget is spent, and reports
// whether it got to the end. Wherever it stops, v is a valid view of fewer writes.
func (l *Log[S]) advance(v *view[S], budget int) bool {
	if v.filled && v.seen == l.tail.added {
		return true
	}
	keep := len(v.done)
	for _, run := range l.tail.runs(v.cursor) {
		if i := v.place(run[0]); i < keep && (!v.pinned || v.work()-v.done[i].workSum <= inPlaceWorkMax) {
			keep = i
		}
	}
	budget += v.work() // what is rolled back is redone on top of the budget
	l.rollBack(v, keep)

	fitting := slices.DeleteFunc(l.tail.runs(v.cursor), func(run []*held) bool {
		late := v.place(run[0]) < keep
		v.skipped = v.skipped || late
		return late
	})
	for h := range fitting.inOrder() {
		if v.work() > budget {
			return false
		}
		verdict := l.execute(v.state, h)
		v.done = append(v.done, step{h, verdict, v.work() + h.work})
		v.have[h.Stream] = h.Seq
		if v == l.shown {
			l.changes.tell(h, verdict)
		}
	}
	v.seen, v.filled = l.tail.added, true
	return true
}

// refresh brings the shown view as far up to date as a reader can wait for.
func (l *Log[S]) refresh() {
	if !l.shown.pinned {
		if l.wary == 0 && l.tail.len <= inPlaceWritesMax && l.advance(l.shown, inPlaceWorkMax-l.shown.work()) {
			return
		}
		l.shown = l.viewPinned()
		if l.wary == 0 {
			l.advance(l.shown, inPlaceWorkMax)
		}
	}
	if l.wary == 0 {
		l.advance(l.shown, sliceWork)
	}
}

// showHeadIfCheap shows readers the head, unless the tail is too long to replay for
// them. A pinned view is left only well below the limits, so that it doesn't flap.
func (l *Log[S]) showHeadIfCheap() {
	if l.shown.pinned {
		if l.wary > 0 || l.Uncommitted() > inPlaceWritesMax/2 {
			return
		}
		work := 0
		for h := range l.uncommitted().inOrder() {
			work += h.work
		}
		if work > inPlaceWorkMax/2 {
			return
		}
	}
	l.tail.drop(l.committed)
	l.shown, l.next = l.viewInPlace(), nil
}

// Stale reports whether only a Rebase can show readers all that the log holds.
func (l *Log[S]) Stale() bool {
	v := l.shown
	return v.pinned && v.filled && l.next == nil && (v.skipped || v.at.Commit < l.head.Commit)
}

// Rebase starts to replay the whole tail on the head. Work carries it out.
func (l *Log[S]) Rebase() { l.next = l.viewPinned() }

// Rebasing reports whether a Rebase is under way.
func (l *Log[S]) Rebasing() bool { return l.next != nil }

// Busy reports whether Work has something to do.
func (l *Log[S]) Busy() bool {
	if v := l.shown; v.pinned {
		return l.next != nil || !v.filled || v.seen != l.tail.added
	}
	return l.tail.len > inPlaceWritesMax
}

// Work does a few milliseconds of replay for a long tail.
func (l *Log[S]) Work() {
	if l.wary == 0 {
		l.refresh()
	} else if !l.shown.pinned {
		l.shown = l.viewPinned()
	} else if !l.advance(l.shown, sliceWork) {
		return // it may have met a costly write, and one is enough for a slice
	}
	if l.next == nil || !l.advance(l.next, sliceWork) {
		return
	}
	l.shown, l.next = l.next, nil
	l.tail.drop(l.shown.committed)
	for _, s := range l.shown.done {
		l.changes.tell(s.held, s.verdict)
	}
}
