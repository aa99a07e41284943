package booking

import (
	"cmp"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/fold"
	"emberline/internal/state"
)

// One request gets one booking. This file says which request a write is for, and which of two bookings has it.

func numberOf(row *state.Row) string { return cmp.Or(row.Request, row.ID) }

// movesMax is through how many corrections of its incident a request is followed.
const movesMax = 8

// requestOf returns the row of a booking's request. That of one which is not active may have moved on with another booking.
func requestOf(view state.Reader, row *state.Row) state.RequestRow {
	if to := view.Request(row.ID, state.Labels{}).MovedTo; to != nil && row.Status != state.StatusActive {
		if q := view.Request(numberOf(row), *to); q.Booking == row.ID && q.IsOpen(view.Season().Before) {
			return q // even if a new request has its old incident and number by now
		}
	}
	q := view.Request(numberOf(row), row.Labels)
	for moves := 0; q.MovedTo != nil && row.Status != state.StatusActive && moves < movesMax; moves++ {
		q = view.Request(q.Number, *q.MovedTo)
	}
	return q
}

// meantRequest returns the request that the book with some id is for. That is the one with its incident and number, unless
// the number is the id of another book, or the owner's request of that number is waiting without an incident.
func (r *Request) meantRequest(view state.Reader, id string) state.RequestRow {
	labels := r.newRow(id, 0).Labels
	if r.Number == "" || !r.storesRequests() {
		return state.RequestRow{Number: cmp.Or(r.Number, id), Labels: labels}
	}
	typed, closed := view.Request(r.Number, labels), view.Season().Before
	if typed.IsOpen(closed) {
		return typed
	}
	if named, ok := view.Row(r.Number); ok && r.Number != id && strings.Contains(r.Number, ":") {
		if q := requestOf(view, &named); q.Owner == r.By.Name || r.By.Rights >= state.Dispatcher {
			return q
		}
	}
	if labels.Incident = ""; r.Incident != "" {
		if q := view.Request(r.Number, labels); q.IsOpen(max(closed, r.moment)) {
			if _, filled := view.Rival(&state.Row{Labels: labels, Request: r.Number}, true); !filled {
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
	row := state.Row{ID: id}
	if r.Op == Book {
		meant := r.meantRequest(view, id)
		row.Incident = meant.Incident
		setIf(&row.Request, meant.Number, r.Number != "")
	} else if row, _ = view.Row(r.Booking); r.Op == Cancel || row.Status != state.StatusLost && r.Sets&IncidentPart == 0 {
		return "", false
	}
	incident := row.Incident
	setIf(&incident, r.Incident, r.Op == Book || r.Sets&IncidentPart != 0)
	return r.rivalOf(view, row, incident)
}

// rivalOf is rival for a booking that is to be active in some incident. The row of a book has the incident of its meantRequest.
func (r *Request) rivalOf(view state.Reader, row state.Row, incident string) (booking string, fills bool) {
	if row.Status == state.StatusLost && r.storesRequests() {
		row.Incident = requestOf(view, &row).Incident
	}
	if row.Status != state.StatusActive && r.storesRequests() && !fold.Same(row.Incident, incident) {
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

// outranks reports whether a book that is covered would displace the booking that fills its request. That is so if its
// owner or a dispatcher has made that one, and without a cover. A crew can't take another's own by naming its request.
func (r *Request) outranks(view state.Reader, rival string) bool {
	if r.Op != Book || r.Shown.Cover.Hold == "" || !r.storesRequests() {
		return false
	}
	row, _ := view.Row(rival)
	origin := view.Origin(rival)
	return origin&state.WasCovered == 0 && (origin&state.ByDispatch != 0 || row.Owner == cmp.Or(r.For, r.By.Name))
}

// replaces reports whether the session of a book has made another booking for its request afterwards.
// If that has another CLIENT, only the primary can tell.
func (rs *Rules) replaces(r state.Reader, rival string, req *Request) bool {
	if row, _ := r.Row(rival); row.By != req.By.Name {
		return false
	} else if rs.recalls(req) {
		for p := range rs.history(r, rival) {
			if p != nil && p.id == rival && p.req != nil {
				return req.precedes(p.req)
			}
		}
	}
	return state.CountedBefore(req.orderID, rival)
}

// putReplaced concludes a covered book that its own session has replaced. Like a booking that yields, it keeps the time that has passed.
func putReplaced(w *bayou.Write, req *Request, res *state.Result, row *state.Row) {
	res.Cause, res.Need = state.CauseSuperseded, 0
	if row.Status, row.Slots = state.StatusCancelled, before(row.Slots, req.moment); len(row.Slots) == 0 {
		res.Outcome = state.Rejected
		return
	}
	putRow(res, w, row).Note = req.Note
	res.SetKeepsSlots()
}

// missedYield reports whether a request's need is what another booking has yielded to that of an edit, which was accepted before that.
// The author can't have meant to withdraw, move or change such a need.
func (rs *Rules) missedYield(r state.Reader, req *Request, q *state.RequestRow) bool {
	if q.Cause != state.CauseDiverted {
		return false
	} else if yielded, _ := r.Row(q.Booking); yielded.Version != req.Booking {
		return false
	}
	book, _ := r.Lookup(req.Booking)
	if book.Commit == 0 || !rs.recalls(req) {
		return book.Commit == 0
	}
	for p := range rs.history(r, req.Booking) {
		if p != nil && p.id == req.Booking {
			return req.Accepted <= p.res.At
		}
	}
	return false
}

// yieldRequest returns the row of a booking whose request a covered book takes. Its crew has worked it until now.
func yieldRequest(r state.Reader, w *bayou.Write, req *Request, rival string) state.Row {
	row, _ := r.Row(rival)
	row.Status, row.Version, row.Slots = state.StatusDiverted, w.ID, before(row.Slots, max(req.moment, r.Season().Before))
	return row
}

// noteOrigin records what outranks will need to know of a booking that a write has made or amended.
func noteOrigin(req *Request, res *state.Result) {
	if res.Outcome != state.Booked || !req.storesRequests() {
		return
	}
	covered := req.Shown.Cover.Hold != "" && state.SameSlots(req.Shown.Slots, res.Slots())
	dispatched := req.Number != "" && req.By.Rights >= state.Dispatcher
	if origin := flagIf(covered, byte(state.WasCovered)) | flagIf(dispatched, byte(state.ByDispatch)); origin != 0 {
		res.SetOrigin(state.Origin(origin))
	}
}

// couldNumber reports whether a book could give its booking a number, in some state.
func (r *Request) couldNumber(number string) bool {
	return number == r.Number || number != "" && strings.Contains(r.Number, ":")
}
