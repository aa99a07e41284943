package sim

import (
	"errors"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/model"
	"emberline/internal/replica"
	"emberline/internal/replica/flush"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/wire"
)

// A submission is a client's call that a replica has taken and not yet answered.
type submission struct {
	call   *replica.WriteCall
	subs   []sent
	came   time.Duration
	cameAt time.Time    // the same, as the true time
	tick   int          // of the ledger, just before its writes were accepted
	final  bool         // it was answered with the results that it waited for
	copies []bayou.Name // of each request: the write that the replica will vouch for
	shown  bayou.CSN    // by the replica, when it took them
	wishes
	reply func(*submission, []replica.Result)
}

// submit hands writes to the replica, as package node does. Unless the replica crashes, either reply or wishes.refused
// is called in the end. A refusal that comes at once is also returned.
func (p *process) submit(token session.Session, subs []sent, wishes wishes, reply func(*submission, []replica.Result)) error {
	call := &replica.WriteCall{
		Token: "any", Session: new(token.Clone()), First: wishes.first, // with any token a voter warrants a write too
		Retry: wishes.retry, Urgent: wishes.urgent,
	}
	for _, sub := range subs {
		request := requestOf(&bayou.Write{Body: sub.Body})
		call.Writes = append(call.Writes, replica.Write{ID: sub.ID, Request: request, Ticket: wishes.tickets[sub.ID]})
	}
	if wishes.waits {
		call.Wait = finalPatience
	}
	s := &submission{call: call, subs: subs, came: p.world.now, cameAt: p.world.trueTime(), wishes: wishes, reply: reply}
	p.waiting = append(p.waiting, s)
	return p.advance(s)
}

// advance takes one step of a call. Every call is advanced whenever anything has been saved or has moved, which covers all that it may wait for.
func (p *process) advance(s *submission) error {
	var wait replica.Wait
	var held []bayou.Name
	own := p.log().Own()
	fresh, before := s.call.Copies() == nil, slices.Clone(s.call.Session.Writes)
	if fresh {
		held = append(p.log().Tips(), namesIn(p.saved)...)
		p.forgetTurnedAway(s.subs)
		s.tick = p.world.ledger.tick()
	}
	err := p.call(func(sv *replica.Service) (err error) {
		wait, err = sv.Advance(s.call, p.world.now-s.came)
		if edit, ok := errors.AsType[*replica.NotOwnerError](err); ok && p.mayNotEdit(s.call.Writes[edit.Index].Request, edit.Booking) {
			s.call.Retry = true // like a changed program, the client insists, and leaves it to the rules
			wait, err = sv.Advance(s.call, p.world.now-s.came)
		}
		if fresh = fresh && s.call.Copies() != nil; fresh {
			s.copies, s.shown = p.recordAccepted(s, held, before), p.shown
			if p.replayScratch(s, own); s.call.Offered(0) && s.offered != nil {
				s.offered(s.call.Scratch())
			}
		}
		if err == nil && wait.For == replica.Answered {
			p.sessionAt = min(s.call.Session.Commit, p.head)
			p.acknowledge(s)
			p.sessionAt = 0
		}
		return err
	})
	switch {
	case err != nil:
		p.refuse(s, err)
	case wait.For == replica.Turn:
		p.wakeWaiting()
	case wait.Until != 0:
		p.answer.soon(s.came + wait.Until - p.world.now)
	}
	if fresh && s.accepted != nil {
		s.accepted()
	}
	return err
}

func (p *process) refuse(s *submission, err error) {
	p.waiting = slices.DeleteFunc(p.waiting, func(o *submission) bool { return o == s })
	conflict, conflicting := errors.AsType[*replica.ConflictError](err)
	switch {
	case s.copies != nil:
		p.violate("P6", "has no results for writes that it saved: %v", err)
	case errors.Is(err, replica.ErrDiskFull) && p.space == flush.Full:
	case conflicting && !conflict.Foreign && p.world.requests.reused[conflict.ID]:
	case conflicting && squats(sent{conflict.ID, s.subs[conflict.Index].Body}):
	case conflicting && conflict.Foreign && p.world.ledger.isForeign(sent{conflict.ID, s.subs[conflict.Index].Body}):
	default:
		p.violate("P6", "refuses valid writes: %v", err)
	}
	if s.refused != nil {
		s.refused(err)
	}
}

// mayNotEdit reports whether a request is a crew's edit of what the view shows as another's.
func (p *process) mayNotEdit(r *booking.Request, id string) bool {
	standing := p.log().View().Tentative().Standing(id)
	edits := r.Booking == id || slices.ContainsFunc(r.Steps, func(s booking.Step) bool { return s.Booking == id })
	return edits && r.By.Rights < schema.Dispatcher && standing.Taken && standing.Owner != r.By.Name
}

// acceptedAfter returns the writes in the tail that go beyond these places in a replica's own two streams.
func acceptedAfter(log *bayou.Log, own, urgent uint64) []*bayou.Write {
	return append(log.AcceptedAfter(own), log.WritesAfter(bayou.Name{Stream: log.Urgent().Stream, Seq: urgent})...)
}

// recordAccepted enters a replica's new writes in the ledger, and finds its copy of each
// request, new or not.
func (p *process) recordAccepted(s *submission, held, session []bayou.Name) (copies []bayou.Name) {
	l, log := p.world.ledger, p.log()
	fresh := map[sent]bayou.Name{}
	writes := acceptedAfter(log, p.ownSeq, p.urgentSeq)
	ordinary := int(log.Own().Seq - p.ownSeq)
	p.ownSeq, p.urgentSeq = log.Own().Seq, log.Urgent().Seq
	p.noteBatch(writes[:ordinary])
	saw := p.sightIn(replica.Tentative)
	for i, w := range writes {
		if err := l.accept(w, held); err != nil {
			p.violate("P2", "%v", err)
		}
		a := l.writes[w.Name]
		p.checkDates(a, s.cameAt)
		if a.saw, a.session, a.key, a.inOrder = saw, session, p.machine.key, s.inOrder; i < ordinary {
			fresh[submissionOf(w)] = w.Name
		}
		for _, r := range partsAsAccepted(w) {
			if a.saw.lost = false; r.Op == booking.Amend && r.Keep && r.Answer().Known {
				first := (&entry{result: p.firstResult(r.Booking)}).of(r.Booking).result
				a.saw.lost = first != "" && schema.OutcomeOf(first) == schema.Rejected && !p.revivedBefore(w, r.Booking)
			}
			a.saw.anothers = r.OfAnother && (i < len(writes)-1 || log.View().Tentative().Standing(r.Booking).Owner != r.By.Name)
			a.saw.steps = append(a.saw.steps, model.StepSight{Lost: a.saw.lost, Anothers: a.saw.anothers, AnswerOf: answerOf(&r.Request)})
		}
		if first := l.answererOf(w); first != nil {
			first.sharers = append(first.sharers, a)
		}
		if err := l.noteCover(a); err != nil {
			p.violate("holds", "%v", err)
		}
		if first := l.writes[s.ticketOf]; first != nil && first.ID == w.ID && i < ordinary && l.first[w.ID] == 0 && l.foreign[w.ID] == nil { // or else it decides nothing
			p.checkTicket(w, first.Write)
		}
	}
	p.checkUrgent(s, writes[ordinary:])
	for _, sub := range s.subs {
		c, tentative := l.first[sub.ID], log.FindTentative(sub.ID)
		if name, ok := fresh[sub]; ok {
			copies = append(copies, name)
		} else if c != 0 && c <= p.head && p.world.requests.repeats(sub, l.at(c).Write) {
			copies = append(copies, l.at(c).Name)
		} else if tentative != nil && p.world.requests.repeats(sub, tentative) {
			copies = append(copies, tentative.Name)
		} else {
			p.violate("P1", "takes %s without having a copy of it", sub.ID)
		}
	}
	return copies
}

func (p *process) wakeWaiting() {
	if len(p.waiting) > 0 {
		p.answer.soon(p.lag())
	}
}

func (p *process) answerWaiting() {
	for _, s := range slices.Clone(p.waiting) {
		_ = p.advance(s) // the client is told of a refusal
	}
}

func (p *process) acknowledge(s *submission) {
	p.waiting = slices.DeleteFunc(p.waiting, func(o *submission) bool { return o == s })
	results := must(s.call.End(nil))
	s.final = s.waits && p.world.now-s.came < s.call.Wait
	promised := p.machine.disk.promised
	for i, name := range s.copies {
		if l := p.world.ledger; l.stolen[name.Stream] && l.committed[name.Stream] < name.Seq {
			if c := results[i].Commit; c != 0 && c == l.first[s.subs[i].ID] && l.requests.repeats(s.subs[i], l.at(c).Write) {
				continue // it goes by the receipt of another copy
			}
			p.violate("P1", "acknowledges a write on the strength of the thief's copy, %v", name)
		}
		promised[name.Stream] = max(promised[name.Stream], name.Seq)
	}
	p.world.tally["writes acknowledged"] += len(results)
	for i, r := range results {
		if s.call.Offered(i) && p.mayStand(s, i, r) {
			p.noteTold(r)
		} else {
			p.checkAnswer(s.subs[i], s.copies[i], r)
		}
		if r.Outcome != schema.Conflict {
			p.checkRecorded(s, s.copies[i], r)
		}
	}
	s.reply(s, results)
}

// mayStand reports whether an answer may be tentative although its id has committed. That commit
// must have come since the write was accepted, and be another copy's. The write's own is still to come.
// A voter has every request, so it can always tell whose commit that is.
func (p *process) mayStand(s *submission, i int, r replica.Result) bool {
	l := p.world.ledger
	first, own := l.first[r.ID], l.writes[s.copies[i]].commit
	return p.machine.role != wire.Voter && r.Commit == 0 && !r.Pending && r.Outcome != schema.Conflict && s.shown < first && first <= p.shown && (own == 0 || own > p.shown)
}
