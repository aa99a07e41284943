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
	switch {
	case req.By.Name != res.By:
		return true
	case res.Outcome != state.Booked && res.Outcome != state.Applied:
		return false
	case req.Op.books() != (res.Outcome == state.Booked):
		return true
	case !slices.ContainsFunc(res.Effects, isMain):
		edit := req.Op == Cancel || req.Op == Release
		return edit && cmp.Or(res.Booking(), req.Booking) != req.Booking || !edit && req.Op != Upgrade && req.Op != Seen && req.Op != Archive
	}
	return !slices.ContainsFunc(res.Effects, func(e state.Effect) bool { return operations[req.Op].couldGive(&req, &e) })
}

// isMain reports whether an effect is what its write was for. A write that finds nothing to do has none.
func isMain(e state.Effect) bool {
	return !e.Kind.OnNotices() && (e.Kind != state.PutBooking || e.Changed && e.Version == "")
}
