package booking

import "slices"

// Every write reads the revocations, and hardly any makes one. So the layer keeps no
// index of their readers: when one comes or goes, it looks at every write.

// A writeRevocation is a revocation that a write has applied.
type writeRevocation struct {
	Revocation
	write *tentativeWrite
}

// bars is Revocations.Bars as a write finds them.
func (l *Layer) bars(tw *tentativeWrite) Cause {
	if len(l.revocations) == 0 && len(l.base.revoked.list) == 0 {
		return CauseNone
	}
	by := AuthorOf(tw.body)
	cause := l.base.revoked.Bars(&by)
	for i := range l.revocations {
		if r := &l.revocations[i]; precedes(r.write.at, tw.at) {
			cause = max(cause, r.bars(&by))
		}
	}
	l.steps += len(l.revocations)
	return cause
}

// setRevocation makes r, which may be nil, what the write revokes.
func (l *Layer) setRevocation(tw *tentativeWrite, r *Revocation) {
	switch {
	case tw.revokes == (r != nil):
	case r != nil:
		l.revocations, tw.revokes = append(l.revocations, writeRevocation{*r, tw}), true
		l.touchBarred(r)
	default:
		i := slices.IndexFunc(l.revocations, func(r writeRevocation) bool { return r.write == tw })
		gone := l.revocations[i].Revocation
		l.revocations, tw.revokes = slices.Delete(l.revocations, i, i+1), false
		l.touchBarred(&gone)
	}
}

// touchBarred touches the writes to which the coming or going of r makes a difference.
func (l *Layer) touchBarred(r *Revocation) {
	for _, c := range l.chains {
		for u := c.first; u != nil; u = u.next {
			if tw := u.write; u == &tw.own && r.bars(new(AuthorOf(tw.body))) != CauseNone && l.bars(tw) != tw.barred {
				l.touch(tw)
			}
		}
	}
	l.steps += l.writes * stepsPerWork
}
