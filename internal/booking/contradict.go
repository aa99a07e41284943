package booking

import (
	"cmp"
	"slices"

	"emberline/internal/state"
)

// Contradicts reports whether a result can't be that of a body, whatever the state was. It lets
// a replica that has only the result of an id tell most different writes from a retry. If it
// returns false, the two may still belong to different writes.
func Contradicts(body, result string) bool {
	var req Request
	var res state.Result
	if req.Decode(body) != nil || res.Decode(result) != nil {
		return false
	}
	books := req.Op == Book || req.Op == Amend
	switch {
	case req.By.Name != res.By:
		return true
	case res.Outcome != state.Booked && res.Outcome != state.Applied:
		return false
	case books != (res.Outcome == state.Booked):
		return true
	case len(res.Effects) == 0:
		return req.Op != Cancel && req.Op != Upgrade
	}
	return !slices.ContainsFunc(res.Effects, func(e state.Effect) bool { return couldGive(&req, &e) })
}

func couldGive(req *Request, e *state.Effect) bool {
	switch req.Op {
	case Book:
		return e.Kind == state.MakeBooking && e.Crew == req.Crew && e.Incident == req.Incident && e.Note == req.Note &&
			slices.EqualFunc(req.Needs, e.Slots, couldFill)
	case Amend:
		return e.Kind == state.SetSlots && e.Booking == req.Booking && slices.EqualFunc(req.Needs, e.Slots, couldFill)
	case Cancel:
		return e.Kind == state.CancelBooking && e.Booking == req.Booking
	case Put:
		return e.Kind == state.PutResource && slices.Equal(state.AppendResource(nil, &e.Resource), state.AppendResource(nil, &req.Resource))
	case Revoke:
		return e.Kind == state.AddRevocation && e.Revocation == req.Revocation && e.Note == req.Note
	}
	return true
}

func couldFill(n Need, slot state.Slot) bool {
	if slot.Choice > len(n.Else) {
		return false
	}
	var f Fallback
	if slot.Choice > 0 {
		f = n.Else[slot.Choice-1]
	}
	w, _ := n.Shifted(f.Shift)
	return slot.Window == w && (f.searches() || slot.Resource == cmp.Or(f.Resource, n.Resource))
}
