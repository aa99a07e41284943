package schema

import (
	"fmt"
	"slices"
)

// An Outcome is what became of a write.
type Outcome uint8

const (
	Booked    Outcome = iota // a book or an amend got all its slots
	Applied                  // any other operation that was carried out
	Rejected                 // nothing changed; the Cause says why
	Duplicate                // a later copy of a request
	Conflict                 // a different request under an id that was taken
	Declined                 // an express copy that has left its request to the ordinary one; it has no id
)

var outcomeNames = [...]string{"booked", "applied", "rejected", "duplicate", "conflict", "declined"}

// String returns the outcome's name in the HTTP API.
func (o Outcome) String() string {
	if int(o) < len(outcomeNames) {
		return outcomeNames[o]
	}
	return fmt.Sprintf("outcome(%d)", uint8(o))
}

// Repeats reports whether the outcome is that of a write whose id was taken.
func (o Outcome) Repeats() bool { return o == Duplicate || o == Conflict }

// A Cause says why a write got less than it asked for. The numbers are stored, and a later
// release may add to them.
type Cause uint8

const (
	CauseNone            Cause = iota
	CauseHeld                  // another booking holds the wanted resource
	CauseOutOfService          // the wanted resource is out of service
	CauseUnknownResource       // the wanted resource is not in the fleet
	CauseOwnNeed               // an earlier need of the same request took it
	CauseNoneNearby            // the need names no resource, and its first search found none
	CauseUnknownBooking        // the target of an amend was rejected, or is not a booking
	CauseCancelled             // the booking had already been cancelled
	CauseTooCostly             // a search ran out of work, and so that fallback failed
	CauseFleetFull             // a put would exceed FleetMax
	CauseMalformed             // the body is not a valid request
	CauseNoRights              // the author's token doesn't allow the operation
	CauseNotOwner              // a crew named another's booking
	CauseIfOwn                 // a crew's cancel came ahead of the booking, and holds only if that is its own
	CauseCancelsAhead          // too many crews had made such a cancel already
	CauseTokenRevoked          // the author's token had been revoked
	CauseReplicaRevoked        // the replica that accepted the write had been revoked
	CauseSuperseded            // a later write of the same session had already changed the target
	CauseNotArrived            // no write had the id of the booking to amend yet
	CauseChanged               // the booking's version was not the one that the write asked for
	CauseAboveLevel            // the write needs a rules level that is not in force
	CauseOnHold                // a hold keeps the wanted resource for a site
	CauseOwnHold               // the site was cut off, and so a choice inside its hold came first
	CauseTooMany               // there is no room for another hold, or for another service window of the resource

	// These say why a covered result has changed, as do CauseEdited, CauseRetried and the two of revocation.
	CauseDiverted  // a dispatcher diverted the slot from the hold
	CauseReleased  // the hold had been ended, replaced or stood down
	CauseSameSite  // a write of the same site that it hadn't seen came first
	CauseGap       // the slot was taken before the hold had come into force
	CauseUnfounded // a booking from before the hold had not been freed, or the booking to amend had not been made

	CauseArchived // the write is for a time that has been archived, or names a booking that lies there

	CauseTooLarge  // the result would exceed ResultMax
	CauseFaulty    // the rules failed on the write, or gave a result that can't be applied
	CauseForeignID // with Conflict: the id's CLIENT is another name's
	CausePast      // a fallback to another unit had no time left
	CauseAmbiguous // a name matches several resources, and is the exact spelling of none
	CauseFilled    // another active booking has the same incident and request
	CauseOverLimit // the wanted resource would pass a duty limit
)

// The causes of plans.
const (
	CauseNotChosen Cause = 64 + iota // the write is a step of an alternative that has not taken effect
	CauseUnmet                       // no alternative's condition was true
	CauseIDTaken                     // another write had the id of a step
)

// The causes that only changes have.
const (
	CauseEdited       Cause = 255 - iota // somebody else amended, cancelled or diverted the booking
	CauseBetterChoice                    // what was shown is still free, but the write's own rule found something that it prefers
	CauseUndone                          // what the owner acknowledged was tentative, and has not stood
	CauseWasPending                      // this is the first real result
	CauseRetried                         // the request was answered more than once
	CauseCatchingUp                      // a view has the change ahead of the commits that explain it
	CauseAssigned                        // a dispatcher has made the booking this owner's
	CauseReassigned                      // or another's
	CauseConcurrent                      // the owner has edited it at two replicas that had not met
	CauseRevived                         // its book was rejected, and an amend has made it all the same
	CauseForgotten                       // of a tentative result only: an archive has taken from the view what decides
)

var causeNames = [...]string{
	"", "held", "out_of_service", "unknown_resource", "own_need", "none_nearby", "unknown_booking", "cancelled",
	"too_costly", "fleet_full", "malformed", "no_rights", "not_owner", "if_own", "cancels_ahead", "token_revoked",
	"replica_revoked", "superseded", "not_arrived", "changed", "above_level",
	"on_hold", "own_hold", "too_many", "diverted", "released", "same_site", "gap", "unfounded", "archived",
	"too_large", "faulty", "foreign_id", "past", "ambiguous", "filled", "over_limit",
	CauseNotChosen: "not_chosen", CauseUnmet: "unmet", CauseIDTaken: "id_taken",
	CauseEdited: "edited", CauseBetterChoice: "better_choice", CauseUndone: "undone", CauseWasPending: "was_pending", CauseRetried: "retried",
	CauseCatchingUp: "catching_up", CauseAssigned: "assigned", CauseReassigned: "reassigned", CauseConcurrent: "concurrent", CauseRevived: "revived",
	CauseForgotten: "archived",
}

// AboutSlots reports whether the cause is that a wanted slot could not be had.
func (c Cause) AboutSlots() bool {
	return CauseHeld <= c && c <= CauseNoneNearby || c == CauseTooCostly || c == CauseOnHold || c == CausePast || c == CauseOverLimit
}

// String returns the cause's name in the HTTP API, which is empty for CauseNone.
func (c Cause) String() string {
	if c == CauseNone || causeNames[c] != "" {
		return causeNames[c]
	}
	return fmt.Sprintf("cause(%d)", uint8(c))
}

// CauseNamed is the inverse of Cause.String. It gives CauseNone for a name that it doesn't know.
func CauseNamed(name string) Cause { return Cause(max(slices.Index(causeNames[:], name), 0)) }

// IsShutOut reports whether a result is that of a revoked replica's write which has left its id free, as from rules level 4.
// It is stored as a conflict, like every write that doesn't get its id. Users are told that it was rejected.
func IsShutOut(o Outcome, c Cause) bool { return o == Conflict && c == CauseReplicaRevoked }
