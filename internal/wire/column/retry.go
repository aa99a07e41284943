package column

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/booking"
)

// A client that gets no answer sends its write again, often at another replica. The two
// then lie close together in the tentative order, and differ only in what the replicas
// added. So what the client sent is coded as a step back within its message.

// originals finds the writes of a message by a hash of their IDs. It gives only hints,
// and so is never cleared.
type originals [1024]uint16

// findOriginal returns how far back the write is that the one at hand repeats, or else zero.
func (m *writeModel) findOriginal(id, body string) int {
	slot := &m.originals[xxhash.Sum64String(id)%uint64(len(m.originals))]
	at := int(*slot)
	*slot = uint16(len(m.earlier))
	if at >= len(m.earlier) || m.earlier[at].ID != id {
		return 0
	}
	var o booking.Request
	r := &m.request
	if m.readRequest(&o, m.earlier[at].Body) != nil {
		return 0
	}
	if o.By = r.By; o.Hash() != r.Hash() { // or else the answer might not fit its needs
		return 0
	}
	m.retried.lines = o.Lines
	if o.Keep, o.SkipHold, o.Urgent, o.Pressing, o.Copy = r.Keep, r.SkipHold, r.Urgent, r.Pressing, r.Copy; o.Encode() != body {
		return 0
	}
	return len(m.earlier) - at
}

// retry codes a write that repeats an earlier one, and returns its id.
func (m *writeModel) retry(back int) string {
	back = m.count(colRetry, back, len(m.earlier))
	if m.require(back > 0, "no such earlier write"); back == 0 {
		return ""
	}
	original := m.earlier[len(m.earlier)-back]
	if r := &m.request; m.decoding {
		by, site, after := r.By, r.Site, r.After
		m.require(m.readRequest(r, original.Body) == nil, "the earlier write is opaque")
		r.By, r.Site, r.After, m.retried.lines = by, site, after, slices.Clone(r.Lines)
	}
	return original.ID
}
