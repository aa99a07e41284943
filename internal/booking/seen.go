package booking

import (
	"encoding/binary"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/changes"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/idfilter"
)

// MarksMax is the most marks in one seen. BodyMax usually allows about a third as many.
const MarksMax = 500

// workPerMark is the cost of looking at a booking and its notice.
const workPerMark = 20

// A seenOp acknowledges what its marks showed.
type seenOp struct{}

func (seenOp) append(b []byte, r *Request) []byte {
	b = binary.AppendUvarint(b, uint64(len(r.Marks)))
	for i := range r.Marks {
		b = r.Marks[i].Append(b)
	}
	return b
}

func (seenOp) read(in reader, r *Request) bool {
	r.Marks = make([]changes.AckToken, in.Count(MarksMax))
	for i := range r.Marks {
		r.Marks[i].Read(&in.RowReader)
	}
	return in.Done()
}

func (seenOp) check(r *Request) *FieldError {
	if len(r.Marks) == 0 {
		return &FieldError{"marks", "is empty", "give at least one mark from /v1/changes"}
	}
	if len(r.Marks) > MarksMax {
		return tooMany("marks", len(r.Marks), MarksMax)
	}
	for i := range r.Marks {
		e := checkID("", r.Marks[i].Booking)
		for _, slot := range r.Marks[i].Slots {
			e = first(e, checkName("", slot.Resource, NameMax))
		}
		if e != nil {
			return NotAMark(i)
		}
	}
	return nil
}

// NotAMark is the error for the ith of a seen's marks.
func NotAMark(i int) *FieldError {
	return (&FieldError{"", "is not a mark", "send it exactly as /v1/changes gave it"}).under("marks[%d]", i)
}

func (seenOp) couldGive(*Request, *schema.Effect) bool {
	return false // all its effects are incidental
}

func (seenOp) decide(_ *Rules, _ state.Reader, _ *bayou.Write, req *Request, res *schema.Result) (work int) {
	res.Outcome = schema.Applied
	return workPerMark * len(req.Marks)
}

// acknowledge records the answers of a seen. One that has lost its id or is revoked ends no change, but its
// owner may go by its marks all the same. Only the primary can tell that from a second copy, which adds nothing.
func acknowledge(r state.Reader, w *bayou.Write, req *Request, res *schema.Result) {
	if req.Op != Seen || res.Outcome == schema.Duplicate && !r.IsTentative() || res.Outcome == schema.Rejected && r.Bars(&req.By) == schema.CauseNone {
		return
	}
	counts := res.Outcome == schema.Applied
	if counts {
		res.Given = req.By.Credentials()
	}
	recordMarks(r, w, req, res, counts, func(*changes.AckToken) string { return res.By })
}

// recordMarks makes each mark an answer to its owner, if that has the name which is given for it. If the marks count, they replace what they name.
func recordMarks(r state.Reader, w *bayou.Write, req *Request, res *schema.Result, counts bool, nameFor func(*changes.AckToken) string) {
	notices, tellings := schema.Result{By: res.By}, schema.Result{}
	var rows []schema.Row
	var names []string
	for i, m := range req.Marks {
		name, again := nameFor(&m), func(o changes.AckToken) bool { return o.Booking == m.Booking && o.Owner == m.Owner }
		if m.Owner != schema.NameHash(name) || slices.ContainsFunc(req.Marks[i+1:], again) { // the last mark of a booking counts
			continue
		}
		row, _ := r.Row(m.Booking)
		n := r.Notice(m.Booking, name)
		hadLabels := slices.ContainsFunc(n.Answers, changes.IsOfLabels)
		early := (len(n.Answers) == 0 || n.Kind == schema.Early) && isYetToCome(r, m.Booking, name)
		if m.Forgotten && len(m.Slots) == 0 && row.Owner == name && r.Season().Archives(row.Slots) {
			m.Slots = row.Slots
		}
		if !slices.Contains(req.Outdated, i) {
			word := changes.Word{Answer: schema.Answer{Position: positionOf(w.Name), Slots: m.Slots}}
			// A voter may have answers about a forgotten booking that the mark does not replace.
			if word.Doubtful = row.ID == "" && r.Forgot(m.Booking) != idfilter.No; counts {
				word.Replaces, word.ReplacesBook = m.Replaces, m.IsOld()
			}
			if m.Labelled != 0 && row.Owner == name && len(row.Slots) > 0 && m.Labelled != row.LabelSum() {
				word.Says = schema.SaysRelabelled
			}
			changes.Record(&n, word, word.Position, r)
			n.GivesUp = n.GivesUp || counts && len(m.Slots) == 0
		}
		if !n.Kind.IsChange() {
			n.Cause, n.By = schema.CauseUndone, ""
		} else if hadLabels && !slices.ContainsFunc(n.Answers, changes.IsOfLabels) && n.Cause == schema.CauseEdited {
			n.Cause, n.By = schema.CauseConcurrent, "" // the edit is acknowledged, so something else is left
		}
		e := addNotice(&notices, w, n, &row, early)
		if rows, names = append(rows, row), append(names, name); counts {
			e.Outages = m.Outages
		} else if req.Op == Told {
			addTelling(&tellings, &m)
		}
		if e.Notice.Kind == schema.Unchanged { // the state has them, and a seen has no room
			e.Notice.Crew, e.Notice.Incident = "", ""
		}
	}

	// A row lets a replica show the notice ahead of the log, or after an archive. Those go that there is no room for.
	room := schema.ResultMax - len(notices.Encode()) - resultSlack
	if req.Op == Told {
		room -= len(tellings.Encode())
	}
	for i := range rows {
		alone := schema.Result{By: res.By}
		restateRow(r, w, &alone, &rows[i], names[i])
		if size := len(alone.Encode()) - len(res.By); rows[i].ID != "" && !rows[i].IsDisplaced() && size <= room {
			restateRow(r, w, res, &rows[i], names[i])
			room -= size
		}
		*res.Add(schema.PutNotice) = notices.Effects[i]
	}
	res.Effects = append(res.Effects, tellings.Effects...)
}

// resultSlack is more than a result has besides its author's name and its effects.
const resultSlack = 128

func restateRow(r state.Reader, w *bayou.Write, res *schema.Result, row *schema.Row, told string) {
	res.Add(schema.PutBooking).SetRow(row, w.ID, res.By)
	restateNotice(r, res, row, told)
}
