package state

import (
	"hash/maphash"
	"slices"
)

// Readers take what was done under an id for final once that id has a commit. But the result that brings the commit may be
// that of a different write than the one which has the id tentatively. So it must state again whatever that one has changed.

// A deed has sums of the name of a tentative write, and of what that has changed besides a booking under its own id.
type deed struct{ copy, subject uint32 }

// tookEffect reports whether the record is that of a tentative write which was not rejected, and is no book.
func (r record) tookEffect() bool { return r.is(tentative) && !r.hasRow() && r.owner == anybody }

// takesBack reports whether a result states what a tentative write under its id may have changed, given that one's record.
func (o *Overlay) takesBack(c *change, own record) bool {
	statesRow := func(e Effect) bool { return e.Kind == PutBooking && (e.Booking == "") == own.hasRow() }
	switch {
	case own.hasRow():
		diverted := o.version(c.key).deed.subject
		return slices.ContainsFunc(c.Effects, statesRow) && (diverted == 0 || diverted == c.diverted())
	case !own.tookEffect():
		return true
	}
	did := o.version(c.key).deed
	same := did.copy == sumOf(c.Position) || did.subject == c.subject() && !c.isForeign() // which leaves the id to the other write
	return same && (c.Outcome == Booked || c.Outcome == Applied || c.HasSteps() || slices.ContainsFunc(c.Effects, statesRow))
}

// noteDeed is for the tentative write at hand.
func (o *Overlay) noteDeed(c *change) {
	if c.Outcome != Booked && c.Outcome != Applied {
		return
	}
	v := o.version(c.key) // this step has made it, so Undo needs no copy
	switch {
	case v == nil:
		return
	case v.hasRow():
		v.deed.subject = c.diverted()
	case len(c.Effects) > 0 && c.Effects[0].Kind == AddRevocation:
		v.deed.subject = c.subject() // only its id says whether it is tentative, and a thief can sign two writes under one name
	default:
		v.deed = deed{sumOf(c.Position), c.subject()}
	}
	if v.deed != (deed{}) {
		o.logChange(rowChange{kind: setsDeed, key: c.key, deed: v.deed}, nil, nil)
	}
}

// diverted returns a sum of the other bookings that a book has changed, or zero.
func (c *change) diverted() (sum uint32) {
	for i := range c.Effects {
		if e := &c.Effects[i]; e.Kind == PutBooking && e.Booking != "" && e.Changed {
			sum += sumOf(e.Booking)
		}
	}
	return sum
}

// deedSeed is secret, so nobody can choose two things with one sum.
var deedSeed = maphash.MakeSeed()

func sumOf[T comparable](v T) uint32 { return uint32(maphash.Comparable(deedSeed, v)) }

// subject returns a sum of what a result is about, or zero. A revocation is never replaced, so all of it counts.
func (c *change) subject() uint32 {
	sum := func(table EffectKind, id string) uint32 {
		return sumOf(id) + uint32(table)
	}
	for i := range c.Effects {
		switch e := &c.Effects[i]; e.Kind {
		case PutBooking, CancelBooking:
			return sum(PutBooking, e.Booking)
		case CloseWindow: // by a cancel, which another view may have taken for that of a booking
			return sum(PutBooking, e.Of)
		case OpenWindow:
			return sum(OpenWindow, "")
		case PutResource:
			if slices.ContainsFunc(c.Effects, func(e Effect) bool { return e.Kind == PutAttributes }) {
				return sum(PutAttributes, e.Resource.ID)
			}
			return sum(PutResource, e.Resource.ID)
		case PutHold:
			return sum(PutHold, e.Hold.ID)
		case SwitchHold, PutLimit, PutIncident:
			return sum(e.Kind, e.entryKey())
		case AddRevocation:
			return sumOf(Revoked{Revocation: e.Revocation, By: c.By, Note: e.Note})
		}
	}
	return 0
}
