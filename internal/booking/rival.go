package booking

import (
	"cmp"
	"strings"

	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// One request gets one booking. This file says which request a write is for, and which booking has it.

// ShiftPrefix begins the request of a planned shift, which is named after its unit, hours and crew.
const ShiftPrefix = "shift:"

func numberOf(row *schema.Row) string { return cmp.Or(row.Request, row.ID) }

// movesMax is through how many corrections of its incident a request is followed.
const movesMax = 8

// requestOf returns the row of a booking's request. That of one which is not active may have moved on with another booking.
func requestOf(view state.Reader, row *schema.Row) schema.RequestRow {
	if to := view.Request(row.ID, schema.Labels{}).MovedTo; to != nil && row.Status != schema.StatusActive {
		if q := view.Request(numberOf(row), *to); q.Booking == row.ID && q.IsOpen(view.Season().Before) {
			return q // even if a new request has its old incident and number by now
		}
	}
	q := view.Request(numberOf(row), row.Labels)
	for moves := 0; q.MovedTo != nil && row.Status != schema.StatusActive && moves < movesMax; moves++ {
		q = view.Request(q.Number, *q.MovedTo)
	}
	return q
}

// meantRequest returns the request that the book with some id is for. That is the one with its incident and number, unless
// the number is the id of another book, or the owner's request of that number is waiting without an incident.
func (r *Request) meantRequest(view state.Reader, id string) schema.RequestRow {
	labels := r.newRow(id, 0).Labels
	if r.Number == "" || !r.storesRequests() {
		return schema.RequestRow{Number: cmp.Or(r.Number, id), Labels: labels}
	}
	typed, closed := view.Request(r.Number, labels), view.Season().Before
	if typed.IsOpen(closed) {
		return typed
	}
	if named, ok := view.Row(r.Number); ok && r.Number != id && strings.Contains(r.Number, ":") {
		if q := requestOf(view, &named); q.Owner == r.By.Name || r.By.Rights >= schema.Dispatcher {
			return q
		}
	}
	if labels.Incident = ""; r.Incident != "" {
		if q := view.Request(r.Number, labels); q.IsOpen(max(closed, r.moment)) {
			if _, filled := view.Rival(&schema.Row{Labels: labels, Request: r.Number}, true); !filled {
				return q
			}
		}
	}
	return typed
}

// inheritedNote returns the write that has given its note to the need which a book is for, unless the book has a note of its own.
func (r *Request) inheritedNote(view state.Reader) string {
	if r.Note != "" || !r.meant.IsOpen(view.Season().Before) {
		return ""
	}
	listed, _ := view.Row(r.meant.Booking)
	return listed.Noted
}

// rival is Reader.Rival for the booking that the write with some id would leave. It looks where the request is, and where the write would take it.
func (r *Request) rival(view state.Reader, id string) (booking string, fills bool) {
	row := schema.Row{ID: id}
	if r.Op == Book {
		meant := r.meantRequest(view, id)
		row.Incident = meant.Incident
		setIf(&row.Request, meant.Number, r.Number != "")
	} else if row, _ = view.Row(r.Booking); r.Op == Cancel || row.Status != schema.StatusLost && r.Sets&IncidentPart == 0 {
		return "", false
	}
	incident := row.Incident
	setIf(&incident, r.Incident, r.Op == Book || r.Sets&IncidentPart != 0)
	return r.rivalOf(view, row, incident)
}

// rivalOf is rival for a booking that is to be active in some incident. The row of a book has the incident of its meantRequest.
func (r *Request) rivalOf(view state.Reader, row schema.Row, incident string) (booking string, fills bool) {
	if row.Status == schema.StatusLost && r.storesRequests() {
		row.Incident = requestOf(view, &row).Incident
	}
	if row.Status != schema.StatusActive && r.storesRequests() && !fold.Same(row.Incident, incident) {
		if booking, fills = view.Rival(&row, true); fills {
			return booking, true
		}
	}
	row.Incident = incident
	other, fills := view.Rival(&row, r.storesRequests())
	return cmp.Or(other, booking), fills
}

// isFilled reports whether another booking has the request that an edit would have its booking fill in some incident.
func (r *Request) isFilled(view state.Reader, incident string) bool {
	row, _ := view.Row(r.Booking)
	_, fills := r.rivalOf(view, row, incident)
	return fills
}

// isCoveredBook reports whether the request is a book that is not refused as filled while its cover holds.
func (r *Request) isCoveredBook() bool {
	return r.Op == Book && r.Shown.Cover.Hold != "" && r.storesRequests()
}

// mayDouble reports whether a book may stand beside the booking that fills its request. Both have then been promised, and
// the primary can't know whether a cancel of either is on its way. So it is for a dispatcher to choose.
func (rs *Rules) mayDouble(r state.Reader, req *Request) bool {
	rs.merge.revised = rs.merge.revised || req.isCoveredBook()
	return req.isCoveredBook() && coveringHold(r, req) != nil
}

// numberAsDouble gives a row the first marked number of its request that is free.
func numberAsDouble(r state.Reader, row *schema.Row) (work int) {
	number := schema.Undoubled(numberOf(row))
	for n, taken := 1, true; taken; n++ {
		row.Request, work = schema.Doubled(number, n), work+workPerWrite
		_, taken = r.Rival(row, true)
	}
	return work
}

// couldNumber reports whether a book could give its booking a number, in some state.
func (r *Request) couldNumber(number string) bool {
	plain := schema.Undoubled(number)
	return number == r.Number || number != "" && (strings.Contains(r.Number, ":") || r.anothersID() != "") || plain != number && (r.Number == "" || plain == schema.Undoubled(r.Number))
}
