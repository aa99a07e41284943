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

// A duty limit is one more part of the dependency check. A slot fails it if the time that it adds to its booking, from the
// present on, would lie in a window in which the unit is booked for longer than the limit allows. So an edit that adds no
// time always passes, and so does time that is over. journal/duty-limits.md has the reasons and the figures.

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

// overLimit reports whether a duty limit keeps the request from a slot that is free.
func (m *merge) overLimit(slot schema.Slot) bool {
	r, req, d := m.reader, m.req, &m.duty
	if d.limits = r.LimitsOn(d.limits[:0], slot.Resource); len(d.limits) == 0 || req.Override != "" || m.stands(slot) {
		return false
	}
	added := m.added(slot)
	if len(added) == 0 {
		return false
	}
	span := added[0].Window
	for _, s := range added {
		span = span.Spanning(s.Window)
	}
	displaced, worked := m.displacedBy(slot)
	reach := d.read(r, slot.Resource, span, req.self(), displaced)
	d.add(slot.Resource, m.kept...)
	d.add(slot.Resource, slot)
	d.add(slot.Resource, m.slots...)
	d.add(slot.Resource, worked...)
	work := workPerDutyCheck + len(d.times)*len(d.limits)*len(added)/timesPerWork
	m.Charge(work, work)
	return d.passed(reach, added...) != nil
}

// stands reports whether a slot was shown to a crew that has been promised it, or has begun to work what it was shown.
func (m *merge) stands(slot schema.Slot) bool {
	shown := &m.req.Shown
	if !liesWithin(slot, shown.Slots) {
		return false
	}
	return shown.Cover.Hold != "" && coveringHold(m.reader, m.req) != nil || len(without(before(shown.Slots, m.req.moment), m.held)) > 0
}

// added returns the time still to come that a slot, and those of the earlier needs, add to what the booking has of one unit.
func (m *merge) added(slot schema.Slot) []schema.Slot {
	added := m.spare[:0]
	for i := range len(m.slots) + 1 {
		s := slot
		if i < len(m.slots) {
			s = m.slots[i]
		}
		if s, toCome := from(s, m.req.moment); toCome && s.Resource == slot.Resource {
			added = append(added, s)
		}
	}
	if m.spare = added; len(m.held) > 0 {
		return without(added, m.held)
	}
	return added
}

// displacedBy returns the bookings that the request names and that are in the way of a slot, and the time that they have worked.
func (m *merge) displacedBy(slot schema.Slot) (bookings []string, worked []schema.Slot) {
	for _, id := range m.req.Divert {
		if row, _ := m.reader.Row(id); slices.ContainsFunc(row.Slots, slot.Clashes) {
			bookings, worked = append(bookings, id), append(worked, before(row.Slots, m.req.moment)...)
		}
	}
	return bookings, worked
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
