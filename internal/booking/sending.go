package booking

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"emberline/internal/schema"
)

// A Sending says how the client sent one copy of a request, as far as that shows which answer its crew has heard. It is a hint
// for the timesheet, and no rule reads it.
type Sending struct {
	Retry bool          // the client said so. It then follows any copy without that, whatever their clocks say within a second
	Wait  time.Duration // for the final result, which is then the answer. It is kept in whole seconds, and only if the copy records "pending"
}

// Sending returns what SetSending has recorded.
func (r *Request) Sending() Sending {
	value, _ := r.Field(tagSending, PastLevel)
	n, _ := binary.Uvarint([]byte(value))
	return Sending{n&1 != 0, time.Duration(min(n>>1, math.MaxUint32)) * time.Second}
}

// SetSending records how a request was sent, once that has its answer.
func (r *Request) SetSending(s Sending) {
	n := uint64(flagIf(s.Retry, 1))
	if r.Answer().Pending {
		n |= uint64((s.Wait+time.Second-1)/time.Second) << 1
	}
	if n != 0 && r.Op.shows() {
		r.Attributes = schema.WithAttribute(r.Attributes, tagSending, string(binary.AppendUvarint(nil, n)))
	}
}

// Relabels reports whether the request or one of its steps gives a booking another crew or incident. A crew needs no answer to act on that.
func (r *Request) Relabels() bool {
	return r.Op == Amend && r.Sets&(CrewPart|IncidentPart) != 0 || slices.ContainsFunc(r.Steps, func(s Step) bool { return s.Relabels() })
}
