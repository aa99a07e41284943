package booking

import (
	"cmp"
	"slices"

	"emberline/internal/fold"
	"emberline/internal/schema"
)

// Contradicts reports whether a result can't be that of a body, whatever the state was. It lets
// a replica that has only the result of an id tell most different writes from a retry. If it
// returns false, the two may still belong to different writes.
func Contradicts(body, result string) bool {
	var req Request
	var res schema.Result
	if req.Decode(body) != nil || res.Decode(result) != nil {
		return false
	}
	return req.contradicts(&res)
}

func (r *Request) contradicts(res *schema.Result) bool {
	switch {
	case r.By.Name != res.By:
		return true
	case r.Op == Plan || res.HasSteps():
		return r.contradictsSteps(res)
	case res.Outcome == schema.Rejected && !res.Old:
		return slices.ContainsFunc(res.Effects, r.couldNotLeave)
	case res.Outcome != schema.Booked && res.Outcome != schema.Applied:
		return false
	case r.Op.books() != (res.Outcome == schema.Booked):
		return true
	case r.Describes != slices.ContainsFunc(res.Effects, func(e schema.Effect) bool { return e.Kind == schema.PutAttributes }):
		return true
	case res.Cause == schema.CauseSuperseded: // a later write has cut its slots short
		return !r.Op.IsStep() || res.Booking() != r.Booking
	case !slices.ContainsFunc(res.Effects, isMain):
		edit := r.Op == Cancel || r.Op == Release
		return edit && cmp.Or(res.Booking(), r.Booking) != r.Booking || !edit && r.Op != Upgrade && len(r.Marks) == 0 && r.Op != Archive
	}
	return !slices.ContainsFunc(res.Effects, func(e schema.Effect) bool { return operations[r.Op].couldGive(r, &e) })
}

// couldNotLeave reports whether an effect of a rejection is that of another request. A rejected book leaves a row with its
// labels, and a write that found no slots leaves its first choices.
func (r *Request) couldNotLeave(e schema.Effect) bool {
	switch {
	case editsRow(&e) && e.Booking == "":
		return r.Op != Book || e.Crew != r.Crew || e.Incident != r.Incident || !r.couldNumber(e.Request)
	case e.Kind == schema.PutShortage && len(e.Shortage.Asked) > 0:
		same := func(a, b schema.Slot) bool { return a.Window == b.Window && fold.Same(a.Resource, b.Resource) }
		return !slices.EqualFunc(e.Shortage.Asked, r.asked(), same)
	}
	return false
}

// isMain reports whether an effect is what its write was for. A write that finds nothing to do has none.
func isMain(e schema.Effect) bool {
	return !e.Kind.OnNotices() && (e.Kind != schema.PutBooking || e.Changed && e.Version == "")
}
