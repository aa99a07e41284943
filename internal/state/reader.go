package state

import (
	"slices"
	"strings"

	"emberline/internal/release"
)

// A Reader answers questions about Tables, or about an Overlay and the tables below it.
type Reader interface {
	// Lookup finds the write that has the id.
	Lookup(id string) (Known, bool)
	// Booking returns the booking made by the write with this id, if that made one.
	Booking(id string) (Booking, bool)
	// Resource returns a resource, and whether a tentative write last put it.
	Resource(id string) (r Resource, tentative, ok bool)
	// Resources returns up to limit resources whose ids follow after, in order of id.
	Resources(after string, limit int) []Resource
	// Holds returns the first limit holds on the resource that overlap w, in order of time.
	Holds(resource string, w Window, limit int) []Hold
	// Free returns resources of a kind that could be booked for w, in the order in which a
	// search would try them. It leaves out the first skip and returns at most limit.
	Free(kind string, at Point, withinM uint32, w Window, skip, limit int) []Nearby
	// Sum returns a hash of the fleet and its calendars that doesn't depend on how they came about.
	Sum() uint64

	// The rest is for the rules, and allocates nothing in the usual case.

	// Standing says what has become of an id.
	Standing(id string) Standing
	// Obstacle returns why a resource can't be booked for w, or CauseNone if it can. The slots
	// of the booking named by except, if any, count as free.
	Obstacle(resource string, w Window, except string) Cause
	// Search starts a search, which is good until the next call of Search or Free, or any change.
	Search(q Query) *Search
	// HasRoomFor reports whether a resource is in the fleet, or could be added.
	HasRoomFor(resource string) bool
	// Bars is Revocations.Bars.
	Bars(a *Author) Cause
	// Passed returns the Seq of the last write of a stream that has been applied, or 0.
	Passed(stream uint64) uint64
	// Level returns the highest rules level that a committed write has put in force, or 0.
	Level() release.Level
	// Fenced reports whether a fence guards a row against the author's write with this id,
	// at a position that has not been passed.
	Fenced(t Target, by, id string, at Position) bool
}

// Known says where in the log an id was first used.
type Known struct {
	Commit    uint64   // 0 while tentative
	Depth     int      // while tentative, the number of writes before it in the overlay
	Conflicts []uint64 // the commits of different writes under the same id, up to ConflictsMax
}

// Lookup implements Reader.
func (v *view) Lookup(id string) (Known, bool) {
	k, r := v.find(id)
	return v.known(k, r), r.is(known)
}

func (v *view) keyOf(id string) key {
	if id == "" {
		return noKey
	}
	return v.names.ids.find(id)
}

func (v *view) find(id string) (key, record) {
	k := v.names.ids.find(id)
	if k == noKey {
		return k, record{}
	}
	return k, v.rows.record(k)
}

func (v *view) known(k key, r record) Known {
	switch {
	case r.is(tentative):
		return Known{Depth: int(r.order)}
	case r.is(contested):
		return Known{Commit: uint64(r.order), Conflicts: v.rows.conflicts(k)}
	}
	return Known{Commit: uint64(r.order)}
}

// A Booking is what a booked write, and the amends and cancels after it, have left.
type Booking struct {
	ID           string
	By           string // the name that made it
	Version      string // the id of the last write that changed it, which at first is ID
	Cancelled    bool
	Tentative    bool   // made or last changed by a tentative write
	Slots        []Slot // none once cancelled
	OutOfService bool   // one of its resources is
	Made         Known
}

// Booking implements Reader.
func (v *view) Booking(id string) (Booking, bool) {
	k, r := v.find(id)
	if !r.is(active) && !r.is(known|cancelled) {
		return Booking{}, false
	}
	b := Booking{ID: id, By: v.names.owners.name(r.owner), Version: id, Cancelled: r.is(cancelled), Tentative: r.is(touched), Made: v.known(k, r)}
	if r.version != 0 {
		b.Version = v.names.ids.id(key(r.version - 1))
	}
	v.slots = v.rows.appendSlots(v.slots[:0], k, r)
	for _, g := range v.slots {
		m := v.fleet.members[g.resource]
		b.Slots = append(b.Slots, Slot{m.ID, g.Window, int(g.choice)})
		b.OutOfService = b.OutOfService || !m.InService
	}
	return b, true
}

// Standing is what has become of an id.
type Standing struct {
	Taken     bool   // a write has the id
	Active    bool   // that write made a booking, which holds slots
	Cancelled bool   // it made one that was cancelled, or the id is not taken and a cancel came ahead
	Owner     string // of the booking

	// CancelledFor lists the names whose booking such a cancel is meant for. If it is empty, the
	// cancel is for anybody's.
	CancelledFor []string
}

// Standing implements Reader.
func (v *view) Standing(id string) Standing {
	_, r := v.find(id)
	s := Standing{Taken: r.is(known), Active: r.is(active), Cancelled: r.is(cancelled)}
	if s.Taken {
		s.Owner = v.names.owners.name(r.owner)
	} else if r.owner != anybody {
		s.CancelledFor = strings.Split(v.names.owners.name(r.owner), nameSeparator)
	}
	return s
}

// Resource implements Reader.
func (v *view) Resource(id string) (r Resource, tentative, ok bool) {
	n, ok := v.fleet.numbers[id]
	if !ok {
		return Resource{}, false, false
	}
	m := v.fleet.members[n]
	return m.export(), m.tentative, true
}

// Resources implements Reader.
func (v *view) Resources(after string, limit int) []Resource {
	from, found := v.fleet.rank(after)
	if found {
		from++
	}
	var resources []Resource
	for _, n := range v.fleet.byID[from:] {
		if len(resources) >= limit {
			break
		}
		resources = append(resources, v.fleet.members[n].export())
	}
	return resources
}

// HasRoomFor implements Reader.
func (v *view) HasRoomFor(resource string) bool {
	if len(v.fleet.members) < FleetMax {
		return true
	}
	_, ok := v.fleet.numbers[resource]
	return ok
}

// A Hold is one slot in a resource's calendar.
type Hold struct {
	Booking string
	Window
	Tentative bool
}

// Holds implements Reader.
func (v *view) Holds(resource string, w Window, limit int) []Hold {
	n, ok := v.fleet.numbers[resource]
	if !ok {
		return nil
	}
	var holds []Hold
	for _, h := range v.rows.appendHolds(nil, n, w, limit) {
		holds = append(holds, Hold{v.names.ids.id(h.booking), h.Window, v.rows.record(h.booking).is(touched)})
	}
	return holds
}

// Obstacle implements Reader.
func (v *view) Obstacle(resource string, w Window, except string) Cause {
	n, ok := v.fleet.numbers[resource]
	if !ok {
		return CauseUnknownResource
	}
	// The calendar comes first, so that the processor waits for it and the member together.
	holder := v.rows.holder(n, w, noKey)
	switch {
	case !v.fleet.members[n].InService:
		return CauseOutOfService
	case holder == noKey, except != "" && v.rows.holder(n, w, v.keyOf(except)) == noKey:
		return CauseNone
	}
	return CauseHeld
}

// Nearby is a resource and how far away it is.
type Nearby struct {
	Resource
	Metres uint32
}

// Free implements Reader.
func (v *view) Free(kind string, at Point, withinM uint32, w Window, skip, limit int) []Nearby {
	search := v.Search(Query{Kind: kind, Near: &at, WithinM: withinM, Window: w})
	var free []Nearby
	for len(free) < limit {
		c, ok := search.Next()
		if !ok {
			break
		}
		if skip--; skip < 0 {
			free = append(free, Nearby{c.export(), c.Distance.Metres()})
		}
	}
	return free
}

// Bars implements Reader.
func (v *view) Bars(a *Author) Cause { return v.revoked.Bars(a) }

// Fenced implements Reader.
func (v *view) Fenced(t Target, by, id string, at Position) bool {
	row := authoredRow{by, t}
	if upTo := v.rows.fence(fenceKey{at.Stream, row}); upTo != 0 && at.Seq <= upTo {
		return true
	}
	return slices.ContainsFunc(v.rows.fencersOf(row), func(f fencer) bool { return f.follows(id) && f.stands(v.rows.Passed) })
}

// Sum implements Reader.
func (v *view) Sum() uint64 { return v.sum }
