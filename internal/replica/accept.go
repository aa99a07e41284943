package replica

import "emberline/internal/bayou"

// accept adds new writes to the log and the tail, all or none, in signed runs. It returns
// the name of the last.
func (r *Replica) accept(subs []Submission) (last bayou.Name, err error) {
	papers := make([]*bayou.Papers, len(subs))
	for i, sub := range subs {
		if papers[i], err = r.signer.Papers(sub.Body, sub.Token); err != nil {
			return last, err
		}
	}
	writes := make([]*bayou.Write, len(subs))
	for i, sub := range subs {
		if r.signer.InRun() {
			writes[i] = r.log.AcceptAlong(sub.ID, sub.Body)
		} else {
			writes[i] = r.log.Accept(sub.ID, sub.Body, r.cfg.Wall())
		}
		r.signer.Add(writes[i], papers[i])
	}
	r.signer.EndRun()
	r.keep(writes)
	if r.lead != nil {
		r.lead.ownDue = true
	}
	return writes[len(writes)-1].Name, nil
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
