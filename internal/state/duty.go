package state

import (
	"math"
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state/ids"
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
	v.spare.claims = v.rows.appendClaims(v.spare.claims[:0], n, w, math.MaxInt)
	for _, c := range v.spare.claims {
		if !slices.Contains(others, c.Booking) {
			times = append(times, c.Window)
		}
	}
	return times
}
