package booking

import (
	"emberline/internal/bayou"
	"emberline/internal/changes"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/register"
)

// A Fallback is one step of a merge procedure: another Resource, a search for the nearest
// of a Kind, or with neither the wanted resource again. Shift joins any of the three.
type Fallback struct {
	Resource string

	Kind    string
	WithinM uint32     // inclusive
	Near    *geo.Point // nil: the place of the incident if that is registered, or else the need's Place
	Tags    []string   // all must be present
	Where   string     // a CEL condition on the candidate

	Shift int32 // minutes
	Until int32 // if set, every further multiple of Shift up to this is tried in turn
}

// Searches reports whether the fallback looks for the nearest of a kind.
func (f *Fallback) Searches() bool { return f.Kind != "" }

// steps returns how many windows the fallback tries.
func (f *Fallback) steps() int {
	if f.Until == 0 || f.Shift == 0 {
		return 1
	}
	return int(min(int64(f.Until)/int64(f.Shift), StepsMax))
}

// A Need asks for one resource for one window. Resource may be empty if the first
// fallback is a search with a place of its own, or with the incident's.
type Need struct {
	Resource string
	schema.Window
	Else []Fallback
	// Place is where Resource was when the request was accepted, or zero. It is a hint; see place.go.
	Place geo.Point
}

// A Request is the body of a write. Fields that its Op doesn't use are not encoded.
type Request struct {
	Op                   Op
	Booking              string             // Amend, Cancel, Release: the target
	IfVersion            string             // Amend, Cancel, Release, SwitchHold: if set, the version that the target must have
	IfVersions           []Versioned        // Book, Cancel, Release: those of other bookings, in the order of their ids; see unchanged.go
	IfUnfilled           *Listing           // Book: what its request must still need
	Needs                []Need             // Book, Amend
	For                  string             // Book, Amend: the owner, if it is not the author or is to change
	Crew, Incident, Note string             // Book, and Amend as far as Sets goes; the note is also for Revoke
	Number               string             // Book: that of its request within the incident, unless its own id serves
	Sets                 Parts              // Amend: those of the three that it gives
	At                   schema.Minute      // Release: zero for when it is accepted
	Divert               []string           // Book: the bookings and holds that it may displace
	Override             string             // Book, Amend: why no duty limit is to bind it
	AtIncident           bool               // Book, Amend: a need may have no other place than the incident's; see LacksPlace
	Describes            bool               // Put: it sets the resource's attributes
	LeavesMore           Parts              // Put, PutIncident: see Leave
	Erases               []string           // Put, if it leaves the other attributes: the names of those to erase, in order
	Removes              bool               // PutIncident, PutLimit: only the name or the id counts
	Registration         *register.Incident // PutIncident
	Limit                *register.Limit    // PutLimit
	Resource             schema.Resource    // Put; Move uses ID and At, and OutOfService only ID
	Sighted              uint32             // Move: when the unit was seen there, in seconds since 1970, or zero
	Window               schema.Window      // OutOfService
	Hold                 *schema.HoldTerms  // PutHold; SwitchHold uses only ID
	InForce              bool               // SwitchHold
	Revocation           schema.Revocation  // Revoke
	Level                release.Level      // Upgrade
	Before               schema.Minute      // Archive
	SpareHolds           bool               // Archive
	Marks                []changes.AckToken // Seen, Told
	Conditions           []string           // Plan: that of each alternative, which may be empty
	Steps                []Step             // Plan: those of all alternatives, in order
	WriteNote            string             // any operation: about the write itself
	By                   schema.Author

	// Two copies of a request may differ in the client's wishes.
	Keep     bool // Book, Amend, Plan: try Shown first
	SkipHold bool // Book, Amend: a site that is cut off is not to try its hold first
	Pressing bool // Book, Amend: it was sent as urgent, whether or not it has an express copy
	Urgent   bool // Book, Amend, Cancel, Release: this is an express copy
	Rewrite  bool // Amend, Cancel: it also changes time that is over. It is recorded at any level, since the write may commit at a higher one

	Copy

	// Attributes are the fields of later releases, as state.AppendAttribute wrote them; see level.go.
	Attributes string

	// Rules.Decide sets these.
	timing
	inPlan    inPlan
	stated    string             // a book's own id, if a receipt has stated its row before the book has come
	misjudged bool               // Book, Plan: it is refused as no_rights only because a replica lacks, or has lacked, the book that it names
	meant     *schema.RequestRow // Book: its meantRequest, if it gives a number
	stale     bool               // see compareWithSeen
	noted     string             // Book: the write whose note it takes over; see inheritedNote
	twins     []string           // of which it names one ambiguously; see resolve
	looked    int                // earlier edits of its row
	failed    uint8              // Plan: the step that its cause is about
	instead   *Request           // the step that has taken effect on the booking in its place; see speakers

	siblings       []uint32 // for a step of a pending retry, the NameHash of each step's id
	hasAgency      bool     // AgencyLevel is in force
	placedInStream bool     // its stream and number act as one more line, as for an old write
}

// A Copy is what the accepting replica adds to a request.
type Copy struct {
	Site     string
	Accepted uint32        // in seconds since 1970 by that replica's clock
	Lines    []schema.Line // only if the Op is an edit
	Streams  string        // see Follows
	Secret   string        // PutHold: see Ticket
	Keeping  *Keeping      // PutHold, SwitchHold

	// Made is when the request was made, if that was before this copy was accepted.
	Made schema.Minute
	// DatesTicket has the ticket say when that was. An earlier release would refuse such a ticket, so it is set only at PastLevel. It is not encoded.
	DatesTicket bool

	// Rules.Offer sets the rest.
	Shown    Shown // the request's first answer, which the rules go by
	Ticketed bool  // that was another copy's
	Again    Shown // and this one's is here
	Replaces changes.Scope
	// AnswerOf names the copy whose answer this one shares, if any.
	AnswerOf  schema.Position
	OfAnother bool  // the view had the booking as somebody else's
	Revives   bool  // it had the book as lost
	Outdated  []int // Seen: the marks that record no answer

	// Uncoverable says that only its id has kept it from being covered. It is not encoded.
	Uncoverable bool

	// After is only in an old write, where it lists the session's latest write in each other stream.
	After []bayou.Name
}

// IsOld reports whether the request was accepted at rules level 1 or 2.
func (r *Request) IsOld() bool { return r.Accepted == 0 }

// Answer returns what this copy was answered.
func (r *Request) Answer() *Shown {
	if r.Ticketed {
		return &r.Again
	}
	return &r.Shown
}
