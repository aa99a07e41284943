package replica

import (
	"errors"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/release"
	"emberline/internal/state"
	"emberline/internal/store"
)

// A Submission is a valid request, encoded.
type Submission struct {
	ID, Body string
	Token    string // of the body's author
	StaleOK  bool   // a replica that is behind the session may answer; the same throughout a batch
}

// ErrDiskFull is the only refusal that a valid new write can meet.
var ErrDiskFull = errors.New("the disk is full")

// A Ticket stands for accepted writes that are not yet acknowledged.
type Ticket struct {
	subs       []Submission
	copies     []bayou.Name // the write that stands for each, unless it was known to be committed
	answers    []Result     // of those that were answered as they were accepted, by copy, after before
	before     bayou.Name   // the last write that had been accepted here
	level      release.Level
	answeredAt bayou.Cursor
	waited     bool          // the client has waited for commits, so a write that was shown nothing is told how it stands
	needs      Session       // what a view must hold to give their results
	blind      bool          // the replica lacked something that the client had seen or done
	conflicts  *conflictFeed // from the last block on
	tail       store.Mark
	history    store.Mark
}

// Pending returns a result for each of the ticket's writes, with no outcome yet.
func (r *Ticket) Pending() []Result {
	results := make([]Result, len(r.subs))
	for i, sub := range r.subs {
		results[i] = Result{ID: sub.ID, Pending: true}
	}
	return results
}

// Submit accepts writes in order, all or none, and adds them to the session. A retry of a write
// that is committed, or was accepted here, adds nothing to the log. The shell waits until
// the ticket is Durable, and then answers with its Results.
func (sv *Service) Submit(s *Session, subs []Submission) (*Ticket, error) {
	if sv.db.space == Full {
		return nil, ErrDiskFull
	}
	known, err := sv.priorCopies(subs)
	if err != nil {
		return nil, err
	}
	ticket := &Ticket{subs: subs, blind: !sv.holds(s), conflicts: sv.db.conflicts, before: sv.db.log.Own(), level: sv.db.level()}
	fresh := make([]Submission, 0, len(subs))
	for i, sub := range subs {
		if c := known[i].commit; c != 0 {
			s.saw(c)
			ticket.history = sv.History.Mark()
		}
		if w := known[i].tentative; w != nil {
			s.wrote(w.Name)
		}
		if !known[i].same {
			fresh = append(fresh, sub)
		}
	}
	if len(fresh) > 0 {
		if ticket.answers, err = sv.accept(fresh, s); err != nil {
			return nil, err
		}
		s.wrote(sv.db.log.Own())
	}
	ticket.copies, ticket.answeredAt = copiesOf(known, ticket.before), sv.db.view.Cursor()
	ticket.needs = Session{Commit: s.Commit, Writes: slices.Clone(s.Writes)}
	sv.flushFor(ticket)
	return ticket, nil
}

// accept adds new writes to the log, all or none, in signed runs. It returns their answers.
// Each carries the session's writes elsewhere that have yet to commit, so that those can't undo it.
func (sv *Service) accept(subs []Submission, s *Session) (answers []Result, err error) {
	log, level := sv.db.log, sv.db.level()
	after := slices.DeleteFunc(slices.Clone(s.Writes), func(n bayou.Name) bool { return n.Stream == log.Own().Stream || log.IsCommitted(n) })
	papers := make([]*bayou.Papers, len(subs))
	for i, sub := range subs {
		if papers[i], err = sv.signer.Papers(sub.Body, sub.Token); err != nil {
			return nil, err
		}
	}
	writes, answers, offers := make([]*bayou.Write, len(subs)), make([]Result, len(subs)), sv.offersFor(s, subs)
	if offers.open {
		s.saw(sv.db.view.Point().Commit)
	}
	for i, sub := range subs {
		body := booking.Accepted(booking.WithHints(sub.Body, level), sv.Self.Site, after)
		writes[i], answers[i] = offers.accept(sub.ID, body, func(body string) *bayou.Write {
			if sv.signer.InRun() {
				return log.AcceptAlong(sub.ID, body)
			}
			return log.Accept(sub.ID, body, sv.Wall())
		})
		sv.signer.Add(writes[i], papers[i])
	}
	sv.signer.EndRun()
	sv.db.keepAccepted(writes)
	return answers, nil
}

// flushFor says what must be on disk before the ticket is answered, and asks for that.
func (sv *Service) flushFor(ticket *Ticket) {
	// Even a retry waits for the disk: the copy that it found may not be there yet.
	ticket.tail = sv.Tail.Mark()
	if !sv.isVoter() && !sv.db.flush.flowing(sv.Now(), sv.db.committedAt, flushLullWriting) && sv.showsUnsaved() {
		ticket.history = sv.History.Mark() // so that a restart with no link gives the same results
	}
	sv.db.flush.tail.want(ticket.tail)
	sv.db.flush.history.want(ticket.history)
}

// showsUnsaved reports whether results depend on commits that a crash would lose.
func (sv *Service) showsUnsaved() bool {
	return sv.db.view.Point().Commit > sv.db.head()-bayou.CSN(sv.History.Backlog())
}

// holds reports whether the log has a state, and all that the session names.
func (sv *Service) holds(s *Session) bool {
	return sv.start.hasState() && sv.db.head() >= s.Commit && !slices.ContainsFunc(s.Writes, sv.lacks)
}

// Durable reports whether the ticket's writes would survive a crash.
func (sv *Service) Durable(ticket *Ticket) bool {
	return sv.db.flush.tail.saved >= ticket.tail && sv.db.flush.history.saved >= ticket.history
}

// LookAgain lets Results give outcomes if the replica has caught up with the client since.
func (sv *Service) LookAgain(ticket *Ticket) {
	ticket.blind, ticket.waited = ticket.blind && !sv.holds(&ticket.needs), true
}

// OweResults leaves it to the event streams to give the results of writes that are answered as pending.
func (sv *Service) OweResults(ticket *Ticket) {
	for _, name := range ticket.copies {
		sv.db.view.Owe(name)
	}
	sv.db.out.Moved = true
}

// firstReplayAwaitedMax is the longest tail whose replay after a start an acknowledgement
// waits for. It takes about 100 ms.
const firstReplayAwaitedMax = 32_768

// Results returns the results of a ticket's writes. A new write has the answer that it was accepted
// with, unless it has committed since. Any other is pending if the replica is behind the client;
// then soon is set if a replay in progress will mend that.
func (sv *Service) Results(s *Session, ticket *Ticket) (results []Result, soon bool, err error) {
	results = ticket.Pending()
	var view state.Reader // opened when it is first needed
	behind := ticket.blind
	for i, sub := range ticket.subs {
		if answer := ticket.answer(i); answer.ID != "" {
			if results[i] = answer; sv.commitOf(sub.ID) != 0 {
				s.saw(sv.db.view.Point().Commit)
				if results[i], err = sv.resultOf(sv.db.view.Committed(), ticket, i); err != nil {
					return nil, false, err
				}
			} else if sv.db.view.OweIfChanged(ticket.copies[i], ticket.answeredAt) {
				sv.out.Moved = true
			}
			continue
		}
		if view == nil && !behind {
			if view, err = sv.honour(&ticket.needs, Tentative); err != nil {
				sv.rebaser.want()
				behind, soon = true, sv.soon(&ticket.needs)
			}
		}
		if !behind {
			if results[i], err = sv.resultOf(view, ticket, i); err != nil {
				return nil, false, err
			}
		}
	}
	if view != nil {
		s.saw(sv.db.view.Point().Commit)
	}
	sv.shorten(s)
	return results, soon, nil
}

// soon reports whether the replay in progress will give a session its view. A whole rebase is too
// long for an acknowledgement to wait.
func (sv *Service) soon(s *Session) bool {
	starting := !sv.start.ready && sv.db.log.Uncommitted() > firstReplayAwaitedMax
	return !starting && sv.db.view.Point().Commit >= s.Commit && !slices.ContainsFunc(s.Writes, sv.db.view.Excludes)
}

// FinalResult returns what the committed view holds of a ticket's ith write. That is ErrUnknown,
// or a result with no Commit, until the write itself has committed.
func (sv *Service) FinalResult(s *Session, ticket *Ticket, i int) (Result, error) {
	v, err := sv.open(s, Committed)
	if err != nil {
		return Result{}, err
	}
	return sv.resultOf(v, ticket, i)
}
