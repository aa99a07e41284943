package bayou

import (
	"maps"
	"slices"
)

// A view is a committed state with a layer of tentative writes over it.
//
// Mostly it follows the head: each commit goes through the layer, and only the writes
// that it touches run again. When that would cost more than a replay now and then, the
// view is pinned instead: it stands on a fork of the state, commits go on beside it, and
// in time a new view is built on the head, in slices, and takes its place.
type view[S, L any] struct {
	pinned    bool
	at        Point
	committed Vector // at that point
	base      S      // the state at that point

	layer  L
	laid   bool   // the layer is made when it is first needed
	have   Vector // the highest Seq in the layer
	len    int
	newest *Write // of all that have been in the layer
	work   int    // that running the whole layer again would take
	debt   int    // work on touched writes, beyond the allowance

	seen   uint64 // tail.added when the view last had nothing left to add
	filled bool   // that has happened, so it is fit to be shown
	behind bool   // it has more to do than the last reader could wait for

	// Writes that belong before the fence could touch too much, and are skipped.
	fence   *Write
	skipped bool

	untold []*held // before it is shown: those whose verdicts may be news to readers
}

const (
	// lookWorkMax bounds the replay that a reader waits for, to some 15 ms.
	lookWorkMax = 150_000
	// sliceWork is how much is replayed between other jobs.
	sliceWork = 20_000
	// A tail of up to shortTailMax is run only when somebody looks.
	shortTailMax = 8192

	// ordinaryWorkMax is several times the mean of real writes.
	ordinaryWorkMax = 200
	// A view may spend blockAllowance on what each block touches, which is an eighth of
	// the time between blocks, and ordinaryWorkMax on what each new write does. It is
	// pinned when it has overdrawn that by debtMax.
	blockAllowance = 40_000
	debtMax        = 1_500_000
	// A block with floodMin writes from elsewhere is taken for the start of a flood, which
	// would touch each write of a long tail many times over.
	floodMin = 512
)

func (l *Log[S, L]) viewOfHead() *view[S, L] {
	return &view[S, L]{at: l.head, committed: l.committed, base: l.state, have: Vector{}}
}

func (v *view[S, L]) cursor(s Stream) uint64 { return max(v.have[s], v.committed[s]) }

func (v *view[S, L]) fencesOff(h *held) bool { return v.fence != nil && h.Compare(v.fence) < 0 }

func (v *view[S, L]) repay(work int) { v.debt = max(v.debt-work, 0) }

// heavy reports whether a change that touched everything would keep readers waiting for
// much longer than the number of writes accounts for.
func (v *view[S, L]) heavy() bool { return v.work > lookWorkMax+ordinaryWorkMax*v.len }

func (l *Log[S, L]) pin(v *view[S, L]) {
	if v.pinned {
		return
	}
	v.pinned, v.committed, v.base = true, maps.Clone(l.committed), l.state.Fork()
	if v.laid {
		v.layer.MoveTo(v.base)
	}
}

// touched returns the first write that must run again before v may be read, or nil.
func (l *Log[S, L]) touched(v *view[S, L]) *held {
	if v.laid {
		if at, ok := v.layer.Touched(); ok {
			return l.tail.find(nameAt(at))
		}
	}
	return nil
}

// current reports whether advance has nothing to do.
func (l *Log[S, L]) current(v *view[S, L]) bool {
	return v.filled && v.seen == l.tail.added && l.touched(v) == nil
}

// advance adds the writes that v lacks and runs the touched ones again, all in order, and
// reports whether it got to the end. When the budget is spent it adds no more, and goes
// on for a slice, in the hope of leaving a clean view of fewer writes.
func (l *Log[S, L]) advance(v *view[S, L], budget int) bool {
	if l.current(v) {
		return true
	}
	defer l.timeReplay(l.now())
	if !v.laid {
		v.layer, v.laid = v.base.Layer(), true
	}
	added := v.filled && v.seen == l.tail.added || l.addLacking(v, &budget)
	for budget += sliceWork; l.touched(v) != nil; budget -= l.redo(v) {
		if budget <= 0 {
			return false
		}
	}
	if added {
		v.seen, v.filled = l.tail.added, true
	}
	return added
}

func (l *Log[S, L]) addLacking(v *view[S, L], budget *int) (all bool) {
	lacking := slices.DeleteFunc(l.tail.runs(v.cursor), func(run []*held) bool {
		v.skipped = v.skipped || v.fencesOff(run[0])
		return v.fencesOff(run[0])
	})
	for h := range lacking.inOrder() {
		for t := l.touched(v); *budget > 0 && t != nil && t.Compare(h.Write) < 0; t = l.touched(v) {
			*budget -= l.redo(v)
		}
		if *budget <= 0 || v.fencesOff(h) {
			return false
		}
		*budget -= l.add(v, h)
	}
	return true
}

func (l *Log[S, L]) add(v *view[S, L], h *held) (work int) {
	verdict, work := v.layer.Add(h.position(), h.ID, h.Body)
	if v.newest == nil || h.Compare(v.newest) > 0 {
		v.newest = h.Write
	}
	v.have[h.Stream], v.len, v.work = h.Seq, v.len+1, v.work+work
	v.repay(ordinaryWorkMax)
	l.ran(v, h, verdict, work)
	return work
}

func (l *Log[S, L]) redo(v *view[S, L]) (work int) {
	h := l.touched(v)
	verdict, work := v.layer.Redo()
	l.counters.Rollbacks++
	v.work, v.debt = v.work+work-h.work, v.debt+work
	l.ran(v, h, verdict, work)
	return work
}

// ran takes the result of a run in v, and shields v from further changes if they have become too dear.
func (l *Log[S, L]) ran(v *view[S, L], h *held, verdict string, work int) {
	l.executed(h, work)
	if v.debt > debtMax || work > ordinaryWorkMax && v.heavy() {
		l.pin(v)
		v.fence = v.newest
	}
	if verdict == h.told {
		return
	}
	if v == l.shown {
		l.changes.tell(h, verdict)
	}
	if l.next != nil {
		l.next.untold = append(l.next.untold, h)
	}
}

// refresh brings the shown view as far up to date as the budget allows.
func (l *Log[S, L]) refresh(budget int) {
	v := l.shown
	if !v.pinned && v.len <= shortTailMax && l.tail.len > v.len+shortTailMax {
		v.filled = false // it would show next to none of a backlog
	}
	v.behind = !l.advance(v, budget)
}

// follower returns the view that follows the head, or nil. There is never more than one.
func (l *Log[S, L]) follower() *view[S, L] {
	for _, v := range [...]*view[S, L]{l.shown, l.next} {
		if v != nil && !v.pinned {
			return v
		}
	}
	return nil
}

// applyIfFollowed applies entries through the follower's layer if that is worth it, and
// returns how many.
func (l *Log[S, L]) applyIfFollowed(first CSN, trimmed []Entry) int {
	v := l.follower()
	if v == nil || !v.laid {
		return 0
	}
	if v.debt > debtMax || l.floods(trimmed) {
		l.pin(v)
		return 0
	}
	return l.applyThrough(v, first, trimmed)
}

// applyThrough returns how many entries it has applied: all, unless merely finding what
// they touch takes so long that it gives the layer up.
func (l *Log[S, L]) applyThrough(v *view[S, L], first CSN, trimmed []Entry) int {
	if v.len > 0 {
		defer l.timeReplay(l.now())
	}
	work := 0
	for i := range trimmed {
		if work > debtMax {
			*v = *l.viewOfHead()
			return i
		}
		e := &trimmed[i]
		work += v.layer.Apply(uint64(first)+uint64(i), e.ID, e.Body, e.Verdict, e.Print)
		if v.len > 0 && v.have[e.Stream] >= e.Seq {
			h := l.tail.find(e.Name)
			work += v.layer.Remove(h.position(), h.ID)
			v.len, v.work = v.len-1, max(v.work-h.work, 0)
			if v.have[e.Stream] == e.Seq {
				delete(v.have, e.Stream)
			}
		}
	}
	v.debt += work
	v.repay(blockAllowance)
	return len(trimmed)
}

func (l *Log[S, L]) floods(entries []Entry) bool {
	if len(entries) < floodMin || l.Uncommitted() <= shortTailMax {
		return false
	}
	strangers := 0
	for i := range entries {
		if entries[i].Seq > l.Held(entries[i].Stream) {
			strangers++
		}
	}
	return strangers >= floodMin
}

// showHeadIfCheap shows readers the head, unless they are pinned and the tail is too long
// to replay for them. The limits are halved, so that the view doesn't flap.
func (l *Log[S, L]) showHeadIfCheap() {
	if v := l.follower(); v != nil {
		v.at = l.head
	}
	if l.shown.pinned {
		if l.wary > 0 || l.Uncommitted() > shortTailMax/2 {
			return
		}
		work := 0
		for h := range l.uncommitted().inOrder() {
			work += h.work
		}
		if work > lookWorkMax/2 {
			return
		}
		l.shown, l.next = l.viewOfHead(), nil
	}
	l.tail.drop(l.committed)
}

// Stale reports whether only a Rebase can show readers all that the log holds.
func (l *Log[S, L]) Stale() bool {
	v := l.shown
	return v.pinned && v.filled && l.next == nil && (v.skipped || v.at.Commit < l.head.Commit)
}

// Rebase starts to replay the whole tail on the head, for a log that is Stale. Work carries it out.
func (l *Log[S, L]) Rebase() { l.next = l.viewOfHead() }

// Rebasing reports whether a Rebase is under way.
func (l *Log[S, L]) Rebasing() bool { return l.next != nil }

// Busy reports whether Work has something to do.
func (l *Log[S, L]) Busy() bool {
	v := l.shown
	eager := v.pinned || v.behind || l.wary > 0 || l.tail.len > shortTailMax
	return l.next != nil || eager && !l.current(v)
}

// Work does a few milliseconds of replay, and reports whether readers may see a difference.
func (l *Log[S, L]) Work() (shown bool) {
	if shown = !l.current(l.shown); shown {
		if l.refresh(sliceWork); l.shown.behind {
			return true // it may have met a costly write, and one is enough for a slice
		}
	}
	v := l.next
	if v == nil || !l.advance(v, sliceWork) {
		return shown
	}
	l.shown, l.next = v, nil
	l.tail.drop(v.committed)
	for _, h := range v.untold {
		if h.Seq > v.committed[h.Stream] && h.Seq <= v.have[h.Stream] {
			l.changes.tell(h, v.layer.Verdict(h.position(), h.ID))
		}
	}
	v.untold = nil
	return true
}
