package booking

import (
	"encoding/binary"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// One request gets one booking. This file has that rule, and says when a result records what a request still needs.

// isFilled reports whether another booking fills the request of a row.
func isFilled(r state.Reader, row *state.Row) bool {
	_, fills := r.Rival(row)
	return fills
}

// rival is Reader.Rival for the booking that the write with some id would leave.
func (r *Request) rival(view state.Reader, id string) (booking string, fills bool) {
	row := state.Row{ID: id, Request: r.Number}
	if r.Op != Book {
		if row, _ = view.Row(r.Booking); r.Op == Cancel || row.Status != state.StatusLost && r.Sets&IncidentPart == 0 {
			return "", false
		}
	}
	setIf(&row.Incident, r.Incident, r.Op == Book || r.Sets&IncidentPart != 0)
	return view.Rival(&row)
}

// leavesWant reports whether a book that is rejected for a cause still needs a unit.
func leavesWant(c state.Cause) bool {
	return c.AboutSlots() || c == state.CauseAmbiguous || c == state.CauseFilled
}

// want adds to a result the requests that its write has left unfilled or withdrawn.
func want(r state.Reader, w *bayou.Write, req *Request, res *state.Result) {
	failed := res.Outcome == state.Rejected && leavesWant(res.Cause) && len(req.Needs) > 0
	switch {
	case failed && (req.Op == Book || req.mayRevive(r)):
		addWant(res, req, res.Cause)
	case res.Outcome == state.Booked && len(req.Divert) > 0:
		for i := range len(res.Effects) {
			if e := &res.Effects[i]; e.Kind == state.PutBooking && e.Status == state.StatusDiverted {
				wantDiverted(r, res, e.Row(w.ID, res.By))
			}
		}
	case res.Outcome == state.Applied && (req.Op == Cancel || req.Op == Release) && req.withdraws(r):
		if row, _ := r.Row(req.Booking); len(res.Effects) == 1 && !res.Effects[0].Changed {
			restateNotice(r, res, &row, "") // the withdrawal brings the row back too
		}
		res.Add(state.PutWant)
	}
}

func addWant(res *state.Result, req *Request, cause state.Cause) {
	w := &res.Add(state.PutWant).Want
	w.Cause, w.Urgent = cause, req.Pressing || req.Urgent
	SetNeeds(w, req.Needs)
}

// wantedAlternative returns the one whose books a rejected plan leaves unfilled, or -1. A crew that would have given
// something up for them still has that, and must not be sent a second unit.
func (r *Request) wantedAlternative(res *state.Result) int {
	if res.Outcome != state.Rejected || !leavesWant(res.Cause) || int(r.failed) >= len(r.Steps) {
		return -1
	}
	n, shown := r.ShownAlternative(func(s *Step) *Shown { return &s.Shown })
	setIf(&n, r.Steps[r.failed].Alternative, !shown)
	steps, _ := r.alternative(n)
	setIf(&n, -1, slices.ContainsFunc(steps, func(s Step) bool { return s.Op == Cancel || s.Op == Release }))
	return n
}

// mayRevive reports whether an amend is tried although its book was lost.
func (r *Request) mayRevive(view state.Reader) bool {
	row, _ := view.Row(r.Booking)
	return r.revives(&row)
}

func (r *Request) revives(row *state.Row) bool {
	return row.Status == state.StatusLost && r.Keep && len(r.Needs) > 0 && (r.By.Name == row.Owner || r.By.Name == row.By)
}

// withdraws reports whether a cancel or a release says that a request is no longer needed. If somebody else
// takes an active booking away, its owner may need it all the same.
func (r *Request) withdraws(view state.Reader) bool {
	row, _ := view.Row(r.Booking)
	if row.Status == state.StatusActive || row.Status == state.StatusCancelled {
		return row.Request != "" && row.Owner == r.By.Name
	}
	return row.Status != 0 && mayEdit(&row, r)
}

// wantDiverted adds the time that a booking no longer has in its new row.
func wantDiverted(r state.Reader, res *state.Result, now state.Row) {
	was, _ := r.Row(now.ID)
	lost := since(was.Slots, state.EndOf(now.Slots))
	for i := range lost {
		lost[i].Choice = 0
	}
	if len(lost) > 0 {
		e := &res.Add(state.PutWant).Want
		e.Booking, e.Cause, e.Asked = now.ID, state.CauseDiverted, lost
	}
}

// SetNeeds gives a want the first choices of some valid needs. Their fallbacks have all failed already,
// and would cost every camp's link more than the rest; see journal/unfilled-requests.md.
func SetNeeds(w *state.Want, needs []Need) {
	var searches []byte
	for _, n := range needs {
		if n.Resource == "" {
			search := n.Else[0]
			search.Kind = "" // Asked has it
			searches = binary.AppendVarint(appendFallback(searches, &search), int64(search.Until))
		}
	}
	w.Asked, w.Searches = (&Request{Needs: needs}).asked(), string(searches)
}

// NeedsOf returns those first choices.
func NeedsOf(w *state.Want) []Need {
	needs, in := make([]Need, len(w.Asked)), reader{RowReader: state.ReadRow(w.Searches)}
	for i, s := range w.Asked {
		if needs[i] = (Need{Resource: s.Resource, Window: s.Window}); s.Choice != 0 {
			var search Fallback
			in.fallback(&search)
			search.Kind, search.Until = s.Resource, in.Int32()
			needs[i].Resource, needs[i].Else = "", []Fallback{search}
		}
	}
	return needs
}
