package state

import (
	"math"
	"slices"

	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state/calendar"
	"emberline/internal/state/ids"
	"emberline/internal/state/names"
	"emberline/internal/state/register"
)

// This file has the arithmetic of duty limits. Package booking says whom they bind.

// LimitsOn implements Reader.
func (v *view) LimitsOn(limits []*register.Limit, resource string) []*register.Limit {
	n, ok := v.fleet.Find(resource)
	if !ok {
		return limits
	}
	v.reads.Service(n)
	m := v.fleet.Member(n)
	v.spend(1 + len(v.register.Limits())/2)
	for _, l := range v.register.Limits() {
		if l.Binds(m.KindKey, v.names.tagLists.Keys(m.TagList)) {
			limits = append(limits, l)
		}
	}
	return limits
}

// Booked implements Reader.
func (v *view) Booked(times []schema.Window, resource string, w schema.Window, except string, also []string) []schema.Window {
	n, ok := v.fleet.Find(resource)
	if !ok {
		return times
	}
	others := append(make([]ids.Key, 0, 4), v.keyOf(except))
	for _, id := range also {
		others = append(others, v.keyOf(id))
	}
	v.spare.claims = v.meteredClaims(v.spare.claims[:0], n, w, math.MaxInt)
	for _, c := range v.spare.claims {
		if !slices.Contains(others, c.Booking) {
			times = append(times, c.Window)
		}
	}
	return times
}

// Units implements Reader. It goes by the calendars, so its cost does not grow with the bookings of other times.
func (v *view) Units(incident, kind string, w schema.Window, limit int) (units, looked int) {
	v.reads.All()
	incident, kind = names.LabelKey(incident), fold.Key(kind)
	matches := map[names.Owner]bool{}
	var claims []calendar.Claim
	looked = v.fleet.Len() / membersPerLook
	for _, n := range v.fleet.ByID() { // their numbers may differ between views
		if v.fleet.Member(n).KindKey != kind {
			continue
		}
		claims = v.rows.appendClaims(claims[:0], n, w, max(limit-looked, 0))
		if looked += 1 + len(claims); looked > limit {
			return units, looked
		}
		for _, c := range claims {
			o := v.rows.record(c.Booking).Owner
			match, known := matches[o]
			if !known {
				match = v.names.owners.Key(o, names.ByIncident) == incident
				matches[o] = match
			}
			if match {
				units++
				break
			}
		}
	}
	return units, looked
}

// membersPerLook is how many resources of other kinds can be passed over in the time of one look at a calendar.
const membersPerLook = 16
