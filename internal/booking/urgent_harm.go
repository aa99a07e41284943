package booking

import (
	"cmp"
	"slices"
	"unique"

	"emberline/internal/bayou"
	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// An express copy may cost a waiting write a slot for which both ask, and nothing else. This file finds what else it could
// cost one: its request, the hours that a duty limit leaves it, or time that it has given back. journal/urgent-writes-harm-nobody.md has the reasons.

// A topic is something other than a booking that waiting writes are indexed by. No id begins like one.
const limitsTopic = "\x00limits"

func numberTopic(number string) string {
	return "\x00number " + schema.NumberKey(schema.Undoubled(number))
}

func incidentTopic(incident string) string { return "\x00incident " + fold.Key(incident) }

// topics returns the request numbers that a write gives, the incidents into which it moves a request, and whether it sets a limit.
func (r *Request) topics() (topics []string) {
	switch {
	case r.Op == PutLimit:
		return []string{limitsTopic}
	case r.Op == Book && r.Number != "":
		return []string{numberTopic(r.Number)}
	case r.Op == Amend && r.Sets&IncidentPart != 0:
		return []string{incidentTopic(r.Incident)}
	}
	for i := range r.Steps {
		topics = append(topics, r.Steps[i].topics()...)
	}
	return topics
}

// hasTopic reports whether a waiting write under another id has a topic, or one with the same sum.
func (b *Backlog) hasTopic(topic, id string) bool {
	for n := range b.naming(topic) {
		if b.Writes.Find(n).ID != id {
			return true
		}
	}
	return false
}

// sharesRequest says why a write must queue if a waiting one may fill, free or have made its request.
func (b *Backlog) sharesRequest(id string, req *Request) (why string) {
	if rival, fills := req.rival(b.Committed, id); fills && b.isUnsettled(rival, id, req) {
		return dependsOn(rival)
	} else if rival, fills := req.rival(b.Tentative, id); fills && b.othersName(rival, id) {
		return dependsOn(rival)
	}
	number, incident := req.Number, req.Incident
	meant := number
	if row, _ := b.Committed.Row(req.Booking); req.Op == Book && number != "" {
		meant = req.meantRequest(b.Tentative, id).Number
	} else if req.Op == Book || req.Op == Cancel || row.Status == schema.StatusActive && req.Sets&IncidentPart == 0 {
		return "" // it takes no request that another could have
	} else if number, meant = req.Booking, cmp.Or(row.Request, req.Booking); req.Sets&IncidentPart == 0 {
		incident = row.Incident
	}
	if b.othersName(number, id) {
		return dependsOn(number)
	} else if b.hasTopic(numberTopic(number), id) || b.hasTopic(numberTopic(meant), id) || b.movesInto(incident, meant, id) {
		return "a waiting write may be for its request " + meant
	}
	return ""
}

// movesInto reports whether a waiting write under another id may move a booking with some request number into an incident.
func (b *Backlog) movesInto(incident, number, id string) bool {
	var req Request
	hasNumber := func(booking string) bool {
		row, known := b.Committed.Row(booking) // or else its book is waiting too, and has the number as a topic
		return known && numberTopic(numberOf(&row)) == numberTopic(number)
	}
	for n := range b.naming(incidentTopic(incident)) {
		if w := b.Writes.Find(n); w.ID != id && req.Decode(w.Body) == nil && slices.ContainsFunc(req.named(), hasNumber) {
			return true
		}
	}
	return false
}

// holdsForAnother reports whether a waiting write holds units for another site, in time that a request may try.
func (b *Backlog) holdsForAnother(req *Request) bool {
	return slices.ContainsFunc(b.Tentative.Holds(), func(h *state.Hold) bool { return h.Tentative && h.Site != req.Site && h.Overlaps(req.span()) })
}

// A guardedSlot is time that an express copy must leave alone for the sake of a waiting write, though the two don't clash there.
type guardedSlot struct {
	schema.Slot
	by      bayou.Name
	booking string // that has given it back; or else it is within a duty limit's reach of the write's hours
}

// guardedDuring returns those that overlap a window, for an urgent write with some id.
func (b *Backlog) guardedDuring(id string, w schema.Window) (guarded []guardedSlot) {
	edits := map[uint32]int{}
	for _, s := range b.Index.streams {
		for _, k := range s.edits {
			edits[k.sum]++
		}
	}
	limited, reaches := len(b.Tentative.Limits()) > 0, map[unique.Handle[string]]schema.Minute{}
	for n, c := range b.shownSlots {
		reach, known := reaches[c.unit]
		if limited && !known {
			for _, l := range b.Tentative.LimitsOn(nil, b.spelling(c)) {
				reach = max(reach, l.Per)
			}
			reaches[c.unit] = reach
		}
		if reach > 0 {
			if around := schema.DutyReach(c.Window, reach, 0); around.Overlaps(w) && b.Writes.Find(n).ID != id {
				guarded = append(guarded, guardedSlot{Slot: schema.Slot{Resource: b.spelling(c), Window: around}, by: n})
			}
		} else if c.Overlaps(w) && edits[c.booking] > int(flagIf(c.edit, 1)) {
			guarded = b.appendGivenBack(guarded, id, n, c)
		}
	}
	return guarded
}

func (b *Backlog) spelling(c *shownSlot) string {
	unit, _ := b.Tentative.Spelling(c.unit.Value())
	return unit
}

// appendGivenBack adds what a later edit has given back of a shown slot, or may have. The write still asks for that, and would
// lose with it the time that its booking has left.
func (b *Backlog) appendGivenBack(guarded []guardedSlot, id string, n bayou.Name, c *shownSlot) []guardedSlot {
	var req Request
	w := b.Writes.Find(n)
	if w.ID == id || req.Decode(w.Body) != nil {
		return guarded
	}
	booking, gone := cmp.Or(req.Booking, w.ID), []schema.Slot{{Resource: b.spelling(c), Window: c.Window}}
	for i := range req.Steps {
		s := &req.Steps[i]
		setIf(&booking, cmp.Or(s.Booking, s.ID), sumOf(cmp.Or(s.Booking, s.ID)) == c.booking)
	}
	if b.Whole {
		now, _ := b.Tentative.Row(booking)
		if gone = without(gone, now.Slots); len(now.Slots) == 0 && len(req.Steps) == 0 {
			return guarded // it has nothing to lose
		}
	}
	for _, s := range gone {
		guarded = append(guarded, guardedSlot{s, n, booking})
	}
	return guarded
}

// wantsGuarded says why a request must queue if it would first try guarded time that its booking lacks. The primary sees to its fallbacks.
func (b *Backlog) wantsGuarded(req *Request, guarded []guardedSlot) (why string) {
	if req.Shown.Stands {
		return ""
	}
	wanted := slices.Clip(req.Shown.Slots)
	if !req.keepsSlots() {
		wanted = req.firstChoices(wanted, 0)
	}
	row, _ := b.Committed.Row(req.Booking)
	wanted = without(wanted, row.Slots)
	for _, g := range guarded {
		if !slices.ContainsFunc(wanted, g.Clashes) {
			continue
		} else if g.booking != "" {
			return dependsOn(g.booking)
		}
		return "it depends on a waiting write, which has hours of " + g.Resource + " under a duty limit"
	}
	return ""
}
