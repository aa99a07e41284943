package replica

import "emberline/internal/bayou"

// accept adds new writes to the log and the tail, all or none, in signed runs.
func (r *Replica) accept(subs []Submission) ([]*bayou.Write, error) {
	papers := make([]*bayou.Papers, len(subs))
	for i, sub := range subs {
		var err error
		if papers[i], err = r.signer.Papers(sub.Body, sub.Token); err != nil {
			return nil, err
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
	r.tail.Add(writes)
	return writes, nil
}
