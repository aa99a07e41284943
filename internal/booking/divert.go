package booking

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// A book may name bookings and holds to divert. The merge then takes no notice of them, and only
// those that are in the way of the slots that it grants are displaced.

// displace adds the rows of the named bookings that are in the way of some slots, and returns them. Each keeps the time that is over.
func displace(r state.Reader, w *bayou.Write, req *Request, res *state.Result, slots []state.Slot, moment state.Minute) (displaced []state.Row) {
	for _, id := range req.Divert {
		row, _ := r.Row(id)
		cut, inTheWay := moment, false
		for _, held := range row.Slots {
			for _, s := range slots {
				if s.Resource == held.Resource && s.Overlaps(held.Window) {
					cut, inTheWay = min(cut, max(s.Start, held.Start)), true
				}
			}
		}
		if inTheWay {
			row.Status, row.Version, row.Slots = state.StatusDiverted, w.ID, before(row.Slots, cut)
			putRow(res, w, &row)
			displaced = append(displaced, row)
		}
	}
	return displaced
}

// finishDivert adds to the result of a book what it does to the holds that it names, and tells the owners of what it has displaced.
func finishDivert(r state.Reader, w *bayou.Write, req *Request, res *state.Result, displaced []state.Row) {
	slots := res.Slots()
	for _, id := range req.Divert {
		h, isBooking := r.Hold(id), slices.ContainsFunc(displaced, func(row state.Row) bool { return row.ID == id })
		if h != nil && !isBooking && slices.ContainsFunc(slots, func(s state.Slot) bool { return slices.Contains(r.HoldsOn(s.Resource, s.Window), h) }) {
			res.Add(state.YieldHold).Of = id
		}
	}
	for i := range displaced {
		n := r.Notice(displaced[i].ID, displaced[i].Owner)
		n.Cause, n.By = state.CauseEdited, res.By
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
