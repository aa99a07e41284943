package replica

import (
	"cmp"
	"fmt"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/store"
)

// A ConflictError means that an ID is already in use for a different write.
type ConflictError struct {
	Index   int // in the batch
	ID      string
	Foreign bool // no write has it yet, but its CLIENT is another name's
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("a different write already has the id %q", e.ID)
}

// priorCopy is what a replica knows of an ID. With neither same nor differs set, the
// write is new, or only the commit group can tell; either way it is accepted.
type priorCopy struct {
	commit        bayou.CSN
	tentative     *bayou.Write
	same, differs bool
	first         int // where its ID first comes in the batch
}

// priorCopies looks up the IDs of a batch, which may also repeat one of its own.
func (sv *Service) priorCopies(subs []submission) ([]priorCopy, error) {
	known := make([]priorCopy, len(subs))
	inBatch := make(map[string]int, len(subs))
	for i, sub := range subs {
		prior, err := sv.priorCopy(sub)
		if err != nil {
			return nil, err
		}
		first, repeated := inBatch[sub.ID]
		if !repeated {
			first, inBatch[sub.ID] = i, i
		}
		if prior.differs || repeated && sv.db.rules.Hash(subs[first].Body) != sv.db.rules.Hash(sub.Body) {
			return nil, &ConflictError{Index: i, ID: sub.ID}
		}
		if prior.commit == 0 && !prior.same && sv.isForeign(sub) {
			return nil, &ConflictError{Index: i, ID: sub.ID, Foreign: true}
		}
		prior.same, prior.first = prior.same || repeated, first
		known[i] = prior
	}
	return known, nil
}

// isForeign reports whether the CLIENT of a submission is another name's. One that says so itself needs no level.
func (sv *Service) isForeign(sub submission) bool {
	return sv.db.rules.Squats(&bayou.Write{ID: sub.ID, Body: sub.Body}) || sv.db.rules.IsForeign(sv.db.log.Tables(), sub.ID, sub.Body)
}

func (sv *Service) priorCopy(sub submission) (prior priorCopy, err error) {
	if k, ok := sv.db.log.Tables().Lookup(sub.ID); ok {
		prior.commit = bayou.CSN(k.Commit)
		e, kept, err := sv.firstCopy(prior.commit, sub.ID)
		if err == ErrArchived {
			return prior, nil
		} else if err != nil {
			return prior, err
		}
		prior.same, prior.differs = sv.matches(sub.Body, kept, e.Result)
		return prior, nil
	}
	if w := sv.db.log.FindTentative(sub.ID); w != nil {
		_, prior.differs = sv.matches(sub.Body, bayou.Request{Body: w.Body}, "")
		// Another replica's copy is not enough to acknowledge: a thief can take his back, by
		// having another write committed under its name.
		if !prior.differs && booking.AuthorOf(w.Body).Via == booking.AuthorOf(sub.Body).Via {
			prior.tentative, prior.same = w, true
		}
	}
	return prior, nil
}

// matches compares a body with what is kept of another. With nothing kept, it can tell only
// if the other's result can't be this one's.
func (sv *Service) matches(body string, kept bayou.Request, result string) (same, differs bool) {
	if kept == (bayou.Request{}) || kept.Hash == lostHash {
		return false, booking.Contradicts(body, result)
	}
	if kept.Hash == (bayou.BodyHash{}) {
		kept.Hash = sv.db.rules.Hash(kept.Body)
	}
	same = kept.Hash == sv.db.rules.Hash(body)
	return same, !same
}

// lostHash stands for the hash of a commit that a voter has salvaged from a replica which had none.
var lostHash = bayou.BodyHash{0: 1}

// past gives the primary what its history has of a committed id.
type past struct{ history *store.History }

// Repeats tells a retry from a different write. Where the hash is lost, a write is a retry if the result could be its own.
func (p past) Repeats(c bayou.CSN, request bayou.Request) (bool, error) {
	hash, err := p.history.Hash(c)
	if hash != lostHash {
		return hash == request.Hash, err
	}
	result, err := p.Result(c)
	return !booking.Contradicts(request.Body, result), err
}

func (p past) Result(c bayou.CSN) (string, error) {
	e, _, err := p.history.Commit(c)
	return e.Result, err
}

// resultOf returns the result of a ticket's ith write. That is its ID's, unless a different
// write, which this replica had not seen or couldn't tell from it, has come first under that ID.
func (sv *Service) resultOf(reader state.Reader, ticket *acceptance, i int) (Result, error) {
	sub, own := ticket.subs[i], ticket.copies[i]
	rec, err := sv.record(reader, sub.ID)
	if rec.NeedsRecord() && ticket.answers[i].Unshown {
		rec.Result = Result{ID: sub.ID, Pending: true, Unshown: true}
	}
	if first := sv.turnedAway(sub.ID, booking.AuthorOf(sub.Body).Name); first != 0 && sv.db.view.IsCommitted(own) {
		if rec, err = sv.committedRecord(cmp.Or(ticket.conflicts.find(own), first), sub.ID); err != ErrArchived {
			return rec.Result, err
		}
	} else if err == ErrUnknown && sv.db.log.Final(own.Stream) >= own.Seq { // it is turned away by a receipt
		return Result{ID: sub.ID, Pending: true}, nil
	}
	forgotten := err == ErrArchived
	if !forgotten && (err != nil || rec.Name == own) {
		return rec.Result, err
	}
	same, differs := sv.matches(sub.Body, rec.kept, rec.result)
	lost := Result{ID: sub.ID, Outcome: state.Conflict, Reason: booking.Explain(reader, sub.ID, nil, &state.Result{Outcome: state.Conflict})}
	committed := sv.db.view.IsCommitted(own)
	if committed {
		lost.Commit = ticket.conflicts.find(own)
	}
	switch {
	case differs || lost.Commit != 0:
		return lost, nil
	case forgotten:
		return Result{ID: sub.ID, Pending: true, Archived: committed, Reason: "a write with this id has been archived, so this one changes nothing; ask a voter for the result"}, nil
	case !same && ticket.resumed && len(rec.Conflicts) > 0: // one of those may be this write
	case same || committed || rec.Name == ticket.answers[i].name: // or the primary has found it so, or the acceptance did
		return rec.Result, nil
	}
	return Result{ID: sub.ID, Pending: true}, nil // only the primary can tell
}
