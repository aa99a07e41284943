package booking

import "github.com/cespare/xxhash/v2"

// bulkBatch is how many changes gather for one calendar before it is brought into the
// processor's cache to take them all.
const bulkBatch = 64

// A bulk holds the changes that the calendars have yet to take. Writes in the order of
// their commits jump between thousands of calendars, and wait for memory at each.
type bulk struct {
	waiting [][]calendarChange // by resource, oldest first
	clashed bool
}

// A calendarChange adds a hold, or removes the one that starts at hold.Start.
type calendarChange struct {
	hold
	removes bool
	idHash  uint64 // of the booking
}

// BeginBulk makes Apply about twice as fast, for loading a long history into an empty
// state. The calendars and the sum lag behind until EndBulk, so nothing but Apply
// gives a sound result meanwhile.
func (s *State) BeginBulk() { s.bulk = new(bulk) }

// EndBulk brings the calendars up to date. It fails if some result clashed with another,
// which no sound primary records. Apply should have ignored that result, and it is too
// late now: the state is of no use, and the history must be applied to a new one.
func (s *State) EndBulk() (ok bool) {
	for n := range s.bulk.waiting {
		s.catchUp(resourceNumber(n))
		s.fleet.calendars[n].reallocate(0) // side by side, and without the room to spare
	}
	ok, s.bulk = !s.bulk.clashed, nil
	return ok
}

// setSlotsInBulk is setSlots for grants that have not been checked.
func (s *State) setSlotsInBulk(k key, id string, grants []grant) {
	idHash := xxhash.Sum64String(id)
	s.refs = s.ledger.appendSlots(s.refs[:0], k)
	for _, ref := range s.refs {
		s.postpone(ref.resource, calendarChange{hold{Window{Start: ref.start}, k}, true, idHash})
	}
	s.ledger.dropSlots(k)
	for _, g := range grants {
		s.postpone(g.resource, calendarChange{hold{g.Window, k}, false, idHash})
		s.ledger.addSlot(k, slotRef{g.Start, g.resource, g.choice})
	}
}

func (s *State) postpone(n resourceNumber, c calendarChange) {
	b := s.bulk
	for int(n) >= len(b.waiting) {
		b.waiting = append(b.waiting, nil)
	}
	if b.waiting[n] = append(b.waiting[n], c); len(b.waiting[n]) == bulkBatch {
		s.catchUp(n)
	}
}

// catchUp makes a calendar's changes in their order, so it finds every clash that Apply
// would have.
func (s *State) catchUp(n resourceNumber) {
	b, c := s.bulk, &s.fleet.calendars[n]
	if len(c.holds)+len(b.waiting[n]) > len(c.array) {
		c.reallocate(len(c.holds)/4 + len(b.waiting[n]))
	}
	for _, change := range b.waiting[n] {
		switch {
		case b.clashed:
		case change.removes:
			s.sum -= s.fleet.hashSlot(change.idHash, n, c.remove(change.Start))
		case change.Start < change.End && c.addIfFree(change.hold):
			s.sum += s.fleet.hashSlot(change.idHash, n, change.Window)
		default:
			b.clashed = true
		}
	}
	b.waiting[n] = b.waiting[n][:0]
}
