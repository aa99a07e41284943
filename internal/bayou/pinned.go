package bayou

import (
	"maps"
	"slices"
)

// A pinnedView is the tentative view of a long or costly tail: a fork of the committed
// state with the writes executed in place, in order. Commits go on beside it, and now and
// then a new view is built in slices and takes its place.
type pinnedView[S any] struct {
	at        Point
	committed Vector // at that point
	base      S      // the state at that point

	state S
	done  []step // in the tentative order
	have  Vector // the highest Seq in done

	seen    uint64 // tail.added when the view last had nothing left to execute
	filled  bool   // that has happened at least once
	skipped bool   // some writes belong too far back to be fitted in
	awaited bool   // a reader was left waiting, and Work must wake it even if another has done the rest
}

type step struct {
	*held
	verdict string
	workSum int // of this step and those before it
}

func (l *Log[S, L]) viewOnFork() *pinnedView[S] {
	l.finishApplying()
	return &pinnedView[S]{
		at: l.head, committed: maps.Clone(l.committed),
		base: l.state.Fork(), state: l.state.Fork(), have: Vector{},
	}
}

func (v *pinnedView[S]) cursor(s Stream) uint64 { return max(v.have[s], v.committed[s]) }

func (v *pinnedView[S]) work() int {
	if len(v.done) == 0 {
		return 0
	}
	return v.done[len(v.done)-1].workSum
}

// place returns how many executed writes come before w.
func (v *pinnedView[S]) place(w *held) int {
	i, _ := slices.BinarySearchFunc(v.done, w, func(s step, w *held) int { return s.Compare(w.Write) })
	return i
}

// complete reports whether advance has nothing to do.
func (l *Log[S, L]) complete(v *pinnedView[S]) bool { return v.filled && v.seen == l.tail.added }

func (l *Log[S, L]) rollBack(v *pinnedView[S], keep int) {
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
func (l *Log[S, L]) advance(v *pinnedView[S], budget int) bool {
	if l.complete(v) {
		return true
	}
	defer l.timeReplay(l.now())
	keep := len(v.done)
	for _, run := range l.tail.runs(v.cursor) {
		if i := v.place(run[0]); i < keep && v.work()-v.done[i].workSum <= lookWorkMax {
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
		verdict, work := v.state.Execute(h.ID, h.Body)
		l.executed(h, work)
		v.done = append(v.done, step{h, verdict, v.work() + work})
		v.have[h.Stream] = h.Seq
		if v == l.pinned {
			l.changes.tell(h, verdict)
		}
	}
	v.seen, v.filled = l.tail.added, true
	return true
}
