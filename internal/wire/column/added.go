package column

import (
	"emberline/internal/booking"
	"emberline/internal/state"
)

// This file codes the fields that level 2 has added to requests. At link version 1 they stay among
// the attributes, so a request seems to have none of them.

// An addedHead is the outline of those fields.
type addedHead struct {
	keep, skipHold, urgent, noted bool
	diverts                       uint8
	shown, pending                bool
}

func addedHeadOf(r *booking.Request) addedHead {
	return addedHead{r.Keep, r.SkipHold, r.Urgent, r.WriteNote != "", uint8(len(r.Divert)), r.Shown.Known, r.Shown.Pending}
}

func spellAddedHead(m *model, h addedHead) addedHead {
	if m.level() < 2 {
		return addedHead{}
	}
	return addedHead{
		keep: m.flag(colRare, h.keep), skipHold: m.flag(colRare, h.skipHold), urgent: m.flag(colRare, h.urgent),
		noted: m.flag(colRare, h.noted), diverts: small(m, h.diverts, booking.DivertMax), shown: m.flag(colRare, h.shown), pending: m.flag(colRare, h.pending),
	}
}

func (m *writeModel) added(h addedHead) {
	r := &m.request
	r.Keep, r.SkipHold, r.Urgent, r.WriteNote = h.keep, h.skipHold, h.urgent, m.note(h.noted, r.WriteNote)
	r.Divert = resize(r.Divert, int(h.diverts))
	for i := range r.Divert {
		r.Divert[i] = m.repeat(m.text(r.Divert[i], parsedBytesMax))
	}
	if h.shown && len(r.Needs) > 0 {
		m.shown(&r.Shown)
	} else {
		r.Shown = booking.Shown{Known: h.shown, Slots: r.Shown.Slots[:0]}
	}
	r.Shown.Pending = h.pending
}

// shown codes an answer by the pick of each need. The first need's symbol also says whether the
// answer was a rejection, and whether a hold covered it.
func (m *writeModel) shown(s *booking.Shown) {
	const rejected, plain, covered = 0, 1, 2 + booking.FallbacksMax
	needs, lead := m.request.Needs, rejected
	if !m.decoding && len(s.Slots) > 0 {
		if lead = plain + s.Slots[0].Choice; s.Cover.Hold != "" {
			lead += covered - plain
		}
	}
	if lead = int(m.symbol(colPick, byte(lead))); lead == rejected {
		*s = booking.Shown{Known: true, Slots: s.Slots[:0]}
		return
	}
	s.Known, s.Slots = true, resize(s.Slots, len(needs))
	for i := range needs {
		choice := (lead - plain) % (covered - plain)
		if i > 0 {
			choice = m.count(colChoice, s.Slots[i].Choice, booking.FallbacksMax)
		}
		s.Slots[i] = m.pick(&needs[i], m.wanted[i], choice, s.Slots[i])
	}
	likely := state.CauseNone
	if s.Slots[0].Choice > 0 {
		likely = state.CauseHeld
	}
	if s.Cause = likely ^ state.Cause(m.symbol(colShownCause, byte(likely^s.Cause))); m.err != nil {
		*s = booking.Shown{}
	} else if lead >= covered {
		s.Cover = m.covers.code(m.model, colCover, s.Cover, nil, spellCover).key
	} else {
		s.Cover = booking.Cover{}
	}
}

func (m *writeModel) pick(n *booking.Need, wanted *resource, choice int, slot state.Slot) state.Slot {
	if m.require(choice <= len(n.Else), "no such fallback"); m.err != nil {
		return slot
	}
	var p booking.Pick
	if !m.decoding {
		p, _ = n.Pick(slot)
	}
	p.Choice = choice
	f := n.Fallback(choice)
	if f.Until != 0 {
		p.Step = m.count(colRare, p.Step, booking.StepsMax)
	}
	if f.Searches() {
		p.Resource = m.seated(colShownSeat, wanted, p.Resource).key
	}
	slot, ok := n.Slot(p)
	m.require(ok, "no such slot")
	return slot
}

func spellCover(m *model, c booking.Cover) booking.Cover {
	return booking.Cover{Hold: m.label(c.Hold), Opened: m.number(colRare, c.Opened)}
}
