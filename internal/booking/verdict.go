package booking

import (
	"cmp"
	"errors"
	"fmt"
)

// An Outcome is what became of a write.
type Outcome uint8

const (
	Booked    Outcome = iota // a book or an amend got all its slots
	Applied                  // a cancel, a put or a revoke
	Rejected                 // nothing changed; the Cause says why
	Duplicate                // a later copy of a request
	Conflict                 // a different request under an id that was taken
)

var outcomeNames = [...]string{"booked", "applied", "rejected", "duplicate", "conflict"}

// String returns the outcome's name in the HTTP API.
func (o Outcome) String() string {
	if int(o) < len(outcomeNames) {
		return outcomeNames[o]
	}
	return fmt.Sprintf("outcome(%d)", uint8(o))
}

// A Cause says why a write got less than it asked for. The numbers are stored.
type Cause uint8

const (
	CauseNone            Cause = iota
	CauseHeld                  // another booking holds the wanted resource
	CauseOutOfService          // the wanted resource is out of service
	CauseUnknownResource       // the wanted resource is not in the fleet
	CauseOwnNeed               // an earlier need of the same request took it
	CauseNoneNearby            // the need names no resource, and its first search found none
	CauseUnknownBooking        // the target of an amend is unknown, or was rejected
	CauseCancelled             // the booking had already been cancelled
	CauseTooCostly             // the merge ran out of its budget; see WorkMax
	CauseFleetFull             // a put would exceed FleetMax
	CauseMalformed             // the body fails Check
	CauseNoRights              // the author's token doesn't allow the operation
	CauseNotOwner              // a crew named another's booking
	CauseIfOwn                 // a crew's cancel came ahead of the booking, and holds only if that is its own
	CauseCancelsAhead          // such a cancel would exceed CancelsAheadMax
	CauseTokenRevoked          // the author's token had been revoked
	CauseReplicaRevoked        // the replica that accepted the write had been
	causeCount
)

// A Pick is how one need was filled.
type Pick struct {
	Choice   uint8  // 0 for the wanted resource, n for the nth fallback
	Resource string // only when found by a search
}

// A Verdict is the result of a write. To stay small it repeats nothing that the request
// says, so it only makes sense beside it.
type Verdict struct {
	Outcome Outcome
	Cause   Cause
	Need    uint8  // the need that Cause is about: the one that failed, or the first to fall back
	Picks   []Pick // one for each need if Booked, otherwise none
}

// A Slot is a resource and a window that a booking was granted.
type Slot struct {
	Resource string
	Window
	Choice int
}

// Slots returns what v grants to r, whether the pair is full or trimmed. It returns nil
// if the outcome is not Booked, or if v is not a verdict on r.
func (v *Verdict) Slots(r *Request) []Slot {
	if v.Outcome != Booked || len(v.Picks) != len(r.Needs) {
		return nil
	}
	slots := make([]Slot, len(v.Picks))
	for i, pick := range v.Picks {
		var ok bool
		if slots[i], ok = pick.slot(&r.Needs[i]); !ok {
			return nil
		}
	}
	return slots
}

// slot spells out what p means for n, and reports whether it means anything.
func (p Pick) slot(n *Need) (Slot, bool) {
	f := &Fallback{}
	if p.Choice > 0 && len(n.Else) > 0 { // a trimmed need is itself the slot
		if int(p.Choice) > len(n.Else) {
			return Slot{}, false
		}
		f = &n.Else[p.Choice-1]
	}
	resource := cmp.Or(p.Resource, f.Resource, n.Resource)
	window, ok := n.shifted(f.Shift)
	ok = ok && resource != "" && f.searches() == (p.Resource != "")
	return Slot{resource, window, int(p.Choice)}, ok
}

// VerdictMax is the most bytes in an encoded verdict.
const VerdictMax = 2 + NeedsMax*(3+NameMax)

var errVerdict = errors.New("booking: malformed verdict")

// The row of a verdict is its outcome and cause in one byte, the need, then the picks.
const (
	outcomeBits  = 3
	pickSearched = 0x80 // in a pick's first byte: the resource follows
)

// Encode returns the row of v.
func (v *Verdict) Encode() string { return string(v.Append(make([]byte, 0, 64))) }

// Append appends the row of v to b.
func (v *Verdict) Append(b []byte) []byte {
	b = append(b, byte(v.Outcome)|byte(v.Cause)<<outcomeBits, v.Need)
	for _, p := range v.Picks {
		if p.Resource == "" {
			b = append(b, p.Choice)
		} else {
			b = appendText(append(b, p.Choice|pickSearched), p.Resource)
		}
	}
	return b
}

// IsConflict reports whether a verdict's row has that outcome, without decoding the rest.
func IsConflict(row string) bool { return row != "" && Outcome(row[0]&(1<<outcomeBits-1)) == Conflict }

// Decode sets v from a row that Append made, and accepts no other. It reuses v.Picks, and
// the strings in them are parts of row.
func (v *Verdict) Decode(row string) error {
	in := reader{rest: row}
	head := in.byte()
	v.Outcome, v.Cause = Outcome(head&(1<<outcomeBits-1)), Cause(head>>outcomeBits)
	v.Need = in.byte()
	v.Picks = v.Picks[:0]
	for in.rest != "" {
		head := in.byte()
		p := Pick{Choice: head &^ pickSearched}
		if head&pickSearched != 0 {
			p.Resource = in.nonEmptyText()
		}
		in.require(len(v.Picks) < NeedsMax && p.Choice <= FallbacksMax && len(p.Resource) <= NameMax)
		v.Picks = append(v.Picks, p)
	}
	in.require(v.Outcome <= Conflict && v.Cause < causeCount && v.Need < NeedsMax)
	in.require((v.Outcome == Booked) == (len(v.Picks) > 0))
	if in.failed {
		return errVerdict
	}
	return nil
}
