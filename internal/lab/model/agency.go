package model

import (
	"maps"
	"math"
	"slices"

	"emberline/client"
)

// This file follows spec/agency.md, "Incidents" and "Duty limits".

const incidentsMax, limitsMax, attributesMax, lowestPriority = 4096, 64, 32, 5

func (m *Model) putIncident(e *client.Entry) verdict {
	op := *e.Write.PutIncident
	about := subject{authorOf(e).Name, ofIncident, m.fleet.fold(op.Name)}
	asked := positionPart.when(!slices.Contains(e.Write.Leave, "position")) | termsPart.when(!slices.Contains(e.Write.Leave, "priority"))
	sets, old := asked&^m.overtaken(about, e, asked), m.incidents[about.id]
	switch {
	case sets == 0, op.Remove && sets != asked:
		return rejected(client.Superseded)
	case op.Remove:
		delete(m.incidents, about.id)
	case old == nil && asked&positionPart == 0:
		return rejected(client.Changed)
	case old == nil && len(m.incidents) == incidentsMax:
		return rejected("too_many")
	default:
		if old != nil && sets&positionPart == 0 {
			op.Lat, op.Lon = old.Lat, old.Lon
		} else if old != nil && sets&termsPart == 0 {
			op.Priority = old.Priority
		}
		m.incidents[about.id] = &op
	}
	m.noteEdit(about, e, asked)
	return verdict{outcome: client.Applied}
}

func (m *Model) putLimit(e *client.Entry) verdict {
	op := e.Write.PutLimit
	m.rebound = m.commit
	about := subject{authorOf(e).Name, ofLimit, op.ID}
	switch {
	case m.overtaken(about, e, termsPart) != 0:
		return rejected(client.Superseded)
	case op.Remove:
		delete(m.limits, op.ID)
	case m.limits[op.ID] == nil && len(m.limits) == limitsMax:
		return rejected("too_many")
	default:
		m.limits[op.ID] = op
	}
	m.noteEdit(about, e, termsPart)
	return verdict{outcome: client.Applied}
}

// placeOf returns where an incident is, or nil if it is not registered.
func (m *Model) placeOf(incident string) *client.Point {
	if i := m.incidents[m.fleet.fold(incident)]; i != nil {
		return &client.Point{Lat: i.Lat, Lon: i.Lon}
	}
	return nil
}

// incidentOf returns the incident that a book or an amend gives, or else that of its booking.
func (m *Model) incidentOf(w *client.Write) string {
	switch {
	case w.Book != nil:
		return w.Book.Incident
	case w.Amend != nil && w.Amend.Incident != nil:
		return *w.Amend.Incident
	case m.records[targetOf(w)] != nil:
		return m.records[targetOf(w)].incident
	}
	return ""
}

// priorityOf returns an incident's priority, and its place in a list.
func (m *Model) priorityOf(incident string) (priority, place int32) {
	if i := m.incidents[m.fleet.fold(incident)]; i != nil && i.Priority != 0 {
		return i.Priority, i.Priority
	}
	return 0, lowestPriority + 1
}

func overrides(w *client.Write) bool {
	return w.Book != nil && w.Book.Override != "" || w.Amend != nil && w.Amend.Override != ""
}

// withinLimits reports whether the write at hand may have a slot beside those that it has taken, as far as duty limits go.
func (m *Model) withinLimits(s slot, taken []slot) bool {
	a := &m.asker
	if len(m.limits) == 0 || a.unbound {
		return true
	}
	granted, n := slices.Concat(taken, []slot{s}), len(taken)
	if n < len(a.shown) && same(granted, a.shown[:n+1]) {
		granted = a.shown
	} else if a.leaves != nil && n <= len(a.shown) && same(taken, a.shown[:n]) {
		for i := range taken {
			if !m.slotWithinLimits(taken[i], taken[:i], granted) {
				return false
			}
		}
	}
	return m.slotWithinLimits(s, taken, granted)
}

// isExempt reports whether no limit binds a slot of the write at hand.
func (a *asker) isExempt(s slot) bool {
	return a.unbound || within([]slot{s}, a.shown) && (a.covered || a.begun || without(before(a.shown, a.now), a.held) != nil)
}

// slotWithinLimits is for one slot of a write that is granted some in the end.
func (m *Model) slotWithinLimits(s slot, taken, granted []slot) bool {
	a := &m.asker
	departs := func(o slot) bool { return o.resource == s.resource && !within([]slot{o}, a.shown) }
	if a.isExempt(s) && (a.regains || !slices.ContainsFunc(taken, departs)) {
		return true
	}
	own := slices.Concat(taken, []slot{s})
	added := slices.DeleteFunc(without(since(own, a.addsFrom), a.held), func(o slot) bool { return o.resource != s.resource })
	if own = append(own, a.kept...); a.leaves != nil {
		own = append(own, a.leaves(granted)...)
	}
	return m.bears(s.resource, added, own, nil)
}

// stepsOverLimit returns the first of some steps that have all run whose added time passes a limit, or nil. It is given what their bookings had before.
func (m *Model) stepsOverLimit(steps []client.Entry, had map[*record][]slot) (first *client.Entry) {
	if len(steps) == 1 || len(m.limits) == 0 {
		return nil
	}
	var exempt []slot
	for i := range slices.Backward(steps) {
		b := m.record(targetOf(steps[i].Write))
		m.ask(&steps[i])
		m.asker.held = had[b]
		var bound []slot
		for _, s := range without(b.slots, had[b]) {
			if m.asker.isExempt(s) {
				exempt = append(exempt, s)
			} else {
				bound = append(bound, s)
			}
		}
		for _, s := range since(bound, m.asker.addsFrom) {
			if !m.bears(s.resource, []slot{s}, nil, exempt) {
				first = &steps[i]
			}
		}
	}
	return first
}

// bears reports whether a unit's limits allow some added slots. Its calendar counts with some more slots, and without some others.
func (m *Model) bears(resource string, added, own, uncounted []slot) bool {
	for _, l := range m.limitsOn(resource) {
		most, per := minute(math.Round(l.Hours*60)), minute(math.Round(l.InHours*60))
		if slices.ContainsFunc(added, func(o slot) bool { return m.busiest(o, per, own, uncounted) > most }) {
			return false
		}
	}
	return true
}

func (m *Model) limitsOn(resource string) (limits []*client.PutLimit) {
	unit, known := m.fleet.get(resource)
	for _, id := range slices.Sorted(maps.Keys(m.limits)) {
		l := m.limits[id]
		same := func(name string) bool { return m.fleet.fold(name) == m.fleet.fold(l.Kind+l.Tag) }
		if known && (l.Kind == "" || same(unit.Kind)) && (l.Tag == "" || slices.ContainsFunc(unit.Tags, same)) {
			limits = append(limits, l)
		}
	}
	return limits
}

func (m *Model) isLimited(s slot) bool { return m.limitsOn(s.resource) != nil }

// busiest counts the booked minutes in every window of some length that overlaps a slot, and returns the highest count.
func (m *Model) busiest(s slot, per minute, own, uncounted []slot) (most minute) {
	from, to := s.start-per+1, min(s.end, s.start+per)+per-1
	booked := make([]bool, to-from)
	mark := func(w window) {
		for at := max(w.start, from, m.open); at < min(w.end, to); at++ {
			booked[at-from] = true
		}
	}
	for _, o := range own {
		if o.resource == s.resource {
			mark(o.window)
		}
	}
	if c := m.calendars[s.resource]; c != nil {
		for i := c.after(from); i < len(c.entries) && c.entries[i].start < to; i++ {
			for _, o := range without([]slot{{resource: s.resource, window: c.entries[i].window}}, uncounted) {
				mark(o.window)
			}
		}
	}
	var count minute
	for i, is := range booked {
		if is {
			count++
		}
		if i >= int(per) && booked[i-int(per)] {
			count--
		}
		most = max(most, count)
	}
	return most
}
