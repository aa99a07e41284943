package booking

import (
	"cmp"
	"slices"
	"unique"

	"emberline/internal/bayou"
	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/register"
)

// An express copy may cost a waiting write a slot for which both ask, and nothing else. This file finds what else it could
// cost one: its request, the hours that a duty limit leaves it, or time that it has given back. journal/urgent-writes-harm-nobody.md has the reasons.

// A topic is something other than a booking that waiting writes are indexed by. No id begins like one.
const limitsTopic = "\x00limits"

func numberTopic(number string) string {
	return "\x00number " + schema.NumberKey(schema.Undoubled(number))
}

func incidentTopic(incident string) string { return "\x00incident " + fold.Key(incident) }

func placeTopic(incident string) string { return "\x00place " + fold.Key(incident) }

func checkTopic(booking string) string { return "\x00check " + booking }

func fillTopic(number string) string { return "\x00fill" + numberTopic(number) }

// topics returns the bookings and the needs that a write checks, the request numbers that it gives, the incidents into which
// it moves a request or that it registers, and whether it sets a limit.
func (r *Request) topics() (topics []string) {
	for _, name := range r.mentioned() {
		topics = append(topics, checkTopic(name))
	}
	for _, v := range r.IfVersions {
		topics = append(topics, checkTopic(v.Booking))
	}
	switch {
	case r.Op == PutLimit:
		return []string{limitsTopic}
	case r.Op == PutIncident:
		return []string{placeTopic(r.Registration.Name)}
	case r.IfUnfilled != nil:
		return append(topics, numberTopic(r.Number), fillTopic(r.Number), checkTopic(r.IfUnfilled.Booking))
	case r.Op == Book && r.Number != "":
		return append(topics, numberTopic(r.Number))
	case r.Op == Amend && r.Sets&IncidentPart != 0:
		return []string{incidentTopic(r.Incident)}
	}
	for i := range r.Steps {
		topics = append(topics, r.Steps[i].topics()...)
	}
	return topics
}

// isChecked reports whether a waiting write under another id counts on a booking as it is, or on the need of its request or of its lost part.
func (b *Backlog) isChecked(booking, id string) bool {
	row, known := b.Committed.Row(booking)
	part := b.Committed.LostPart(booking)
	return b.hasTopic(checkTopic(booking), id) || known && b.hasTopic(fillTopic(numberOf(&row)), id) || part != "" && b.hasTopic(fillTopic(part), id)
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

// sharesRequest says why a write must queue if a waiting one may be for its request, though no view has that as its booking.
func (b *Backlog) sharesRequest(id string, req *Request) (why string) {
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
	} else if former, _ := req.rival(b.Tentative, id); former != "" && b.othersName(former, id) { // its book may have given another number
		return dependsOn(former)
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

// movesItsIncident reports whether a waiting write may change the place from which a request searches.
func (b *Backlog) movesItsIncident(id string, req *Request) bool {
	return req.searches() && b.hasTopic(placeTopic(req.incident(b.Committed)), id)
}

// A guardedSlot is time that an express copy must leave alone for the sake of a waiting write, though the two don't clash there.
type guardedSlot struct {
	schema.Slot
	by      bayou.Name
	booking string // that has given it back; or else the write bears on a duty limit there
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
	put := map[string]bool{} // any limit may have bound these when a waiting write was answered
	for n, c := range b.unitChanges {
		if !limited {
			break
		} else if c.puts {
			unit, _ := b.Tentative.Spelling(c.unit.Value())
			if put[unit] = true; b.isNewlyLimited(unit) || !b.InView(n) {
				guarded = append(guarded, guardedSlot{Slot: schema.Slot{Resource: unit, Window: w}, by: n})
			}
		}
	}
	for n, c := range b.shownSlots {
		reach, known := reaches[c.unit]
		if limited && !known {
			limits := b.Tentative.LimitsOn(nil, b.spelling(c))
			setIf(&limits, b.Tentative.Limits(), put[b.spelling(c)])
			for _, l := range limits {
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

// isNewlyLimited reports whether a limit binds a unit only since waiting writes have changed its kind or its tags.
func (b *Backlog) isNewlyLimited(unit string) bool {
	had := b.Committed.LimitsOn(nil, unit)
	return slices.ContainsFunc(b.Tentative.LimitsOn(nil, unit), func(l *register.Limit) bool {
		return !slices.ContainsFunc(had, func(o *register.Limit) bool { return o.ID == l.ID })
	})
}

func (b *Backlog) spelling(c *shownSlot) string {
	unit, _ := b.Tentative.Spelling(c.unit.Value())
	return unit
}

// appendGivenBack adds what a later edit has given back of a shown slot, or may have. The write still asks for that, and would
// lose with it the time that its booking has left. Or it would keep or take another unit, which a later write counts on.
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
		plain := req.Op == Book && len(req.Divert) == 0 && !slices.ContainsFunc(req.Needs, func(n Need) bool { return len(n.Else) > 0 })
		if gone = without(gone, now.Slots); len(now.Slots) == 0 && plain {
			return guarded // it would only be rejected, and has nothing to lose
		}
	}
	for _, s := range gone {
		guarded = append(guarded, guardedSlot{s, n, booking})
	}
	return guarded
}

// fallsBackHarmlessly reports whether a slot was shown to a book that has since been cancelled, and no write between the two
// has time that its fallbacks could take. The hint does without this, since it reads the whole index.
func (b *Backlog) fallsBackHarmlessly(g *guardedSlot) bool {
	var req Request
	book := b.Writes.Find(g.by)
	if now, _ := b.Tentative.Row(g.booking); !b.Whole || len(now.Slots) > 0 || req.Decode(book.Body) != nil || req.Op != Book || len(req.Divert) > 0 {
		return false
	}
	end, span := book.Stamp, req.span()
	for n := range b.naming(g.booking) {
		end = max(end, b.Writes.Find(n).Stamp)
	}
	for n, c := range b.shownSlots {
		if c.Overlaps(span) && n != g.by && req.mayFallBackTo(b.Tentative, b.spelling(c)) {
			if stamp := b.Writes.Find(n).Stamp; book.Stamp <= stamp && stamp <= end {
				return false
			}
		}
	}
	return true
}

func (r *Request) mayFallBackTo(view state.Reader, id string) bool {
	unit, _, _ := view.Resource(id)
	return slices.ContainsFunc(r.Needs, func(n Need) bool {
		return slices.ContainsFunc(n.Else, func(f Fallback) bool {
			if !f.Searches() {
				return fold.Same(cmp.Or(f.Resource, n.Resource), id)
			}
			asked, _ := n.askedAt(view)
			near := cmp.Or(f.Near, r.incidentPlace(view), &asked)
			return fold.Same(f.Kind, unit.Kind) && near.Vector().DistanceTo(unit.At.Vector()) <= geo.Reach(f.WithinM)
		})
	})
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
		} else if g.booking == "" {
			return "it depends on a waiting write, which bears on the duty limits of " + g.Resource
		} else if !b.fallsBackHarmlessly(&g) {
			return dependsOn(g.booking)
		}
	}
	return ""
}
