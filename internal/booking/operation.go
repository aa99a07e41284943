package booking

import (
	"fmt"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// An Op is what a request does. The numbers are stored.
type Op uint8

const (
	Book Op = iota
	Amend
	Cancel
	Put
	Revoke
	Upgrade
	Move
	OutOfService
	PutHold
	SwitchHold
	Archive
	Release
	Plan

	Seen        Op = 16
	Told        Op = 17
	PutIncident Op = 18
	PutLimit    Op = 19
)

// operations gives each Op its name in the HTTP API, its rules level and the least rights that it
// takes. Those that this release doesn't know have none of that.
var operations = [256]struct {
	name   string
	level  release.Level
	rights schema.Rights
	operation
}{
	Book:         {"book", 1, schema.Crew, bookOp{}},
	Amend:        {"amend", 1, schema.Crew, amendOp{}},
	Cancel:       {"cancel", 1, schema.Crew, cancelOp{}},
	Put:          {"put_resource", 1, schema.Dispatcher, putOp{}},
	Revoke:       {"revoke", 1, schema.Admin, revokeOp{}},
	Upgrade:      {"upgrade", 1, schema.Admin, upgradeOp{}},
	Move:         {"move", 2, schema.Dispatcher, moveOp{}},
	OutOfService: {"out_of_service", 2, schema.Dispatcher, outOfServiceOp{}},
	PutHold:      {"put_hold", 2, schema.Dispatcher, putHoldOp{}},
	SwitchHold:   {"switch_hold", 2, schema.Admin, switchHoldOp{}},
	Archive:      {"archive", 2, schema.Admin, archiveOp{}},
	Release:      {"release", 3, schema.Crew, releaseOp{}},
	Plan:         {"plan", 3, schema.Crew, planOp{}},
	Seen:         {"seen", 2, schema.Crew, seenOp{}},
	Told:         {"told", AgencyLevel, schema.Dispatcher, toldOp{}},
	PutIncident:  {"put_incident", AgencyLevel, schema.Dispatcher, putIncidentOp{}},
	PutLimit:     {"put_limit", AgencyLevel, schema.Admin, putLimitOp{}},
}

// An operation is all that this package knows of one Op.
type operation interface {
	// append appends the fields of a request that the operation uses. Once released, they never change.
	append(b []byte, r *Request) []byte
	// read is the inverse of append, and reports whether that could have made the row.
	read(in reader, r *Request) bool
	// check judges the form of those fields.
	check(r *Request) *FieldError
	// decide fills in res, which starts out as a rejection. The author has the rights.
	decide(rs *Rules, r state.Reader, w *bayou.Write, req *Request, res *schema.Result) (work int)
	// couldGive reports whether e could be the main effect of the request in some state.
	couldGive(r *Request, e *schema.Effect) bool
}

// An overwriter is an operation that replaces what an earlier write has set.
type overwriter interface {
	// target returns the row that a request overwrites.
	target(r *Request) schema.Target
}

// String returns the operation's name in the HTTP API.
func (o Op) String() string {
	if operations[o].name == "" {
		return fmt.Sprintf("op(%d)", uint8(o))
	}
	return operations[o].name
}

// Needs returns the least rights with which the operation can have an effect.
func (o Op) Needs() schema.Rights { return max(operations[o].rights, schema.Crew) }

// books reports whether the operation asks for slots.
func (o Op) books() bool { return o == Book || o == Amend }

// shows reports whether the operation records what it was answered; see Shown.
func (o Op) shows() bool { return o.IsStep() || o == Plan }

// IsStep reports whether the operation makes or edits one booking, and so can be a step of a plan.
func (o Op) IsStep() bool { return o.books() || o == Cancel || o == Release }

// IsEdit reports whether the operation can be superseded. A cancel never is.
func (o Op) IsEdit() bool {
	_, ok := operations[o].operation.(overwriter)
	return ok || o == Plan
}

func (r *Request) target() schema.Target { return operations[r.Op].operation.(overwriter).target(r) }
