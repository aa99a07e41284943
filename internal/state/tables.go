//go:build ignore

package state

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// A State is the fleet, its calendars and what became of every id, after some committed
// writes and then perhaps some tentative ones.
//
// A State and its forks share memory, and even reads use scratch space: all of them must
// be used under one lock.
type State struct {
	ids     *idTable // shared with forks
	ledger  ledger
	fleet   fleet
	revoked Revocations
	sum     uint64
	undo    undoLog
	bulk    *bulk // between BeginBulk and EndBulk

	// Scratch space, so that a write allocates nothing.
	request  scratchRequest
	verdict  Verdict
	merge    merge
	refs     []slotRef
	released []grant
	applied  applied
	prefetch prefetch
}

// NewState returns the state before the first write.
func NewState() *State {
	return &State{ids: newIDTable(), ledger: ledger{names: newOwnerTable()}, fleet: newFleet()}
}

// Fork returns an independent copy, which shares memory until either side changes it.
// Nothing tentative may be executed.
func (s *State) Fork() *State {
	s.requireCommitted("Fork")
	return &State{ids: s.ids, ledger: s.ledger.fork(), fleet: s.fleet.fork(), revoked: s.revoked.Fork(), sum: s.sum}
}

// Detach returns a fork that needs no lock in common with s: it has its own tables, and
// neither side ever writes to what they still share.
func (s *State) Detach() *State {
	fork := s.Fork()
	fork.ids, fork.ledger.names = s.ids.clone(), s.ledger.names.clone()
	return fork
}

// Sum returns a hash of the fleet and its calendars that doesn't depend on how they came about.
func (s *State) Sum() uint64 { return s.sum }

func (s *State) requireCommitted(call string) {
	if n := len(s.undo.frames); n > 0 {
		panic(fmt.Sprintf("state: %s with %d tentative writes executed", call, n))
	}
}

// Execute runs a write's dependency check and merge procedure and applies the result,
// tentatively: each call is one step for Undo, whatever the verdict. It also returns an
// estimate of its work in units of 100 ns, which is counted and never timed.
func (s *State) Execute(id, body string) (verdict string, work int) {
	k, print := s.ids.intern(id), Fingerprint(body)
	before := s.ledger.entry(k)
	depth := s.undo.begin(s.sum)
	v := &s.verdict
	*v = Verdict{Picks: v.Picks[:0]}
	s.merge.start(&s.fleet, noKey)
	if before.is(known) {
		v.Outcome = repeated(before.print, print)
	} else {
		s.undo.saveClaim(k, before)
		s.ledger.set(k, record{order: uint32(depth), print: print, bits: known | tentative})
		s.run(k, id, body, before)
	}
	return v.Encode(), s.merge.spent()
}

// run executes a write whose id is new, and leaves the result in s.verdict.
func (s *State) run(k key, id, body string, before entry) {
	r, v := &s.request.Request, &s.verdict
	if s.request.loadChecked(body) != nil {
		v.Outcome, v.Cause = Rejected, CauseMalformed
		return
	}
	if r.Op == Amend || r.Op == Cancel {
		k = s.ids.find(r.Booking)
		before = s.ledger.entry(k)
	}
	s.merge.judge(r, subject{before, k, s.ledger.names}, s.revoked.Bars(&r.By), v)
	switch {
	case v.Outcome == Rejected:
	case r.Op == Book:
		s.book(k, id, r.By.Name, s.merge.grants)
	case r.Op == Amend:
		booking := s.ledger.get(k)
		s.rebook(k, r.Booking, booking, booking, s.merge.grants)
	case r.Op == Cancel:
		s.cancel(s.ids.intern(r.Booking), r.Booking, r.By.Name, v.Cause)
	case r.Op == Put:
		s.put(&r.Resource)
	case r.Op == Revoke:
		s.revoke(id, r)
	}
}

func (s *State) book(k key, id, by string, grants []grant) {
	r := s.ledger.get(k)
	s.rebook(k, id, r, s.ledger.ownedBy(r, by), grants)
}

// cancel frees a booking's slots.
func (s *State) cancel(k key, id, by string, cause Cause) {
	if r := s.ledger.get(k); cancellable(r.bits) {
		s.rebook(k, id, r, s.ledger.cancelledBy(r, by, cause), nil)
	}
}

// rebook is the one way in which a write changes a booking. It takes its record from before
// to after, and gives it new slots.
func (s *State) rebook(k key, id string, before, after record, grants []grant) {
	released := s.moveHolds(k, before, grants)
	a := &s.applied
	a.booking, a.bookingBefore, a.released, a.granted = k, before.entry(), released, grants
	s.sum += s.fleet.hashSlots(id, grants) - s.fleet.hashSlots(id, released)
	if s.undo.recording() {
		s.undo.saveBooking(k, before, released)
		after.bits |= touched
	}
	s.ledger.setSlots(k, after, grants)
}

// moveHolds takes the slots that k has by r out of the calendars, and puts grants in. What it
// returns is good until the next call.
func (s *State) moveHolds(k key, r record, grants []grant) (released []grant) {
	s.refs, s.released = s.ledger.appendSlots(s.refs[:0], k, r), s.released[:0]
	for _, ref := range s.refs {
		w := s.fleet.calendars[ref.resource].remove(ref.start)
		s.released = append(s.released, grant{w, ref.resource, ref.choice})
	}
	for _, g := range grants {
		s.fleet.calendars[g.resource].add(hold{g.Window, k})
	}
	return s.released
}

func (f *fleet) hashSlots(id string, grants []grant) (sum uint64) {
	for _, g := range grants {
		sum += hashSlot(xxhash.Sum64String(id), f.members[g.resource].idHash, g.Window)
	}
	return sum
}

func hashSlot(idHash, resourceHash uint64, w Window) uint64 {
	var b [24]byte
	binary.LittleEndian.PutUint64(b[0:], idHash)
	binary.LittleEndian.PutUint64(b[8:], resourceHash)
	binary.LittleEndian.PutUint64(b[16:], uint64(w.Start)<<32|uint64(w.End))
	return xxhash.Sum64(b[:])
}

// put adds or replaces a resource, unless the fleet is full.
func (s *State) put(r *Resource) {
	var old member
	n, exists := s.fleet.numbers[r.ID]
	if exists {
		old = s.fleet.members[n]
	} else if len(s.fleet.members) == FleetMax {
		return
	}
	m := newMember(r, &old)
	m.tentative = s.undo.recording()
	s.sum += m.hash()
	if exists {
		s.sum -= old.hash()
		s.fleet.replace(n, m)
	} else {
		s.fleet.add(m)
	}
	if s.undo.recording() {
		s.undo.savePut(old, exists)
	}
}
