package bayou

import (
	"slices"
	"time"

	"emberline/internal/state"
	"emberline/internal/state/footprint"
)

// A View is what readers are shown: a committed state, and the tail replayed in an overlay
// on it. A write that comes late undoes the end of the replay, which is then redone.
//
// A commit makes the overlay stale, and it is built again when somebody looks, mostly from its precedents. Commits and
// new writes pay for that, so it takes no more work if they take longer to come. When the tail costs more than
// they pay, the view stays on an older commit while the log moves on, until the tail has shrunk or Rebase is called.
type View struct {
	log   *Log
	rules Rules
	now   func() time.Duration

	shown   *replay
	next    *replay // being built to take its place; usually nil
	awaited bool    // shown needs more replay than a reader could wait for, so Work must do it
	ownOnly bool
	inTurn  bool
	lagging bool

	precedents precedents
	touched    footprint.Touches // by the commits since the base of shown
	unwatched  bool              // some of those are missing there

	newReceipts bool      // some have come since the view last had all
	unasked     allowance // of receipts; see UnaskedRate

	credit    int // work that may be spent on replaying writes again
	meanWork  int // of a write, lately
	leastWork int // see SetStepCost

	changes  changeLog
	counters Counters
}

// Counters only ever rise.
type Counters struct {
	Executions  uint64 // the steps that have followed no precedent
	Rollbacks   uint64
	ReplayTime  time.Duration
	RebuildTime time.Duration // the part of that in which readers had no view
}

const (
	workUnit = 100 * time.Nanosecond
	// lookWorkMax bounds the replay that a reader waits for. It also bounds the credit, and how
	// far a late write rolls the view back.
	lookWorkMax = int(15 * time.Millisecond / workUnit)
	// sliceWork is how much Work replays at a time.
	sliceWork = int(2 * time.Millisecond / workUnit)
	// These are the credit that a block, each of its commits and a new write earn. To stay behind
	// takes a fork of the tables, which costs each commit about as much as it earns.
	creditPerBlock, creditPerCommit, replaysPerWrite = 1000, 10, 4
	// workGuess stands in for the cost of a write until some have been executed.
	workGuess = 45
)

func newView(l *Log, rules Rules, now func() time.Duration) *View {
	return &View{
		log: l, rules: rules, now: now, shown: l.newReplay(),
		credit: lookWorkMax, meanWork: workGuess, changes: newChangeLog(l.own.Stream), unasked: allowance{rate: UnaskedRate, left: UnaskedRate},
	}
}

// Point returns the commit that readers see. It never goes back.
func (v *View) Point() Point { return v.shown.base.Point }

// Committed returns the state at that commit. It is good until the log next changes.
func (v *View) Committed() *state.Tables { return v.shown.base.Tables }

// IsCommitted reports whether readers see the named write as committed.
func (v *View) IsCommitted(n Name) bool { return v.shown.base.Vector[n.Stream] >= n.Seq }

// Waiting counts the writes that are tentative at the view's commit.
func (v *View) Waiting() int { return v.log.tail.len + v.log.parked.len }

// Settled counts those of them that the log has seen commit since.
func (v *View) Settled() int { return v.log.tail.len - v.log.Uncommitted() }

// Counters returns the view's counters.
func (v *View) Counters() Counters { return v.counters }

// Look brings the tentative view as far up to date as a reader can wait for. It returns false
// if the view is not fit to be shown yet. Work then carries on with it.
func (v *View) Look() bool {
	r := v.shown
	if r.overlay != nil {
		r.overlay.EndTrace() // Next may have had no Extend
	}
	if !v.awaited && !v.overdue() {
		budget := lookWorkMax
		if !r.filled && !v.Long() { // the next block would throw half a replay away, and the reader would wait again
			budget *= lookOverrunMax
		}
		v.awaited = !v.advance(r, budget, len(r.due) <= lookReceiptsMax) && !v.hasWrites(r)
	}
	return r.filled
}

// lookOverrunMax is how many times longer than its counted work a reader lets the replay of a short tail take.
const lookOverrunMax = 4

// lookReceiptsMax is the most receipts that a reader puts on top itself. They may come by the thousand,
// and a reader whose session needs one of those waits for Work.
const lookReceiptsMax = 64

// Complete reports whether the last Look got to the end of the writes, and left out none that was accepted here.
func (v *View) Complete() bool {
	return !v.overdue() && v.hasWrites(v.shown) && v.Has(v.log.own) && v.Has(v.log.urgent) && v.Has(v.log.tokenless)
}

// Admits reports whether a write accepted now could join the view at once. It usually comes last. But a
// peer's stamp may be beyond any clock, and its place before such writes may be too far back.
func (v *View) Admits(wall time.Time) bool {
	clock := v.log.clock
	return v.Complete() && !v.shown.tooFarBack(&held{Stamp: clock.next(wall, false)})
}

// Next returns the state on which that write is to be decided.
func (v *View) Next() state.Reader {
	o := v.shown.forWrite()
	v.trace()
	return o
}

// Extend adds the write that has just been accepted to a view that Admits it, with the result that the
// rules give it there. That spares running them again, unless the write doesn't come last. It returns
// the work of the writes that had to be redone after it.
func (v *View) Extend(w *Write, result string, work int) (redone int) {
	r, h := v.shown, v.log.tail.last(w.Stream)
	if place := r.place(h); r.seen+1 != v.log.tail.added || place < len(r.done) {
		if h.displaced = true; place < len(r.done) {
			redone = r.work - r.recent[len(r.recent)-(len(r.done)-place)].workBefore
		}
		v.Look()
		return redone
	}
	r.seen++
	s := precedent{h, r.overlay.ApplyOrReject(uint64(w.Stream), w.Seq, w.ID, result), v.count(work), r.overlay.EndTrace()}
	v.addWrite(r, &s, s.work)
	return 0
}

// Tentative returns the state that the last Look found. It is good until the log next changes.
func (v *View) Tentative() state.Reader { return v.shown.reader() }

// Has reports whether that state includes the named write.
func (v *View) Has(n Name) bool { return v.shown.cursor(n.Stream) >= n.Seq }

// Excludes reports whether the named write can come into the view only with a later commit or a
// Rebase, and not by the replay that is under way.
func (v *View) Excludes(n Name) bool {
	switch h := v.log.tail.find(Name{n.Stream, v.shown.cursor(n.Stream) + 1}); {
	case v.Has(n):
		return false
	case h == nil || v.log.tail.find(n) == nil || v.ownOnly && !v.log.isOwn(n.Stream):
		return true
	default:
		return v.shown.tooFarBack(h)
	}
}

// Len returns the number of steps in that state: one for each tentative write and each receipt.
func (v *View) Len() int { return len(v.shown.done) }

// Execution returns the nth of them, from 0, and its result.
func (v *View) Execution(n int) (*Write, string) {
	return v.shown.done[n].write(), v.shown.results.at(n)
}

// SetOwnOnly limits the replay to the writes that were accepted here, or lifts that limit.
// It is for a voter near the primary, where others' writes commit before anybody could use
// their tentative results.
func (v *View) SetOwnOnly(ownOnly bool) {
	if ownOnly != v.ownOnly {
		v.ownOnly, v.shown.seen = ownOnly, 0
	}
}

// KeepInTurn has the view show a commit only together with all before it, as a voter must. Hasten then does nothing.
func (v *View) KeepInTurn() { v.inTurn = true }

// SetLagging says whether many commits are about to come. To replay the tail for each would
// hold those up, so the view follows the log by itself only while that takes no more than a slice.
func (v *View) SetLagging(lagging bool) { v.lagging = lagging }

// SetStepCost makes each step count as at least so long. A simulation can then slice a short tail like a long one.
func (v *View) SetStepCost(least time.Duration) { v.leastWork = int(least / workUnit) }

// OwnOnly reports whether that limit is set.
func (v *View) OwnOnly() bool { return v.ownOnly }

// lacking returns the writes that a replay has yet to execute.
func (v *View) lacking(r *replay) runs {
	if !v.ownOnly {
		return v.log.tail.runs(r.cursor)
	}
	var rs runs
	for s := range r.undone { // what it had from before the limit must come back after a rollback
		if !v.log.isOwn(s) {
			rs = rs.with(v.log.tail.streams[s], r.cursor(s))
		}
	}
	rs = rs.upTo(r.undone)
	for _, s := range [...]Stream{v.log.own.Stream, v.log.urgent.Stream, v.log.tokenless.Stream} {
		rs = rs.with(v.log.tail.streams[s], r.cursor(s))
	}
	return rs
}

func (v *View) hasWrites(r *replay) bool { return r.filled && r.seen == v.log.tail.added }

func (v *View) complete(r *replay) bool { return v.hasWrites(r) && len(r.due) == 0 }

// advance fits into r the writes that it lacks, and then perhaps the receipts that are due, until the budget is spent.
// It reports whether it got to the end. Wherever it stops, r is a valid view of fewer writes.
func (v *View) advance(r *replay, budget int, receipts bool) bool {
	if v.complete(r) {
		return true
	}
	defer func(began time.Duration, rebuilding bool) {
		took := v.now() - began
		if v.counters.ReplayTime += took; rebuilding {
			v.counters.RebuildTime += took
		}
	}(v.now(), r == v.shown && !r.filled)
	if !v.hasWrites(r) && !v.executeLacking(r, &budget) {
		return false
	}
	budget = min(budget, sliceWork)
	return len(r.due) == 0 || receipts && v.applyDue(r, &budget)
}

// executeLacking goes on until the budget is overdrawn, and reports whether it got to the end of the writes.
// What it rolls back is redone on top of the budget.
func (v *View) executeLacking(r *replay, budget *int) bool {
	if !r.filled && !v.applyDue(r, budget) {
		return false
	}
	*budget += v.makeRoom(r)
	began, following := v.now(), v.following(r)
	if n := following.writes(); !r.filled && n > keptStepsMax { // append would copy these lists again and again
		n += n / 16 // for those that come next
		if r.done = slices.Grow(r.done, n); r == v.shown {
			v.changes.items = slices.Grow(v.changes.items, n)
		}
	}
	for h, w := range v.expected(r, following) {
		if *budget < 0 {
			return false
		}
		had := r.work + r.earlyWork
		if r.presume(v.rules, h, w) {
			v.counters.Rollbacks++
			v.precedents.clear()
			*budget = min(*budget+had, 2*lookWorkMax)
			return v.executeLacking(r, budget)
		}
		s, spent := v.step(r, h, w)
		if v.addWrite(r, &s, spent); spent > workPerStep { // or else the clock would cost a fifth as much again
			ended := v.now()
			spent, began = timed(spent, ended-began), ended
		}
		*budget -= spent
	}
	if r.seen, r.filled = v.log.tail.added, true; r == v.shown {
		v.precedents.clear()
	}
	return true
}

// makeRoom rolls r back to the first place where it lacks a write, unless that is too far. It returns the work that it has undone.
func (v *View) makeRoom(r *replay) int {
	keep, work := len(r.done), r.work
	if keep == r.fixed {
		return 0
	}
	for _, run := range v.following(r) {
		keep = min(keep, r.place(run[0]))
	}
	if keep < len(r.done) {
		v.counters.Rollbacks++
		if r == v.shown {
			v.precedents.keep(r, len(r.done)-keep)
		}
		r.rollBack(keep)
	}
	return work - r.work
}

// following returns the writes that r lacks, and that don't belong too far back.
func (v *View) following(r *replay) runs {
	return slices.DeleteFunc(v.lacking(r), func(run []*held) bool {
		late := r.tooFarBack(run[0])
		r.skipped = r.skipped || late
		return late
	})
}

// Cost estimates the time that it takes to replay one write.
func (v *View) Cost() time.Duration { return time.Duration(v.meanWork) * workUnit }

// Replayed counts the writes that a replay on the head would execute.
func (v *View) Replayed() int {
	if own := v.log.own; v.ownOnly {
		return int(own.Seq - v.log.committed[own.Stream])
	}
	return v.log.Uncommitted()
}

// cost estimates the work of replaying the tail on the head.
func (v *View) cost() int { return v.Replayed() * v.meanWork }

func (v *View) affordable() bool {
	if v.ownOnly { // a voter spaces its commits by what replay takes
		return !v.Long()
	}
	return v.cost() <= v.credit && (!v.lagging || v.cost() <= sliceWork)
}

func (v *View) earn(credit int) { v.credit = min(v.credit+credit, lookWorkMax) }

// staysBehind reports whether the applied state must be left as it is, since a replay on it
// is to outlast the next block, of so many commits.
func (v *View) staysBehind(commits int) bool {
	v.earn(creditPerBlock + commits*creditPerCommit)
	inUse := v.shown.base == v.log.applied && len(v.shown.done) > 0 || v.next != nil && v.next.base == v.log.applied
	return inUse && !v.affordable()
}

// watch is called before each block is applied, and follow after that.
func (v *View) watch() {
	if v.unwatched = v.unwatched || !v.hasPrecedents(); !v.unwatched {
		v.log.applied.Tables.NoteChanges(&v.touched)
	}
}

// hasPrecedents reports whether a replay on a later commit could follow the steps of the shown one.
func (v *View) hasPrecedents() bool {
	r := v.shown
	return r.fixed == 0 && len(r.presumed) == 0 && (len(r.done) > 0 || v.precedents.remain() && !v.precedents.drift.IsEverywhere())
}

func (v *View) follow() {
	v.log.applied.Tables.NoteChanges(nil)
	onHead := v.shown.base == v.log.applied || v.next != nil && v.next.base == v.log.applied
	if onHead || v.affordable() {
		v.showHead()
	}
}

// CatchUp shows the head if the view is Stale and that has become affordable. It reports whether it did.
func (v *View) CatchUp() bool {
	if !v.Stale() || !v.affordable() {
		return false
	}
	v.showHead()
	return true
}

func (v *View) showHead() {
	if v.unwatched || !v.hasPrecedents() {
		v.precedents.clear()
	} else {
		v.precedents.keep(v.shown, len(v.shown.done))
		v.precedents.drift.Add(&v.touched)
	}
	v.show(v.log.newReplay().reuse(v.shown))
}

// show gives readers another replay, and lets go of the writes that they now see as committed.
func (v *View) show(r *replay) {
	v.shown, v.next, v.awaited, v.unwatched = r, nil, false, r.base != v.log.applied
	v.touched.Clear()
	v.log.tail.drop(v.shown.base.Vector)
	v.changes.prune(v.log.tail.len, v.IsCommitted)
}

// Long reports whether the tail takes longer to replay than a reader can wait.
func (v *View) Long() bool { return v.cost() > lookWorkMax }

// Stale reports whether the view must be built anew to show all that the log holds.
func (v *View) Stale() bool {
	return v.shown.filled && v.next == nil && (v.shown.skipped || v.Mixed() || v.shown.base != v.log.applied || v.LacksReceipts() || v.DefersReceipts() || v.couldReveal())
}

// Rebase has the whole tail of a Stale view replayed on the head, whatever that costs. If the
// tail is Long, Work builds the new view while the old one is shown.
func (v *View) Rebase() {
	if v.Long() {
		v.next = v.log.newReplay()
		v.next.offered = v.log.tail.added + uint64(len(v.next.due))
		v.next.allowed = 2 * (v.Replayed() + len(v.next.due))
	} else {
		v.showHead()
	}
}

// ShowHead is Rebase for a view that nobody is reading. It leaves all replay until somebody looks.
func (v *View) ShowHead() { v.showHead() }

// Rebasing reports whether a Rebase is under way.
func (v *View) Rebasing() bool { return v.next != nil }

// overdue reports whether a Rebase has taken twice the steps that it began with, so that writes may be coming faster than this
// machine executes them. The shown replay then stands still, and the new one takes its place as soon as it has as much.
func (v *View) overdue() bool { return v.next != nil && len(v.next.done) > v.next.allowed }

// fillIfOverdue does the same for a shown replay that readers wait for. It is fit to be shown once it has the writes that it began with.
func (v *View) fillIfOverdue() {
	switch r := v.shown; {
	case r.filled:
	case r.goal == nil:
		lacking := v.lacking(r)
		r.goal, r.allowed = lacking.tips(), 2*(len(r.done)+len(r.due)+lacking.writes())
	case len(r.done) > r.allowed && len(r.due) == 0:
		r.filled = len(v.following(r).upTo(r.goal)) == 0
	}
}

// Busy reports whether Work has something to do. A long tail is replayed before anybody looks, but for a
// last slice: neighbours' writes come out of order, and are then executed only once. New receipts don't wait
// for a reader either, since a client may be waiting for one.
func (v *View) Busy() bool {
	r := v.shown
	if v.next != nil || v.awaited || len(r.due) > 0 && (r.filled || v.newReceipts) {
		return true
	}
	lags := !r.filled || int(v.log.tail.added-r.seen)*v.meanWork > sliceWork
	return lags && (r.base != v.log.applied || v.Long() && !v.ownOnly)
}

// Work does a few milliseconds of replay, and reports whether readers may see a difference.
func (v *View) Work() (moved bool) {
	if !v.Busy() {
		return false
	}
	overdue := v.overdue()
	if !overdue {
		moved = v.awaited || !v.complete(v.shown)
		done := v.advance(v.shown, sliceWork, true)
		v.fillIfOverdue()
		v.awaited, v.newReceipts = !v.hasWrites(v.shown), v.newReceipts && !done
	} else if v.next.allowed >= 0 && v.shown.within(func(s Stream) uint64 { return v.log.applied.Vector[s] }) {
		v.next = v.log.newReplay() // all that is shown has committed, so this needs no write
		v.next.allowed = -1
	}
	r := v.next
	if r == nil {
		return moved
	}
	// A slice also pays for what has come since the last, or a busy replica would never get to the end.
	steps := v.log.tail.added + uint64(len(r.due)+r.receipts)
	budget := sliceWork + min(int(steps-min(r.offered, steps))*v.meanWork, lookWorkMax)
	r.offered = steps
	if !v.advance(r, budget, true) && !(overdue && len(r.due) == 0 && v.shown.within(r.cursor)) {
		return moved
	}
	r.filled = true
	v.precedents.clear()
	v.show(r)
	v.awaited = !v.hasWrites(r)
	for _, s := range r.earlySteps() {
		v.changes.tell(r.done[s.step], r.told(r.decidingStep(s)))
	}
	for step, h := range r.done {
		if r.final[h.Stream] < h.Seq {
			v.changes.tell(h, r.told(step))
		}
	}
	return true
}
