package model

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"emberline/client"
)

// toleranceM is how far off the API allows a distance to be.
const toleranceM = 2

type slot struct {
	resource string
	window
	choice int
}

func (s slot) String() string {
	return fmt.Sprintf("{%s %s to %s choice %d}",
		s.resource, s.start.time().Format(time.RFC3339), s.end.time().Format(time.RFC3339), s.choice)
}

func (s slot) same(o slot) bool { return s.resource == o.resource && s.window == o.window }

func (s slot) clashes(o slot) bool { return s.resource == o.resource && s.overlaps(o.window) }

func shownTo(e *client.Entry) []slot {
	if e.Shown == nil {
		return nil
	}
	return slotsOf(e.Shown.Slots)
}

// canKeep reports whether the write was shown slots, and can have them all.
func (m *Model) canKeep(slots []slot) bool {
	for i, s := range slots {
		if !m.passes(s, slots[:i]) && !(m.insideOwnHold(s) && m.free(s, slots[:i])) {
			return false
		}
	}
	return len(slots) > 0
}

func slotsOf(given []client.Slot) []slot {
	var slots []slot
	for _, s := range given {
		slots = append(slots, slot{s.Resource, window{minuteOf(s.Start), minuteOf(s.End)}, s.Choice})
	}
	return slots
}

// fill lists every allowed way to fill needs in order, given the slots that the
// same write has taken so far. A nil in the list allows a rejection.
func (m *Model) fill(needs []client.Need, taken []slot) [][]slot {
	if len(needs) == 0 {
		return [][]slot{taken}
	}
	var ways [][]slot
	options, mayFail := m.options(needs[0], taken)
	for _, s := range options {
		ways = append(ways, m.fill(needs[1:], append(slices.Clip(taken), s))...)
	}
	if mayFail {
		ways = append(ways, nil)
	}
	return ways
}

// options lists the slots that one need may get, and whether it may get none.
func (m *Model) options(need client.Need, taken []slot) (options []slot, mayFail bool) {
	// The wanted resource is tried like a fallback that changes nothing.
	for choice, f := range append([]client.Fallback{{}}, need.Else...) {
		for _, shift := range shifts(f) {
			s := slot{window: window{minuteOf(need.Start) + shift, minuteOf(need.End) + shift}, choice: choice}
			if f.Kind == "" {
				if s.resource = cmp.Or(f.Resource, need.Resource); m.passes(s, taken) {
					return append(options, s), false
				}
				continue
			}
			found, certain := m.search(need, f, s, taken)
			if options = append(options, found...); certain {
				return options, false
			}
		}
	}
	return options, true
}

// shifts lists the steps of a fallback.
func shifts(f client.Fallback) []minute {
	step, until := minute(f.ShiftMinutes), minute(f.UntilMinutes)
	all := []minute{step}
	for next := 2 * step; 0 < next && next <= until || until <= next && next < 0; next += step {
		all = append(all, next)
	}
	return all
}

// passes is the dependency check.
func (m *Model) passes(s slot, taken []slot) bool {
	r, ok := m.fleet.get(s.resource)
	return ok && m.inService(r, s.window) && m.free(s, taken)
}

func (m *Model) free(s slot, taken []slot) bool {
	return s.start >= m.open && m.calendars[s.resource].free(s.window) && !slices.ContainsFunc(taken, s.clashes) && !m.onHold(s)
}

// search lists the resources that may count as the nearest to pass. It is
// certain if one of them is within the limit however the distance is rounded.
func (m *Model) search(need client.Need, f client.Fallback, s slot, taken []slot) (found []slot, certain bool) {
	from := f.Near
	if from == nil {
		wanted, ok := m.fleet.get(need.Resource)
		if !ok {
			return nil, false
		}
		from = &client.Point{Lat: wanted.Lat, Lon: wanted.Lon}
	}
	limit := f.WithinKM * 1000
	var passed []candidate
	for c := range m.fleet.within(f.Kind, *from, limit+toleranceM) {
		if len(passed) > 0 && c.metres > passed[0].metres+2*toleranceM {
			break
		}
		// Resources in the very same place tie exactly, and the lowest id came first.
		tied := slices.ContainsFunc(passed, func(p candidate) bool { return p.Lat == c.Lat && p.Lon == c.Lon })
		if s.resource = c.ID; !tied && m.fleet.matches(c, f) && m.passes(s, taken) {
			passed = append(passed, c)
			found = append(found, s)
		}
	}
	return found, len(passed) > 0 && passed[0].metres <= limit-toleranceM
}
