package booking

import (
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// This file has the administrators' operations.

// A revokeOp bars a token or a replica.
type revokeOp struct{}

func (revokeOp) append(b []byte, r *Request) []byte {
	return schema.AppendText(schema.AppendRevocation(b, &r.Revocation), r.Note)
}

func (revokeOp) read(in reader, r *Request) bool {
	in.Revocation(&r.Revocation)
	r.Note = in.Text()
	return in.Done()
}

func (revokeOp) check(r *Request) *FieldError {
	return first(checkRevocation(&r.Revocation), checkText("note", r.Note, NoteMax))
}

func (revokeOp) couldGive(r *Request, e *schema.Effect) bool {
	return e.Kind == schema.AddRevocation && e.Revocation == r.Revocation && e.Note == r.Note
}

func (revokeOp) decide(_ *Rules, _ state.Reader, _ *bayou.Write, req *Request, res *schema.Result) (work int) {
	e := res.Add(schema.AddRevocation)
	e.Revocation, e.Note, res.Outcome = req.Revocation, req.Note, schema.Applied
	return 0
}

// RevokedBy returns what the write with this id revokes. It shares no memory with either.
func RevokedBy(id string, r *Request) schema.Revoked {
	revoked := schema.Revoked{Revocation: r.Revocation, ID: strings.Clone(id), By: strings.Clone(r.By.Name), Note: strings.Clone(r.Note)}
	revoked.Name = strings.Clone(revoked.Name)
	return revoked
}

// An upgradeOp raises the rules level.
type upgradeOp struct{}

func (upgradeOp) append(b []byte, r *Request) []byte {
	return append(b, byte(r.Level))
}

func (upgradeOp) read(in reader, r *Request) bool {
	r.Level = release.Level(in.Byte())
	return in.Done()
}

func (upgradeOp) check(*Request) *FieldError {
	return nil // any level may be asked for
}

func (upgradeOp) couldGive(r *Request, e *schema.Effect) bool {
	return e.Kind == schema.RaiseLevel && e.Level == r.Level
}

// decide never goes beyond what the primary knows itself, whatever it is asked.
func (upgradeOp) decide(rs *Rules, r state.Reader, _ *bayou.Write, req *Request, res *schema.Result) (work int) {
	if req.Level > release.LevelMax {
		res.Cause = schema.CauseAboveLevel
	} else if res.Outcome = schema.Applied; req.Level > rs.Level(r) {
		res.Add(schema.RaiseLevel).Level = req.Level
	}
	return 0
}
