package bayou

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"emberline/internal/state"
)

// A Receipt is an entry of the log that has come ahead of its turn. A site that is far behind gets
// the receipts for its own writes first, so that its crews needn't wait for everybody else's commits.
//
// A receipt changes only what the View shows. The write stays in the tail until the log brings it.
type Receipt struct {
	Commit CSN
	Entry
}

// receipts are those that lie beyond the head.
type receipts struct {
	list   []Receipt  // by Commit
	shared bool       // with a replay, so it may only be added to
	upTo   Vector     // each stream's receipts follow its commits without a gap
	latest []*Receipt // the last of those that were added, in the order in which they came
	added  uint64     // ever, which tells a view whether it has seen them all
}

func byCommit(r Receipt, c CSN) int { return cmp.Compare(r.Commit, c) }

// Final returns the highest Seq of a stream whose result is here, as a commit or as a receipt.
func (l *Log) Final(s Stream) uint64 { return max(l.committed[s], l.receipts.upTo[s]) }

// Unanswered counts the tentative writes that have no receipt.
func (l *Log) Unanswered() int {
	if len(l.receipts.list) == 0 {
		return l.Uncommitted()
	}
	return l.tail.runs(l.Final).writes()
}

// UnansweredRuns yields the first of those writes in each stream, and the Seq of the last. The tail has all between
// them, since its only holes are where commits have overtaken it.
func (l *Log) UnansweredRuns() iter.Seq2[Name, uint64] {
	return func(yield func(Name, uint64) bool) {
		for _, run := range l.tail.runs(l.Final) {
			if !yield(run[0].Name, run[len(run)-1].Seq) {
				return
			}
		}
	}
}

// TakeReceipts keeps the receipts that are new, and measures them. A voter must have vouched for all.
// If one would leave a gap in its stream it keeps none, so whoever passes a list on has the whole of it.
func (l *Log) TakeReceipts(list []Receipt) (fresh Size) {
	if !l.followOn(list) {
		return fresh
	}
	rs, had := &l.receipts, len(l.receipts.list)
	for _, r := range list {
		if r.Commit <= l.head.Commit || r.Seq != l.Final(r.Stream)+1 {
			continue
		}
		if len(rs.list) == 0 {
			rs.upTo = Vector{}
		}
		rs.list, rs.upTo[r.Stream], fresh = append(rs.list, r), r.Seq, fresh.Plus(r.Entry)
		if h := l.writeOf(&r); h != nil {
			h.receipt = &r
		}
		rs.latest, rs.added = append(rs.latest, &r), rs.added+1
	}
	if fresh.Entries > 0 {
		rs.sortIn(had)
	}
	return fresh
}

// writeOf returns the tentative write that a receipt is for, or nil.
func (l *Log) writeOf(r *Receipt) *held {
	if h := l.tail.find(r.Name); h != nil && h.ID == r.ID {
		return h
	}
	return nil
}

func (l *Log) followOn(list []Receipt) bool {
	last := Vector{}
	for _, r := range list {
		if r.Seq > max(last[r.Stream], l.Final(r.Stream))+1 {
			return false
		}
		last[r.Stream] = r.Seq
	}
	return true
}

// sortIn puts the receipts from some index on, which are in order, in their places among the others.
func (rs *receipts) sortIn(from int) {
	at, _ := slices.BinarySearchFunc(rs.list[:from], rs.list[from].Commit, byCommit)
	if at == from {
		return
	}
	if rs.shared {
		rs.list, rs.shared = slices.Clone(rs.list), false
	}
	slices.SortFunc(rs.list[at:], func(a, b Receipt) int { return byCommit(a, b.Commit) })
}

// Ahead counts the receipts that the log has yet to catch up with.
func (l *Log) Ahead() int { return len(l.receipts.list) }

// Receipts counts those that have ever come.
func (l *Log) Receipts() uint64 { return l.receipts.added }

// ReceiptOf returns the receipt of the tentative write that FindTentative finds, or nil, and that write.
func (l *Log) ReceiptOf(id string) (*Receipt, *Write) {
	if h := l.tail.byID[id]; h != nil && l.contradicted == nil && l.stopped == nil {
		return h.receipt, h.Write
	}
	return nil, nil
}

// Contradicted returns an error once a commit has differed from its receipt. A voter has then
// signed something false, or the cluster has been restored to an earlier time.
func (l *Log) Contradicted() error { return l.contradicted }

// redeem drops the receipts that a new block makes good. If it contradicts one, none is believed.
func (l *Log) redeem(b Block) {
	rs := &l.receipts
	for ; len(rs.list) > 0 && rs.list[0].Commit <= b.Last(); rs.list = rs.list[1:] {
		if r := &rs.list[0]; r.Entry != b.Entries[r.Commit-b.First] {
			l.contradicted = fmt.Errorf("commit %d is not what a voter's receipt for write %q said", r.Commit, r.ID)
			rs.list, rs.added = nil, rs.added+1
			break
		}
	}
	if len(rs.list) == 0 {
		rs.list, rs.upTo, rs.latest = nil, nil, nil
	}
}

// toldFinal stands for the result of a step that a receipt has made final.
const toldFinal = "final"

// applyReceipt adds the next of the replay's receipts. A write whose receipt can't be shown is
// executed in its place instead, so that later receipts build on it.
func (v *View) applyReceipt(r *replay) {
	began, next := v.now(), &r.receipts[len(r.done)]
	h := v.log.writeOf(next)
	if h == nil {
		h = &held{Write: &Write{Name: next.Name, ID: next.ID}, told: toldFinal}
	}
	result, work := toldFinal, 0
	if shown := r.prepare().ApplyEarly(uint64(next.Commit), uint64(next.Stream), next.Seq, next.ID, next.Result); shown || h.Body == "" {
		if !shown {
			r.concealed = append(r.concealed, next)
		}
		work = timed(workPerRepeat, v.now()-began)
		r.record(h, result, work)
	} else {
		r.overlay.Undo(len(r.done))
		result, work = r.execute(v.rules, h, v.now)
	}
	r.final[next.Stream] = next.Seq
	v.executed(r, h, result, work)
}

// Conceals reports whether the view says nothing of the named write or an earlier one of its stream, though
// it Has them. That is so if a receipt can't be shown, and the write itself was not here.
func (v *View) Conceals(n Name) bool {
	return slices.ContainsFunc(v.shown.concealed, func(c *Receipt) bool { return c.Stream == n.Stream && c.Seq <= n.Seq })
}

// couldReveal reports whether such a write has come since.
func (v *View) couldReveal() bool {
	return slices.ContainsFunc(v.shown.concealed, func(c *Receipt) bool { h := v.log.writeOf(c); return h != nil && h.Body != "" })
}

// LacksReceipts reports whether some have come since the view was begun.
func (v *View) LacksReceipts() bool { return v.shown.receiptsSeen != v.log.receipts.added }

// Unshown returns up to limit receipts that the view has yet to show, of writes whose ID has the prefix. It goes
// on after so many of all that have come, and returns how far it has got. One for a later copy says nothing, and is left out.
func (v *View) Unshown(after uint64, prefix string, limit int) (found []*Receipt, next uint64) {
	rs := &v.log.receipts
	first := rs.added - uint64(len(rs.latest))
	if after < first || after > rs.added {
		after = first
	}
	end := min(rs.added, after+changesPassedMax)
	for next = after; next < end && len(found) < limit && v.log.stopped == nil; next++ {
		if r := rs.latest[next-first]; strings.HasPrefix(r.ID, prefix) && !v.IsFinal(r.Name) && !state.OutcomeOf(r.Result).Repeats() {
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
	return len(v.shown.receipts)
}

// Hasty reports whether some of its tentative results were kept without asking the rules again.
func (v *View) Hasty() bool { return v.shown.hasty }

// Early returns the last commit among them, or zero.
func (v *View) Early() CSN {
	if n := v.Receipts(); n > 0 {
		return v.shown.receipts[n-1].Commit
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

// Receipt returns the entry of a commit that the tentative view has ahead of the log, and the write's
// body if that is here.
func (v *View) Receipt(c CSN) (Entry, Request) {
	i, _ := slices.BinarySearchFunc(v.shown.receipts, c, byCommit)
	return v.shown.receipts[i].Entry, Request{Body: v.shown.done[i].Body}
}
