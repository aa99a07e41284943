package booking

import (
	"slices"

	"emberline/internal/state"
)

// A book may name bookings and holds to divert. The merge then takes no notice of them, and only
// those that are in the way of the slots that it grants are displaced.

// divert adds that to a result whose only effect so far makes the booking.
func divert(r state.Reader, req *Request, res *state.Result) {
	slots := res.Slots()
	inTheWay := func(s state.Slot) bool {
		return slices.ContainsFunc(slots, func(t state.Slot) bool { return t.Resource == s.Resource && t.Overlaps(s.Window) })
	}
	var displaced []string
	for _, id := range req.Divert {
		if b, _ := r.Booking(id); slices.ContainsFunc(b.Slots, inTheWay) {
			res.Add(state.CancelBooking).Booking, displaced = id, append(displaced, id)
		}
	}
	made := &res.Effects[0] // the slots must be free before they are taken
	*made, res.Effects[len(displaced)] = res.Effects[len(displaced)], *made

	for _, id := range req.Divert {
		h := r.Hold(id)
		if h != nil && !slices.Contains(displaced, id) && slices.ContainsFunc(slots, func(s state.Slot) bool { return slices.Contains(r.HoldsOn(s.Resource, s.Window), h) }) {
			res.Add(state.YieldHold).Of = id
		}
	}
	for _, id := range displaced {
		tellOwner(r, res, id, nil, state.Diverted)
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
