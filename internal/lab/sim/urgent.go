package sim

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// checkUrgent runs when a call has been taken. A write has an express copy if its client asked for that and was
// not told otherwise, and only then.
func (p *process) checkUrgent(s *submission, express []*bayou.Write) {
	w, l, queued := p.world, p.world.ledger, s.call.Queued() != ""
	w.tally["urgent writes that queued"] += count(queued)
	id, granted := s.subs[0].ID, s.urgent && !queued && p.machine.role != wire.Voter
	isExpress := func(n bayou.Name) bool { // the replica may hold any of a thief's twins
		marked := func(a *accepted) bool { return a.ID == id && l.rules.IsUrgent(a.Write) }
		return p.log().Held(n.Stream) >= n.Seq && (marked(l.writes[n]) || slices.ContainsFunc(l.twins[n], marked))
	}
	copies := l.copies[id+" "+w.requests.writes[s.subs[0]].by.Name]
	switch {
	case len(express) > count(granted):
		p.violate("urgent", "sends %s ahead, which was to wait its turn", id)
	case len(express) == 1:
		if l.writes[express[0].Name].urgent = true; !l.rules.IsUrgent(express[0]) || l.answererOf(express[0]) == nil {
			p.violate("urgent", "has an express copy of %s that is not marked so, or has no ordinary one", id)
		}
		w.tally["urgent writes"]++
	case granted && l.first[id] == 0 && l.foreign[id] == nil && !slices.ContainsFunc(copies, isExpress):
		p.violate("urgent", "lets %s queue, and doesn't say so", id)
	}
}

// answererOf returns the copy whose answer a write shares, if any. For an express copy that is the ordinary one.
// Under a name of the thief's it is the twin with that id, whichever of them commits.
func (l *ledger) answererOf(later *bayou.Write) *accepted {
	of := requestOf(later).AnswerOf
	name := bayou.Name{Stream: bayou.Stream(of.Stream), Seq: of.Seq}
	for _, w := range append([]*accepted{l.writes[name]}, l.twins[name]...) {
		if w != nil && w.ID == later.ID {
			return w
		}
	}
	return nil
}

// passesAsUrgent is asked about a write that commits before one that its origin held.
func (l *ledger) passesAsUrgent(w *accepted) bool {
	if w.urgent {
		l.tally["urgent writes that passed"]++
	}
	return w.urgent
}

// checkDeclined demands that an express copy gives way only if it has passed a write that may free a slot or
// has hours that bear on a duty limit or on one of its several needs, and its ordinary copy is to come.
func (l *ledger) checkDeclined(e *entry) error {
	limited := sync.OnceValue(func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(l.writes)), func(a *accepted) bool { return booking.OpOf(a.Body) == booking.PutLimit })
	})
	frees := func(a *accepted) bool { // its origin may have held any of a thief's twins
		return slices.ContainsFunc(append([]*accepted{a}, l.twins[a.Name]...), func(t *accepted) bool {
			r := requestOf(t.Write)
			return mayFree(r) || (len(r.Shown.Slots) > 0 || !r.Shown.Known && len(r.Needs) > 0) && (limited() || mayTripItself(requestOf(e.Write)))
		})
	}
	toCome := func(n bayou.Name) bool { return slices.ContainsFunc(l.uncommitted(n), frees) }
	if e.outcome == schema.Declined && (!e.urgent || l.answererOf(e.Write).commit != 0 || !slices.ContainsFunc(e.after, toCome)) {
		return fmt.Errorf("declines %s at commit %d, though nothing that it has passed could help it", e.ID, e.commit)
	}
	return nil
}

// mayTripItself reports whether a write was shown slots, and a need before its last has a choice.
func mayTripItself(r *booking.Request) bool {
	return len(r.Shown.Slots) > 0 && slices.ContainsFunc(r.Needs[:max(len(r.Needs)-1, 0)], func(n booking.Need) bool { return len(n.Else) > 0 })
}

// flood sends writes that all call themselves urgent.
func (t *thief) flood(e *end) wire.Message {
	w := t.world
	if w.quiet {
		return nil
	}
	subs := make([]sent, pick(w.chance, 1, 4, 4, 4, 40))
	for i := range subs {
		t.ids++
		subs[i] = w.requests.submission(&client.Write{ID: fmt.Sprint("thief:", t.ids), Book: &client.Book{Needs: w.requests.needs(hoursOfBulk)}})
	}
	return t.writeAs(e, subs, true)
}
