package sim

import (
	"errors"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// resultPatience follows package node.
const resultPatience = 500 * time.Millisecond

// A submission is a client's call that a replica has taken and not yet answered.
type submission struct {
	session  replica.Session
	subs     []replica.Submission
	ticket   *replica.Ticket
	copies   []bayou.Name // of each request: the write that the replica will vouch for
	shown    bayou.CSN    // by the replica, when it took them
	deadline time.Duration
	wishes
	reply func(replica.Session, []replica.Result)
}

// submit hands writes to the replica. If it takes them, reply comes later, unless it crashes.
func (p *process) submit(session replica.Session, subs []replica.Submission, wishes wishes, reply func(replica.Session, []replica.Result)) (err error) {
	s := &submission{session: session.Clone(), subs: subs, wishes: wishes, reply: reply}
	held := append(p.log().Tips(), namesIn(p.saved)...)
	p.forgetTurnedAway(subs)
	err = p.call(func(sv *replica.Service) (err error) {
		if s.ticket, err = sv.Submit(&s.session, wishes.put(subs)); err == nil {
			s.copies, s.shown = p.recordAccepted(subs, held, session.Writes, wishes.stray), p.shown
			p.checkUrgent(s)
			if p.waiting = append(p.waiting, s); s.ticket.Answered(0) && s.offered != nil {
				s.offered()
			}
		}
		return err
	})
	p.wakeWaiting()

	conflict, conflicting := errors.AsType[*replica.ConflictError](err)
	switch {
	case err == nil:
	case errors.Is(err, replica.ErrDiskFull) && p.space == replica.Full:
	case conflicting && !conflict.Foreign && p.world.requests.reused[conflict.ID]:
	case conflicting && squats(subs[conflict.Index]):
	case conflicting && conflict.Foreign && p.world.ledger.isForeign(subs[conflict.Index]):
	default:
		p.violate("P6", "refuses valid writes: %v", err)
	}
	return err
}

// acceptedAfter returns the writes in the tail that go beyond these places in a replica's own two streams.
func acceptedAfter(log *bayou.Log, own, urgent uint64) []*bayou.Write {
	return append(log.AcceptedAfter(own), log.WritesAfter(bayou.Name{Stream: log.Urgent().Stream, Seq: urgent})...)
}

// recordAccepted enters a replica's new writes in the ledger, and finds its copy of each
// request, new or not.
func (p *process) recordAccepted(subs []replica.Submission, held, session []bayou.Name, stray bool) (copies []bayou.Name) {
	l, log := p.world.ledger, p.log()
	fresh := map[replica.Submission]bayou.Name{}
	writes := acceptedAfter(log, p.ownSeq, p.urgentSeq)
	p.ownSeq, p.urgentSeq = log.Own().Seq, log.Urgent().Seq
	p.noteBatch(writes)
	saw := p.sight()
	for _, w := range writes {
		if err := l.accept(w, held); err != nil {
			p.violate("P2", "%v", err)
		}
		fresh[submissionOf(w)], l.writes[w.Name].saw, l.writes[w.Name].stray = w.Name, l.sightBehind(w, saw), stray
		l.writes[w.Name].session = slices.Clone(session)
	}
	for _, sub := range subs {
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
		_ = p.call(func(sv *replica.Service) error {
			if sv.Durable(s.ticket) {
				p.answerSaved(sv, s)
			}
			return nil
		})
	}
}

func (p *process) answerSaved(sv *replica.Service, s *submission) {
	now := p.world.now
	if s.deadline == 0 {
		if s.deadline = now + resultPatience; s.waits {
			s.deadline = now + finalPatience
		}
	}
	if s.waits && p.answerFinal(sv, s) {
		return
	}
	if s.waits && now < s.deadline {
		p.answer.soon(s.deadline - now)
		return
	}
	switch results, soon, err := sv.Results(&s.session, s.ticket); {
	case err != nil:
		p.violate("P6", "has no results for writes that it saved: %v", err)
	case soon && now < s.deadline:
		p.answer.soon(s.deadline - now)
	default:
		if slices.ContainsFunc(results, func(r replica.Result) bool { return r.Pending }) {
			sv.OweResults(s.ticket) // as a node does
		}
		p.acknowledge(s, results)
	}
}

func (p *process) acknowledge(s *submission, results []replica.Result) {
	p.waiting = slices.DeleteFunc(p.waiting, func(o *submission) bool { return o == s })
	promised := p.machine.disk.promised
	for _, name := range s.copies {
		if l := p.world.ledger; l.stolen[name.Stream] && l.committed[name.Stream] < name.Seq {
			p.violate("P1", "acknowledges a write on the strength of the thief's copy, %v", name)
		}
		promised[name.Stream] = max(promised[name.Stream], name.Seq)
	}
	p.world.tally["writes acknowledged"] += len(results)
	for i, r := range results {
		if s.ticket.Answered(i) && p.mayStand(s, i, r) {
			p.noteTold(r)
			p.checkRecorded(s.copies[i], r)
		} else if p.checkAnswer(s.subs[i], s.copies[i], r); s.ticket.Answered(i) {
			p.checkShown(s.copies[i], r)
		}
	}
	s.reply(s.session, results)
}

// mayStand reports whether an answer may be tentative although its id has committed. That commit
// must have come since the write was accepted, and be another copy's. The write's own is still to come.
// A voter has every request, so it can always tell whose commit that is.
func (p *process) mayStand(s *submission, i int, r replica.Result) bool {
	l := p.world.ledger
	first, own := l.first[r.ID], l.writes[s.copies[i]].commit
	return p.machine.role != wire.Voter && r.Commit == 0 && !r.Pending && r.Outcome != state.Conflict && s.shown < first && first <= p.shown && (own == 0 || own > p.shown)
}
