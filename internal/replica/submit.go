package replica

import (
	"errors"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/store"
)

// A Submission is a valid request, encoded.
type Submission struct {
	ID, Body string
	Token    string // of the body's author
}

// ErrDiskFull is the only refusal that a valid new write can meet.
var ErrDiskFull = errors.New("the disk is full")

// A Ticket stands for accepted writes that are not yet acknowledged.
type Ticket struct {
	subs      []Submission
	copies    []bayou.Name  // the write that stands for each, unless it was known to be committed
	needs     Session       // what a view must hold to give their results
	blind     bool          // the replica lacked something that the client had seen or done
	conflicts *conflictFeed // from the last block on
	tail      store.Mark
	history   store.Mark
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
	ticket := &Ticket{subs: subs, blind: !sv.holds(s), conflicts: sv.db.conflicts}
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
	var last bayou.Name
	if len(fresh) > 0 {
		if last, err = sv.accept(fresh, s); err != nil {
			return nil, err
		}
		s.wrote(last)
	}
	ticket.copies = copiesOf(known, bayou.Name{Stream: last.Stream, Seq: last.Seq - uint64(len(fresh))})
	ticket.needs = Session{Commit: s.Commit, Writes: slices.Clone(s.Writes)}
	sv.flushFor(ticket)
	return ticket, nil
}

// accept adds new writes to the log, all or none, in signed runs. It returns the name of the last.
// Each carries the session's writes elsewhere that have yet to commit, so that those can't undo it.
func (sv *Service) accept(subs []Submission, s *Session) (last bayou.Name, err error) {
	log, level := sv.db.log, sv.db.level()
	after := slices.DeleteFunc(slices.Clone(s.Writes), func(n bayou.Name) bool { return n.Stream == log.Own().Stream || log.IsCommitted(n) })
	papers := make([]*bayou.Papers, len(subs))
	for i, sub := range subs {
		if papers[i], err = sv.signer.Papers(sub.Body, sub.Token); err != nil {
			return last, err
		}
	}
	writes := make([]*bayou.Write, len(subs))
	for i, sub := range subs {
		if body := booking.Accepted(booking.WithHints(sub.Body, level), sv.Self.Site, after); sv.signer.InRun() {
			writes[i] = log.AcceptAlong(sub.ID, body)
		} else {
			writes[i] = log.Accept(sub.ID, body, sv.Wall())
		}
		sv.signer.Add(writes[i], papers[i])
	}
	sv.signer.EndRun()
	sv.db.keepAccepted(writes)
	return log.Own(), nil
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
	ticket.blind = ticket.blind && !sv.holds(&ticket.needs)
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

// Results returns the results of a ticket's writes. They are all pending if the replica
// is behind the client; then soon is set if a replay in progress will mend that.
func (sv *Service) Results(s *Session, ticket *Ticket) (results []Result, soon bool, err error) {
	results = ticket.Pending()
	if ticket.blind {
		return results, false, nil
	}
	v, err := sv.honour(&ticket.needs, Tentative)
	if err != nil {
		// A whole rebase is too long for an acknowledgement to wait.
		sv.rebaser.want()
		starting := !sv.start.ready && sv.db.log.Uncommitted() > firstReplayAwaitedMax
		reachable := sv.db.view.Point().Commit >= ticket.needs.Commit && !slices.ContainsFunc(ticket.needs.Writes, sv.db.view.Excludes)
		return results, reachable && !starting, nil
	}
	for i := range results {
		if results[i], err = sv.resultOf(v, ticket, i); err != nil {
			return nil, false, err
		}
	}
	s.saw(sv.db.view.Point().Commit)
	sv.shorten(s)
	return results, false, nil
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
