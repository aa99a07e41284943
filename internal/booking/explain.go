package booking

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/register"
)

// Explain words the reason for the result of the write with this id, or returns "" if the
// write got just what it asked for. Results don't record who was in the way, so it names
// whoever is now. If the body is not at this replica, req is nil and the wording is vaguer.
func Explain(r state.Reader, id string, req *Request, res *schema.Result) string {
	switch res.Outcome {
	case schema.Duplicate:
		return "an earlier copy of this request is in the log"
	case schema.Declined:
		return "this express copy has left its request to the ordinary one"
	case schema.Conflict:
		if schema.IsShutOut(res.Outcome, res.Cause) {
			return "the replica that accepted it has been revoked; send it again at another replica"
		} else if res.Cause == schema.CauseForeignID {
			return "the CLIENT of this id is another name's; make it anew under a CLIENT of your own"
		}
		return "a different write came first under this id"
	}
	if req != nil && req.Uncoverable {
		plain := *req
		plain.Uncoverable = false
		why := "it is not covered, since anybody could take its id: use ids like CLIENT" + schema.OwnerSeparator + req.By.Name + ":1"
		return strings.TrimPrefix(Explain(r, id, &plain, res)+"; "+why, "; ")
	}
	if why := breachWords[res.Breach()]; why != "" {
		plain := *res
		plain.Attributes = ""
		return strings.TrimSuffix("it was covered, but "+why+"; "+Explain(r, id, req, &plain), "; ")
	}
	if res.HasSteps() && res.Cause != schema.CauseNone {
		return explainPlan(r, req, res)
	} else if req != nil && res.Cause != schema.CauseNone {
		req = req.spelt(r)
	}
	if req != nil && req.Op == Archive && res.Cause == schema.CauseOnHold {
		name := "a hold"
		if h := holdInTheWay(r, req.Before); h != nil {
			name = "the hold " + h.ID
		}
		return name + " was in force within that time, so its site may have covered bookings waiting; wait until that site is back, and end the hold if it is still in force"
	}
	if req != nil && !req.Op.books() && (res.Cause == schema.CauseUnknownResource || res.Cause == schema.CauseOnHold) {
		return explainResource(r, req, res.Cause)
	}
	if needCauses[res.Cause] {
		return explainNeed(r, id, req, res)
	}
	switch res.Cause {
	case schema.CauseNone:
		if release.Next && res.Attributes != "" {
			return "probed"
		}
		return explainWorked(r, res)
	case schema.CauseUnknownBooking:
		return "the write to edit was rejected, or is not a booking"
	case schema.CauseCancelled:
		if req == nil {
			return "the booking had already been cancelled"
		} else if req.Op != Amend {
			return "it was cancelled before it arrived"
		}
		return "the booking to amend is cancelled"
	case schema.CauseNotArrived:
		return "the booking to amend is unknown, or had not arrived yet; if it has by now, amend it again"
	case schema.CauseSuperseded:
		if req != nil && req.Sighted != 0 {
			return "a later report of where the unit is stands, or you changed the same thing later" // the result does not say which
		}
		if res.Outcome != schema.Rejected {
			return "the booking was changed or ended after this was made, so this counts only for the time before that"
		}
		return "you changed the same thing later, and that change stands"
	case schema.CauseTooMany:
		if req != nil && (req.Op == PutIncident || req.Op == PutLimit) {
			return fmt.Sprintf("there can be only %d incidents and %d duty limits; remove some", register.IncidentsMax, register.LimitsMax)
		} else if req != nil && req.Op == Put {
			return fmt.Sprintf("a resource can have only %d attributes; erase some", AttributesMax)
		}
		return fmt.Sprintf("there can be only %d holds that are not over, %d in all, and %d service windows of one resource; end some", HoldsMax, HoldsKeptMax, ServiceWindowsMax)
	case schema.CauseChanged:
		if req != nil && req.Op == SwitchHold {
			return "the hold had changed since its replica looked at it"
		} else if req != nil && req.Op == PutIncident {
			return "the incident is not registered, or no longer; give its place to register it"
		} else if req != nil && explainStale(r, req) != "" {
			return explainStale(r, req)
		}
		return "the booking has changed since the version that this write names; look at it again"
	case schema.CauseAmbiguous:
		if req == nil || req.twins == nil {
			return "several resources have a name like one that it gives; spell it exactly as the fleet does"
		}
		return fmt.Sprintf("the fleet has the resources %+q, and it could mean any of them; spell it exactly as the fleet does", req.twins)
	case schema.CauseNotChosen:
		return "its alternative of the plan has not taken effect"
	case schema.CauseUnmet:
		return "the condition of each alternative was false"
	case schema.CauseIDTaken:
		return "a different write came first under its id"
	case schema.CauseFilled:
		if req != nil {
			if rival, fills := req.rival(r, id); fills {
				return "its request is already filled by booking " + rival
			}
		}
		return "its request had already been filled by another booking"
	case schema.CauseFleetFull:
		return fmt.Sprintf("the fleet already has %d resources", state.FleetMax)
	case schema.CauseAboveLevel:
		return "it uses something from a later release, which an administrator had not switched on with `emberline upgrade`"
	case schema.CauseArchived:
		return "the time before " + r.Season().Before.Time().Format(time.RFC3339) + " has been archived, and nothing changes there any more"
	case schema.CauseTooLarge:
		if req != nil && req.Op == Amend {
			return "the booking would have too many slots, counting those that were worked; book its further shifts separately"
		}
		return "its result would be too large to store; send it in smaller parts"
	case schema.CauseFaulty:
		return "a fault in this release kept it from being decided, and it has changed nothing; please report that"
	case schema.CauseMalformed:
		return "the write is malformed"
	case schema.CauseNoRights:
		return "its token lacks the rights for " + asked(req)
	case schema.CauseNotOwner:
		return "the booking is somebody else's; ask its owner, or a dispatcher"
	case schema.CauseIfOwn:
		return "the booking had not arrived, so this holds only if it was made under the same name"
	case schema.CauseCancelsAhead:
		return "the booking had not arrived, and too many others had cancelled it already; cancel it again once it has"
	case schema.CauseTokenRevoked:
		return "the token that it was made with has been revoked; make it anew with another token"
	case schema.CauseReplicaRevoked:
		return "the replica that accepted it has been revoked; make it anew at another replica"
	}
	return "the cause is " + res.Cause.String() + ", which this release doesn't know"
}

// explainWorked says what an edit has left as it was because it is over, where the result's slots don't show that.
func explainWorked(r state.Reader, res *schema.Result) string {
	const remedy = "; to correct the record, use rewrite"
	if from := res.LabelsFrom(); from > max(r.Season().Before, 1) {
		return "the hours before " + from.Time().Format(time.RFC3339) + " stay with the former owner, crew and incident" + remedy
	}
	if len(res.Effects) > 0 && res.Outcome == schema.Applied {
		if e := &res.Effects[0]; editsRow(e) && e.Status != schema.StatusActive && len(e.Slots) > 0 {
			return "the booking keeps the hours before " + schema.EndOf(e.Slots).Time().Format(time.RFC3339) + ", which are over" + remedy
		}
	}
	return ""
}

// explainPlan is for a plan that was rejected. It names the first step that failed, if the cause is a step's.
func explainPlan(r state.Reader, req *Request, res *schema.Result) string {
	failure := &schema.Result{Outcome: schema.Rejected, Cause: res.Cause}
	switch res.Cause {
	case schema.CauseUnmet, schema.CauseTooLarge, schema.CauseFaulty, schema.CauseArchived, schema.CauseNoRights, schema.CauseTokenRevoked, schema.CauseReplicaRevoked:
		return Explain(r, "", req, failure)
	case schema.CauseTooCostly:
		return "no alternative could take effect, and one ran out of work (use fewer or smaller searches, or shorter windows in units)"
	}
	steps := res.Steps()
	i := min(int(res.FailedStep()), len(steps)-1)
	var step *Request
	if req != nil && i < len(req.Steps) && len(req.Steps[i].Needs) <= 1 { // the result doesn't say which need it was
		step = &req.Steps[i].Request
	}
	return "no alternative could take effect; step " + steps[i].ID + ": " + Explain(r, steps[i].ID, step, failure)
}

var breachWords = map[schema.Cause]string{
	schema.CauseDiverted:       "a dispatcher diverted the slot",
	schema.CauseReleased:       "the hold had been released",
	schema.CauseSameSite:       "another write of the same site came first",
	schema.CauseEdited:         "somebody edited the booking",
	schema.CauseGap:            "the hold was not yet in force when the slot was taken",
	schema.CauseUnfounded:      "it counted on a waiting write that has not taken effect",
	schema.CauseFilled:         "its request was filled elsewhere first",
	schema.CauseArchived:       "its time had been archived",
	schema.CausePast:           "the clock of its replica was wrong, or the booking had changed hands",
	schema.CauseTokenRevoked:   "its token was revoked",
	schema.CauseReplicaRevoked: "its replica was revoked",
}

func asked(req *Request) string {
	if req == nil {
		return "this operation"
	}
	least, field := req.LeastRights()
	if req.By.Rights != schema.Track && least == schema.Crew && (req.Op == Book || req.Op == Plan) {
		return "a request that is another name's id, before any write has that id; ask a dispatcher"
	}
	return field
}

// explainResource is for a move, a service window or a hold that can't have its resource.
func explainResource(r state.Reader, req *Request, cause schema.Cause) string {
	resource := req.Resource.ID
	if req.Op == PutHold {
		resource, _ = obstacleToHold(r, req.Hold)
	}
	if cause == schema.CauseUnknownResource {
		return cmp.Or(resource, "a resource") + " is not in the fleet"
	}
	return cmp.Or(resource, "a resource") + " is in another site's hold at that time"
}

func explainNeed(r state.Reader, id string, req *Request, res *schema.Result) string {
	need, needs := &Need{}, max(len(res.Slots()), int(res.Need)+1)
	if req != nil && int(res.Need) < len(req.Needs) {
		need, needs, id = &req.Needs[res.Need], len(req.Needs), cmp.Or(req.Booking, id)
	}
	wanted := cmp.Or(need.Resource, "the wanted resource")
	var incident *geo.Point
	if req != nil {
		incident = req.incidentPlace(r)
	}
	var reason string
	switch res.Cause {
	case schema.CauseHeld:
		reason = wanted + " was held by another booking"
		for _, h := range r.Claims(need.Resource, need.Window, NeedsMax+1) {
			if h.Booking != id {
				reason = wanted + " is held by " + h.Booking
				break
			}
		}
		for i := 0; req != nil && i < len(req.IfVersions) && res.Outcome == schema.Rejected; i++ {
			if v := req.IfVersions[i]; v.hasOtherVersion(r) {
				reason += ", and " + v.Booking + " was not diverted, since it has changed"
			}
		}
	case schema.CauseOutOfService:
		reason = wanted + " is out of service"
	case schema.CauseUnknownResource:
		reason = wanted + " is not in the fleet"
	case schema.CauseOwnNeed:
		reason = wanted + " is taken by an earlier need of this booking"
	case schema.CauseOnHold:
		reason = wanted + " was on hold"
		if holds := r.HoldsOn(need.Resource, need.Window); len(holds) > 0 {
			reason = wanted + " is on hold for " + holds[0].Site + ", by " + holds[0].ID
		}
	case schema.CauseOverLimit:
		reason = explainLimit(r, id, need, incident)
	case schema.CauseOwnHold:
		reason = "this site is cut off, so a choice inside its hold came before " + wanted
	case schema.CausePast:
		if res.Outcome == schema.Booked && res.Booking() != "" {
			reason = "the time that is over stays as it was worked; to correct the record, use rewrite"
			break
		} else if req != nil && req.Op == Amend && len(need.Else) == 0 {
			return "that time is over, and stays as it was worked; to correct the record, use rewrite"
		}
		return "the wanted resource could not be had, and no other can be booked for time that is over"
	case schema.CauseTooCostly:
		reason = "a search ran out of work before it had tried every resource (use a smaller radius or a simpler condition)"
	default:
		if reason = "the first search found nothing free"; len(need.Else) > 0 && need.Else[0].Kind != "" && !r.HasKind(need.Else[0].Kind) {
			reason = fmt.Sprintf("the fleet has no unit of the kind %q in service", need.Else[0].Kind)
		} else if incident == nil && LacksPlace([]Need{*need}) {
			reason = "the incident is not registered, so the search has no place to measure from (register it, or give near)"
		}
	}
	if res.Outcome == schema.Rejected && len(need.Else) > 0 {
		reason += ", and no fallback worked"
	}
	if needs > 1 {
		reason = fmt.Sprintf("need %d: %s", res.Need+1, reason)
	}
	return reason
}
