package bayou

import (
	"cmp"
	"slices"

	"emberline/internal/state"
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

// take makes a new receipt due.
func (v *View) take(receipt *Receipt) {
	if v.log.stopped != nil {
		return
	}
	v.newReceipts = true
	for r := range v.replays {
		room := uint64(max(onTopMax-len(r.early)-len(r.due), 0))
		if receipt.Seq <= r.queuedThrough(receipt.Stream)+room && v.reach(r, receipt.Name) {
			r.due, r.queued[receipt.Stream] = append(r.due, receipt), receipt.Seq
		} else {
			r.lacking = true
		}
	}
}

func (r *replay) queuedThrough(s Stream) uint64 { return max(r.queued[s], r.base.Vector[s]) }

// reach reports whether r will show all the earlier writes of a stream as final. Those that have committed
// since its base are made due as if they were receipts, as far as the tail has them.
// But each costs the time and the memory of two writes, so for a long stretch a Rebase may be the cheaper way.
func (v *View) reach(r *replay, n Name) bool {
	from := r.queuedThrough(n.Stream) + 1
	if n.Seq > from+pagedTailMin && n.Seq > from+uint64(v.Replayed())/2 {
		return false
	}
	for seq := from; seq < n.Seq; seq++ {
		h := v.log.tail.find(Name{n.Stream, seq})
		if h == nil || h.asReceipt() == nil {
			return false
		}
		r.due, r.queued[n.Stream] = append(r.due, h.asReceipt()), seq
	}
	return true
}

// Hasten has the view show a write as final, like one with a receipt, if that has committed since the view's Point.
func (v *View) Hasten(n Name) {
	if v.log.stopped == nil && v.log.IsCommitted(n) {
		for r := range v.replays {
			v.reach(r, Name{n.Stream, n.Seq + 1})
		}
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
	result, work, at := toldFinal, v.count(workPerRepeat), r.earlyAt(next.Commit)
	if !o.ApplyEarly(uint64(next.Commit), uint64(next.Stream), next.Seq, next.ID, next.Result) {
		switch {
		case (r.writes > 0 || r.earlyAt(next.Commit+1) < len(r.early)) && state.OutcomeOf(next.Result) != state.Duplicate:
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
	r.mixed = r.mixed || r.writes > 0 || at < len(r.early)
	r.early, r.earlyWork, r.final[next.Stream] = slices.Insert(r.early, at, earlyStep{next, len(r.done)}), r.earlyWork+work, next.Seq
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
	if state.OutcomeOf(s.Result).Repeats() {
		if first, ok := r.overlay.Lookup(s.ID); ok && first.Commit == 0 && r.done[first.Depth].Name == s.Name {
			return first.Depth
		}
	}
	return s.step
}

// earlyAt returns how many of the receipts in done are of earlier commits than c.
func (r *replay) earlyAt(c CSN) int {
	if n := len(r.early); n == 0 || r.early[n-1].Commit < c { // as for nearly every new one
		return n
	}
	at, _ := slices.BinarySearchFunc(r.early, c, func(s earlyStep, c CSN) int { return cmp.Compare(s.Commit, c) })
	return at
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
		if r := rs.latest[next-first]; r.HasPrefix(prefix) && !v.IsFinal(r.Name) && !state.OutcomeOf(r.Result).Repeats() {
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
	return len(v.shown.early)
}

// ReceiptStep returns the number, for Execution, of the nth of them in the order of their commits.
func (v *View) ReceiptStep(n int) int { return v.shown.early[n].step }

// Mixed reports whether receipts have gone on top of tentative writes, or are about to. Such a write may
// then be displaced.
func (v *View) Mixed() bool { return v.shown.mixed || len(v.shown.due) > 0 && v.shown.writes > 0 }

// Early returns the last commit among the receipts in the view, or zero.
func (v *View) Early() CSN {
	if n := v.Receipts(); n > 0 {
		return v.shown.early[n-1].Commit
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
	s := v.shown.early[v.shown.earlyAt(c)]
	return s.Entry, Request{Body: v.shown.done[s.step].write().Body}
}
