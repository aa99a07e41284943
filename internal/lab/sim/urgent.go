package sim

import (
	"fmt"
	"slices"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// wishes are what a client may ask for along with a single write.
type wishes struct {
	urgent bool
	waits  bool // for its final result
	stray  bool // it was made in a session that its crew has given up

	retry   bool              // it is declared as one
	staleOK bool              // a replica that is behind the session may answer
	first   *replica.Session  // with which it was first sent
	tickets map[string]string // of earlier answers, by id

	refused  func(error) // if it is set, it is called in place of the reply
	accepted func()      // likewise, after the step that has accepted the writes

	// For the checks: each is called, if it is set, while the replica is still as it was when it answered.
	offered       func() // as the first write was accepted
	answeredFinal func()
}

func (c *crew) wish() wishes {
	single := len(c.unsure) == 1
	return wishes{urgent: single && c.world.oneIn(5), waits: single && c.world.oneIn(8)}
}

// hurry sends the crew's last write again, as urgent. It has had its answer, and takes only the session from this one.
func (c *crew) hurry(p *process) {
	c.world.trace.detailf(c.name, "sends %s again as urgent, to %s", c.hurriable[0].ID, p.machine.label)
	c.next(clientTimeout)
	turn, subs := c.turn, c.world.via(p.machine, c.hurriable)
	c.hurriable = nil
	_ = p.submit(c.session, subs, wishes{urgent: true, stray: c.gaveUp}, func(session replica.Session, results []replica.Result) {
		if c.turn == turn {
			c.session = session
			c.given(p, results[0])
			c.next(c.pace())
		}
	})
}

// checkUrgent runs when a call has been taken. A write is urgent if its client asked for that and was
// not told otherwise, and only then.
func (p *process) checkUrgent(s *submission) {
	w, queued := p.world, s.call.Queued() != ""
	write := w.ledger.writes[s.copies[0]]
	if queued {
		w.tally["urgent writes that queued"]++
	}
	granted := s.urgent && !queued && p.machine.role != wire.Voter
	switch marked := requestOf(write.Write).Urgent; {
	case granted && !marked && w.ledger.first[write.ID] == 0:
		p.violate("urgent", "lets %s queue, and doesn't say so", write.ID)
	case marked != booking.IsUrgent(write.Write):
		p.violate("urgent", "can't tell whether %s is urgent", write.ID)
	case marked && write.Name == p.log().Urgent() && !write.urgent:
		if write.urgent = granted; !granted {
			p.violate("urgent", "sends %s ahead, which was to wait its turn", write.ID)
		}
		w.tally["urgent writes"]++
	}
}

// passesAsUrgent is asked about a write that commits before one that its origin held.
func (l *ledger) passesAsUrgent(w *accepted) bool {
	if w.urgent {
		l.tally["urgent writes that passed"]++
	}
	return w.urgent
}

// mayPassUrgent reports whether an urgent stream may be waiting at the primary, up to the named write, when w commits. Its next
// write must have passed one that could free a slot, and that is still to come. And w must build on none that it passes,
// unless it is a stranger to that, or only wants a slot which the next write would fail to free.
func (l *ledger) mayPassUrgent(w *accepted, earlier bayou.Name) bool {
	passed := l.uncommitted(earlier)
	frees := func(a *accepted) bool { // its origin may have held any of a thief's twins
		return slices.ContainsFunc(append([]*accepted{a}, l.twins[a.Name]...), func(t *accepted) bool { return mayFree(requestOf(t.Write)) })
	}
	toCome := func(n bayou.Name) bool { return slices.ContainsFunc(l.uncommitted(n), frees) }
	if first := requestOf(passed[0].Write); !first.Urgent || len(first.Needs) == 0 || !slices.ContainsFunc(passed[0].after, toCome) {
		return false
	}
	l.tally["writes that passed an urgent one that waited"]++
	return !slices.ContainsFunc(passed, func(a *accepted) bool {
		byName, bySlot := l.howBuildsOn(w, a)
		return (byName || bySlot && (a != passed[0] || l.wouldTakeEffect(a))) && !l.isStranger(w, a)
	})
}

// wouldTakeEffect reports whether a write with a free id would not be rejected as the next commit.
func (l *ledger) wouldTakeEffect(a *accepted) bool {
	result, _ := l.rules.Decide(l.tables, l.rules.Redeem(l.tables, a.Write))
	return state.OutcomeOf(result) != state.Rejected
}

// isStranger reports whether a write can do nothing to what an earlier one makes or changes. Either its author is revoked,
// or it is a crew's edit of a booking that is not that crew's, and of which the earlier one is no write by that crew.
func (l *ledger) isStranger(w, earlier *accepted) bool {
	r := requestOf(w.Write)
	edits := (r.Op == booking.Amend || r.Op == booking.Cancel) && r.By.Rights < state.Dispatcher
	other := requestOf(earlier.Write)
	own := l.tables.Standing(r.Booking).Owner == r.By.Name || other.By.Name == r.By.Name && (earlier.ID == r.Booking || other.Booking == r.Booking)
	return edits && !own || l.tables.Bars(&r.By) != state.CauseNone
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
