package booking

import (
	"cmp"
	"fmt"

	"emberline/internal/release"
	"emberline/internal/state"
)

// Explain words the reason for the result of the write with this id, or returns "" if the
// write got just what it asked for. Results don't record who was in the way, so it names
// whoever is now. If the body is not at this replica, req is nil and the wording is vaguer.
func Explain(r state.Reader, id string, req *Request, res *state.Result) string {
	switch res.Outcome {
	case state.Duplicate:
		return "an earlier copy of this request is in the log"
	case state.Conflict:
		return "a different write came first under this id"
	}
	switch res.Cause {
	case state.CauseNone:
		if release.Next && res.Attributes != "" {
			return "probed"
		}
		return ""
	case state.CauseUnknownBooking:
		return "the write to amend was rejected, or is not a booking"
	case state.CauseCancelled:
		if req == nil {
			return "the booking had already been cancelled"
		} else if req.Op == Book {
			return "it was cancelled before it arrived"
		}
		return "the booking to amend is cancelled"
	case state.CauseHeld, state.CauseOutOfService, state.CauseUnknownResource, state.CauseOwnNeed, state.CauseNoneNearby, state.CauseTooCostly:
		return explainNeed(r, id, req, res)
	case state.CauseNotArrived:
		return "the booking to amend is unknown, or had not arrived yet; if it has by now, amend it again"
	case state.CauseSuperseded:
		return "you changed the same thing later at another replica, and that change stands"
	case state.CauseChanged:
		return "the booking has changed since the version that this write names; look at it again"
	case state.CauseFleetFull:
		return fmt.Sprintf("the fleet already has %d resources", state.FleetMax)
	case state.CauseAboveLevel:
		return "it uses something from a later release, which an administrator had not switched on with `emberline upgrade`"
	case state.CauseMalformed:
		return "the write is malformed"
	case state.CauseNoRights:
		return "its token lacks the rights for " + operation(req)
	case state.CauseNotOwner:
		return "the booking is somebody else's; ask whoever made it, or a dispatcher"
	case state.CauseIfOwn:
		return "the booking had not arrived, so this holds only if it was made under the same name"
	case state.CauseCancelsAhead:
		return "the booking had not arrived, and too many others had cancelled it already; cancel it again once it has"
	case state.CauseTokenRevoked:
		return "the token that it was made with has been revoked; make it anew with another token"
	case state.CauseReplicaRevoked:
		return "the replica that accepted it has been revoked; make it anew at another replica"
	}
	return "the cause is " + res.Cause.String() + ", which this release doesn't know"
}

func operation(req *Request) string {
	if req == nil {
		return "this operation"
	}
	return req.Op.String()
}

func explainNeed(r state.Reader, id string, req *Request, res *state.Result) string {
	need, needs := &Need{}, max(len(res.Slots()), int(res.Need)+1)
	if req != nil && int(res.Need) < len(req.Needs) {
		need, needs, id = &req.Needs[res.Need], len(req.Needs), cmp.Or(req.Booking, id)
	}
	wanted := cmp.Or(need.Resource, "the wanted resource")
	var reason string
	switch res.Cause {
	case state.CauseHeld:
		reason = wanted + " was held by another booking"
		for _, h := range r.Holds(need.Resource, need.Window, NeedsMax+1) {
			if h.Booking != id {
				reason = wanted + " is held by " + h.Booking
				break
			}
		}
	case state.CauseOutOfService:
		reason = wanted + " is out of service"
	case state.CauseUnknownResource:
		reason = wanted + " is not in the fleet"
	case state.CauseOwnNeed:
		reason = wanted + " is taken by an earlier need of this booking"
	case state.CauseTooCostly:
		reason = "a search ran out of work before it had tried every resource (use a smaller radius or a simpler condition)"
	default:
		reason = "the first search found nothing free"
	}
	if res.Outcome == state.Rejected && len(need.Else) > 0 {
		reason += ", and no fallback worked"
	}
	if needs > 1 {
		reason = fmt.Sprintf("need %d: %s", res.Need+1, reason)
	}
	return reason
}
