package booking

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// This file is a small model of spec/requests.md. It uses nothing of the product's. It is told which writes got their
// slots, and works out which are refused as filled, what is listed as unfilled, and of what a crew must be told.

type hours struct{ start, end int }

// A saying is one book, amend, release or cancel, with its place in its session.
type saying struct {
	verb, id, by    string
	session, place  int
	booking         string // for a book, its own id
	owner, incident string
	number, diverts string
	unit            string
	hours
	shown bool // it was answered with slots
}

type askedFor struct{ owner, incident, number string }

type modelNeed struct {
	hours
	booking string
	movedTo string
	taken   bool // by a divert
	heard   []saying
}

type modelBooking struct {
	askedFor
	hours
	status string // active, cancelled, diverted, lost or refused
	by     string // who has made it
	inPlan bool   // its book was not chosen, and no cancel had come ahead
	part   saying // the last amend that has lost time while it stood
}

type requestModel struct {
	needs    map[askedFor]*modelNeed
	bookings map[string]*modelBooking
	closed   int // the time before has been archived
}

func (m *requestModel) need(k askedFor) *modelNeed {
	m.needs[k] = cmp.Or(m.needs[k], &modelNeed{})
	return m.needs[k]
}

func (m *requestModel) isOpen(n *modelNeed) bool { return n.end > max(n.start, m.closed) }

// requestOf follows a booking's request to where it now is.
func (m *requestModel) requestOf(b *modelBooking) askedFor {
	for k, n := range m.needs {
		if m.bookings[n.booking] == b && m.isOpen(n) && b.status != "active" {
			return k
		}
	}
	k := b.askedFor
	for b.status != "active" && m.need(k).movedTo != "" {
		k.incident = m.need(k).movedTo
	}
	return k
}

// fillers returns the active bookings of a request, whoever owns them.
func (m *requestModel) fillers(k askedFor) (ids []string) {
	for id, b := range m.bookings {
		if b.status == "active" && b.end > m.closed && b.incident == k.incident && b.number == k.number {
			ids = append(ids, id)
		}
	}
	return ids
}

// hear lets a word count, unless its session has had a later one. A later release only shortens what it asks for.
func (m *requestModel) hear(k askedFor, s saying) {
	n, until := m.need(k), math.MaxInt
	for _, later := range n.heard {
		if later.session != s.session || later.place <= s.place {
			continue
		} else if later.verb != "release" {
			return
		}
		until = min(until, later.end)
	}
	switch n.heard = append(n.heard, s); s.verb {
	case "cancel", "release":
		if n.end = min(n.end, s.end); !m.isOpen(n) {
			n.booking = s.booking
		}
	case "book":
		end := min(s.end, until)
		if n.taken = n.taken && m.isOpen(n) && n.start == s.start && s.start < end && end < n.end; n.taken {
			s.end, until = n.end, n.end // it asks again for only the first part
		}
		fallthrough
	default:
		if !m.fills(k, s) {
			n.booking = s.booking
		}
		n.hours, n.movedTo = hours{s.start, min(s.end, until)}, ""
	}
}

// fills reports whether a dispatcher was shown a unit for a crew's need. If that comes to nothing, the need stays under its book.
func (m *requestModel) fills(k askedFor, s saying) bool {
	n := m.need(k)
	return s.by != k.owner && s.shown && m.isOpen(n) && m.bookings[n.booking].status != "active"
}

func (m *requestModel) book(s saying, booked bool, ahead []saying) {
	byDispatch := slices.ContainsFunc(ahead, func(c saying) bool { return c.by == dispatcher.Name })
	b := &modelBooking{askedFor: askedFor{s.owner, s.incident, s.number}, hours: s.hours, status: "refused"}
	switch {
	case booked:
		b.status = "active"
	case byDispatch && m.fills(b.askedFor, s):
	case ahead != nil:
		s.verb, s.end = "cancel", 0
		m.hear(b.askedFor, s)
		for _, cancel := range ahead {
			if n := m.need(b.askedFor); cancel.by == b.owner && (!m.isOpen(n) || m.bookings[n.booking].status == "refused" && isEarlierOfClient(n.booking, cancel.id)) {
				m.hear(b.askedFor, cancel)
			}
		}
	default:
		if m.hear(b.askedFor, s); s.shown && len(m.fillers(b.askedFor)) == 0 {
			b.status = "lost"
		}
	}
	m.bookings[s.id] = b
	if victim := m.bookings[s.diverts]; booked && victim != nil && victim.status == "active" {
		victim.status = "diverted"
		n := m.need(victim.askedFor)
		n.hours, n.booking, n.movedTo, n.taken = victim.hours, s.diverts, "", true
	}
}

func isEarlierOfClient(id, other string) bool {
	client, counter, _ := strings.Cut(id, ":")
	otherClient, otherCounter, _ := strings.Cut(other, ":")
	return client == otherClient && cmp.Or(len(counter)-len(otherCounter), cmp.Compare(counter, otherCounter)) < 0
}

// missesNeed reports whether a dispatcher edits another's book without a unit, though its request's last word was about another
// book. Her cancel still counts if that other book was her own try, and this one is not.
func (m *requestModel) missesNeed(s saying, b *modelBooking, n *modelNeed) bool {
	cancels := s.verb == "cancel"
	if b.status != "refused" && !(b.status == "diverted" && cancels) || s.by == b.owner || n.booking == "" || n.booking == s.booking {
		return false
	}
	return !(cancels && m.bookings[n.booking].by == s.by && b.by != s.by)
}

func (m *requestModel) edit(s saying, tookEffect bool) {
	b := m.bookings[s.booking]
	k := m.requestOf(b)
	n, made := m.need(k), b.status == "active" || b.status == "cancelled" || b.status == "lost"
	switch {
	case m.missesNeed(s, b, n):
	case s.verb == "cancel" && tookEffect:
		if !made || s.by == b.owner || n.booking == s.booking {
			m.hear(k, s)
		}
		b.status = cmp.Or(map[string]string{"active": "cancelled", "lost": "refused"}[b.status], b.status)
	case s.verb == "release" && (tookEffect || b.status != "active"):
		m.hear(k, s)
	case s.verb == "amend" && s.incident != "" && tookEffect:
		b.incident = s.incident
		*m.need(b.askedFor) = modelNeed{hours: n.hours, booking: n.booking, taken: n.taken, heard: slices.Clone(n.heard)}
		n.hours, n.movedTo = hours{}, s.incident
	case s.verb != "amend" || s.incident != "":
	case s.shown && b.status == "lost" && !tookEffect:
		m.hear(k, s)
	case m.isOpen(n) && (tookEffect || s.shown && (b.status == "diverted" || b.status == "refused")):
		s.booking = n.booking
		m.hear(k, s)
	case s.shown && b.inPlan && n.booking != s.booking && !slices.ContainsFunc(n.heard, func(o saying) bool { return o.booking == s.booking }):
		m.hear(k, s)
	}
}

// editPart follows the time that an amend was shown and has lost, while its booking stands. All shifts start at full hundreds.
func (m *requestModel) editPart(s saying, tookEffect, foundNoSlot bool) {
	b := m.bookings[s.booking]
	lost, outdated := s.verb == "amend" && s.shown && foundNoSlot && b.status == "active", isEarlierOfClient(s.id, b.part.id)
	if s.verb == "amend" && s.incident != "" || !tookEffect && (!lost || outdated) {
		return
	}
	keyOf := func(part saying) askedFor { return askedFor{part.owner, part.incident, part.id} }
	switch n := m.need(keyOf(b.part)); {
	case s.verb == "release":
		n.end = min(n.end, s.end)
	case s.verb == "cancel", lost, !outdated && (s.by == b.owner || s.by == b.part.by):
		n.end = 0
	case s.unit == b.part.unit && s.start <= n.start:
		n.start = max(n.start, s.end)
	}
	if b.start <= s.start {
		s.start = max(s.start, b.end)
	}
	if lost && s.start < s.end {
		s.owner, s.incident = b.owner, b.incident
		b.part, m.bookings[s.id] = s, &modelBooking{askedFor: keyOf(s), by: s.by, status: "refused"}
		*m.need(keyOf(s)) = modelNeed{hours: s.hours, booking: s.id}
	}
}

// unfilled lists one owner's requests.
func (m *requestModel) unfilled(owner string) (list []string) {
	for k, n := range maps.All(m.needs) {
		if k.owner == owner && m.isOpen(n) && len(m.fillers(k)) == 0 && m.bookings[n.booking].status != "active" {
			list = append(list, fmt.Sprint(k, n.hours, n.booking))
		}
	}
	slices.Sort(list)
	return list
}
