package bayou

import (
	"cmp"
	"slices"
	"strings"

	"emberline/internal/state"
)

// This file shows receipts in the view. A crew may be waiting for one, so it goes on top of the tentative
// writes at once, whatever their number. Those are not decided again until the next rebase.

// toldFinal stands for the result of a step that a receipt has made final.
const toldFinal = "final"

// replays yields the shown replay, and the one that is being built.
func (v *View) replays(yield func(*replay) bool) {
	if yield(v.shown) && v.next != nil {
		yield(v.next)
	}
}

// take makes a new receipt due.
func (v *View) take(receipt *Receipt) {
	if v.log.stopped != nil {
		return
	}
	for r := range v.replays {
		if r.reach(&v.log.tail, receipt.Name) {
			r.due, r.queued[receipt.Stream] = append(r.due, receipt), receipt.Seq
		} else {
			r.lacking = true
		}
	}
}

// reach reports whether r will show all the earlier writes of a stream as final. Those that have committed
// since its base are made due as if they were receipts, as far as the tail has them.
func (r *replay) reach(t *tail, n Name) bool {
	for seq := max(r.queued[n.Stream], r.base.Vector[n.Stream]) + 1; seq < n.Seq; seq++ {
		h := t.find(Name{n.Stream, seq})
		if h == nil || h.entry == nil {
			return false
		}
		r.due, r.queued[n.Stream] = append(r.due, &Receipt{h.commit, *h.entry}), seq
	}
	return true
}

// afloatMax bounds the writes that are redone for each slice of receipts.
const afloatMax = 64

// onTop reports whether writes may pass the receipts that are due, which then go above them. A new replay has its
// receipts first, and a presumption comes between those and the first write.
func (r *replay) onTop() bool { return r.filled && (len(r.ordered) > 0 || len(r.presumed) == 0) }

// lift rolls the newest writes back, so that they are redone above the receipts that are due. A neighbour's write often belongs
// just before them, and would otherwise undo those receipts. It returns the work that they had taken.
func (r *replay) lift() int {
	keep, work := len(r.done), r.work()
	floor := keep - min(r.afloat, len(r.ordered)-1) // the first write stays, or a presumption would hold the others up
	for keep > floor && r.done[keep-1].receipt == nil && work-r.workBefore(keep-1) <= sliceWork {
		keep--
	}
	if keep < len(r.done) {
		r.rollBack(keep)
	}
	return work - r.work()
}

// learnLateness is told of a rollback. If that undoes receipts, twice as many writes as it undoes are lifted from now on.
func (r *replay) learnLateness(keep int) {
	n, _ := slices.BinarySearch(r.ordered, int32(keep))
	if writes := len(r.ordered) - n; writes < len(r.done)-keep {
		r.afloat = min(max(r.afloat, 2*writes), afloatMax)
	}
}

// applyDue applies receipts until all the work of r exceeds the limit, and reports whether none is left.
func (v *View) applyDue(r *replay, limit int) bool {
	for ; len(r.due) > 0; r.due = r.due[1:] {
		if r.work() > limit {
			return false
		}
		if next := r.due[0]; next.Seq == max(r.final[next.Stream], r.base.Vector[next.Stream])+1 { // or else an earlier one was put off
			v.applyReceipt(r, next)
		}
	}
	r.due = nil
	return true
}

// applyReceipt adds a step for a receipt. If that can't be shown, its write is executed instead, so that later receipts build on it.
// But if tentative writes or later receipts may be what keeps it from being shown, it is put off until the next rebase, with the rest of its stream.
func (v *View) applyReceipt(r *replay, next *Receipt) {
	began, h := v.now(), v.log.writeOf(next)
	if h == nil {
		h = &held{Write: &Write{Name: next.Name, ID: next.ID}, told: toldFinal}
	}
	result, work, had := toldFinal, workPerRepeat, r.cursor(h.Stream)
	again := had >= h.Seq
	shown := r.prepare().ApplyEarly(uint64(next.Commit), uint64(next.Stream), next.Seq, next.ID, next.Result)
	if !shown && (len(r.ordered) > 0 || r.earlyAt(next.Commit+1) < len(r.early)) && state.OutcomeOf(next.Result) != state.Duplicate {
		r.overlay.Undo(len(r.done))
		r.lacking = true
		return
	}
	if shown || again || h.Body == "" {
		if !shown && !again {
			r.overlay.ShowCopy()
			r.concealed = append(r.concealed, next)
		}
		work = v.timed(work, v.now()-began)
		r.record(h, result, work)
		r.have[h.Stream] = max(had, h.Seq)
	} else {
		r.overlay.Undo(len(r.done))
		result, work = v.execute(r, h)
		r.ordered = r.ordered[:len(r.ordered)-1]
	}
	if !shown {
		r.overlay.MarkUnshown(next.ID, uint64(next.Commit))
	}
	step, at := len(r.done)-1, r.earlyAt(next.Commit)
	r.done[step].receipt, r.done[step].again = next, again
	r.done[step].earlySum += work
	r.mixed = r.mixed || len(r.ordered) > 0 || at < len(r.early)
	r.early, r.final[next.Stream] = slices.Insert(r.early, at, int32(step)), next.Seq
	v.executed(r, h, result, work)
}

// keepsReceipts reports whether one Look would redo all the receipts that a rollback to this place undoes. The
// rest of a batch is answered from that view, and its session may have been given any of them.
func (r *replay) keepsReceipts(place int) bool {
	n, _ := slices.BinarySearch(r.ordered, int32(place))
	return len(r.ordered)-n == len(r.done)-place || len(r.due) == 0 && r.work()-r.workBefore(place) <= lookWorkMax
}

// withdraw makes the receipt of a step that is being rolled back due again.
func (r *replay) withdraw(receipt *Receipt) {
	at := r.earlyAt(receipt.Commit)
	for r.done[r.early[at]].receipt != receipt { // restored voters can give a commit number out twice
		at++
	}
	r.early, r.due = slices.Delete(r.early, at, at+1), append(r.due, receipt)
	r.concealed = slices.DeleteFunc(r.concealed, func(c *Receipt) bool { return c == receipt })
	if r.final[receipt.Stream] = receipt.Seq - 1; receipt.Seq-1 <= r.base.Vector[receipt.Stream] {
		delete(r.final, receipt.Stream)
	}
}

// earlyAt returns how many of the receipts in done are of earlier commits than c.
func (r *replay) earlyAt(c CSN) int {
	if n := len(r.early); n == 0 || r.done[r.early[n-1]].receipt.Commit < c { // as for nearly every new one
		return n
	}
	at, _ := slices.BinarySearchFunc(r.early, c, func(step int32, c CSN) int { return cmp.Compare(r.done[step].receipt.Commit, c) })
	return at
}

// Conceals reports whether the view has no result of the named write or an earlier one of its stream, though
// it Has them. That is so if a receipt can't be shown, and the write itself was not here.
func (v *View) Conceals(n Name) bool {
	return slices.ContainsFunc(v.shown.concealed, func(c *Receipt) bool { return c.Stream == n.Stream && c.Seq <= n.Seq })
}

// couldReveal reports whether such a write has come since.
func (v *View) couldReveal() bool {
	return slices.ContainsFunc(v.shown.concealed, func(c *Receipt) bool { h := v.log.writeOf(c); return h != nil && h.Body != "" })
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
		if r := rs.latest[next-first]; r.ID != "" && strings.HasPrefix(r.ID, prefix) && !v.IsFinal(r.Name) && !state.OutcomeOf(r.Result).Repeats() {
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
func (v *View) ReceiptStep(n int) int { return int(v.shown.early[n]) }

// Mixed reports whether receipts have gone on top of tentative writes, or are about to. Such a write may
// then have lost a slot that its result still names.
func (v *View) Mixed() bool { return v.shown.mixed || len(v.shown.due) > 0 && len(v.shown.ordered) > 0 }

// Early returns the last commit among the receipts in the view, or zero.
func (v *View) Early() CSN {
	if n := v.Receipts(); n > 0 {
		return v.shown.done[v.ReceiptStep(n-1)].receipt.Commit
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
	s := v.shown.done[v.ReceiptStep(v.shown.earlyAt(c))]
	return s.receipt.Entry, Request{Body: s.Body}
}
