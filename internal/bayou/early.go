package bayou

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"emberline/internal/schema"
)

// This file shows receipts in the view. A crew may be waiting for one, so it goes on top of the tentative
// writes at once, whatever their number. Those are not decided again until the next rebase.

// toldFinal stands for the result of a step that a receipt has made final.
const toldFinal = "final"

// toldPending stands for the result of a step whose slot a receipt has taken.
const toldPending = "pending"

// replays yields the shown replay, and the one that is being built.
func (v *View) replays(yield func(*replay) bool) {
	if yield(v.shown) && v.next != nil {
		yield(v.next)
	}
}

// onTopMax bounds the final results that go on top of one replay unasked, and so their memory at about 50 MB.
const onTopMax = 1 << 18

// UnaskedRate is how many receipts a second go on top of the view though no client has asked for them. That takes a twentieth of a
// core. A link that brings more also brings the log within seconds, and that shows them all at no further cost.
const UnaskedRate = 4096

// SetUnaskedRate puts another in its place. A simulation can then treat a few receipts as a flood.
func (v *View) SetUnaskedRate(perSecond int) { v.unasked = allowance{rate: perSecond, left: perSecond} }

// An allowance grows at some rate a second, up to a second's worth.
type allowance struct {
	rate, left int
	at         time.Duration
}

func (a *allowance) grow(now time.Duration) {
	if earned := int(min(now-a.at, time.Second) * time.Duration(a.rate) / time.Second); earned > 0 {
		a.left, a.at = min(a.left+earned, a.rate), now
	}
}

// take makes the new receipts of a stream due, up to the named one, unless they come in a flood. Then only Hasten does.
func (v *View) take(last Name) {
	if v.log.stopped != nil {
		return
	}
	v.unasked.grow(v.now())
	for r := range v.replays {
		switch count := int(last.Seq - min(r.queuedThrough(last.Stream), last.Seq)); {
		case r.filled && count > v.unasked.left: // or else each spares the replay a write
			r.deferred = true
		case count <= onTopMax-r.receipts-len(r.due) && v.reach(r, last):
			if v.newReceipts = true; r.filled {
				v.unasked.left -= count
			}
		default:
			r.lacking = true
		}
	}
}

func (r *replay) queuedThrough(s Stream) uint64 { return max(r.queued[s], r.base.Vector[s]) }

// reach reports whether r will show a stream as final up to the named write. Its receipts are made due, and so are the commits since
// its base, as far as the tail has them. But each costs the time and the memory of two writes, so for a long stretch a Rebase may be the cheaper way.
func (v *View) reach(r *replay, n Name) bool {
	from := r.queuedThrough(n.Stream) + 1
	if n.Seq >= from && r.base.Commit < v.log.LastArchive() {
		return false
	}
	if n.Seq >= from+pagedTailMin && n.Seq >= from+uint64(v.Replayed())/2 && v.log.IsCommitted(Name{n.Stream, from}) {
		return false
	}
	for seq := from; seq <= n.Seq; seq++ {
		receipt := v.log.finalOf(Name{n.Stream, seq})
		if receipt == nil {
			return false
		}
		r.due, r.queued[n.Stream] = append(r.due, receipt), seq
	}
	return true
}

// Hasten has the view show a write as final, if that has a receipt or has committed since the view's Point.
func (v *View) Hasten(n Name) {
	if v.log.stopped == nil && v.log.Final(n.Stream) >= n.Seq {
		for r := range v.replays {
			v.reach(r, n)
		}
	}
}

// Anticipate is Hasten for a client that has been told the result, and may go on to read. A long stretch of its stream waits until it does.
func (v *View) Anticipate(n Name) {
	if n.Seq <= v.shown.queuedThrough(n.Stream)+uint64(v.unasked.rate) {
		v.Hasten(n)
	}
}

// applyDue applies receipts until the budget is overdrawn, and reports whether none is left.
func (v *View) applyDue(r *replay, budget *int) bool {
	for ; len(r.due) > 0; r.due = r.due[1:] {
		if *budget < 0 {
			return false
		}
		if next := r.due[0]; next.Seq == max(r.final[next.Stream], r.base.Vector[next.Stream])+1 { // or else an earlier one was put off
			*budget -= v.applyReceipt(r, next)
		}
	}
	r.due = nil
	return true
}

// applyReceipt adds a step for a receipt. If that can't be shown, its write is executed instead, so that later receipts build on it.
// But if tentative writes or later receipts may be what keeps it from being shown, it is put off until the next rebase, with the rest of its stream.
func (v *View) applyReceipt(r *replay, next *Receipt) (work int) {
	began, h, o := v.now(), v.log.writeOf(next), r.prepare()
	if v.precedents.clear(); h == nil {
		h = &held{Name: next.Name, young: &Write{Name: next.Name, ID: next.ID}, told: sumOf(toldFinal)}
	}
	result, work, overtaken := toldFinal, v.count(workPerRepeat), r.lastEarly > next.Commit
	if !o.ApplyEarly(uint64(next.Commit), uint64(next.Stream), next.Seq, next.ID, next.Result) {
		switch {
		case (r.writes > 0 || overtaken) && schema.OutcomeOf(next.Result) != schema.Duplicate:
			o.Undo(len(r.done))
			r.lacking = true
			return 0
		case r.cursor(h.Stream) >= h.Seq: // an earlier step has executed the write
		case h.write().Body == "":
			o.ShowCopy()
			r.concealed, h.owed = append(r.concealed, next), true // its id now reads as pending
		default:
			o.Undo(len(r.done))
			result, work = v.execute(o, h.write())
		}
		o.MarkUnshown(next.ID, uint64(next.Commit))
		o.MarkStepsUnshown(next.Result, uint64(next.Commit))
	}
	v.displace(r, o.DisplacedSteps())
	r.mixed = r.mixed || r.writes > 0 || overtaken
	r.early[next.Stream], r.final[next.Stream] = append(r.early[next.Stream], earlyStep{next, len(r.done)}), next.Seq
	r.receipts, r.lastEarly, r.earlyWork = r.receipts+1, max(r.lastEarly, next.Commit), r.earlyWork+work
	v.addStep(r, h, result, work)
	r.fix(&v.log.tail, len(r.done))
	return timed(work, v.now()-began)
}

// displace withdraws the results of some steps.
func (v *View) displace(r *replay, steps []int) {
	for _, step := range steps {
		if r.displaced == nil {
			r.displaced = map[int]bool{}
		}
		if r.displaced[step] = true; r == v.shown {
			v.changes.tell(r.done[step], toldPending)
		}
	}
}

// IsDisplaced reports whether a receipt has taken a slot that a step's result may name. The write has no other result before the next rebase.
func (v *View) IsDisplaced(step int) bool { return v.shown.displaced[step] }

// told returns what readers are given of a step.
func (r *replay) told(step int) string {
	if r.displaced[step] {
		return toldPending
	}
	return r.results.at(step)
}

// decidingStep returns the step whose result readers get for a receipt's write. A later copy's receipt leaves that to its execution.
func (r *replay) decidingStep(s earlyStep) int {
	if schema.OutcomeOf(s.Result).Repeats() {
		if first, ok := r.overlay.Lookup(s.ID); ok && first.Commit == 0 && r.done[first.Depth].Name == s.Name {
			return first.Depth
		}
	}
	return s.step
}

// earlySteps returns the receipts in done, in the order of their commits.
func (r *replay) earlySteps() []earlyStep {
	steps := slices.Concat(slices.Collect(maps.Values(r.early))...)
	slices.SortFunc(steps, func(a, b earlyStep) int { return inCommitOrder(a.Receipt, b.Receipt) })
	return steps
}

// Conceals reports whether the view has no result of the named write or an earlier one of its stream, though
// it Has them. That is so if a receipt can't be shown, and the write itself was not here.
func (v *View) Conceals(n Name) bool {
	return slices.ContainsFunc(v.shown.concealed, func(c *Receipt) bool { return c.Stream == n.Stream && c.Seq <= n.Seq })
}

// couldReveal reports whether such a write has come since.
func (v *View) couldReveal() bool {
	return slices.ContainsFunc(v.shown.concealed, func(c *Receipt) bool { h := v.log.writeOf(c); return h != nil && h.write().Body != "" })
}

// LacksReceipts reports whether some can be shown only after a Rebase.
func (v *View) LacksReceipts() bool { return v.shown.lacking }

// DefersReceipts reports whether some have come in a flood, and are shown only after a Hasten or a Rebase.
func (v *View) DefersReceipts() bool { return v.shown.deferred }

// Unshown returns up to limit receipts that the view has yet to show, of writes whose ID has the prefix. It goes
// on after so many of all that have come, and returns how far it has got. One for a later copy or a declined one says nothing, and is left out.
func (v *View) Unshown(after uint64, prefix string, limit int) (found []*Receipt, next uint64) {
	rs := &v.log.receipts
	first := rs.added - uint64(len(rs.latest))
	if after < first || after > rs.added {
		after = first
	}
	end := min(rs.added, after+changesPassedMax)
	for next = after; next < end && len(found) < limit && v.log.stopped == nil; next++ {
		if r := rs.latest[next-first]; r.HasPrefix(prefix) && !v.IsFinal(r.Name) && !schema.OutcomeOf(r.Result).Repeats() {
			found = append(found, r)
		}
	}
	return found, next
}

// Receipts counts those in the tentative view. It is zero until that view is fit to be shown.
func (v *View) Receipts() int {
	if !v.shown.filled {
		return 0
	}
	return v.shown.receipts
}

// ReceiptSteps returns their numbers for Execution, in the order of their commits.
func (v *View) ReceiptSteps() (steps []int) {
	for _, s := range v.shown.earlySteps()[:v.Receipts()] {
		steps = append(steps, s.step)
	}
	return steps
}

// Mixed reports whether receipts have gone on top of tentative writes, or are about to. Such a write may
// then be displaced.
func (v *View) Mixed() bool { return v.shown.mixed || len(v.shown.due) > 0 && v.shown.writes > 0 }

// Early returns the last commit among the receipts in the view, or zero.
func (v *View) Early() CSN {
	if v.shown.filled {
		return v.shown.lastEarly
	}
	return 0
}

// EarlyWrites names the last of those receipts in each stream.
func (v *View) EarlyWrites() (names []Name) {
	for s, seq := range v.shown.final {
		names = append(names, Name{s, seq})
	}
	slices.SortFunc(names, func(a, b Name) int { return cmp.Compare(a.Stream, b.Stream) })
	return names
}

// EarlyTips yields the same in no order, each with its commit.
func (v *View) EarlyTips() iter.Seq2[Name, CSN] {
	return func(yield func(Name, CSN) bool) {
		for _, steps := range v.shown.early {
			if last := steps[len(steps)-1]; !yield(last.Name, last.Commit) {
				return
			}
		}
	}
}

// IsFinal reports whether the tentative view has the named write's commit or its receipt.
func (v *View) IsFinal(n Name) bool { return v.IsCommitted(n) || v.shown.final[n.Stream] >= n.Seq }

// WillBeFinal reports whether it has, or will have without a Rebase.
func (v *View) WillBeFinal(n Name) bool {
	return v.IsFinal(n) || len(v.shown.due) > 0 && !v.shown.lacking && v.shown.queued[n.Stream] >= n.Seq
}

// Due counts the receipts that Work has yet to put into the view.
func (v *View) Due() int { return len(v.shown.due) }

// Receipt returns the entry of a commit that the tentative view has ahead of the log, and the write's
// body if that is here.
func (v *View) Receipt(c CSN) (Entry, Request) {
	for _, steps := range v.shown.early {
		if i, found := slices.BinarySearchFunc(steps, c, func(s earlyStep, c CSN) int { return cmp.Compare(s.Commit, c) }); found {
			return steps[i].Entry, Request{Body: v.shown.done[steps[i].step].write().Body}
		}
	}
	panic(fmt.Sprintf("bayou: the view has no receipt for commit %d", c))
}
