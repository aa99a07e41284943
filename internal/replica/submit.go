package replica

import (
	"errors"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/release"
	"emberline/internal/state"
)

// A submission is a valid request, encoded.
type submission struct {
	ID, Body string
	Token    string // of the body's author
	StaleOK  bool   // a replica that is behind the session may answer; the same throughout a batch
	Urgent   bool   // it is to pass the site's backlog; not in a batch

	// MayRepeat denies a write a new cover, since the request shows that it may have a copy elsewhere. It is the same throughout a batch.
	MayRepeat bool

	// Unanswered is set if the client says that another replica may have stored the write without answering. It is the same throughout a batch.
	Unanswered bool

	// First is the session with which a retry was first sent, if the client says. Not in a batch.
	First *Session
}

// ErrDiskFull is the only refusal that a valid new write can meet.
var ErrDiskFull = errors.New("the disk is full")

// A acceptance stands for accepted writes that are not yet acknowledged.
type acceptance struct {
	subs       []submission
	copies     []bayou.Name // the write that stands for each, unless it was known to be committed
	answers    []Result     // of each, if it was answered as it was accepted
	queued     string       // why an urgent write was accepted as an ordinary one
	level      release.Level
	answeredAt bayou.Cursor
	needs      Session       // what a view must hold to give their results
	blind      bool          // the replica lacked something that the client had seen or done
	resumed    bool          // it was made before the replica last started, so conflicts may lack some
	conflicts  *conflictFeed // from the last block on
	SyncPoint
}

// Pending returns a result for each of the ticket's writes, with no outcome yet.
func (r *acceptance) pending() []Result {
	results := make([]Result, len(r.subs))
	for i, sub := range r.subs {
		results[i] = Result{ID: sub.ID, Pending: true, Unshown: r.answers[i].Unshown}
	}
	return results
}

// Submit accepts writes in order, all or none, and adds them to the session. A retry of a write
// that is committed, or was accepted here, adds nothing to the log unless it has a new answer to record.
// The shell waits until the ticket is Durable, and then answers with its Results.
func (sv *Service) submit(s *Session, subs []submission) (*acceptance, error) {
	if sv.db.space == Full {
		return nil, ErrDiskFull
	}
	known, err := sv.priorCopies(subs)
	if err != nil {
		return nil, err
	}
	ticket := &acceptance{subs: subs, answers: make([]Result, len(subs)), blind: !sv.holds(s), conflicts: sv.db.conflicts, level: sv.db.level()}
	s.numberIfLong(subs[0].ID, ticket.level)
	for _, prior := range known {
		if prior.commit != 0 {
			s.saw(prior.commit)
			ticket.history = sv.History.Mark()
		}
		if prior.tentative != nil {
			s.wroteBefore(prior.tentative)
		}
	}
	offers, last := sv.offersFor(s, subs), sv.db.log.Own()
	for i, sub := range subs {
		if prior := &known[i]; prior.same && prior.first == i {
			if prior.tentative != nil {
				sub.Body = prior.tentative.Body
			}
			var recorded string
			recorded, ticket.answers[i] = offers.repeat(sub.ID, sub.Body)
			// A cancel that is pending has the body that it was sent with, but the committed copy may record a rejection.
			if recorded != sub.Body || prior.commit != 0 && ticket.answers[i].Unshown && booking.OpOf(sub.Body) == booking.Cancel {
				prior.same, prior.tentative = false, nil
			}
		}
	}
	if sv.goesAhead(ticket, &offers, &known[0], s) || sv.restsOnItsWord(subs) {
		last = sv.db.log.Urgent()
	}
	if offers.open {
		s.saw(sv.db.view.Point().Commit)
	}
	if err := sv.copyInto(ticket, known, last, &offers, s); err != nil {
		return nil, err
	}
	for i, answer := range ticket.answers {
		if answer.CoveredBy != "" {
			s.keep(booking.Vouch(sv.db.log.Tables().Hold(answer.CoveredBy), subs[i].ID, subs[i].Body, answer.Slots, answer.Cause))
		} else if answer.Unshown {
			s.addUnshown(subs[i])
		}
	}
	ticket.answeredAt = sv.db.view.Cursor()
	ticket.needs = s.Clone()
	sv.flushFor(ticket)
	return ticket, nil
}

// copyInto gives each of a ticket's writes its copy. Those that have none yet are accepted, after the named write.
func (sv *Service) copyInto(ticket *acceptance, known []priorCopy, last bayou.Name, offers *offers, s *Session) error {
	fresh := make([]submission, 0, len(known))
	for i, sub := range ticket.subs {
		if !known[i].same {
			fresh = append(fresh, sub)
		}
	}
	var answers []Result
	if len(fresh) > 0 {
		var err error
		if answers, err = sv.accept(last, fresh, offers, s); err != nil {
			return err
		}
		s.wroteNew(bayou.Name{Stream: last.Stream, Seq: last.Seq + uint64(len(fresh))})
	}
	ticket.copies = make([]bayou.Name, len(known))
	for i, prior := range known {
		switch {
		case prior.first != i:
			ticket.copies[i], ticket.answers[i] = ticket.copies[prior.first], ticket.answers[prior.first]
		case prior.tentative != nil:
			ticket.copies[i] = prior.tentative.Name
		case !prior.same:
			last.Seq++
			ticket.copies[i], ticket.answers[i], answers = last, answers[0], answers[1:]
			ticket.answers[i].Unshown = !ticket.Answered(i) && booking.WantsShown(ticket.subs[i].Body, ticket.level)
		}
	}
	return nil
}

// goesAhead decides whether a ticket's one write is accepted as urgent, and if so marks its body. To
// send a waiting write again as urgent makes a second copy, and the first will commit as its duplicate.
func (sv *Service) goesAhead(ticket *acceptance, o *offers, prior *priorCopy, s *Session) bool {
	sub := ticket.subs[0]
	ahead := prior.tentative != nil && booking.IsUrgent(prior.tentative)
	if !sub.Urgent || len(ticket.subs) > 1 || sv.isVoter() || ahead || sv.finalOf(sub.ID) != 0 || prior.commit != 0 {
		return false
	}
	backlog := booking.Backlog{
		Committed: sv.db.log.Tables(), Behind: !o.open || sub.StaleOK && !sv.canOffer(s, false), Writes: sv.db.log, Index: &sv.db.waiting,
		InSession: func(n bayou.Name) bool {
			return slices.ContainsFunc(s.Writes, func(last bayou.Name) bool { return last.Stream == n.Stream && last.Seq >= n.Seq })
		},
		Waiting: func(id string) bool { return sv.db.log.FindTentative(id) != nil && sv.finalOf(id) == 0 },
	}
	if !o.open && backlog.Waiting(sub.ID) && sv.db.log.Tables().HoldCount() > 0 {
		ticket.queued = booking.CantTellYet // a copy that is shown nothing can't enter a hold, where the first may have its slots
		return false
	}
	if o.withholds(sub.ID, sub.Body) && o.hasAnswered(sub.ID) {
		ticket.queued = booking.CantTellYet // nor would it keep what the first records
		return false
	}
	// A book that can't be answered is judged on the view that is here. An amend or a cancel may name what that lacks.
	var result string
	if view := sv.db.view; o.open || booking.OpOf(sub.Body) == booking.Book && sv.start.ready && view.Look() && view.Complete() {
		backlog.Tentative, result = view.Tentative(), o.preview(sub)
	}
	if sub.Body, ticket.queued = sv.db.rules.AsUrgent(&backlog, sv.Self.Site, sub.ID, sub.Body, result); ticket.queued != "" {
		return false
	}
	ticket.subs, *prior = []submission{sub}, priorCopy{}
	return true
}

// restsOnItsWord reports whether a voter's one write can have no warrant. That goes into its second stream,
// since it is dropped if the voter is revoked, and no client's write must then be left behind the gap.
func (sv *Service) restsOnItsWord(subs []submission) bool {
	op := booking.OpOf(subs[0].Body)
	return sv.isVoter() && len(subs) == 1 && (op == booking.SwitchHold || op == booking.Upgrade)
}

// accept adds new writes to the log after the named one, all or none, in signed runs. It returns their answers.
// Each carries the session's writes elsewhere that have yet to commit, so that those can't undo it.
func (sv *Service) accept(last bayou.Name, subs []submission, offers *offers, s *Session) (answers []Result, err error) {
	log, level, signer, begin := sv.db.log, sv.db.level(), sv.signer, sv.db.log.Accept
	if last == log.Urgent() {
		signer, begin = sv.urgent, log.AcceptUrgent
	}
	after := s.after(func(n bayou.Name) bool { return n.Stream == last.Stream || log.IsCommitted(n) })
	if first := subs[0].First; first != nil {
		after = slices.DeleteFunc(first.within(after), func(n bayou.Name) bool { return n.Seq == 0 || log.IsCommitted(n) })
	}
	papers := make([]*bayou.Papers, len(subs))
	for i, sub := range subs {
		if papers[i], err = signer.Papers(sub.Body, sub.Token); err != nil {
			return nil, err
		}
	}
	writes, answers := make([]*bayou.Write, len(subs)), make([]Result, len(subs))
	for i, sub := range subs {
		body := booking.Accepted(booking.WithHints(booking.WithSession(booking.WithSecret(sv.db.log.Tables(), sub.Body, sv.Rand), after), level), sv.Self.Site, after)
		last.Seq++
		writes[i], answers[i] = offers.accept(last, sub.ID, body, func(body string) *bayou.Write {
			if signer.InRun() {
				return log.AcceptAlong(sub.ID, body)
			}
			return begin(sub.ID, body, sv.Wall())
		})
		signer.Add(writes[i], papers[i])
	}
	signer.EndRun()
	sv.db.keepAccepted(writes)
	return answers, nil
}

// flushFor says what must be on disk before the ticket is answered, and asks for that.
func (sv *Service) flushFor(ticket *acceptance) {
	// Even a retry waits for the disk: the copy that it found may not be there yet.
	ticket.tail = sv.Tail.Mark()
	if !sv.isVoter() && !sv.db.flush.flowing(sv.Now(), sv.db.committedAt, flushLullWriting) && sv.showsUnsaved() {
		ticket.history = sv.History.Mark() // so that a restart with no link gives the same results
	}
	sv.db.flush.want(ticket.SyncPoint)
}

// showsUnsaved reports whether results depend on commits that a crash would lose.
func (sv *Service) showsUnsaved() bool {
	return sv.db.view.Point().Commit > sv.db.head()-bayou.CSN(sv.History.Backlog())
}

// holds reports whether the log has a state, and all that the session names.
func (sv *Service) holds(s *Session) bool {
	unanswered := func(n bayou.Name) bool { return sv.db.log.Final(n.Stream) < n.Seq }
	return sv.start.hasState() && sv.db.head() >= s.Commit && !slices.ContainsFunc(s.Writes, sv.lacks) && !slices.ContainsFunc(s.Early.Writes, unanswered)
}

// Resume takes over a ticket from before the replica started again, so that its writes are not stored twice.
// Unless they were known to be saved, it reports false if any is missing, and they must be submitted again.
func (sv *Service) resume(ticket *acceptance, saved bool) bool {
	if !saved && slices.ContainsFunc(ticket.copies, func(n bayou.Name) bool { return !sv.db.log.Keeps(n) }) {
		return false
	}
	ticket.resumed, ticket.conflicts, ticket.answeredAt = true, sv.db.conflicts, bayou.Cursor{}
	ticket.blind = ticket.blind || !sv.holds(&ticket.needs)
	if ticket.tail, ticket.history = 0, 0; !saved {
		sv.flushFor(ticket) // a peer may have brought them back
	}
	return true
}

// LookAgain lets Results give outcomes if the replica has caught up with the client since.
func (sv *Service) lookAgain(ticket *acceptance) {
	ticket.blind = ticket.blind && !sv.holds(&ticket.needs)
}

// OweResults leaves it to the event streams to give the results of writes that are answered as pending.
func (sv *Service) oweResults(ticket *acceptance) {
	for _, name := range ticket.copies {
		sv.db.view.Owe(name)
	}
	sv.db.out.Moved = true
}

// firstReplayAwaitedMax is the longest tail whose replay after a start an acknowledgement
// waits for. It takes about 100 ms.
const firstReplayAwaitedMax = 32_768

// Results returns the results of a ticket's writes. A write has the answer that it was accepted
// with, unless it has committed since. One that had none is pending if the replica is behind the client;
// then soon is set if a replay in progress will mend that.
func (sv *Service) results(s *Session, ticket *acceptance) (results []Result, soon bool, err error) {
	results = ticket.pending()
	var view state.Reader // opened when it is first needed
	behind := ticket.blind
	for i, sub := range ticket.subs {
		if ticket.Answered(i) {
			switch results[i] = ticket.answers[i]; {
			case results[i].Commit != 0:
			case sv.commitOf(sub.ID) != 0, sv.db.view.IsCommitted(ticket.copies[i]) && ticket.conflicts.find(ticket.copies[i]) != 0:
				final, err := sv.resultOf(sv.db.view.Committed(), ticket, i)
				if err != nil {
					return nil, false, err
				}
				// If only the primary can tell whose commit that is, the answer stands. The copy records
				// it, so its own commit makes a change of any difference.
				if !final.Pending || final.Archived {
					results[i] = final
					s.saw(sv.db.view.Point().Commit)
				}
			case results[i].name != ticket.copies[i]: // it is another copy's, and streams may have told of a newer one
				sv.db.view.Owe(ticket.copies[i])
				sv.out.Moved = true
			case sv.db.view.OweIfChanged(ticket.copies[i], ticket.answeredAt):
				sv.out.Moved = true
			}
			continue
		}
		if view == nil && !behind {
			if view, err = sv.honour(&ticket.needs, Tentative); err != nil {
				if !sv.awaitsReceipts(&ticket.needs) { // those come too often to rebase for each
					sv.rebaser.want()
				}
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
	for i := range results {
		sv.told(s, &results[i])
	}
	sv.shorten(s)
	return results, soon, nil
}

// soon reports whether the replay in progress will give a session its view. A whole rebase is too
// long for an acknowledgement to wait.
func (sv *Service) soon(s *Session) bool {
	starting := !sv.start.ready && sv.db.log.Uncommitted() > firstReplayAwaitedMax
	return !starting && !sv.awaitsReceipts(s) && sv.db.view.Point().Commit >= s.Commit && !slices.ContainsFunc(s.Writes, sv.db.view.Excludes)
}

// awaitsReceipts reports whether the session may have been given a result that only the next rebase will show.
func (sv *Service) awaitsReceipts(s *Session) bool {
	return s.Early.Commit > sv.db.view.Point().Commit && sv.db.view.LacksReceipts()
}

// FinalResult returns the final result of a ticket's ith write. That is ErrUnknown, or a result
// with no Commit, until the write itself has committed.
func (sv *Service) finalResult(s *Session, ticket *acceptance, i int) (Result, error) {
	// No final result can go back on another, so the session's receipts and writes don't matter.
	view, seen, id := Committed, Session{Commit: s.Commit}, ticket.subs[i].ID
	if rec, ok := sv.receipted(id); ok && rec.Name == ticket.copies[i] {
		sv.told(s, &rec.Result)
		sv.rebaser.look()
		return rec.Result, nil
	}
	if sv.commitOf(id) != sv.shownFinal(id) {
		view = Tentative
	}
	v, err := sv.open(&seen, view)
	if err != nil {
		return Result{}, err
	}
	result, err := sv.resultOf(v, ticket, i)
	s.saw(seen.Commit)
	sv.told(s, &result)
	sv.shorten(s)
	return result, err
}
