package state

import (
	"fmt"
	"math"
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state/ids"
)

// This file has the arithmetic of duty limits. Package booking says whom they bind.

// String names the limit and says what it is.
func (l *Limit) String() string {
	subject := "kind " + l.Kind
	if l.Kind == "" {
		subject = "tag " + l.Tag
	}
	return fmt.Sprintf("%s (%s hours in any %s for the %s)", l.ID, l.Most.Hours(), l.Per.Hours(), subject)
}

// LimitsOn implements Reader.
func (v *view) LimitsOn(limits []*Limit, resource string) []*Limit {
	n, ok := v.fleet.Find(resource)
	if !ok {
		return limits
	}
	v.reads.service(n)
	m := v.fleet.Member(n)
	for _, l := range v.register.limits {
		if l.Kind != "" && l.selects == m.KindKey || l.Kind == "" && slices.Contains(v.names.tagLists.Keys(m.TagList), l.selects) {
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
