//go:build ignore

package state

import "fmt"

// undoFramesKept is the most room that an empty undo log keeps, so that one long tail
// doesn't cost memory for ever.
const undoFramesKept = 1 << 14

// An undoLog holds what tentative writes have overwritten, a frame for each.
type undoLog struct {
	frames  []frame
	slots   []grant  // that bookings held, for frames with changedBooking
	members []member // for frames with replacedResource
}

// A write takes its id and makes at most one change.
type change uint8

const (
	changedNothing change = iota
	changedBooking
	addedResource
	replacedResource
	addedRevocation
)

type frame struct {
	sum            uint64
	claimed        key   // noKey if the id was known
	cancellers     owner // of that id, with cancelledFirst
	booking        key
	before         record // of booking
	slots          uint8  // that it held
	change         change
	cancelledFirst bool // a cancel had named the claimed id
}

// recording reports whether the write under way is tentative.
func (u *undoLog) recording() bool { return len(u.frames) > 0 }

func (u *undoLog) top() *frame { return &u.frames[len(u.frames)-1] }

func (u *undoLog) begin(sum uint64) (depth int) {
	u.frames = append(u.frames, frame{sum: sum, claimed: noKey})
	return len(u.frames) - 1
}

func (u *undoLog) saveClaim(k key, before entry) {
	f := u.top()
	f.claimed, f.cancelledFirst, f.cancellers = k, before.is(cancelled), before.owner
}

func (u *undoLog) saveBooking(k key, before record, slots []grant) {
	f := u.top()
	f.change, f.booking, f.before, f.slots = changedBooking, k, before, uint8(len(slots))
	u.slots = append(u.slots, slots...)
}

func (u *undoLog) savePut(old member, existed bool) {
	u.top().change = addedResource
	if existed {
		u.top().change = replacedResource
		u.members = append(u.members, old)
	}
}

// Undo rolls back the latest executions until keep of them remain.
func (s *State) Undo(keep int) {
	if keep < 0 {
		panic(fmt.Sprintf("state: undo to depth %d", keep))
	}
	for len(s.undo.frames) > keep {
		s.undoLast()
	}
	if keep == 0 && cap(s.undo.frames) > undoFramesKept {
		s.undo = undoLog{}
	}
}

// Keep frees the undo log and leaves the executions in place. They still read as tentative.
func (s *State) Keep() {
	u := &s.undo
	u.frames, u.slots, u.members = u.frames[:0], u.slots[:0], u.members[:0]
}

func (s *State) undoLast() {
	u := &s.undo
	f := u.top()
	switch f.change {
	case changedBooking:
		from := len(u.slots) - int(f.slots)
		now := s.ledger.get(f.booking)
		s.moveHolds(f.booking, now, u.slots[from:])
		s.ledger.setSlots(f.booking, now, u.slots[from:])
		s.ledger.set(f.booking, f.before)
		u.slots = u.slots[:from]
	case addedResource:
		s.fleet.removeLast()
	case addedRevocation:
		s.revoked.removeLast()
	case replacedResource:
		old := u.members[len(u.members)-1]
		s.fleet.replace(s.fleet.numbers[old.ID], old)
		u.members = u.members[:len(u.members)-1]
	}
	if f.claimed != noKey {
		var r record
		if f.cancelledFirst {
			r.bits, r.owner = cancelled, f.cancellers
		}
		s.ledger.set(f.claimed, r)
	}
	s.sum = f.sum
	u.frames = u.frames[:len(u.frames)-1]
}
