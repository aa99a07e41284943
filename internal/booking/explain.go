//go:build ignore

package booking

import "fmt"

// Explain words the reason for a verdict on the write with this id, or returns "" if the
// write got just what it asked for. Verdicts don't record who was in the way, so it names
// whoever is now. A trimmed request no longer says what it first wanted.
func (s *State) Explain(id string, r *Request, v *Verdict) string { return explain(s, id, r, v) }

// holders can name the first booking other than self that holds part of a need, or "".
type holders interface {
	holderOf(need *Need, self string) string
}

func explain(h holders, id string, r *Request, v *Verdict) string {
	switch v.Outcome {
	case Duplicate:
		return "an earlier copy of this request is in the log"
	case Conflict:
		return "a different write came first under this id"
	}
	switch v.Cause {
	case CauseNone:
		return ""
	case CauseUnknownBooking:
		return "the booking to amend is unknown or was rejected"
	case CauseCancelled:
		if r.Op == Book {
			return "it was cancelled before it arrived"
		}
		return "the booking to amend is cancelled"
	case CauseTooCostly:
		return "its searches took too much work; use smaller radii or simpler conditions"
	case CauseFleetFull:
		return fmt.Sprintf("the fleet already has %d resources", FleetMax)
	case CauseMalformed:
		return "the write is malformed"
	case CauseNoRights:
		return "its token lacks the rights for " + r.Op.String()
	case CauseNotOwner:
		return "the booking is somebody else's; ask whoever made it, or a dispatcher"
	case CauseIfOwn:
		return "the booking had not arrived, so this holds only if it was made under the same name"
	case CauseCancelsAhead:
		return "the booking had not arrived, and too many others had cancelled it already; cancel it again once it has"
	case CauseTokenRevoked:
		return "the token that it was made with has been revoked; make it anew with another token"
	case CauseReplicaRevoked:
		return "the replica that accepted it has been revoked; make it anew at another replica"
	}
	return explainNeed(h, id, r, v)
}

func explainNeed(h holders, id string, r *Request, v *Verdict) string {
	wanted := "the wanted resource"
	need := &Need{}
	// A booked need without fallbacks has been trimmed to its slot.
	if int(v.Need) < len(r.Needs) && (v.Outcome != Booked || len(r.Needs[v.Need].Else) > 0) {
		need = &r.Needs[v.Need]
		wanted = need.Resource
	}
	var reason string
	switch v.Cause {
	case CauseHeld:
		if r.Op == Amend {
			id = r.Booking
		}
		reason = wanted + " was held by another booking"
		if holder := h.holderOf(need, id); holder != "" {
			reason = wanted + " is held by " + holder
		}
	case CauseOutOfService:
		reason = wanted + " is out of service"
	case CauseUnknownResource:
		reason = wanted + " is not in the fleet"
	case CauseOwnNeed:
		reason = wanted + " is taken by an earlier need of this booking"
	default:
		reason = "the first search found nothing free"
	}
	if v.Outcome == Rejected && len(need.Else) > 0 {
		reason += ", and no fallback worked"
	}
	if len(r.Needs) > 1 {
		reason = fmt.Sprintf("need %d: %s", v.Need+1, reason)
	}
	return reason
}

func (s *State) holderOf(need *Need, self string) string {
	if n, ok := s.fleet.numbers[need.Resource]; ok {
		if holder := s.fleet.calendars[n].holder(need.Window, s.ids.find(self)); holder != noKey {
			return s.ids.id(holder)
		}
	}
	return ""
}
