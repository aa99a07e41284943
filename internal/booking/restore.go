package booking

import "slices"

// EarlyCancels returns, in order, the ids that a cancel has named and no write has taken.
func (s *State) EarlyCancels() (ids []string) {
	for k := range key(len(s.ledger.chunks) * chunkSize) {
		if r := s.ledger.get(k); r.is(cancelled) && !r.is(known) {
			ids = append(ids, s.ids.id(k))
		}
	}
	slices.Sort(ids)
	return ids
}

// RestoreResource puts a resource from a checkpoint, and reports whether there was room.
func (s *State) RestoreResource(r *Resource) bool { return s.put(r) }

// RestoreCancel marks an id from a checkpoint as cancelled. Its write, if any, comes first.
func (s *State) RestoreCancel(id string) { s.ledger.edit(s.ids.intern(id)).bits |= cancelled }

// RestoreWrite takes a committed write from a checkpoint, with the slots that its booking
// holds now, and reports whether the calendars could take them.
func (s *State) RestoreWrite(commit uint64, id string, outcome Outcome, slots []Slot) bool {
	k := s.ids.intern(id)
	if s.ledger.get(k).is(known) {
		if outcome == Conflict {
			s.ledger.addConflict(k, commit)
		}
		return len(slots) == 0
	}
	*s.ledger.edit(k) = record{order: uint32(commit), bits: known}
	s.merge.start(&s.fleet, noKey)
	for _, slot := range slots {
		if slot.Start >= slot.End || s.merge.tryNamedInAnyService(slot) != CauseNone {
			return false
		}
	}
	s.setSlots(k, id, s.merge.grants)
	return true
}

func (m *merge) tryNamedInAnyService(slot Slot) Cause {
	n, ok := m.fleet.numbers[slot.Resource]
	if !ok {
		return CauseUnknownResource
	}
	cause := m.clash(n, slot.Window)
	m.grants = append(m.grants, grant{slot.Window, n, uint8(slot.Choice)})
	return cause
}
