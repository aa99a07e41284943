package replica

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
)

// recorded returns the answers that the writes were accepted with.
func (a *acceptance) recorded() []Result {
	results := make([]Result, len(a.writes))
	for i := range a.writes {
		if w := &a.writes[i]; w.offered() {
			results[i] = w.answer
		} else {
			results[i] = w.pending()
		}
	}
	return results
}

func (w *accepted) pending() Result {
	return Result{ID: w.id, Pending: true, Booking: w.request.Booking}
}

// results returns the answers to saved writes. A write has the one that it was accepted with, unless it has committed since.
// One that had none is pending if the replica is behind the client; then soon is set if a replay in progress will mend that.
func (sv *Service) results(s *session.Session, a *acceptance) (results []Result, soon bool, err error) {
	results = a.recorded()
	var view state.Reader // opened when it is first needed
	behind := a.blind
	for i := range a.writes {
		if w := &a.writes[i]; w.offered() {
			if err := sv.refresh(s, a, w, &results[i]); err != nil {
				return nil, false, err
			}
			continue
		}
		if view == nil && !behind {
			if view, err = sv.honour(&a.needs, Tentative); err != nil {
				if !sv.awaitsReceipts(&a.needs) && !sv.underWay(&a.needs) { // receipts come too often to rebase for each
					sv.rebaser.Want()
				}
				behind, soon = true, sv.soon(&a.needs)
			}
		}
		if !behind {
			if results[i], err = sv.resultOf(view, a, &a.writes[i]); err != nil {
				return nil, false, err
			} else if w := &a.writes[i]; w.unrefused && results[i].Outcome == schema.Rejected {
				results[i] = w.pending()
			}
		}
	}
	if view != nil {
		s.Saw(sv.db.view.Point().Commit)
	}
	for i := range results {
		sv.told(s, &results[i])
	}
	sv.shorten(s)
	return results, soon, nil
}

// refresh replaces the answer that a write was accepted with by its final result, if it has one by now.
// Otherwise it sees to it that event streams will correct the answer.
func (sv *Service) refresh(s *session.Session, a *acceptance, w *accepted, answer *Result) error {
	switch view := sv.db.view; {
	case answer.Commit != 0:
	case sv.commitOf(w.id) != 0, view.IsCommitted(w.copy) && a.conflicts.find(w.copy) != 0:
		final, found := sv.ownResult(a, w)
		if !found {
			var err error
			if final, err = sv.resultOf(view.Committed(), a, w); err != nil {
				return err
			}
		}
		// If only the primary can tell whose commit that is, the answer stands. The copy records
		// it, so its own commit makes a change of any difference.
		if !final.Pending || final.Archived {
			*answer = final
			s.Saw(view.Point().Commit)
		}
	case answer.name != w.copy: // it is another copy's, and streams may have told of a newer one
		view.Owe(w.copy)
		sv.out.Moved = true
	case view.OweIfChanged(w.copy, a.answeredAt):
		sv.out.Moved = true
	}
	return nil
}

// oweResults leaves it to the event streams to give the results of writes that are answered as pending.
func (sv *Service) oweResults(a *acceptance) {
	for i := range a.writes {
		sv.db.view.Owe(a.writes[i].copy)
	}
	sv.db.out.Moved = true
}

// firstReplayAwaitedMax is the longest tail whose replay after a start an acknowledgement
// waits for. It takes about 100 ms.
const firstReplayAwaitedMax = 32_768

// soon reports whether the replay in progress will give a session its view. A whole rebase is too
// long for an acknowledgement to wait.
func (sv *Service) soon(s *session.Session) bool {
	starting := !sv.start.ready && sv.db.log.Uncommitted() > firstReplayAwaitedMax
	return !starting && !sv.awaitsReceipts(s) && sv.db.view.Point().Commit >= s.Commit && !slices.ContainsFunc(s.Writes, sv.db.view.Excludes)
}

// awaitsReceipts reports whether the session may have been given a result that only the next rebase will show.
func (sv *Service) awaitsReceipts(s *session.Session) bool {
	return s.Early.Commit > sv.db.view.Point().Commit && sv.db.view.LacksReceipts()
}

// finalResult returns the final result of an acceptance's ith write. That is ErrUnknown, or a result
// with no Commit, until the write itself has committed.
func (sv *Service) finalResult(s *session.Session, a *acceptance, i int) (Result, error) {
	// No final result can go back on another, so the session's receipts and writes don't matter.
	view, seen, w := Committed, session.Session{Commit: s.Commit}, &a.writes[i]
	if own, found := sv.ownResult(a, w); found {
		if sv.told(s, &own); own.Commit <= sv.db.view.Point().Commit {
			s.Saw(sv.db.view.Point().Commit)
			sv.shorten(s)
		}
		return own, nil
	}
	if sv.commitOf(w.id) != sv.shownFinal(w.id) {
		view = Tentative
	}
	v, err := sv.open(&seen, view)
	if err != nil {
		return Result{}, err
	}
	result, err := sv.resultOf(v, a, w)
	s.Saw(seen.Commit)
	sv.told(s, &result)
	sv.shorten(s)
	return result, err
}

// ownResult words that of ownCommit, from the request as the client has sent it.
func (sv *Service) ownResult(a *acceptance, w *accepted) (_ Result, found bool) {
	c, e := sv.ownCommit(a, w)
	if c == 0 {
		return Result{}, false
	}
	rec, err := describeRequest(sv.db.view.Committed(), c, e, bayou.Request{}, w.request, &sv.decoded)
	rec.Slots = slices.Clone(rec.Slots)
	return rec.Result, err == nil
}

// ownCommit returns the commit or the receipt of a write's own copy, if that has got the id and no other write has tried to.
func (sv *Service) ownCommit(a *acceptance, w *accepted) (bayou.CSN, bayou.Entry) {
	switch k, _ := sv.db.view.Committed().Lookup(w.id); {
	case k.Commit == 0:
		if r, _ := sv.receiptOf(w.id); r != nil && r.Name == w.copy {
			return r.Commit, r.Entry
		}
	case sv.start.ready && len(k.Conflicts) == 0 && sv.turnedAway(w.id, w.request.By.Name) == 0:
		e, kept := a.conflicts.entryOf(bayou.CSN(k.Commit))
		if !kept {
			e, _, _ = sv.History.Commit(bayou.CSN(k.Commit))
		}
		if e.Name == w.copy && e.Seq != 0 {
			return bayou.CSN(k.Commit), e
		}
	}
	return 0, bayou.Entry{}
}

// resultOf returns the result of an accepted write. That is its ID's, unless a different
// write, which this replica had not seen or couldn't tell from it, has come first under that ID.
func (sv *Service) resultOf(reader state.Reader, a *acceptance, w *accepted) (Result, error) {
	rec, err := sv.record(reader, w.id)
	if rec.Commit == 0 && !rec.Pending && recordsAnswer(w.request.Op) { // no copy records that
		rec.Result = w.pending()
	}
	committed := sv.db.view.IsCommitted(w.copy)
	first := sv.turnedAway(w.id, w.request.By.Name)
	if first == 0 && err == ErrUnknown {
		first = sv.turnedAway(w.id, state.ShutOut)
	}
	if first != 0 && committed {
		if rec, err = sv.committedRecord(cmp.Or(a.conflicts.find(w.copy), first), w.id); err != ErrArchived {
			return rec.Result, err
		}
	} else if err == ErrUnknown && sv.db.log.Final(w.copy.Stream) >= w.copy.Seq { // it is turned away by a receipt
		return w.pending(), nil
	}
	forgotten := err == ErrArchived
	if !forgotten && (err != nil || rec.Name == w.copy || rec.Name == a.express && a.express != bayou.Name{}) {
		return rec.Result, err
	}
	same, differs := sv.matches(w.request, rec.kept, rec.result)
	lost := Result{ID: w.id, Outcome: schema.Conflict}
	if committed {
		lost.Commit = a.conflicts.find(w.copy)
	}
	switch {
	case differs || lost.Commit != 0:
		lost.Reason = booking.Explain(reader, w.id, nil, &schema.Result{Outcome: schema.Conflict})
		return lost, nil
	case forgotten:
		pending := w.pending()
		pending.Archived, pending.Reason = committed, "a write with this id has been archived, so this one changes nothing; ask a voter for the result"
		return pending, nil
	case !same && a.resumed && len(rec.Conflicts) > 0: // one of those may be this write
	case same || committed || rec.Name == w.answer.name: // or the primary has found it so, or the acceptance did
		return rec.Result, nil
	}
	return w.pending(), nil // only the primary can tell
}
