package booking

import (
	"cmp"
	"slices"
	"strings"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/register"
)

// A duty limit is one more part of the dependency check. A slot fails it if the time that it adds to its booking, from when
// it was answered, would lie in a window in which the unit is booked for longer than the limit allows. So an edit that adds no
// time always passes, and so does time that was over by then. journal/duty-limits.md has the reasons and the figures.

// What the check costs, in the units of WorkMax.
const (
	workPerDutyCheck = 3
	timesPerWork     = 4
)

// A dutyCheck is scratch space.
type dutyCheck struct {
	limits []*register.Limit
	times  []schema.Window
}

// read finds the limits of a slot's unit, and what other bookings have of it within their reach. It returns that reach.
func (d *dutyCheck) read(r state.Reader, resource string, w schema.Window, except string, also []string) (reach schema.Window) {
	var longest schema.Minute
	for _, l := range d.limits {
		longest = max(longest, l.Per)
	}
	reach = schema.DutyReach(w, longest, r.Season().Before)
	d.times = r.Booked(d.times[:0], resource, reach, except, also)
	return reach
}

func (d *dutyCheck) add(resource string, slots ...schema.Slot) {
	for _, s := range slots {
		if s.Resource == resource {
			d.times = append(d.times, s.Window)
		}
	}
}

// passed returns the first limit that the times pass in some window which overlaps an added slot, or nil.
func (d *dutyCheck) passed(reach schema.Window, added ...schema.Slot) *register.Limit {
	load := schema.WorkloadOf(d.times, reach)
	for _, l := range d.limits {
		for _, s := range added {
			if most, _ := load.Peak(s.Window, l.Per); most > l.Most {
				return l
			}
		}
	}
	return nil
}

// overLimit reports whether a duty limit keeps the request from a slot that is free. What a divert leaves of other bookings
// depends on whether it gets all that it was shown. So the first slot that departs from that has the earlier ones checked again.
func (m *merge) overLimit(slot schema.Slot) bool {
	req, n := m.req, len(m.slots)
	if req.Override != "" {
		return false
	} else if len(req.Divert) == 0 {
		return m.passesLimit(slot, m.slots, nil)
	}
	granted, shown := append(slices.Clip(m.slots), slot), req.Shown.Slots
	if n < len(shown) && schema.SameSlots(granted, shown[:n+1]) {
		granted = shown
	} else if n <= len(shown) && schema.SameSlots(m.slots, shown[:n]) {
		for i, earlier := range m.slots {
			if m.passesLimit(earlier, m.slots[:i], granted) {
				return true
			}
		}
	}
	return m.passesLimit(slot, m.slots, granted)
}

// passesLimit checks one slot beside those of the earlier needs. The bookings that the request names count as a grant of some slots would leave them.
func (m *merge) passesLimit(slot schema.Slot, earlier, granted []schema.Slot) bool {
	r, req, d := m.reader, m.req, &m.duty
	if d.limits = r.LimitsOn(d.limits[:0], slot.Resource); len(d.limits) == 0 {
		return false
	}
	stands := req.stands(r, slot, m.held)
	if stands || req.begun && liesWithin(slot, req.Shown.Slots) {
		departs := slices.ContainsFunc(earlier, func(s schema.Slot) bool { return s.Resource == slot.Resource && !liesWithin(s, req.Shown.Slots) })
		if m.mended = m.mended || departs || !stands; !departs {
			return false
		}
	}
	added := m.added(slot, earlier)
	if len(added) == 0 {
		return false
	}
	span := added[0].Window
	for _, s := range added {
		span = span.Spanning(s.Window)
	}
	var displaced []string
	var left []schema.Slot
	if len(req.Divert) > 0 {
		for _, row := range m.rules.displace(r, req, granted) {
			displaced, left, m.mended = append(displaced, row.ID), append(left, row.Slots...), true
		}
	}
	reach := d.read(r, slot.Resource, span, req.self(), displaced)
	d.add(slot.Resource, m.kept...)
	d.add(slot.Resource, slot)
	d.add(slot.Resource, earlier...)
	d.add(slot.Resource, left...)
	work := workPerDutyCheck + len(d.times)*len(d.limits)*len(added)/timesPerWork
	m.Charge(work, work)
	passes := d.passed(reach, added...) != nil
	m.mended = m.mended || passes && span.Start < req.moment
	return passes
}

// addsFrom returns the minute from which a request adds time. Hours that have passed since it was answered were not worked unless they were shown.
func (r *Request) addsFrom() schema.Minute {
	if r.Shown.Known {
		return min(r.firstMade(), r.moment)
	}
	return r.moment
}

// stands reports whether a slot was shown to a crew that has been promised it, or has begun to work what it was shown and its booking lacks.
func (r *Request) stands(view state.Reader, slot schema.Slot, held []schema.Slot) bool {
	return liesWithin(slot, r.Shown.Slots) && (r.Shown.Cover.Hold != "" && coveringHold(view, r) != nil || r.hasBegun(held))
}

// hasBegun reports whether some of the time that a request was shown, and that its booking lacks, is over.
func (r *Request) hasBegun(held []schema.Slot) bool {
	return len(without(before(r.Shown.Slots, r.moment), held)) > 0
}

// added returns the time that a slot, and those of the earlier needs, add to what the booking has of one unit.
func (m *merge) added(slot schema.Slot, earlier []schema.Slot) []schema.Slot {
	added := m.spare[:0]
	for i := range len(earlier) + 1 {
		s := slot
		if i < len(earlier) {
			s = earlier[i]
		}
		if s, toCome := from(s, m.req.addsFrom()); toCome && s.Resource == slot.Resource {
			added = append(added, s)
		}
	}
	if m.spare = added; len(m.held) > 0 {
		return without(added, m.held)
	}
	return added
}

// firstOverLimit returns the first step whose added time passes a limit on the rows that all have left, or -1. A step is checked
// without the time that the others give up, and a later one may keep that after all. What it or a later one adds unbound doesn't count.
func (t *trial) firstOverLimit(steps []Step) (first int) {
	if first = -1; len(steps) == 1 || len(t.Limits()) == 0 {
		return first
	}
	d := &t.merge.duty
	unbound := map[string][]schema.Slot{} // by unit
	for i := range slices.Backward(steps) {
		s := &steps[i]
		had, _ := t.Reader.Row(s.Booking)
		bound := slices.DeleteFunc(slices.Clone(without(t.rows[cmp.Or(s.Booking, s.ID)].Slots, had.Slots)), func(slot schema.Slot) bool {
			exempt := s.Override != "" || s.stands(t, slot, had.Slots)
			if exempt {
				unbound[slot.Resource] = append(unbound[slot.Resource], slot)
			}
			return exempt
		})
		for _, slot := range bound {
			added, toCome := from(slot, s.addsFrom())
			if d.limits = t.LimitsOn(d.limits[:0], slot.Resource); !toCome || len(d.limits) == 0 {
				continue
			}
			reach := d.read(t, slot.Resource, added.Window, "", nil)
			booked := make([]schema.Slot, len(d.times))
			for j, w := range d.times {
				booked[j] = schema.Slot{Resource: slot.Resource, Window: w}
			}
			d.times = d.times[:0]
			d.add(slot.Resource, without(booked, unbound[slot.Resource])...)
			if t.charge(workPerDutyCheck + len(d.times)*len(d.limits)/timesPerWork); d.passed(reach, added) != nil {
				first, t.merge.mended = i, true
			}
		}
	}
	return first
}

// Booked implements state.Reader.
func (t *trial) Booked(times []schema.Window, resource string, w schema.Window, except string, also []string) []schema.Window {
	t.charge(len(t.hidden) + len(t.slots[resource])/slotsPerWork)
	for _, s := range t.slots[resource] {
		if s.booking != except && !slices.Contains(also, s.booking) {
			times = append(times, s.Window)
		}
	}
	return t.Reader.Booked(times, resource, w, except, slices.Concat(also, t.hidden))
}

// LimitInWay returns a duty limit that a new booking of a resource would pass, or nil.
func LimitInWay(r state.Reader, resource string, w schema.Window, now schema.Minute) *register.Limit {
	return limitInWay(r, schema.Slot{Resource: resource, Window: w}, now, "")
}

// limitInWay is that for a slot of a booking which would have some others too.
func limitInWay(r state.Reader, slot schema.Slot, now schema.Minute, except string, others ...schema.Slot) *register.Limit {
	d := dutyCheck{limits: r.LimitsOn(nil, slot.Resource)}
	added, toCome := from(slot, now)
	if len(d.limits) == 0 || !toCome {
		return nil
	}
	reach := d.read(r, slot.Resource, added.Window, except, nil)
	d.add(slot.Resource, slot)
	d.add(slot.Resource, others...)
	r.Spend(workPerDutyCheck + len(d.times)*len(d.limits)/timesPerWork)
	return d.passed(reach, added)
}

// explainLimit words CauseOverLimit for a need of a booking. A result doesn't record the limit, so it names the one that is
// in the way now, or else all that may have been.
func explainLimit(r state.Reader, booking string, need *Need, incidentPlace *geo.Point) string {
	subject, limits := cmp.Or(need.Resource, "the wanted resource"), r.Limits()
	if l := limitInWay(r, schema.Slot{Resource: need.Resource, Window: need.Window}, 0, booking); l != nil {
		limits = []*register.Limit{l}
	} else if need.Resource != "" {
		limits = r.LimitsOn(nil, need.Resource)
	} else if len(need.Else) > 0 {
		subject, limits = "each free unit that the search found", nil
		f := &need.Else[0]
		q := state.Query{Kind: f.Kind, Tags: f.Tags, Near: cmp.Or(f.Near, incidentPlace), WithinM: f.WithinM, Window: need.Window, Except: booking}
		for _, unit := range r.Free(q, nil, state.Rank{}, namedLimitsMax) {
			if l := limitInWay(r, schema.Slot{Resource: unit.ID, Window: need.Window}, 0, booking); l != nil && !slices.Contains(limits, l) {
				limits = append(limits, l)
			}
		}
	}
	if len(limits) == 0 || len(limits) > namedLimitsMax {
		return subject + " would have passed a duty limit"
	}
	var names []string
	for _, l := range limits {
		names = append(names, l.String())
	}
	return subject + " would pass the duty limit " + strings.Join(names, " or ")
}

const namedLimitsMax = 4
