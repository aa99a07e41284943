//go:build ignore

package state

// A View answers readers: a State, or a Layer over one. See State for the methods.
type View interface {
	Lookup(id string) (Known, bool)
	Booking(id string) (Booking, bool)
	Resource(id string) (r Resource, tentative, ok bool)
	Resources(after string, limit int) []Resource
	Holds(resource string, w Window, limit int) []Hold
	Free(kind string, at Point, withinM uint32, w Window, skip, limit int) []Nearby
	Explain(id string, r *Request, v *Verdict) string
	Sum() uint64
}

// Known says where in the log an id was first used.
type Known struct {
	Commit    uint64   // 0 while tentative
	Depth     int      // while tentative in a State: the number of executions before it
	Print     uint32   // the Fingerprint of its body, or 0 if that is lost
	Conflicts []uint64 // CSNs of different writes under the same id, up to ConflictsMax
}

// Lookup finds the write that has the id.
func (s *State) Lookup(id string) (Known, bool) {
	k := s.ids.find(id)
	if !s.ledger.get(k).is(known) {
		return Known{}, false
	}
	return s.known(k), true
}

func (s *State) known(k key) Known {
	r := s.ledger.get(k)
	if r.is(tentative) {
		return Known{Depth: int(r.order), Print: r.print}
	}
	return Known{Commit: uint64(r.order), Print: r.print, Conflicts: s.ledger.conflicts(k)}
}

// A Booking is what a booked write, and the amends and cancels after it, have left.
type Booking struct {
	ID           string
	Cancelled    bool
	Tentative    bool   // made or last changed by a tentative write
	Slots        []Slot // none once cancelled
	OutOfService bool   // one of its resources is
	Made         Known
}

// Booking returns the booking made by the write with this id, if that made one.
func (s *State) Booking(id string) (Booking, bool) {
	k := s.ids.find(id)
	r := s.ledger.get(k)
	if !r.is(active) && !r.is(known|cancelled) {
		return Booking{}, false
	}
	b := Booking{ID: id, Cancelled: r.is(cancelled), Tentative: r.is(touched), Made: s.known(k)}
	s.refs = s.ledger.appendSlots(s.refs[:0], k, r)
	for _, ref := range s.refs {
		m := &s.fleet.members[ref.resource]
		h, _ := s.fleet.calendars[ref.resource].find(ref.start)
		b.Slots = append(b.Slots, Slot{m.ID, h.Window, int(ref.choice)})
		b.OutOfService = b.OutOfService || !m.InService
	}
	return b, true
}

// Resource returns a resource, and whether a tentative write last put it.
func (s *State) Resource(id string) (r Resource, tentative, ok bool) {
	n, ok := s.fleet.numbers[id]
	if !ok {
		return Resource{}, false, false
	}
	m := &s.fleet.members[n]
	return m.export(), m.tentative, true
}

// Resources returns up to limit resources whose ids follow after, in order of id.
func (s *State) Resources(after string, limit int) []Resource {
	return s.fleet.page(after, limit, func(n resourceNumber) *member { return &s.fleet.members[n] })
}

// page lists the versions that show picks, leaving out the resources for which it has none.
func (f *fleet) page(after string, limit int, show func(resourceNumber) *member) []Resource {
	from, found := f.rank(after)
	if found {
		from++
	}
	var resources []Resource
	for _, n := range f.byID[from:] {
		if len(resources) >= limit {
			break
		}
		if m := show(n); m != nil {
			resources = append(resources, m.export())
		}
	}
	return resources
}

// A Hold is one slot in a resource's calendar.
type Hold struct {
	Booking string
	Window
	Tentative bool
}

// Holds returns the first limit holds on the resource that overlap w, in order of time.
func (s *State) Holds(resource string, w Window, limit int) []Hold {
	n, ok := s.fleet.numbers[resource]
	if !ok {
		return nil
	}
	var holds []Hold
	for h := range s.fleet.calendars[n].during(w) {
		if len(holds) >= limit {
			break
		}
		holds = append(holds, Hold{s.ids.id(h.booking), h.Window, s.ledger.get(h.booking).is(touched)})
	}
	return holds
}

// Nearby is a resource and how far away it is.
type Nearby struct {
	Resource
	Metres uint32
}

// Free returns resources of a kind that could be booked for w, in the order in which a
// search would try them. It leaves out the first skip and returns at most limit.
func (s *State) Free(kind string, at Point, withinM uint32, w Window, skip, limit int) []Nearby {
	s.merge.sweep.start(&s.fleet, kind, at.vector(), withinM)
	return s.merge.sweep.collect(skip, limit, func(n resourceNumber) bool { return s.fleet.holder(n, w, noKey) == noKey })
}

func (s *sweep) collect(skip, limit int, isFree func(resourceNumber) bool) []Nearby {
	var free []Nearby
	for len(free) < limit {
		n, ok := s.next()
		if !ok {
			break
		}
		if !isFree(n.resource) {
			continue
		}
		if skip > 0 {
			skip--
			continue
		}
		free = append(free, Nearby{s.members[n.resource].export(), n.distance.metres()})
	}
	return free
}
