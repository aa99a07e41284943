//go:build ignore

package state

// An applied is what the last Apply changed. It is good until the state is next used.
type applied struct {
	request                  *Request // of a put or a revoke that took effect
	own, booking             key      // the second is noKey unless a booking changed
	ownBefore, bookingBefore entry
	released, granted        []grant
}

// Apply gives a committed write its recorded effect, without running any rule. Nothing
// tentative may be executed. A result that is malformed or can't be true of this state,
// which no sound primary records, takes its id and has no other effect.
func (s *State) Apply(commit uint64, id, tbody, tverdict string, print uint32) {
	s.requireCommitted("Apply")
	w := recorded{id, tbody, tverdict}
	if s.bulk != nil {
		s.bulk.add(bulkWrite{result{recorded: w}, commit, print})
		return
	}
	res := s.resultOf(w)
	before := s.ledger.enter(res.key, commit, print, res.conflict)
	s.applied = applied{own: res.key, ownBefore: before.entry(), booking: noKey}
	if !before.is(known) && res.changes {
		s.takeEffect(res)
	}
	s.prefetch.advance()
}

func (s *State) takeEffect(res *result) {
	switch res.op {
	case Book:
		if s.fleet.canTake(res.grants, noKey) {
			s.book(res.key, res.id, res.by, res.grants)
		}
	case Amend:
		if r := s.ledger.get(res.bookingKey); r.is(active) && s.fleet.canTake(res.grants, res.bookingKey) {
			s.rebook(res.bookingKey, res.booking, r, r, res.grants)
		}
	case Cancel:
		s.cancel(res.bookingKey, res.booking, res.by, res.cause)
	case Put:
		s.put(&s.reload(res).Resource)
	case Revoke:
		s.revoke(res.id, s.reload(res))
	}
}

// reload decodes a put or a revoke again. They are too few to be worth room in a result.
func (s *State) reload(res *result) *Request {
	_ = s.request.load(res.body) // it has been read once
	s.applied.request = &s.request.Request
	return s.applied.request
}

// canTake reports whether the calendars are free for a recorded verdict, but for the slots
// of self. Whether the rules allowed it was for the primary to say.
func (f *fleet) canTake(grants []grant, self key) bool {
	for i, g := range grants {
		if f.calendars[g.resource].holder(g.Window, self) != noKey || anyOverlaps(grants[:i], g.resource, g.Window) {
			return false
		}
	}
	return true
}
