package booking

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A book may name bookings and holds to divert. The merge then takes no notice of them, and only
// those that are in the way of the slots that it grants are displaced.

// displace returns the rows of the named bookings that are in the way of some slots, as the book leaves them but for their versions.
func (rs *Rules) displace(r state.Reader, req *Request, slots []schema.Slot) (displaced []schema.Row) {
	for _, id := range req.Divert {
		row, _ := r.Row(id)
		taken := without(row.Slots, without(row.Slots, slots))
		if len(taken) == 0 {
			continue
		}
		if req.keepsPast {
			row.Slots = without(before(row.Slots, rs.divertsFrom(r, req, &row, slots)), slots)
		} else {
			first := slices.MinFunc(taken, func(a, b schema.Slot) int { return cmp.Compare(a.Start, b.Start) })
			row.Slots = before(row.Slots, min(rs.merge.moment, first.Start))
		}
		if row.Status != schema.StatusCancelled {
			row.Status = schema.StatusDiverted
		}
		displaced = append(displaced, row)
	}
	return displaced
}

// divertsFrom returns the minute at which a book that is granted some slots ends a booking.
func (rs *Rules) divertsFrom(r state.Reader, req *Request, row *schema.Row, granted []schema.Slot) schema.Minute {
	made := max(req.countsFrom(), min(req.acceptedMinute(), req.moment)) // nobody hears of it while it waits at its client
	if !schema.SameSlots(granted, req.Shown.Slots) && req.final || rs.isLate(r, req, row, since(row.Slots, made)) {
		made = req.moment
	}
	return max(made, r.Season().Before)
}

// finishDivert adds to the result of a book what it does to the holds that it names, and tells the owners of what it has displaced.
func finishDivert(r state.Reader, w *bayou.Write, req *Request, res *schema.Result, displaced []schema.Row) {
	slots := res.Slots()
	for _, id := range req.Divert {
		h, isBooking := r.Hold(id), slices.ContainsFunc(displaced, func(row schema.Row) bool { return row.ID == id })
		if h != nil && !isBooking && slices.ContainsFunc(slots, func(s schema.Slot) bool { return slices.Contains(r.HoldsOn(s.Resource, s.Window), h) }) {
			res.Add(schema.YieldHold).Of = id
		}
	}
	for i := range displaced {
		n := r.Notice(displaced[i].ID, displaced[i].Owner)
		if had, _ := r.Row(displaced[i].ID); len(res.Encode()) < schema.ResultMax/2 { // the old slots must not make the divert too large
			nameLoss(r, w, req, &n, &had, &displaced[i])
		}
		n.Cause, n.By = schema.CauseEdited, res.By
		addNotice(res, w, n, &displaced[i], false)
	}
}

func checkDivert(names []string) *FieldError {
	if len(names) > DivertMax {
		return tooMany("divert", len(names), DivertMax)
	}
	for i, name := range names {
		e := checkID("", name)
		if e == nil && slices.Contains(names[:i], name) {
			e = &FieldError{"", "is in the list twice", "name each booking or hold once"}
		}
		if e != nil {
			return e.under("divert[%d]", i)
		}
	}
	return nil
}
