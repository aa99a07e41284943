package booking

import "math"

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
	anchor resourceNumber // whose position was the centre
}

const noAnchor resourceNumber = math.MaxUint32

// repeated gives the outcome of a write whose id is taken, by the prints of the two.
func repeated(first, print uint32) Outcome {
	if first == print || first == 0 {
		return Duplicate
	}
	return Conflict
}

// cancellable reports whether a cancel changes a record. An id that no write has yet is
// marked, so that a booking which arrives under it later is rejected.
func cancellable(flags uint32) bool { return flags&active != 0 || flags&known == 0 }

// judge gives the verdict on a request whose id is new, and leaves its slots in m.grants.
// The subject is the booking that it would make or change, with the flags of its record.
func (m *merge) judge(r *Request, subject key, flags uint32, v *Verdict) {
	books := r.Op == Book || r.Op == Amend
	switch {
	case books && flags&cancelled != 0:
		v.Outcome, v.Cause = Rejected, CauseCancelled
	case r.Op == Amend && flags&active == 0:
		v.Outcome, v.Cause = Rejected, CauseUnknownBooking
	case books:
		m.self = subject
		m.fill(r.Needs, v)
	case r.Op == Put && !m.scene.hasRoomFor(r.Resource.ID):
		v.Outcome, v.Cause = Rejected, CauseFleetFull
	default:
		v.Outcome = Applied
	}
}
