package column

import (
	"cmp"
	"math"
	"slices"

	"emberline/internal/booking"
	"emberline/internal/schema"
)

// This file codes the needs that a result repeats for the list of unfilled requests. They go as in a request, but beside
// the slots that the result's notice has just named, and cost a reply nothing.

// shortageHasColumns reports whether a shortage is as the rules make it from some needs.
func shortageHasColumns(w *schema.Shortage) bool {
	return isPlain(w) || wantsJust(w, booking.NeedsOf(w))
}

// isPlain reports whether a shortage is for named resources alone. Its slots then say all.
func isPlain(w *schema.Shortage) bool {
	return w.Searches == "" && !slices.ContainsFunc(w.Asked, func(s schema.Slot) bool { return s.Resource == "" || s.Choice != 0 })
}

func wantsJust(w *schema.Shortage, needs []booking.Need) bool {
	if slices.ContainsFunc(needs, func(n booking.Need) bool { return n.Resource == "" && len(n.Else) == 0 }) {
		return false
	}
	var other schema.Shortage
	booking.SetNeeds(&other, needs)
	return slices.Equal(w.Asked, other.Asked) && w.Searches == other.Searches
}

// A shortageHead is the outline of a shortage.
type shortageHead struct {
	ofOther, urgent, asAsked bool
	cause                    schema.Cause // where it differs from the result's, bit by bit
	needs                    uint8
}

func (m *entryModel) shortageHeadOf(w *schema.Shortage) shortageHead {
	h := shortageHead{ofOther: w.Booking != "", urgent: w.Urgent, cause: w.Cause ^ m.result.Cause, needs: uint8(len(w.Asked))}
	if q := m.reply.asked; q != nil && h.needs > 0 && wantsJust(w, q.Needs) {
		h.asAsked, h.needs = true, 0
	}
	return h
}

func spellShortageHead(m *model, h shortageHead) shortageHead {
	return shortageHead{m.bit(h.ofOther), m.bit(h.urgent), m.bit(h.asAsked), small(m, h.cause, math.MaxUint8), small(m, h.needs, booking.NeedsMax)}
}

func (m *entryModel) want(w *schema.Shortage, h shortageHead, id string, from *sender) {
	if w.Cause, w.Urgent = h.cause^m.result.Cause, h.urgent; h.ofOther {
		w.Booking = m.reference(w.Booking, from)
	}
	var needs []booking.Need
	if q := m.reply.asked; h.asAsked && q != nil {
		needs = q.Needs
	} else if h.needs > 0 {
		if needs = m.wantedNeeds(w, int(h.needs), cmp.Or(w.Booking, m.rowID, id)); needs == nil {
			return
		}
	}
	for _, n := range needs {
		m.require(n.Resource != "" || len(n.Else) > 0, "a need for nothing")
	}
	if m.decoding && m.err == nil {
		booking.SetNeeds(w, needs)
	}
	m.repeat(w.Searches) // which counts the tags a second time, as released decoders do
}

// wantedNeeds returns nil for a plain want, which is then complete.
func (m *entryModel) wantedNeeds(w *schema.Shortage, count int, id string) (needs []booking.Need) {
	like := make([]claim, 0, 4)
	if q := m.reply.asked; m.v4 && q != nil && len(q.Needs) > 0 {
		for _, n := range q.Needs {
			like = append(like, m.knownClaim(n.Resource, n.Window))
		}
	} else if m.v4 && len(m.likened) > 0 {
		like = append(like, m.likened...)
	} else if last := m.bookings.claim(m.bookings.find(m.hashOf(id))); last.resource != nil {
		like = append(like, last)
	}
	if !isPlain(w) {
		needs = booking.NeedsOf(w)
	}
	for i, n := range needs {
		w.Asked[i] = schema.Slot{Resource: n.Resource, Window: n.Window}
	}
	if w.Asked = m.slotsLike(like, m.someSlots(w.Asked, count), id, false); isPlain(w) {
		return nil
	}
	needs = resize(needs, count)
	for i, s := range w.Asked {
		n := &needs[i]
		if n.Resource, n.Window = s.Resource, s.Window; n.Resource == "" {
			n.Else = resize(n.Else, 1)
			m.writes.fallback(&n.Else[0], m.knownResource(""))
		}
	}
	return needs
}
