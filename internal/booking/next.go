package booking

import (
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// This file has the new operation and the new field of the test-only next release; see
// release.Next. Any other build treats them as it will treat those of the real next release.

const (
	// Probe has a text in Booking, and the effect state.Probed.
	Probe Op = 254
	// fieldProbed is a hint that a replica adds to each book, and the rules copy to its result.
	fieldProbed = 254
)

func init() {
	if release.Next {
		op := &operations[Probe]
		op.level, op.operation, fieldLevels[fieldProbed] = release.LevelMax, probeOp{}, release.LevelMax
	}
}

// AsProbe makes a Probe of a cancel whose target begins with "probe", so that the HTTP API
// needs no field for tests.
func (r *Request) AsProbe() {
	if r.Op == Cancel && strings.HasPrefix(r.Booking, "probe") {
		r.Op = Probe
	}
}

type probeOp struct{}

func (probeOp) append(b []byte, r *Request) []byte      { return schema.AppendText(b, r.Booking) }
func (probeOp) check(*Request) *FieldError              { return nil }
func (probeOp) couldGive(*Request, *schema.Effect) bool { return true }

func (probeOp) read(in reader, r *Request) bool {
	r.Booking = in.Text()
	return in.Done()
}

func (probeOp) decide(_ *Rules, _ state.Reader, _ *bayou.Write, req *Request, res *schema.Result) (work int) {
	res.Add(schema.Probed).Note, res.Outcome = req.Booking, schema.Applied
	return 0
}

func decideNext(req *Request, res *schema.Result, level release.Level) {
	if value, ok := req.Field(fieldProbed, level); ok {
		res.Attributes = string(schema.AppendAttribute(nil, fieldProbed, value))
	}
}

// addNextHint adds the hint of the next release to a request that is being accepted, if its level is in force.
func (r *Request) addNextHint(inForce release.Level) {
	if release.Next && r.Op == Book && inForce >= fieldLevels[fieldProbed] {
		r.Attributes = schema.WithAttribute(r.Attributes, fieldProbed, "hint")
	}
}
