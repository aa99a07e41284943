package model

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"emberline/client"
)

// A request is a number within an incident, in the form that all its spellings have in common.
type request struct{ incident, number string }

func (m *Model) numberOf(b *booking) string {
	number := cmp.Or(b.request, b.id)
	if strings.Contains(number, ":") {
		return number // it is an id, and so is exact
	}
	return m.fleet.fold(number)
}

// RequestOf returns the same for all the bookings that are for one request.
func (m *Model) RequestOf(id, incident, number string) [2]string {
	return [...]string{m.fleet.fold(incident), m.numberOf(&booking{id: id, request: number})}
}

// noteMeant finds the request that a book is for, before any part of its write has taken effect.
func (m *Model) noteMeant(e *client.Entry) {
	op, by, own := e.Write.Book, authorOf(e), m.record(e.Write.ID)
	if op == nil || own.write != nil {
		return
	}
	typed := booking{id: own.id, request: op.Request, labels: labels{owner: cmp.Or(op.For, by.Name), incident: op.Incident}}
	if m.forestalls && m.isAnothersNextID(by, op.Request) {
		own.meant, own.meant.request = typed, own.id
		return
	}
	defer m.inheritNote(own, op)
	if own.meant = typed; op.Request == "" || m.wants[m.keyOf(&typed, typed.labels)].reaches(m.open) {
		return
	}
	if named := m.records[op.Request]; named != nil && named.status != noBooking && strings.Contains(op.Request, ":") {
		if at := m.labelsOfRequest(&named.booking); at.owner == by.Name || by.Rights != crewRights {
			own.meant.request, own.meant.labels = cmp.Or(named.request, named.id), at
			return
		}
	}
	if typed.incident = ""; m.wants[m.keyOf(&typed, typed.labels)].reaches(max(m.open, minuteOf(e.CommittedAt))) && !m.hasRival(&typed, "") {
		own.meant = typed
	}
}

// inheritNote gives a book's request the note of the book under which that is listed.
func (m *Model) inheritNote(own *record, op *client.Book) {
	own.meant.note = ""
	if w := m.wants[m.keyOf(&own.meant, own.meant.labels)]; op.Request != "" && w.reaches(m.open) {
		own.meant.note = m.record(w.Booking).note
	}
}

// rivalOfBook returns the booking that has the request of a book, where that is or in the incident which the book gives.
func (m *Model) rivalOfBook(e *client.Entry) *record {
	meant := &m.record(e.Write.ID).meant
	return cmp.Or(m.rival(meant, meant.incident), m.rival(meant, e.Write.Book.Incident))
}

func isCovered(e *client.Entry) bool { return e.Shown != nil && e.Shown.CoveredBy != "" }

// isStillCovered reports whether the hold that has covered a write stands as it did then.
func (m *Model) isStillCovered(e *client.Entry) bool {
	h := m.holds[e.Shown.CoveredBy]
	return h != nil && h.site == e.Site && (h.opened == e.Shown.HoldOpened || e.Shown.HoldOpened == 0 && e.Result.Outcome == client.Booked)
}

var doubleMarks = regexp.MustCompile(`(.)( \(double \d+\))+$`)

// numberAsDouble makes a request of its own of a covered book whose request another booking has.
func (m *Model) numberAsDouble(meant *booking, incident string) {
	plain := doubleMarks.ReplaceAllString(cmp.Or(meant.request, meant.id), "$1")
	meant.incident = incident
	for n := 1; n == 1 || m.hasRival(meant, incident); n++ {
		meant.request = fmt.Sprintf("%s (double %d)", plain, n)
	}
}

// isFilled reports whether an edit would give a booking a request that another has. The steps of a plan are asked only after the last.
func (m *Model) isFilled(b *booking, incident string) bool {
	return m.trial == nil && (m.hasRival(b, incident) || b.status != active && m.hasRival(b, m.labelsOfRequest(b).incident))
}

func (m *Model) hasRival(b *booking, incident string) bool { return m.rival(b, incident) != nil }

// rival returns another booking than b that is active under its request's number in an incident. Two ids are never one number.
func (m *Model) rival(b *booking, incident string) *record {
	others := m.numbered[m.numberOf(b)]
	if named := m.records[b.request]; named != nil && named.request == "" {
		others = append(slices.Clip(others), named)
	}
	for _, o := range others {
		if o.id != b.id && o.request+b.request != "" && o.status == active && !m.isArchived(o) && m.fleet.fold(o.incident) == m.fleet.fold(incident) {
			return o
		}
	}
	return nil
}
