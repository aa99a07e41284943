package column

import (
	"math"

	"emberline/internal/booking"
	"emberline/internal/changes"
	"emberline/internal/schema"
)

// This file codes the fields of requests that level 1 lacked. In an old carried file they are
// among the attributes, so a request seems to have none of them.

// An addedHead is the outline of those fields.
type addedHead struct {
	keep, skipHold, urgent, noted, forAnother bool
	pressing, numbered, sighted               bool
	diverts                                   uint8
	sets                                      schema.Parts
	copy                                      copyHead
}

func (m *model) addedHeadOf(r *booking.Request) addedHead {
	return addedHead{r.Keep, r.SkipHold, r.Urgent, r.WriteNote != "", r.For != "", r.Pressing, r.Number != "", r.Sighted != 0, uint8(len(r.Divert)), r.Sets, m.copyHeadOf(r)}
}

func spellAddedHead(m *model, h addedHead) addedHead {
	if m.isOldFile() {
		return addedHead{}
	}
	return addedHead{
		keep: m.bit(h.keep), skipHold: m.bit(h.skipHold), urgent: m.bit(h.urgent), noted: m.bit(h.noted), forAnother: m.bit(h.forAnother),
		pressing: m.bit(h.pressing), numbered: m.bit(h.numbered), sighted: m.bit(h.sighted),
		diverts: small(m, h.diverts, booking.DivertMax), sets: small(m, h.sets, math.MaxUint8), copy: spellCopyHead(m, h.copy),
	}
}

// added codes those that a retry has in common with its original.
func (m *writeModel) added(h addedHead, from *sender) {
	r := &m.request
	r.WriteNote, r.For, r.Sets = m.note(h.noted, r.WriteNote), m.person(h.forAnother, r.For), h.sets
	if h.numbered {
		r.Number = m.reference(r.Number, from)
	}
	if h.sighted {
		r.Sighted = uint32(m.near(colMoment.by(1), uint64(m.lastStamp.Time().Unix()), uint64(r.Sighted)))
	}
	r.Divert = resize(r.Divert, int(h.diverts))
	for i := range r.Divert {
		r.Divert[i] = m.reference(r.Divert[i], from)
	}
	if h.sets&booking.CrewPart != 0 {
		r.Crew = m.crew(from, r.Crew).key
	}
	if h.sets&booking.IncidentPart != 0 {
		r.Incident = m.incident(r.Incident).key
	}
	if h.sets&booking.NotePart != 0 {
		r.Note = m.note(m.flag(colRare, r.Note != ""), r.Note)
	}
}

// A markHead is the outline of a mark.
type markHead struct {
	own, readHere, readElsewhere, forgotten, outages, labelled bool
	slots                                                      uint8
	replaces                                                   scopeHead
}

func spellMarkHead(m *model, h markHead) markHead {
	return markHead{
		own: m.bit(h.own), readHere: m.bit(h.readHere), readElsewhere: m.bit(h.readElsewhere), forgotten: m.bit(h.forgotten), outages: m.bit(h.outages),
		labelled: m.bit(h.labelled), slots: small(m, h.slots, schema.SlotsMax), replaces: spellScopeHead(m, h.replaces),
	}
}

func (m *writeModel) marks(from *sender) {
	r, here := &m.request, uint64(m.lastStream.key)
	author := schema.NameHash(r.By.Name)
	r.Marks = resize(r.Marks, m.count(colMark, len(r.Marks), booking.MarksMax))
	for i, given := range r.Marks {
		h := m.markHeads.code(m.model, colMark, markHead{
			given.Owner == author, given.ReadAt == here, given.ReadAt != here && given.ReadAt != 0, given.Forgotten, len(given.Outages) > 0,
			given.Labelled != 0, uint8(len(given.Slots)), scopeHeadOf(&given.Replaces),
		}, nil, spellMarkHead).key
		mark := changes.AckToken{Booking: m.reference(given.Booking, from), Owner: author, Forgotten: h.forgotten}
		if !h.own {
			mark.Owner = uint32(m.bits(uint64(given.Owner), 32))
		}
		if h.labelled {
			mark.Labelled = uint32(m.bits(uint64(given.Labelled), 32))
		}
		if h.readHere {
			mark.ReadAt = here
		} else if h.readElsewhere {
			mark.ReadAt = m.stream(given.ReadAt)
		}
		mark.Slots = m.slotsLike(nil, resize(given.Slots, int(h.slots)), mark.Booking, true)
		mark.Replaces, mark.Outages = m.scope(h.replaces, given.Replaces), m.outages(h.outages, given.Outages)
		r.Marks[i] = mark
	}
}

// outages codes the hashes that name some.
func (m *model) outages(present bool, hashes []uint32) []uint32 {
	if !present {
		return nil
	}
	hashes = resize(hashes, m.count(colRare, len(hashes), parsedBytesMax/4))
	m.expand(4 * len(hashes))
	for i := range hashes {
		hashes[i] = uint32(m.bits(uint64(hashes[i]), 32))
	}
	return hashes
}
