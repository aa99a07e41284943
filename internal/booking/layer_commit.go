package booking

// Apply is State.Apply, and touches the writes that the commit may have disturbed.
func (l *Layer) Apply(commit uint64, id, tbody, tverdict string, print uint32) (work int) {
	l.base.Apply(commit, id, tbody, tverdict, print)
	a := &l.base.applied
	if l.writes > 0 {
		if a.booking == a.own {
			a.bookingBefore = a.ownBefore
		} else {
			l.spreadCommitted(a.own, a.ownBefore, nil, nil)
		}
		if a.booking != noKey {
			l.was, l.is = l.appendWatched(l.was[:0], a.released), l.appendWatched(l.is[:0], a.granted)
			l.spreadCommitted(a.booking, a.bookingBefore, l.was, l.is)
		}
	}
	switch r := a.request; {
	case r == nil:
	case r.Op == Put:
		l.adoptMember(r.Resource.ID)
	case r.Op == Revoke:
		l.touchBarred(&r.Revocation)
	}
	return l.takeWork()
}

func (l *Layer) spreadCommitted(k key, before entry, was, is []grant) {
	if first := l.chains[k].first; first != nil || len(was)+len(is) > 0 {
		l.spread(first, beginning, version{before, was}, version{l.base.ledger.entry(k), is})
	}
}

// appendWatched appends, in the layer's numbers, the committed slots on resources that some
// write has checked. A short tail has checked few, and a look at any other would miss the cache.
func (l *Layer) appendWatched(watched, slots []grant) []grant {
	for _, g := range slots {
		if !l.watched.has(g.resource) {
			continue
		}
		n := l.fromBase[g.resource]
		if r := l.resources[n]; len(r.foundFree.periods)+len(r.foundHeld.periods) > 0 {
			watched = append(watched, grant{g.Window, n, g.choice})
		} else {
			l.watched.remove(g.resource)
		}
	}
	return watched
}

// A resourceSet has a bit for each resource.
type resourceSet []uint64

func (s resourceSet) has(n resourceNumber) bool {
	return int(n/64) < len(s) && s[n/64]&(1<<(n%64)) != 0
}

func (s resourceSet) remove(n resourceNumber) { s[n/64] &^= 1 << (n % 64) }

func (s *resourceSet) add(n resourceNumber) {
	for int(n/64) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[n/64] |= 1 << (n % 64)
}
