package booking

import (
	"errors"
	"strings"
)

// trimChunkSize is how much a Trimmer allocates at a time, and so how much memory one
// result can keep alive.
const trimChunkSize = 32 << 10

var errMismatch = errors.New("booking: the verdict doesn't fit the body")

// A Trimmer cuts committed writes down to what is kept for ever. Its zero value is ready
// for use, by one goroutine. It must not be copied after that.
type Trimmer struct {
	request scratchRequest
	verdict Verdict
	row     []byte
	chunk   strings.Builder
}

// Trim returns the least body and verdict that still apply and report the result. Needs
// become the slots that they were granted, the author becomes its name, and a write without
// effect keeps only its Op. Trimming a trimmed pair changes nothing, and whatever Execute
// returns can be trimmed.
func (t *Trimmer) Trim(body, verdict string) (tbody, tverdict string, err error) {
	r, v := &t.request.Request, &t.verdict
	if err := v.Decode(verdict); err != nil {
		return "", "", err
	}
	if err := t.request.load(body); err != nil {
		if !v.ignoresBody() {
			return "", "", err
		}
		r.Op = Book
	}
	switch v.Outcome {
	case Booked, Applied:
		if !settle(r, v) {
			return "", "", errMismatch
		}
		r.By = Author{Name: r.By.Name}
	default:
		r = &Request{Op: r.Op}
	}
	if t.row = r.Append(t.row[:0]); len(t.row) > BodyMax {
		return "", "", errMismatch
	}
	tbody = t.keepRow(body)
	t.row = v.Append(t.row[:0])
	return tbody, t.keepRow(verdict), nil
}

// ignoresBody reports whether Execute can reach v on a body that doesn't decode.
func (v *Verdict) ignoresBody() bool {
	return v.Outcome == Duplicate || v.Outcome == Conflict || v.Outcome == Rejected && v.Cause == CauseMalformed
}

// settle rewrites the needs of r as the slots that v grants, and reports whether v, whose
// outcome is Booked or Applied, is a verdict on r.
func settle(r *Request, v *Verdict) bool {
	books := r.Op == Book || r.Op == Amend
	if books != (v.Outcome == Booked) || len(v.Picks) != len(r.Needs) {
		return false
	}
	for i := range r.Needs {
		n := &r.Needs[i]
		slot, ok := v.Picks[i].slot(n)
		if !ok {
			return false
		}
		n.Resource, n.Window, n.Else = slot.Resource, slot.Window, n.Else[:0]
		v.Picks[i].Resource = ""
	}
	return true
}

// keepRow returns t.row as a string: the original if it is the same, else part of a chunk.
func (t *Trimmer) keepRow(original string) string {
	if string(t.row) == original {
		return original
	}
	if t.chunk.Cap()-t.chunk.Len() < len(t.row) {
		t.chunk.Reset()
		t.chunk.Grow(trimChunkSize)
	}
	from := t.chunk.Len()
	t.chunk.Write(t.row)
	return t.chunk.String()[from:]
}
