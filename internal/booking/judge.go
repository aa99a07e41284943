//go:build ignore

package booking

import (
	"cmp"
	"math"
)

// A scene is the fleet and its calendars as one write finds them. A fleet is its own
// scene. A Layer shows each write the versions at its position, and notes what it asks.
type scene interface {
	// named returns a nil member if the resource is not in the fleet.
	named(id string) (resourceNumber, *member)
	inService(resourceNumber, *member) bool
	// holder returns a booking other than self that holds part of w, or noKey.
	holder(n resourceNumber, w Window, self key) key
	// forSearch returns the members and their places.
	forSearch() *fleet
	hasRoomFor(id string) bool
}

func (f *fleet) named(id string) (resourceNumber, *member) {
	if n, ok := f.numbers[id]; ok {
		return n, &f.members[n]
	}
	return 0, nil
}

func (f *fleet) inService(_ resourceNumber, m *member) bool { return m.InService }

func (f *fleet) holder(n resourceNumber, w Window, self key) key {
	return f.calendars[n].holder(w, self)
}

func (f *fleet) forSearch() *fleet { return f }

func (f *fleet) hasRoomFor(id string) bool {
	_, exists := f.numbers[id]
	return exists || len(f.members) < FleetMax
}

// An area is where a search looked: no resource beyond it was a candidate.
type area struct {
	centre vector
	radius distance
	kind   string
	window Window
	self   key            // whose slots counted as free
	anchor resourceNumber // whose position was the centre
	found  resourceNumber
}

const noResource resourceNumber = math.MaxUint32

// repeated gives the outcome of a write whose id is taken, by the prints of the two.
func repeated(first, print uint32) Outcome {
	if first == print || first == 0 {
		return Duplicate
	}
	return Conflict
}

// cancellable reports whether a cancel changes a record. An id that no write has yet is
// marked, so that a booking which arrives under it later is rejected: any booking after a
// dispatcher's cancel, and after a crew's only its own.
func cancellable(flags uint32) bool { return flags&active != 0 || flags&known == 0 }

// A subject is the booking that a request would make or change, as the request finds it.
type subject struct {
	entry
	key   key
	names *ownerTable
}

// rightsFor gives the least rights that an operation takes. Anybody may ask for the others.
var rightsFor = [...]Rights{Put: Dispatcher, Revoke: Admin}

// Needs returns the least rights with which the operation can have an effect.
func (o Op) Needs() Rights { return max(rightsFor[o], Crew) }

// judge gives the verdict on a request whose id is new, and leaves its slots in m.grants.
// barred is what the revocations before it say of its author.
func (m *merge) judge(r *Request, s subject, barred Cause, v *Verdict) {
	if v.Cause = cmp.Or(barred, m.objection(r, s)); v.Cause != CauseNone {
		v.Outcome = Rejected
		return
	}
	if r.Op == Book || r.Op == Amend {
		m.self = s.key
		m.fill(r.Needs, v)
		return
	}
	if v.Outcome = Applied; r.Op == Cancel && r.By.Rights < Dispatcher && !s.is(known) {
		v.Cause = CauseIfOwn // recorded, since Trim drops the rights
	}
}

// objection returns what rejects a request before any of its needs is tried.
func (m *merge) objection(r *Request, s subject) Cause {
	crew, changes := r.By.Rights < Dispatcher, r.Op == Amend || r.Op == Cancel
	switch {
	case r.By.Rights < rightsFor[r.Op]:
		return CauseNoRights
	case r.Op == Book && s.is(cancelled) && s.names.includes(s.owner, r.By.Name), r.Op == Amend && s.is(cancelled):
		return CauseCancelled
	case r.Op == Amend && !s.is(active):
		return CauseUnknownBooking
	case changes && crew && s.is(active) && !s.names.includes(s.owner, r.By.Name):
		return CauseNotOwner
	case r.Op == Cancel && crew && s.flags == cancelled && !s.names.hasRoomFor(s.owner, r.By.Name):
		return CauseCancelsAhead
	case r.Op == Put && !m.scene.hasRoomFor(r.Resource.ID):
		return CauseFleetFull
	}
	return CauseNone
}
