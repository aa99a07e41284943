package booking

import (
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
	switch {
	case req.By.Name != res.By:
		return true
	case res.Outcome != state.Booked && res.Outcome != state.Applied:
		return false
	case req.Op.books() != (res.Outcome == state.Booked):
		return true
	case len(res.Effects) == 0 || res.Effects[0].Kind.OnNotices() || res.Effects[0].Kind == state.AddFence:
		return req.Op != Cancel && req.Op != Upgrade && req.Op != Seen
	case req.Op == Seen:
		return true
	}
	return !slices.ContainsFunc(res.Effects, func(e state.Effect) bool { return couldGive(&req, &e) })
}

func couldGive(req *Request, e *state.Effect) bool {
	switch req.Op {
	case Book:
		return e.Kind == state.MakeBooking && e.Crew == req.Crew && e.Incident == req.Incident && e.Note == req.Note &&
			req.CouldFill(e.Slots)
	case Amend:
		return e.Kind == state.SetSlots && e.Booking == req.Booking && req.CouldFill(e.Slots)
	case Cancel:
		return e.Kind == state.CancelBooking && e.Booking == req.Booking || e.Kind == state.CloseWindow && e.Of == req.Booking
	case Put:
		return e.Kind == state.PutResource && slices.Equal(state.AppendResource(nil, &e.Resource), state.AppendResource(nil, &req.Resource))
	case Move:
		return e.Kind == state.PutResource && e.Resource.ID == req.Resource.ID && e.Resource.At == req.Resource.At
	case OutOfService:
		return e.Kind == state.OpenWindow && e.Slots[0] == state.Slot{Resource: req.Resource.ID, Window: req.Window} && e.Note == req.WriteNote
	case PutHold:
		return e.Kind == state.PutHold && slices.Equal(state.AppendHoldTerms(nil, e.Hold), state.AppendHoldTerms(nil, req.Hold))
	case Revoke:
		return e.Kind == state.AddRevocation && e.Revocation == req.Revocation && e.Note == req.Note
	}
	return true
}
