package judge

import (
	"slices"
	"strings"

	"check/record"
)

// This file has the order of edits, twice over: as the log's ids and lines give it, and as the clients really made them.

// parts are the fields of a booking, a resource or a hold.
type parts int

const (
	slotsPart parts = 1 << iota
	releasedPart
	ownerPart
	crewPart
	incidentPart
	notePart
	placePart
	attributesPart
	otherParts
)

func (p parts) when(given bool) parts {
	if given {
		return p
	}
	return 0
}

// overwrites gives the parts in which an edit that has set p supersedes earlier ones. One release does not supersede another.
func (p parts) overwrites() parts {
	return p&^releasedPart | releasedPart.when(p&slotsPart != 0) | slotsPart.when(p&releasedPart != 0)
}

// edits names what a request edits, with its author, and gives the parts that it asks to set. Other writes ask for none.
func (r *request) edits() (subject string, asked parts) {
	switch a := r.Amend; {
	case a != nil:
		return r.author + " booking " + a.Booking, slotsPart.when(a.Needs != nil) | ownerPart.when(a.For != "") |
			crewPart.when(a.Crew != nil) | incidentPart.when(a.Incident != nil) | notePart.when(a.Note != nil)
	case r.Release != nil:
		return r.author + " booking " + r.Booking(), releasedPart
	case r.PutResource != nil:
		return r.author + " resource " + r.PutResource.ID, placePart | otherParts | attributesPart.when(r.PutResource.Attributes != nil)
	case r.Move != nil:
		return r.author + " resource " + r.Move.Resource, placePart
	case r.PutLimit != nil:
		return r.author + " limit " + r.PutLimit.ID, otherParts
	case r.PutIncident != nil:
		return r.author + " incident " + record.Key(r.PutIncident.Name), otherParts
	case r.PutHold != nil:
		return r.author + " hold " + r.PutHold.ID, otherParts
	}
	return "", 0
}

func (r *request) counted() bool { return !strings.HasSuffix(r.ID, record.Uncounted) }

// sameClient says whether two ids have one CLIENT, and so are ordered by their counters.
func sameClient(a, b *request) bool { return a.client() == b.client() && a.counted() && b.counted() }

func (e *entry) precedes(later *entry) bool {
	if sameClient(e.request, later.request) {
		return e.request.counter() < later.request.counter()
	}
	return slices.ContainsFunc(e.Lines, func(x record.Epoch) bool {
		return slices.ContainsFunc(later.Lines, func(y record.Epoch) bool { return x.Line == y.Line && x.Epoch < y.Epoch })
	})
}

func (e *entry) isSighting() bool { return e.request.Move != nil && !e.request.Move.At.IsZero() }

// overwritten gives the parts of an edit's subject that have been set by those of its author's edits which suit.
func (w *world) overwritten(e *entry, suits func(*entry) bool) (lost parts) {
	subject, asked := e.request.edits()
	for _, other := range w.edits[subject] {
		if e.isSighting() && other.isSighting() && e.sighting().After(w.sighted[e.request.Move.Resource]) {
			continue // The latest sighting stands, in whatever order it was entered.
		} else if _, all := other.request.edits(); suits(other) && other.request.PutResource != nil {
			lost |= all
		} else if suits(other) {
			lost |= other.sets.overwrites()
		}
	}
	return lost & asked
}

// notSuperseded gives the parts that an edit may still set, by the log's account of the order.
func (w *world) notSuperseded(e *entry) parts {
	_, asked := e.request.edits()
	return asked &^ w.overwritten(e, e.precedes)
}

// surelyLater says whether the store must take an edit for later than r.
// Under different CLIENTs that needs r's first answer, and its ticket or first token with every retry.
func (r *request) surelyLater(other *entry) bool {
	later := other.request
	if later.client() != r.client() || later.counter() < r.counter() {
		return false
	}
	return sameClient(r, later) || r.sends[0].result != nil && !r.resent(later.sent(), func(s send) bool { return s.ticketed || s.FirstHeader }) &&
		!r.resent(0, func(s send) bool { return s.ticketed || s.FirstHeader || !s.FirstToken })
}

// maybeLater says whether the store may take an edit for later than r. Under different CLIENTs, a bare retry looks like a new edit.
func (r *request) maybeLater(other *entry) bool {
	later := other.request
	return later.client() == r.client() && (later.counter() > r.counter() ||
		!sameClient(r, later) && later.resent(r.sent(), func(s send) bool { return s.ticketed || s.FirstHeader || s.FirstToken }))
}

// resent says whether a retry since t lacked what would have placed it.
func (r *request) resent(t record.Time, placed func(send) bool) bool {
	return slices.ContainsFunc(r.sends[1:], func(s send) bool { return s.Begin > t && !placed(s) })
}

// judgeLastWord goes by the order in which a client made its edits.
func (j *judge) judgeLastWord(d *ruling) {
	e, r := d.entry, d.request
	subject, asked := r.edits()
	superseded := e.Result.Cause == "superseded" && !e.tookEffect()
	if asked == 0 {
		j.expect(contract, !superseded, "%v can't be superseded, and is", r.Write)
		return
	}
	if e.caughtUp() && d.cancelOfNewOwner(e) == nil {
		j.met["edits that counted until a later one"]++
		for _, o := range j.world.edits[subject] {
			was, now := from(d.held, o.ownMoment()), from(e.Result.Slots, o.ownMoment())
			j.expect(lastWord, o.sets&(slotsPart|releasedPart) == 0 || !r.surelyLater(o) || without(was, now) == nil && without(now, was) == nil,
				"%v changed time at commit %d that a later change of its session had set: %v", r.sends[0].Call, e.Commit, o)
		}
		return
	}
	if superseded && d.outdated() {
		j.met["moves superseded by a later sighting"]++
		return
	}
	if e.stands() || !superseded && !e.tookEffect() || r.Release != nil && !superseded && !j.world.active(r.Booking()) {
		return
	}
	if superseded {
		j.met["superseded writes"]++
		e.sets = 0
	} else if e.sets == 0 { // The world follows the result.
		e.sets = asked
	} else if e.sets != asked {
		j.met["writes superseded in part"]++
	}
	others := j.world.edits[subject]
	p := lastWord
	if slices.ContainsFunc(others, func(o *entry) bool { return o.request.client() != r.client() }) {
		p = otherDevice
	} else if slices.ContainsFunc(others, func(o *entry) bool { return !sameClient(o.request, r) }) {
		p = acrossClients
	}
	if superseded || len(others) > 0 {
		j.expect(p, asked&^e.sets&^j.world.overwritten(e, r.maybeLater) == 0,
			"%v is superseded at commit %d, though no later change of its session had taken effect. Its author's were %v", r.sends[0].Call, e.Commit, others)
		j.expect(p, e.sets&j.world.overwritten(e, r.surelyLater) == 0,
			"%v took effect at commit %d, and so undid a later change of its session, among %v", r.sends[0].Call, e.Commit, others)
	}
}
