package booking

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/changes"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// ToldMax is the most marks in one told. Each makes a notice longer, so a result has room for far fewer than of a seen.
const ToldMax = 32

// A toldOp records that a dispatcher has told the owners what some marks showed.
type toldOp struct{ seenOp }

func (toldOp) check(r *Request) *FieldError {
	if len(r.Marks) > ToldMax {
		return tooMany("marks", len(r.Marks), ToldMax)
	} else if i := slices.IndexFunc(r.Marks, func(m changes.AckToken) bool { return m.IsOld() }); i >= 0 {
		return NotAMark(i)
	}
	return seenOp{}.check(r)
}

// decide gives each owner one more answer, which replaces none. So the change stays on the crew's own list. And if the booking
// later comes to differ from what was told, that is a change, even if the booking is then as the crew had first been shown.
func (toldOp) decide(rs *Rules, r state.Reader, w *bayou.Write, req *Request, res *schema.Result) (work int) {
	if len(req.Outdated) > 0 { // as a replica of release 0.4.0 has marked them. What was said by radio was said, whatever has been edited since
		req.Outdated, rs.merge.mended = nil, true
	}
	res.Outcome = schema.Applied
	recordMarks(r, w, req, res, false, func(m *changes.AckToken) string { return r.Addressee(m.Booking, m.Owner) })
	return workPerMark * len(req.Marks)
}

func addTelling(res *schema.Result, m *changes.AckToken) {
	t := schema.Telling{Owner: m.Owner, Slots: m.Slots, Through: m.Replaces.Through, Named: m.Replaces.Named, Outages: m.Outages}
	e := res.Add(schema.PutTelling)
	e.Of, e.Note = m.Booking, t.Row()
}
