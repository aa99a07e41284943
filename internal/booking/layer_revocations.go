package booking

import "slices"

// Every write reads the revocations, and hardly any writes them. So the layer keeps no
// index of their readers: when one comes or goes, it looks at every draft.

// A draftRevocation is a revocation that a draft has applied.
type draftRevocation struct {
	Revocation
	draft *draft
}

// bars is Revocations.Bars as a draft finds them.
func (l *Layer) bars(d *draft) Cause {
	if len(l.revocations) == 0 && len(l.base.revoked.list) == 0 {
		return CauseNone
	}
	by := AuthorOf(d.body)
	cause := l.base.revoked.Bars(&by)
	for i := range l.revocations {
		if r := &l.revocations[i]; precedes(r.draft.at, d.at) {
			cause = max(cause, r.bars(&by))
		}
	}
	l.steps += len(l.revocations)
	return cause
}

// setRevocation makes r, which may be nil, what the draft revokes.
func (l *Layer) setRevocation(d *draft, r *Revocation) {
	switch {
	case d.revokes == (r != nil):
	case r != nil:
		l.revocations, d.revokes = append(l.revocations, draftRevocation{*r, d}), true
		l.touchBarred(r)
	default:
		i := slices.IndexFunc(l.revocations, func(r draftRevocation) bool { return r.draft == d })
		gone := l.revocations[i].Revocation
		l.revocations, d.revokes = slices.Delete(l.revocations, i, i+1), false
		l.touchBarred(&gone)
	}
}

// touchBarred touches the drafts to which the coming or going of r makes a difference.
func (l *Layer) touchBarred(r *Revocation) {
	for _, c := range l.chains {
		for u := c.first; u != nil; u = u.next {
			if d := u.draft; u == &d.own && r.bars(new(AuthorOf(d.body))) != CauseNone && l.bars(d) != d.barred {
				l.touch(d)
			}
		}
	}
	l.steps += l.drafts * stepsPerWork
}
