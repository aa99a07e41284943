package replica

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/store"
)

// An unsavedBatch is several writes of one request that are not yet on disk.
type unsavedBatch struct {
	first uint64 // Seq
	saved store.Mark
}

// accept adds new writes to the log and the tail, all or none, in signed runs. It returns
// the name of the last. The writes are to follow those that the session names.
//
// A single write may leave at once, because a crash ends its stream, so that its name is never
// used again. A batch must be on disk first, or a crash could leave only its start to commit.
func (r *Replica) accept(subs []Submission, s *Session) (last bayou.Name, err error) {
	after := slices.DeleteFunc(slices.Clone(s.Writes), func(n bayou.Name) bool {
		return n.Stream == r.signer.Stream() || r.log.IsCommitted(n)
	})
	papers := make([]*bayou.Papers, len(subs))
	for i, sub := range subs {
		if papers[i], err = r.signer.Papers(sub.Body, sub.Token); err != nil {
			return last, err
		}
	}
	writes := make([]*bayou.Write, len(subs))
	for i, sub := range subs {
		if body := booking.Accepted(sub.Body, r.cfg.Self.Site, after); r.signer.InRun() {
			writes[i] = r.log.AcceptAlong(sub.ID, body)
		} else {
			writes[i] = r.log.Accept(sub.ID, body, r.cfg.Wall())
		}
		r.signer.Add(writes[i], papers[i])
	}
	r.signer.EndRun()
	r.keep(writes)
	if len(writes) > 1 {
		r.batches = append(r.batches, unsavedBatch{writes[0].Seq, r.tail.Mark()})
		r.withholdUnsaved()
	}
	if r.lead != nil {
		r.lead.ownDue = true
	}
	return writes[len(writes)-1].Name, nil
}

func (r *Replica) withholdUnsaved() {
	r.batches = slices.DeleteFunc(r.batches, func(b unsavedBatch) bool { return b.saved <= r.flush.tailSaved })
	if len(r.batches) == 0 {
		r.log.Withhold(0)
	} else {
		r.log.Withhold(r.batches[0].first)
	}
}

// keep is where every write that is new to the log goes next, be it a client's or a peer's.
func (r *Replica) keep(fresh []*bayou.Write) {
	r.tail.Add(fresh)
	if len(fresh) > 0 {
		r.mark.added(fresh[len(fresh)-1].Name, r.tail.Mark())
	}
	r.revocations.notice(fresh)
	r.effects.Moved = true
}
