package booking

import (
	"encoding/binary"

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
		e := &res.Add(state.PutWant).Want
		e.Cause, e.Urgent = res.Cause, req.Pressing || req.Urgent
		SetNeeds(e, req.Needs)
	case res.Outcome == state.Booked && len(req.Divert) > 0:
		for i := range len(res.Effects) {
			if e := &res.Effects[i]; e.Kind == state.PutBooking && e.Status == state.StatusDiverted {
				wantDiverted(r, res, e.Row(w.ID, res.By))
			}
		}
	case res.Outcome == state.Applied && (req.Op == Cancel || req.Op == Release) && req.withdraws(r):
		res.Add(state.PutWant)
	}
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
	e := &res.Add(state.PutWant).Want
	e.Booking, e.Cause = now.ID, state.CauseDiverted
	for _, s := range was.Slots {
		if s.Start, s.Choice = max(s.Start, state.EndOf(now.Slots)), 0; s.Start < s.End {
			e.Asked = append(e.Asked, s)
		}
	}
}

// wantedFallbacksMax bounds the bytes of fallbacks that a want repeats. Every camp has to fetch those, and
// they have all failed already. journal/unfilled-requests.md has the figures.
const wantedFallbacksMax = 16

// SetNeeds gives a want some valid needs. If they have many fallbacks, each keeps only its first choice.
func SetNeeds(w *state.Want, needs []Need) {
	b := appendElse(make([]byte, 0, 128), needs, FallbacksMax)
	if len(b) > wantedFallbacksMax {
		b = appendElse(b[:0], needs, 0)
	}
	w.Asked, w.Else = (&Request{Needs: needs}).asked(), string(b)
}

// appendElse appends the search of each need that names no resource, and up to so many further fallbacks.
func appendElse(b []byte, needs []Need, further int) []byte {
	used := 0
	for _, n := range needs {
		kept := n.Else[:min(len(n.Else), further+int(flagIf(n.Resource == "", 1)))]
		b = binary.AppendUvarint(b, uint64(len(kept)))
		for j, f := range kept {
			if j == 0 && n.Resource == "" {
				f.Kind = "" // the first choice has it
			}
			b = binary.AppendVarint(appendFallback(b, &f), int64(f.Until))
			used = len(b)
		}
	}
	return b[:used]
}

// NeedsOf is the inverse of SetNeeds.
func NeedsOf(w *state.Want) []Need {
	needs, in := make([]Need, len(w.Asked)), reader{RowReader: state.ReadRow(w.Else)}
	for i, s := range w.Asked {
		n := Need{s.Resource, s.Window, make([]Fallback, in.Count(FallbacksMax))}
		for j := range n.Else {
			in.fallback(&n.Else[j])
			n.Else[j].Until = in.Int32()
		}
		if s.Choice != 0 && len(n.Else) > 0 {
			n.Resource, n.Else[0].Kind = "", s.Resource
		}
		needs[i] = n
	}
	return needs
}

var _ = want
