package bayou

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"emberline/internal/schema"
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
	list    []*Receipt            // by Commit
	streams map[Stream][]*Receipt // the same by Seq; they follow a stream's commits without a gap, and none is empty
	latest  []*Receipt            // the last of those that were added, in the order in which they came
	added   uint64                // ever
}

func inCommitOrder(a, b *Receipt) int { return cmp.Compare(a.Commit, b.Commit) }

// Final returns the highest Seq of a stream whose result is here, as a commit or as a receipt.
func (l *Log) Final(s Stream) uint64 {
	if run := l.receipts.streams[s]; len(run) > 0 {
		return run[len(run)-1].Seq
	}
	return l.committed[s]
}

// finalOf returns the named write's receipt, or else its commit if the tail has that.
func (l *Log) finalOf(n Name) *Receipt {
	if run := l.receipts.streams[n.Stream]; len(run) > 0 && n.Seq >= run[0].Seq {
		return run[n.Seq-run[0].Seq]
	} else if h := l.tail.find(n); h != nil {
		return h.asReceipt()
	}
	return nil
}

// LastReceipt returns the highest commit that a receipt here names, or zero.
func (l *Log) LastReceipt() CSN {
	if list := l.receipts.list; len(list) > 0 {
		return list[len(list)-1].Commit
	}
	return 0
}

// LastArchive returns the commit of the last archive, or zero. No result may come ahead of it: an archive frees
// requests without changing a row, so a state that lacks it would take the next booking of one for a rival.
func (l *Log) LastArchive() CSN { return CSN(l.applied.Tables.Season().Commit) }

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
	list = slices.Clone(list)
	for i := range list {
		r := &list[i]
		if r.Commit <= l.head.Commit || r.Seq != l.Final(r.Stream)+1 {
			continue
		}
		if len(rs.list) == 0 {
			rs.streams = map[Stream][]*Receipt{}
		}
		rs.list, rs.streams[r.Stream], fresh = append(rs.list, r), append(rs.streams[r.Stream], r), fresh.Plus(r.Entry)
		if h := l.writeOf(r); h != nil {
			l.tail.noteReceipt(h, r)
		}
		rs.latest, rs.added = append(rs.latest, r), rs.added+1
		l.view.take(r.Name)
	}
	if fresh.Entries > 0 {
		rs.sortIn(had)
	}
	return fresh
}

// writeOf returns the tentative write that a receipt is for, or nil.
func (l *Log) writeOf(r *Receipt) *held {
	if h := l.tail.find(r.Name); h != nil && h.idSum == sumOf(r.ID) {
		return h
	}
	return nil
}

func (t *tail) noteReceipt(h *held, r *Receipt) {
	if h.express && !schema.OutcomeOf(r.Result).Repeats() {
		if ordinary := t.byID[h.idSum]; ordinary != nil && t.rules.Hash(h.write().Body) == t.rules.Hash(ordinary.write().Body) {
			ordinary.receipt = r
			return
		}
	}
	if h.receipt == nil {
		h.receipt = r
	}
}

// asReceipt returns the commit that the write has beyond the state that readers are shown, or nil. The
// result of an earlier release may say too little to be shown out of turn.
func (h *held) asReceipt() *Receipt {
	if h.commits == nil {
		return nil
	} else if r := &h.commits.items()[h.commitAt]; !schema.IsOld(r.Result) {
		return r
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
	if at, _ := slices.BinarySearchFunc(rs.list[:from], rs.list[from], inCommitOrder); at < from {
		slices.SortFunc(rs.list[at:], inCommitOrder)
	}
}

// Ahead counts the receipts that the log has yet to catch up with.
func (l *Log) Ahead() int { return len(l.receipts.list) }

// Receipts counts those that have ever come.
func (l *Log) Receipts() uint64 { return l.receipts.added }

// ReceiptOf returns the receipt of the tentative write that FindTentative finds, or nil, and that write.
// If its express copy has taken the id, the receipt is that copy's. A commit that waits for a rebase counts as one too.
func (l *Log) ReceiptOf(id string) (*Receipt, *Write) {
	h := cmp.Or(l.tail.withID(id), l.tail.withStep(id))
	if h == nil || l.contradicted != nil || l.stopped != nil {
		return nil, nil
	}
	r := h.receipt
	if r == nil && h.commits != nil && h.commits.late {
		r = h.asReceipt()
	}
	if r == nil || r.ResultOf(id) == "" {
		return nil, nil
	}
	return r, h.write()
}

// Contradicted returns an error once a commit has differed from its receipt. A voter has then
// signed something false, or the cluster has been restored to an earlier time.
func (l *Log) Contradicted() error { return l.contradicted }

// redeem drops the receipts that a new block makes good. If it contradicts one, none is believed.
func (l *Log) redeem(b Block) {
	rs := &l.receipts
	if len(rs.list) == 0 {
		return
	}
	if err := rs.redeem(b); err != nil {
		l.contradicted, rs.list, rs.added = err, nil, rs.added+1
		for r := range l.view.replays {
			r.lacking = true
		}
	}
	if len(rs.list) == 0 {
		rs.list, rs.streams, rs.latest = nil, nil, nil
	}
}

// redeem fails if the block has another entry under a receipt's number, or a receipt's write under another number.
func (rs *receipts) redeem(b Block) error {
	for ; len(rs.list) > 0 && rs.list[0].Commit <= b.Last(); rs.list = rs.list[1:] {
		r := rs.list[0]
		if r.Entry != b.Entries[r.Commit-b.First] {
			return fmt.Errorf("commit %d is not what a voter's receipt for write %q said", r.Commit, r.ID)
		}
		if rs.streams[r.Stream] = rs.streams[r.Stream][1:]; len(rs.streams[r.Stream]) == 0 {
			delete(rs.streams, r.Stream)
		}
	}
	for _, tip := range b.tips {
		if run := rs.streams[tip.Stream]; len(run) > 0 && run[0].Seq <= tip.Seq {
			return fmt.Errorf("commits %d to %d have a write for which a voter's receipt gave a later number", b.First, b.Last())
		}
	}
	return nil
}
