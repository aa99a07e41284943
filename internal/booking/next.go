package booking

import (
	"strings"

	"emberline/internal/release"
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
		opLevels[Probe], fieldLevels[fieldProbed] = release.LevelMax, release.LevelMax
	}
}

// AsProbe makes a Probe of a cancel whose target begins with "probe", so that the HTTP API
// needs no field for tests.
func (r *Request) AsProbe() {
	if r.Op == Cancel && strings.HasPrefix(r.Booking, "probe") {
		r.Op = Probe
	}
}

func decideNext(req *Request, res *state.Result, level release.Level) {
	if req.Op == Probe {
		res.Add(state.Probed).Note, res.Outcome = req.Booking, state.Applied
	}
	if value, ok := req.Field(fieldProbed, level); ok {
		res.Attributes = string(state.AppendAttribute(nil, fieldProbed, value))
	}
}
