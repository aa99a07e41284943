package judge

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"check/record"
)

// fill tries what was shown, if that is to be kept, then what the booking holds, and then each need with its fallbacks.
func (d *ruling) fill() []record.Result {
	var results []record.Result
	needs := d.needs
	if shown, slots := d.Shown, d.shown; len(needs) == 0 {
		return []record.Result{d.booked(nil)}
	} else if shown != nil && shown.Outcome == "booked" && d.canKeep(slots) {
		if d.request.Keeps() || slices.ContainsFunc(slots, d.meetsOwnHold) {
			return []record.Result{d.booked(slots)}
		}
		if shown.CoveredBy != "" { // Its hold has been ended since.
			results = append(results, d.booked(slots))
		}
	}
	var slots []record.Slot
	wanted := from(firstChoices(needs), d.floor)
	held := d.givesBack(wanted)
	if held && len(without(from(d.held, d.floor), wanted)) > 0 {
		return append(results, d.booked(wanted))
	}
	for _, need := range needs {
		slot, found := d.choose(need, slots)
		if !found && held { // It has asked again for just what it holds.
			return append(results, d.booked(wanted))
		} else if !found {
			return append(results, rejected)
		}
		slots = append(slots, slot)
	}
	return append(results, d.booked(slots))
}

func (d *ruling) meetsOwnHold(slot record.Slot) bool {
	return slices.ContainsFunc(d.holdsOn(slot), func(h *holdState) bool { return h.Site == d.Site })
}

// forNeeds leaves out the past time that follows the needs' slots.
func (e *entry) forNeeds(slots []record.Slot) []record.Slot {
	return slots[:min(len(slots), len(e.request.Needs()))]
}

func cutShort(slots []record.Slot, needs []record.Need) bool {
	for i, slot := range slots {
		if slot.End-slot.Start < needs[i].End-needs[i].Start {
			return true
		}
	}
	return false
}

// before gives the parts of slots that lie before t.
func before(slots []record.Slot, t record.Minute) (parts []record.Slot) {
	for _, slot := range slots {
		if slot.End = min(slot.End, t); slot.Start < slot.End {
			parts = append(parts, slot)
		}
	}
	return parts
}

// from gives the parts of slots that lie from t on.
func from(slots []record.Slot, t record.Minute) (parts []record.Slot) {
	for _, slot := range slots {
		if slot.Start = max(slot.Start, t); slot.Start < slot.End {
			parts = append(parts, slot)
		}
	}
	return parts
}

// without gives the parts of slots that none of the others has.
func without(slots, others []record.Slot) []record.Slot {
	for _, other := range others {
		var parts []record.Slot
		for _, slot := range slots {
			if !slot.Clashes(other) {
				parts = append(parts, slot)
				continue
			}
			parts = append(parts, before([]record.Slot{slot}, other.Start)...)
			if slot.Start = other.End; slot.Start < slot.End {
				parts = append(parts, slot)
			}
		}
		slots = parts
	}
	return slots
}

// givesBack says whether slots lie apart, and all within what the booking holds.
func (d *ruling) givesBack(slots []record.Slot) bool {
	for i, slot := range slots {
		if slices.ContainsFunc(slots[:i], slot.Clashes) {
			return false
		}
	}
	return d.uses(givingBack, len(without(slots, d.held)) == 0)
}

// canKeep says whether the write can be given these slots as the ones that it was shown.
func (d *ruling) canKeep(slots []record.Slot) bool {
	if len(slots) != len(d.needs) || slices.ContainsFunc(slots, func(s record.Slot) bool { return d.divertsBefore(s, d.believed(d.made())) }) {
		return false
	}
	for i, slot := range slots {
		if !d.passes(slot, slots[:i], true) {
			return d.givesBack(slots)
		}
	}
	return true
}

func (d *ruling) passes(slot record.Slot, taken []record.Slot, asShown bool) bool {
	if d.resources[slot.Resource] == nil || slot.Start < d.archived(forever) || slices.ContainsFunc(taken, slot.Clashes) {
		return false
	}
	if (asShown || slot.Choice == 0) && slot.End <= d.moment && len(without([]record.Slot{slot}, d.held)) == 0 {
		return true // That time has been worked.
	}
	if slot.Choice == 0 && slot.Start == d.floor && len(d.blockers(slot)) == 0 &&
		slices.ContainsFunc(d.held, func(h record.Slot) bool {
			return h.Resource == slot.Resource && h.Start < slot.Start && slot.End < h.End
		}) {
		return true // It only ends a running slot earlier.
	}
	sheltered := false
	for _, h := range d.holdsOn(slot) {
		own := h.Site == d.Site && (d.holdsOpen || d.Shown != nil && d.Shown.Outcome == "pending" || slices.ContainsFunc(d.shown, slot.Same))
		if h.InForce && !own && !slices.Contains(d.passing, h.ID) {
			return false
		}
		sheltered = sheltered || h.InForce && own && asShown && h.Contains(slot.Window)
	}
	if !sheltered && slices.ContainsFunc(d.outagesOf(slot), (*outage).live) || len(d.blockers(slot)) > 0 {
		return false
	}
	over := d.overLimit(slot, taken)
	d.wantedOverLimit = d.wantedOverLimit || over && (slot.Choice == 0 || slices.ContainsFunc(d.needs, func(n record.Need) bool { return n.Resource == "" }))
	return !over
}

func (d *ruling) blockers(slot record.Slot) []*line {
	lines := slices.DeleteFunc(d.inTheWay(slot), func(l *line) bool { _, edited := d.left[l.booking]; return edited })
	for id, slots := range d.left {
		if slices.ContainsFunc(slots, slot.Clashes) {
			lines = append(lines, &line{booking: id})
		}
	}
	return slices.DeleteFunc(lines, func(l *line) bool { return slices.Contains(d.passing, l.booking) })
}

func (d *ruling) choose(need record.Need, taken []record.Slot) (record.Slot, bool) {
	d.tooLate, d.mayBeTooLate = false, false
	for choice, f := range append([]record.Fallback{{}}, need.Else...) {
		for shift := f.Shift; ; shift += f.Shift {
			slot := record.Slot{Resource: cmp.Or(f.Resource, need.Resource), Choice: choice,
				Window: record.Window{Start: need.Start + record.Minute(shift), End: need.End + record.Minute(shift)}}
			another, closed := choice > 0, shift != 0 && slot.Start < d.archived(forever)
			slot.Start = max(slot.Start, d.floor)
			if d.uses(timeToCome, slot.Start < d.moment && (another || d.divertsBefore(slot, d.moment))) {
				slot.Start = d.moment
			}
			if slot.Start >= slot.End {
				d.tooLate, d.mayBeTooLate = d.tooLate || another, true
			} else if !closed {
				if f.Kind != "" {
					slot.Resource = d.search(need, f, slot.Window, taken)
				}
				if d.passes(slot, taken, false) {
					return slot, true
				}
			}
			if f.Until == 0 || shift+f.Shift > f.Until {
				break
			}
		}
	}
	return record.Slot{}, false
}

// divertsBefore says whether bookings that the write names, and no others, have a part of the slot before t.
func (d *ruling) divertsBefore(slot record.Slot, t record.Minute) bool {
	slot.End = min(slot.End, t)
	return slot.Start < slot.End && d.request.Book != nil && slices.ContainsFunc(d.inTheWay(slot), func(l *line) bool { return slices.Contains(d.passing, l.booking) }) && len(d.blockers(slot)) == 0
}

// search gives the nearest resource that suits a fallback, or "".
func (d *ruling) search(need record.Need, f record.Fallback, window record.Window, taken []record.Slot) (best string) {
	const errorKM = 0.004
	from := f.Near
	if incident, registered := d.incidents[d.incident()]; d.uses(fromIncident, from == nil && registered) {
		from = &incident.Place
	}
	d.uses(byAttributes, strings.Contains(f.Where, "attrs."))
	if from == nil {
		if from = d.askedAt(need.Resource); from == nil {
			return ""
		}
	}
	nearest, second := math.Inf(1), math.Inf(1)
	for id, states := range d.resources {
		r := last(states).Resource
		if !sameName(r.Kind, f.Kind) || slices.ContainsFunc(f.Tags, func(tag string) bool { return !hasName(r.Tags, tag) }) ||
			f.Where != "" && !record.Conditions[f.Where](r) {
			continue
		}
		km := distance(*from, r.Place)
		if km > min(f.WithinKM+errorKM, second) || !d.passes(record.Slot{Resource: id, Window: window, Choice: 1}, taken, false) {
			continue
		}
		if second = max(km, nearest); km < nearest {
			best, nearest = id, km
		}
	}
	d.unsure = d.unsure || best != "" && (second-nearest < errorKM || nearest > f.WithinKM-errorKM)
	return best
}

// incident gives the key of the one that the write gives, or else of its booking's.
func (d *ruling) incident() string {
	switch r := d.request; {
	case r.Book != nil:
		return record.Key(r.Book.Incident)
	case r.Amend.Incident != nil && d.sets&incidentPart != 0:
		return record.Key(*r.Amend.Incident)
	case d.bookings[r.Booking()] != nil:
		return record.Key(d.bookings[r.Booking()].now().incident)
	}
	return record.Key(d.lost[d.request.Booking()].labels.incident)
}

// askedAt gives where the write's replica had a unit. That is rounded, so a unit that still rounds to it counts as where it is.
func (d *ruling) askedAt(resource string) (at *record.Place) {
	cell := func(p record.Place) [2]float64 {
		return [...]float64{math.Round(math.Round(p.Lat*1e7) / 4000), math.Round(math.Round(p.Lon*1e7) / 4000)}
	}
	if wanted := last(d.resources[resource]); wanted != nil {
		at = &wanted.Place
	}
	for _, p := range d.Places {
		if sameName(p.Resource, resource) && (at == nil || cell(*at) != cell(p.Place)) {
			return &p.Place
		}
	}
	return at
}

func distance(a, b record.Place) float64 {
	const radius, radians = 6371, math.Pi / 180
	north, east := math.Sin((b.Lat-a.Lat)*radians/2), math.Sin((b.Lon-a.Lon)*radians/2)
	return 2 * radius * math.Asin(math.Sqrt(north*north+math.Cos(a.Lat*radians)*math.Cos(b.Lat*radians)*east*east))
}
