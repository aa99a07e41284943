package state

import (
	"hash/maphash"
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
	"emberline/internal/state/register"
)

// Readers take what was done under an id for final once that id has a commit. But the result that brings the commit may be
// that of a different write than the one which has the id tentatively. So it must state again whatever that one has changed.

// A deed has sums of the name of a tentative write, and of what that has changed besides a booking under its own id.
type deed struct{ copy, subject uint32 }

// tookEffect reports whether the record is that of a tentative write which was not rejected, and is no book.
func tookEffect(r ledger.Record) bool {
	return r.Is(ledger.Tentative) && !r.HasRow() && r.Owner == names.Anybody
}

// takesBack reports whether a result states what a tentative write under its id may have changed, given that one's record.
func (o *Overlay) takesBack(c *change, own ledger.Record) bool {
	statesRow := func(e schema.Effect) bool { return e.Kind == schema.PutBooking && (e.Booking == "") == own.HasRow() }
	switch {
	case own.HasRow():
		diverted := o.version(c.key).deed.subject
		return slices.ContainsFunc(c.Effects, statesRow) && (diverted == 0 || diverted == c.diverted())
	case !tookEffect(own):
		return true
	}
	did := o.version(c.key).deed
	same := did.copy == sumOf(c.Position) || did.subject == c.subject() && !c.IsForeign() // which leaves the id to the other write
	return same && (c.Outcome == schema.Booked || c.Outcome == schema.Applied || c.HasSteps() || slices.ContainsFunc(c.Effects, statesRow))
}

// noteDeed is for the tentative write at hand.
func (o *Overlay) noteDeed(c *change) {
	if c.Outcome != schema.Booked && c.Outcome != schema.Applied {
		return
	}
	v := o.versions.change(c.key) // this step has made it, so Undo needs no copy
	switch {
	case v == nil:
		return
	case v.HasRow():
		v.deed.subject = c.diverted()
	case len(c.Effects) > 0 && c.Effects[0].Kind == schema.AddRevocation:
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
		if e := &c.Effects[i]; e.Kind == schema.PutBooking && e.Booking != "" && e.Changed {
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
	sum := func(table schema.EffectKind, id string) uint32 {
		return sumOf(id) + uint32(table)
	}
	for i := range c.Effects {
		switch e := &c.Effects[i]; e.Kind {
		case schema.PutBooking, schema.CancelBooking:
			return sum(schema.PutBooking, e.Booking)
		case schema.CloseWindow: // by a cancel, which another view may have taken for that of a booking
			return sum(schema.PutBooking, e.Of)
		case schema.OpenWindow:
			return sum(schema.OpenWindow, "")
		case schema.PutResource:
			if slices.ContainsFunc(c.Effects, func(e schema.Effect) bool { return e.Kind == schema.PutAttributes }) {
				return sum(schema.PutAttributes, e.Resource.ID)
			}
			return sum(schema.PutResource, e.Resource.ID)
		case schema.PutHold:
			return sum(schema.PutHold, e.Hold.ID)
		case schema.SwitchHold, schema.PutLimit, schema.PutIncident:
			return sum(e.Kind, register.KeyOf(e))
		case schema.AddRevocation:
			return sumOf(schema.Revoked{Revocation: e.Revocation, By: c.By, Note: e.Note})
		}
	}
	return 0
}
