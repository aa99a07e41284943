package column

import (
	"math"

	"emberline/internal/state"
)

// This file codes the effects on notices, which have columns from link version 2 on. The usual one
// follows a book or an amend, and has the slots that were shown. Those mostly differ from the
// granted ones only in a resource of the same circle, or only by a shift.

// A noticeHead is the outline of a notice.
type noticeHead struct {
	booking, learnt      idRef
	target               idForm // if the booking is spelled
	kind                 state.ChangeKind
	cause                state.Cause
	unsure, acknowledged bool
	outages, labelled    bool
	until, forgotten     bool
	trail, reread        bool
	said                 bool // it is not the write's own id
	slots, asked         uint8
	choice               uint8 // of the first slot
	sameResource         bool  // the first slot has the resource that was granted
	sameWindow           bool
}

// An idRef says where an id in a notice is found.
type idRef uint8

const (
	refOwn     idRef = iota // it is the write's own, and so is left out
	refEarlier              // the booking of the effect before; for Learnt, the notice's booking
	refSpelled
)

func refOf(id, earlier string) idRef {
	switch id {
	case "":
		return refOwn
	case earlier:
		return refEarlier
	}
	return refSpelled
}

func spellNoticeHead(m *model, h noticeHead) noticeHead {
	return noticeHead{
		booking: small(m, h.booking, refSpelled), learnt: small(m, h.learnt, refSpelled), target: small(m, h.target, idRecent),
		kind: small(m, h.kind, state.Diverted), cause: small(m, h.cause, math.MaxUint8),
		unsure: m.flag(colRare, h.unsure), acknowledged: m.flag(colRare, h.acknowledged),
		outages: m.flag(colRare, h.outages), labelled: m.flag(colRare, h.labelled), until: m.flag(colRare, h.until),
		forgotten: m.flag(colRare, h.forgotten), said: m.flag(colRare, h.said), trail: m.flag(colRare, h.trail), reread: m.flag(colRare, h.reread), asked: small(m, h.asked, state.SlotsMax),
		slots: small(m, h.slots, state.SlotsMax), choice: small(m, h.choice, state.ChoiceMax),
		sameResource: m.flag(colRare, h.sameResource), sameWindow: m.flag(colRare, h.sameWindow),
	}
}

// onNotices codes an effect of the write with this id. The effect before it named the booking earlier.
func (m *entryModel) onNotices(e *state.Effect, h effectHead, id, earlier string, from *sender) {
	if e.Kind != state.PutNotices {
		n := state.Notice{Booking: e.Booking, Kind: e.Change}
		m.notice(&n, id, earlier, from)
		e.Booking, e.Change = n.Booking, n.Kind
		return
	}
	e.Notices = resize(e.Notices, int(h.notices))
	for i := range e.Notices {
		m.notice(&e.Notices[i], id, earlier, from)
	}
}

func (m *entryModel) parseNotice(n *state.Notice, earlier string) (h noticeHead, target parsedID) {
	h = noticeHead{
		booking: refOf(n.Booking, earlier), learnt: refOf(n.Learnt, n.Booking), kind: n.Kind, cause: n.Cause,
		unsure: n.Unsure, acknowledged: n.Acknowledged, outages: n.Outages != "", labelled: n.Labelled(), until: n.Until != 0, slots: uint8(len(n.Was)),
		forgotten: n.Forgotten, said: n.Said != "", trail: n.Trail != 0, reread: n.Reread, asked: uint8(len(n.Asked)),
	}
	if h.booking == refSpelled {
		target = m.parseTarget(n.Booking)
		h.target = target.form
	}
	if len(n.Was) > 0 {
		if h.choice = uint8(n.Was[0].Choice); len(m.granted) > 0 {
			h.sameResource, h.sameWindow = n.Was[0].Resource == m.granted[0].resource.key, n.Was[0].Window == m.granted[0].window()
		}
	}
	return h, target
}

func (m *entryModel) notice(n *state.Notice, id, earlier string, from *sender) {
	var h noticeHead
	var target parsedID
	if !m.decoding {
		h, target = m.parseNotice(n, earlier)
	}
	h = m.noticeHeads.code(m.model, colNotice, h, nil, spellNoticeHead).key
	given := *n
	*n = state.Notice{Kind: h.kind, Cause: h.cause, Unsure: h.unsure, Acknowledged: h.acknowledged, Reread: h.reread, Forgotten: h.forgotten}
	n.Was, n.Asked = resize(given.Was, int(h.slots)), resize(given.Asked, int(h.asked))
	switch h.booking {
	case refEarlier:
		n.Booking, id = m.repeat(earlier), earlier
	case refSpelled:
		n.Booking = m.repeat(m.target(h.target, target, from, false))
		id = n.Booking
	}
	switch h.learnt {
	case refEarlier:
		n.Learnt = m.repeat(n.Booking)
	case refSpelled:
		n.Learnt = m.text(given.Learnt, parsedBytesMax)
	}
	if h.said {
		n.Said = m.text(given.Said, parsedBytesMax)
	}
	if h.trail {
		n.Trail = m.bits(given.Trail, 64)
	}
	m.was(n.Was, h, id)
	if h.outages {
		n.Outages = state.Outages(m.text(string(given.Outages), parsedBytesMax))
	}
	if h.until {
		n.Until = state.Minute(m.near(colRare, uint64(m.usualStart), uint64(given.Until)))
	}
	if h.labelled {
		n.Crew, n.Incident = m.repeat(m.crew(from, given.Crew)), m.repeat(m.incident(given.Incident))
	}
	if h.asked > 0 {
		m.was(n.Asked, noticeHead{booking: h.booking, choice: uint8(m.count(colChoice, n.Asked[0].Choice, state.ChoiceMax))}, id)
	}
}

var wasColumns = claimColumns{colWasHour, colWasMinute, colWasLength}

func (m *entryModel) was(slots []state.Slot, h noticeHead, booking string) {
	var c claim
	for i := range slots {
		s, choice := &slots[i], int(h.choice)
		if i > 0 {
			choice = m.count(colChoice, s.Choice, state.ChoiceMax)
		}
		switch {
		case i < len(m.granted):
			if i > 0 {
				h.sameResource = m.flag(colWasSame, s.Resource == m.granted[i].resource.key)
				h.sameWindow = m.flag(colWasSame, s.Window == m.granted[i].window())
			}
			if c = m.granted[i]; !h.sameResource {
				c.resource = m.seated(colWasSeat, c.resource, s.Resource)
			}
			if !h.sameWindow {
				c = m.claim(c.resource, s.Window, c, wasColumns)
			}
		case i == 0:
			c = m.firstClaim(booking, h.booking != refOwn, s.Resource, s.Window)
		default:
			c = m.furtherClaim(c, s.Resource, s.Window)
		}
		*s = state.Slot{Resource: m.repeat(c.resource.key), Window: c.window(), Choice: choice}
	}
}
