package booking

import (
	"fmt"
	"strings"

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
}

func (f *Fallback) searches() bool { return f.Kind != "" }

// A Need asks for one resource for one window. Resource may be empty if the first
// fallback is a search with a place of its own.
type Need struct {
	Resource string
	state.Window
	Else []Fallback
}

// An Op is what a request does.
type Op uint8

const (
	Book Op = iota
	Amend
	Cancel
	Put
	Revoke
	Upgrade
)

var opNames = [...]string{Book: "book", Amend: "amend", Cancel: "cancel", Put: "put_resource", Revoke: "revoke", Upgrade: "upgrade"}

// String returns the operation's name in the HTTP API.
func (o Op) String() string {
	if int(o) < len(opNames) {
		return opNames[o]
	}
	return fmt.Sprintf("op(%d)", uint8(o))
}

// A Request is the body of a write. Fields that its Op doesn't use are not encoded.
type Request struct {
	Op                   Op
	Booking              string           // Amend, Cancel: the target
	IfVersion            string           // Amend, Cancel: if set, the version that the target must have
	Needs                []Need           // Book, Amend
	Crew, Incident, Note string           // Book; the note is also for Revoke
	Resource             state.Resource   // Put
	Revocation           state.Revocation // Revoke
	Level                release.Level    // Upgrade
	By                   state.Author

	// The accepting replica adds these two; see Accepted. After lists the session's latest
	// write in each other stream, unless the replica knows that it has committed.
	Site  string
	After []bayou.Name // Amend, Put

	// Attributes are the fields of later releases, as state.AppendAttribute wrote them; see level.go.
	Attributes string
}

// overwrites reports whether the operation replaces what an earlier write has set.
func (o Op) overwrites() bool { return o == Amend || o == Put }

// RevokedBy returns what the write with this id revokes. It shares no memory with either.
func RevokedBy(id string, r *Request) state.Revoked {
	revoked := state.Revoked{Revocation: r.Revocation, ID: strings.Clone(id), By: strings.Clone(r.By.Name), Note: strings.Clone(r.Note)}
	revoked.Name = strings.Clone(revoked.Name)
	return revoked
}
