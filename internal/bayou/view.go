package bayou

// Readers are shown one of two kinds of tentative view. While the tail is short and
// cheap they see the head through a follower. Otherwise they are pinned to an older point,
// and the whole tail is replayed now and then. This file chooses between the two.

const (
	// lookWorkMax bounds the replay that a reader waits for, to some 15 ms. It also
	// bounds how far a late write rolls a pinned view back.
	lookWorkMax = 150_000
	// sliceWork is how much is replayed between other jobs.
	sliceWork = 20_000
)

// cursor returns the highest Seq of a stream that the shown view includes.
func (l *Log[S, L]) cursor(s Stream) uint64 {
	switch {
	case l.pinned != nil:
		return l.pinned.cursor(s)
	case l.follower != nil:
		return max(l.follower.have[s], l.committed[s])
	}
	return l.committed[s]
}

// wary reports whether the tail that last held a costly write has yet to commit. More
// like it may follow, so until then readers stay pinned and leave all replay to Work.
func (l *Log[S, L]) wary() bool { return l.waryFor > 0 }

// mustPin reports whether the tail has become too long or too costly for a follower.
func (l *Log[S, L]) mustPin() bool {
	if f := l.follower; f != nil && (f.len > followedMax || f.tooDear() || f.overdrawn() && !l.outlook.Passing) {
		return true
	}
	return l.pinned == nil && (l.wary() || l.tail.len > followedMax && !l.outlook.Passing)
}

func (l *Log[S, L]) pin() { l.pinned, l.follower = l.viewOnFork(), nil }

// refresh brings the shown view as far up to date as a reader can wait for.
func (l *Log[S, L]) refresh() {
	budget := sliceWork
	switch {
	case l.mustPin():
		l.pin()
		budget = lookWorkMax
	case l.pinned == nil && (l.follower == nil || !l.follower.behind || l.follower.putOff):
		budget = lookWorkMax
	}
	if l.pinned == nil {
		l.advanceFollower(budget)
	} else if !l.wary() && !l.advance(l.pinned, budget) {
		l.pinned.awaited = true
	}
}

// tailWithin reports whether the tentative writes, as of the head, are within both limits.
func (l *Log[S, L]) tailWithin(writesMax, workMax int) bool {
	if l.wary() || l.Uncommitted() > writesMax {
		return false
	}
	for h := range l.uncommitted().inOrder() {
		workMax -= h.work
	}
	return workMax >= 0
}

// showHeadIfCheap ends the pinning as soon as one reader can wait for the whole tail.
func (l *Log[S, L]) showHeadIfCheap() {
	if l.pinned == nil || l.mostlyPassing() || l.tailWithin(followedMax/4, lookWorkMax/2) {
		l.showHead()
	}
}

func (l *Log[S, L]) showHead() {
	l.finishApplying()
	l.pinned, l.next = nil, nil
	l.tail.drop(l.committed)
}

// Pinned reports whether readers see new commits only after a Rebase.
func (l *Log[S, L]) Pinned() bool { return l.pinned != nil }

// Stale reports whether only a Rebase can show readers all that the log holds.
func (l *Log[S, L]) Stale() bool {
	v := l.pinned
	return v != nil && v.filled && l.next == nil && (v.skipped || v.at.Commit < l.head.Commit)
}

// Rebase has the whole tail of a Stale log replayed on the head. If the tail is well
// within a follower's limits, the head is shown at once. Otherwise Work carries it out.
func (l *Log[S, L]) Rebase() {
	if l.tailWithin(followedMax/2, replayWorkMax(l.Uncommitted())/2) {
		l.showHead()
	} else {
		l.next = l.viewOnFork()
	}
}

// Filling reports whether readers are pinned to a view that has yet to be built. Each call of
// Tentative then costs a slice of replay.
func (l *Log[S, L]) Filling() bool { return l.pinned != nil && !l.pinned.filled }

// Rebasing reports whether a Rebase is under way.
func (l *Log[S, L]) Rebasing() bool { return l.next != nil }

// Busy reports whether Work has something to do.
func (l *Log[S, L]) Busy() bool {
	if l.pinned != nil {
		return l.Applying() || l.next != nil || !l.complete(l.pinned)
	}
	return l.tail.len > followedMax || l.follower != nil && l.follower.behind
}

// Work does a few milliseconds of applying and replay, and reports whether readers may see
// a difference.
func (l *Log[S, L]) Work() (shown bool) {
	if l.Applying() {
		l.applyNext()
	}
	if l.mustPin() {
		l.pin()
	}
	if l.pinned == nil {
		l.advanceFollower(sliceWork)
		return true
	}
	shown, l.pinned.awaited = l.pinned.awaited || !l.complete(l.pinned), false
	if !l.advance(l.pinned, sliceWork) {
		return true // it may have met a costly write, and one is enough for a slice
	}
	if l.next == nil || !l.advance(l.next, sliceWork) {
		return shown
	}
	l.pinned, l.next = l.next, nil
	l.tail.drop(l.pinned.committed)
	for _, s := range l.pinned.done {
		l.changes.tell(s.held, s.verdict)
	}
	return true
}
