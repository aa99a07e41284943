package booking

import (
	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/state"
)

// A Fallback is one step of a merge procedure: another Resource, a search for the nearest
// of a Kind, or with neither the wanted resource again. Shift joins any of the three.
type Fallback struct {
	Resource string

	Kind    string
	WithinM uint32       // inclusive
	Near    *state.Point // nil: the wanted resource's position
	Tags    []string     // all must be present
	Where   string       // a CEL condition on the candidate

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
// fallback is a search with a place of its own.
type Need struct {
	Resource string
	state.Window
	Else []Fallback
}

// A Request is the body of a write. Fields that its Op doesn't use are not encoded.
type Request struct {
	Op                   Op
	Booking              string           // Amend, Cancel: the target
	IfVersion            string           // Amend, Cancel, SwitchHold: if set, the version that the target must have
	Needs                []Need           // Book, Amend
	Crew, Incident, Note string           // Book; the note is also for Revoke
	Resource             state.Resource   // Put; Move uses ID and At, and OutOfService only ID
	Window               state.Window     // OutOfService
	Hold                 *state.HoldTerms // PutHold; SwitchHold uses only ID
	InForce              bool             // SwitchHold
	Revocation           state.Revocation // Revoke
	Level                release.Level    // Upgrade
	Before               state.Minute     // Archive
	SpareHolds           bool             // Archive
	Marks                []state.Mark     // Seen
	By                   state.Author

	// These are of level 2, like Fallback.Until; see fields.go.
	WriteNote string   // any operation: about the write itself
	Divert    []string // Book: the bookings and holds that it may displace
	Keep      bool     // Book, Amend: try Shown first
	SkipHold  bool     // Book, Amend: a site that is cut off is not to try its hold first
	Urgent    bool     // Book, Amend, Cancel: see AsUrgent
	Shown     Shown    // Book, Amend: the accepting replica adds it; see Rules.Offer
	Secret    string   // PutHold: the accepting replica adds it; see Voucher

	// The accepting replica also adds these two; see Accepted. After lists the session's latest
	// write in each other stream, unless the replica knows that it has committed. A position in the
	// session itself may come last, in place of many; see state.SessionSeq.
	Site  string
	After []bayou.Name // only if the Op overwrites; Rules.Decide reads a cancel's from its hint

	// Attributes are the fields of later releases, as state.AppendAttribute wrote them; see level.go.
	Attributes string

	// Rules.Decide sets these.
	level     release.Level  // in force
	inSession state.Position // the write's own, from After
	fenceSize int            // of the rows that it has looked at
}
