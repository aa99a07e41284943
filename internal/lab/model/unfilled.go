package model

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"emberline/client"
)

// A request is a number within an incident, in the form that all its spellings have in common.
type request struct{ incident, number string }

func (m *Model) numberOf(b *booking) string {
	if number := cmp.Or(b.request, b.id); strings.Contains(number, ":") || b.request == "" {
		return number // ids are exact
	}
	return m.fleet.fold(b.request)
}

// isFilled is hasRival, except that the steps of a plan are asked only after the last.
func (m *Model) isFilled(b *booking, incident string) bool {
	return m.trial == nil && m.hasRival(b, incident)
}

// hasRival reports whether another booking than b is active under its request's number in an incident.
func (m *Model) hasRival(b *booking, incident string) bool {
	others := m.numbered[m.numberOf(b)]
	if named := m.records[b.request]; named != nil && named.request == "" {
		others = append(slices.Clip(others), named)
	}
	return slices.ContainsFunc(others, func(o *record) bool {
		return o.id != b.id && o.status == active && !m.isArchived(o) && m.fleet.fold(o.incident) == m.fleet.fold(incident)
	})
}

// A want is what one book of a request still needs.
type want struct {
	client.Unfilled
	of    *record
	order int
}

func (m *Model) requestOf(b *record) request {
	return request{m.fleet.fold(b.incident), m.numberOf(&b.booking)}
}

func (m *Model) addWant(b *record, needs []client.Need, cause client.Cause, urgent bool) {
	needs = slices.Clone(needs)
	for i, n := range needs { // each keeps only its first choice
		if needs[i].Resource, needs[i].Else = m.fleet.spelling(n.Resource), nil; n.Resource == "" {
			needs[i].Else = n.Else[:1]
		}
	}
	m.wantCount++
	w := want{of: b, order: m.wantCount, Unfilled: client.Unfilled{
		Request: cmp.Or(b.request, b.id), Incident: b.incident, Owner: b.owner, Crew: b.crew, Needs: needs, Urgent: urgent, Cause: cause, Booking: b.id, State: client.Committed,
	}}
	m.wants[m.requestOf(b)] = append(slices.DeleteFunc(m.wants[m.requestOf(b)], func(w want) bool { return w.of == b }), w)
}

func leavesWant(cause client.Cause) bool {
	return slices.Contains(slotCauses, cause) || cause == client.Ambiguous || cause == client.Filled
}

// noteWant follows the first write under an id.
func (m *Model) noteWant(e *client.Entry, v verdict) {
	w, by, cause := e.Write, authorOf(e), e.Result.Cause
	b := m.records[targetOf(w)]
	needy := v.outcome == client.Rejected && leavesWant(cause)
	switch {
	case b == nil || b.status == noBooking:
	case needy && w.Book != nil:
		m.addWant(b, w.Book.Needs, cause, e.Urgent)
	case needy && w.Amend != nil && m.revives(e, by, b):
		m.addWant(b, w.Amend.Needs, cause, e.Urgent)
	case v.outcome != client.Applied:
	case b.status == active || b.status == cancelled:
		if b.request != "" && by.Name == b.owner {
			m.withdraw(b)
		}
	case by.Rights != crewRights || by.Name == b.owner:
		m.withdraw(b)
	}
}

func (m *Model) withdraw(b *record) {
	if r := m.requestOf(b); m.wants[r] != nil {
		m.wants[r] = slices.DeleteFunc(m.wants[r], func(w want) bool { return w.Owner == b.owner })
	}
}

// wantDiverted takes the slots that a booking has lost to a divert.
func (m *Model) wantDiverted(b *record, lost []slot) {
	var needs []client.Need
	for _, s := range lost {
		needs = append(needs, client.Need{Resource: s.resource, Start: s.start.time(), End: s.end.time()})
	}
	m.addWant(b, needs, client.BreachDiverted, false)
}

func (m *Model) isOpen(w *want, now minute) bool {
	repeated := m.records[w.Request]
	return slices.ContainsFunc(w.Needs, func(n client.Need) bool { return minuteOf(n.End) > max(now, m.open) }) &&
		(w.of.version == "" || w.Cause == client.BreachDiverted) && !m.isFilled(&w.of.booking, w.Incident) &&
		(w.Cause != client.Filled || repeated == nil || repeated.status != cancelled)
}

func (w *want) compare(o *want) int {
	start := func(w *want) time.Time {
		return slices.MinFunc(w.Needs, func(a, b client.Need) int { return a.Start.Compare(b.Start) }).Start
	}
	switch {
	case w.Urgent == o.Urgent:
		return start(w).Compare(start(o))
	case w.Urgent:
		return -1
	}
	return 1
}

// Unfilled returns the list of unfilled requests. It needs entries that have their causes and what they were shown.
func (m *Model) Unfilled(now time.Time) (list []client.Unfilled) {
	var firsts []want
	for wants := range maps.Values(m.wants) {
		if open := slices.DeleteFunc(slices.Clone(wants), func(w want) bool { return !m.isOpen(&w, minuteOf(now)) }); len(open) > 0 {
			firsts = append(firsts, slices.MinFunc(open, func(a, b want) int { return cmp.Or(a.compare(&b), a.order-b.order) }))
		}
	}
	slices.SortFunc(firsts, func(a, b want) int { return cmp.Or(a.compare(&b), strings.Compare(a.Booking, b.Booking)) })
	for _, w := range firsts {
		list = append(list, w.Unfilled)
	}
	return list
}

// RequestOf returns the same for all the bookings that are for one request.
func (m *Model) RequestOf(id, incident, number string) [2]string {
	return [...]string{m.fleet.fold(incident), m.numberOf(&booking{id: id, request: number})}
}
