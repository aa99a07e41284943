package sim

import (
	"cmp"
	"fmt"
	"slices"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// lastWords checks that no edit undoes one that its client made later. It goes by what the clients did.
// Counters order the edits of one CLIENT whatever else happens. Other edits are promised their order only if the
// earlier one's copy is that whose answer the client has heard, or was sent with its ticket.
type lastWords struct {
	made   map[string]*madeBy // by id
	effect map[change][]word  // the copies that have taken effect
	placed map[placing]bool   // those that have taken effect, in any session
}

// A word is an edit, in the copy that has brought it.
type word struct {
	ID string // of the write, or of a step
	*accepted
	at uint32 // of its commit
}

// sightsLaterThan reports whether both are moves that say when, and the first says the later time. It then stands, whatever their order.
func (x word) sightsLaterThan(y word) bool {
	seen := func(w word) uint32 { return min(requestOf(w.Write).Sighted, w.at) }
	return seen(y) != 0 && seen(x) > seen(y)
}

// madeBy places an edit among those of its client.
type madeBy struct {
	crew   *crew
	number int
	heard  []schema.Line // of the copy that first answered it
}

// A change is one part of something that one author overwrites.
type change struct{ author, subject, part string }

// A placing is one author's puts of a resource, or its moves.
type placing struct {
	author, resource string
	op               booking.Op
}

func newLastWords() lastWords {
	return lastWords{map[string]*madeBy{}, map[change][]word{}, map[placing]bool{}}
}

// A part is what an edit asks to set. It comes before the same part of a later edit, and the others that are named.
type part struct {
	name    string
	yields  string
	changed bool // by the edit's commit
}

// partsOf returns what an edit is about, and its parts.
func partsOf(w *client.Write, before, after snapshot) (subject string, parts []part) {
	add := func(asked bool, p part) {
		if asked {
			parts = append(parts, p)
		}
	}
	was, now := before.booking, after.booking
	if op := w.Amend; op != nil {
		add(op.Needs != nil, part{"slots", "released", !schema.SameSlots(was.Slots, now.Slots)})
		add(op.For != "", part{"owner", "", was.Owner != now.Owner})
		add(op.Crew != nil, part{"crew", "", was.Crew != now.Crew})
		add(op.Incident != nil, part{"incident", "", was.Incident != now.Incident})
		add(op.Note != nil, part{"note", "", was.Noted != now.Noted})
	}
	add(w.Release != nil && was.ID != "" && !was.Cancelled, part{name: "released", yields: "slots"})
	add(w.PutResource != nil || w.Move != nil, part{"position", "", before.resource.At != after.resource.At})
	add(w.PutResource != nil, part{"service", "", before.resource.InService != after.resource.InService})
	if w.PutHold != nil {
		return "hold " + w.PutHold.ID, []part{{name: "terms"}}
	}
	return targetOf(w) + " " + after.resource.ID, parts
}

// moment returns the first minute that an amend or a release may change.
func (y word) moment() schema.Minute {
	r := requestOf(y.Write)
	made, accepted := r.Made, schema.Minute(r.Accepted/60)
	if i := slices.IndexFunc(r.Steps, func(s booking.Step) bool { return s.ID == y.ID }); i >= 0 {
		r = &r.Steps[i].Request
	}
	if r.Rewrite {
		return 0
	} else if r.Op == booking.Release {
		return cmp.Or(r.At, made, r.Shown.At, accepted)
	}
	return cmp.Or(made, accepted)
}

// holdsFrom reports whether some slots have every minute of some others, from a time on.
func holdsFrom(slots, others []schema.Slot, from schema.Minute) bool {
	for _, o := range others {
		for at := max(o.Start, from); at < o.End; {
			i := slices.IndexFunc(slots, func(s schema.Slot) bool { return s.Resource == o.Resource && s.Start <= at && at < s.End })
			if i < 0 {
				return false
			}
			at = slots[i].End
		}
	}
	return true
}

// take is given each write that commits first under its id and is not rejected.
func (lw lastWords) take(w authored, x word, before, after snapshot) error {
	subject, parts := partsOf(w.Write, before, after)
	for _, p := range parts {
		of := change{w.by.Name, subject, p.name}
		later := slices.Clone(lw.effect[change{w.by.Name, subject, p.yields}])
		if p.name != "released" { // releases don't undo each other
			later = append(later, lw.effect[of]...)
		}
		undone := slices.IndexFunc(later, func(y word) bool {
			was, now := before.booking.Slots, after.booking.Slots
			onlyEarlier := p.yields != "" && !schema.SameSlots(was, now) && holdsFrom(was, now, y.moment()) && holdsFrom(now, was, y.moment())
			return lw.precedes(x, y) && !onlyEarlier && !x.sightsLaterThan(y)
		})
		if undone >= 0 && (p.changed || len(parts) == 1) {
			return fmt.Errorf("commits %s, which undoes the %s of %s, though its client made that later", w.ID, p.name, later[undone].ID)
		} else if p.changed || len(parts) == 1 {
			lw.effect[of] = append(lw.effect[of], x)
		}
	}
	return nil
}

func (lw lastWords) precedes(x, y word) bool {
	first, second := lw.made[x.ID], lw.made[y.ID]
	if first == nil || second == nil || first.crew != second.crew || first.number > second.number {
		return false
	}
	return schema.ClientOf(x.ID) == schema.ClientOf(y.ID) || slices.Equal(requestOf(x.Write).Lines, first.heard) && first.heard != nil && y.inOrder
}

// takePlacing is given each put or move that commits first under its id, and its resource before and after. A later move
// costs a put only its position. So nothing but a put supersedes one, and one that is applied sets all that no move has.
func (lw lastWords) takePlacing(id string, r *booking.Request, res *schema.Result, was, now schema.Resource) error {
	has := func(op booking.Op) bool { return lw.placed[placing{r.By.Name, now.ID, op}] }
	sent, put := r.Resource, r.Op == booking.Put
	switch {
	case put && res.Cause == schema.CauseSuperseded && !has(booking.Put):
		return fmt.Errorf("supersedes %s, though its author has made no other put of %s", id, sent.ID)
	case res.Outcome == schema.Rejected:
		return nil
	case r.Describes && has(booking.Put) && now.At == was.At && now.Kind == was.Kind && now.InService == was.InService && now.Attributes == sent.Attributes:
		return nil // a later put has superseded all but its attributes
	case now.At != sent.At && (now.At != was.At || !put || !has(booking.Move)), put && (now.Kind != sent.Kind || now.InService != sent.InService):
		return fmt.Errorf("applies %s, which is %+v, and leaves %+v", id, sent, now)
	}
	lw.placed[placing{r.By.Name, now.ID, r.Op}] = true
	return nil
}

// changeAgain returns a new request that overwrites what an earlier one did, in the same name.
func (r *requests) changeAgain(id string, earlier authored) sent {
	w := &client.Write{ID: id}
	if resource := earlier.resource(); resource == "" {
		r.edit(w, targetOf(earlier.Write), pick(r.chance, "", earlier.ID), hoursContested)
	} else if to := r.place(resource, !r.oneIn(4)); r.movers && r.oneIn(2) {
		w.Move = &client.Move{Resource: resource, Lat: to.Lat, Lon: to.Lon, At: r.sighting()}
	} else {
		w.PutResource = to
	}
	return r.submissionBy(earlier.by, w)
}

// resource returns the id of the resource that a request puts or moves, if any.
func (w authored) resource() string {
	switch {
	case w.PutResource != nil:
		return w.PutResource.ID
	case w.Move != nil:
		return w.Move.Resource
	}
	return ""
}

// targetOf returns the id of the booking that a request makes or edits, if any.
func targetOf(w *client.Write) string {
	switch {
	case w.Amend != nil:
		return w.Amend.Booking
	case w.Release != nil:
		return w.Release.Booking
	case w.Cancel != nil:
		return w.Cancel.Booking
	case w.Book != nil:
		return w.ID
	}
	return ""
}
