package column

import (
	"github.com/cespare/xxhash/v2"

	"emberline/internal/booking"
)

// A client that gets no answer sends its write again, often at another replica. The two
// then lie close together in the tentative order, and differ only in what the replicas
// added. So the second is coded as a step back within its message.

// originals finds the writes of a message by a hash of their IDs. It gives only hints,
// and so is never cleared.
type originals [1024]uint16

// findOriginal returns how far back the write is that the one at hand repeats, or else zero.
func (m *writeModel) findOriginal(id, body string) int {
	slot := &m.originals[xxhash.Sum64String(id)%uint64(len(m.originals))]
	at := int(*slot)
	*slot = uint16(len(m.earlier))
	if at < len(m.earlier) && m.earlier[at].ID == id && m.asRetried(m.earlier[at].Body) == body {
		return len(m.earlier) - at
	}
	return 0
}

// retry codes a write that repeats an earlier one.
func (m *writeModel) retry(back int) (id, body string) {
	back = m.count(colRetry, back, len(m.earlier))
	if m.require(back > 0, "no such earlier write"); back == 0 {
		return "", ""
	}
	original := m.earlier[len(m.earlier)-back]
	return original.ID, m.asRetried(original.Body)
}

// asRetried returns body with the author, site and positions of the write at hand. It is empty
// if the body is opaque.
func (m *writeModel) asRetried(body string) string {
	var r booking.Request
	if r.Decode(body) != nil {
		return ""
	}
	r.By, r.Site, r.After = m.request.By, m.request.Site, m.request.After
	return r.Encode()
}
