package booking

import (
	"cmp"
	"slices"

	"emberline/internal/schema"
)

// Time that is over was worked by the unit that was there. So a fallback to another unit is only for time that
// is still to come, and what a booking held before stays with it. This file has the arithmetic on slots for that.

// from returns what is left of a slot from a minute on, which may be nothing.
func from(s schema.Slot, m schema.Minute) (rest schema.Slot, ok bool) {
	s.Start = max(s.Start, m)
	return s, s.Start < s.End
}

// before returns the parts of some slots that lie before a minute.
func before(slots []schema.Slot, m schema.Minute) (parts []schema.Slot) {
	for _, s := range slots {
		if s.End = min(s.End, m); s.Start < s.End {
			parts = append(parts, s)
		}
	}
	return parts
}

// since returns the parts of some slots from a minute on.
func since(slots []schema.Slot, m schema.Minute) (parts []schema.Slot) {
	for _, s := range slots {
		if s, ok := from(s, m); ok {
			parts = append(parts, s)
		}
	}
	return parts
}

// inWindow returns the parts of some slots within a window.
func inWindow(slots []schema.Slot, w schema.Window) []schema.Slot {
	return before(since(slots, w.Start), w.End)
}

// joined adds a slot to some others. It lengthens one that ends where the new one begins.
func joined(slots []schema.Slot, s schema.Slot) []schema.Slot {
	i := slices.IndexFunc(slots, func(o schema.Slot) bool { return o.Resource == s.Resource && o.End == s.Start })
	if i < 0 {
		return append(slots, s)
	}
	slots[i].End = s.End
	return slots
}

// without returns the parts of some slots that no other has.
func without(slots, others []schema.Slot) []schema.Slot {
	for _, o := range others {
		var parts []schema.Slot
		for _, s := range slots {
			if s.Resource != o.Resource || !s.Overlaps(o.Window) {
				parts = append(parts, s)
				continue
			}
			if parts = append(parts, before([]schema.Slot{s}, o.Start)...); o.End < s.End {
				s.Start = o.End
				parts = append(parts, s)
			}
		}
		slots = parts
	}
	return slots
}

// sameTime reports whether two lists of slots have the same minutes of the same resources.
func sameTime(a, b []schema.Slot) bool { return len(without(a, b))+len(without(b, a)) == 0 }

// liesWithin reports whether some slots have all of one.
func liesWithin(s schema.Slot, held []schema.Slot) bool {
	return slices.ContainsFunc(held, func(h schema.Slot) bool { return h.Resource == s.Resource && h.Overlaps(s.Window) }) &&
		len(without([]schema.Slot{s}, held)) == 0
}

// cutOf returns the minute from which some of the slots of the request's needs were cut short, or zero.
func (r *Request) cutOf(slots []schema.Slot) schema.Minute {
	for i := range min(len(r.Needs), len(slots)) {
		if n, s := &r.Needs[i], slots[i]; s.End-s.Start < n.End-n.Start {
			return s.Start
		}
	}
	return 0
}

// firstChoices appends the wanted slot of each need, from a minute on.
func (r *Request) firstChoices(slots []schema.Slot, m schema.Minute) []schema.Slot {
	for i := range r.Needs {
		s, _ := from(schema.Slot{Resource: r.Needs[i].Resource, Window: r.Needs[i].Window}, m)
		slots = append(slots, s)
	}
	return slots
}

// acceptedMinute is the moment for a tentative result.
func (r *Request) acceptedMinute() schema.Minute { return schema.Minute(r.Accepted / 60) }

// releasesAt returns the minute from which a release gives time back. All copies that share a ticket agree on it.
func (r *Request) releasesAt() schema.Minute { return cmp.Or(r.At, r.firstMade()) }
