package replica

import (
	"fmt"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/store"
)

// A ConflictError means that an ID is already in use for a different write.
type ConflictError struct {
	Index   int // in the batch
	ID      string
	Foreign bool   // no write has it yet, but its CLIENT is another name's
	Step    string // if the ID is a step's, the JSON path of that and a dot
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("a different write already has the id %q", e.ID)
}

// A TicketError means that a write came with a ticket that was not given for it.
type TicketError struct{ Index int } // in the batch

func (*TicketError) Error() string { return "the ticket is not this write's" }

// priorCopy is what a replica knows of an ID. A write is accepted unless that shows it to differ. Only the commit group may be able to tell.
type priorCopy struct {
	commit  bayou.CSN
	waiting *bayou.Write // a copy of the same request, unless the ID has committed

	// A replica can acknowledge a write on the strength of a commit, or of a copy that it has accepted itself. Another replica's is not
	// enough: a thief can take his back, by having another write committed under its name. Nor is an express copy, which the primary may decline.
	committed, own bool

	first int // where its ID first comes in the batch
}

// priorCopies looks up the IDs of a batch, which may also repeat one of its own. It finds all that would make the replica refuse it.
func (sv *Service) priorCopies(writes []accepted) ([]priorCopy, error) {
	known := make([]priorCopy, len(writes))
	inBatch := make(map[string]int, len(writes))
	for i := range writes {
		w := &writes[i]
		prior, differs, err := sv.priorCopy(w)
		if err != nil {
			return nil, err
		}
		first, repeated := inBatch[w.id]
		if !repeated {
			first, inBatch[w.id] = i, i
		}
		switch {
		case differs || repeated && writes[first].request.Hash() != w.request.Hash():
			return nil, &ConflictError{Index: i, ID: w.id}
		case prior.commit == 0 && !prior.own && sv.isForeign(w.id, w.request):
			return nil, &ConflictError{Index: i, ID: w.id, Foreign: true}
		case w.ticket != "" && !new(*w.request).UseTicket(sv.db.log.Tables(), w.id, w.ticket):
			return nil, &TicketError{Index: i}
		case !repeated && prior.commit == 0 && prior.waiting == nil:
			if err := sv.checkStepIDs(i, w, inBatch); err != nil {
				return nil, err
			}
		}
		prior.first = first
		known[i] = prior
	}
	return known, nil
}

// isForeign reports whether the CLIENT of an id is another name's.
func (sv *Service) isForeign(id string, r *booking.Request) bool {
	named := schema.NamedOwner(id)
	return named != "" && named != r.By.Name || sv.db.log.Tables().IsForeign(id, r.By.Name)
}

func (sv *Service) priorCopy(w *accepted) (prior priorCopy, differs bool, err error) {
	if k, ok := sv.db.log.Tables().Lookup(w.id); ok {
		prior.commit = bayou.CSN(k.Commit)
		e, kept, err := sv.firstCopy(prior.commit, w.id)
		if err == nil {
			prior.committed, differs = sv.matches(w.request, kept, e.Result)
		} else if err != ErrArchived {
			return prior, false, err
		}
		return prior, differs, nil
	}
	if prior.waiting = sv.waitingUnder(w.id); prior.waiting != nil {
		_, differs = sv.matches(w.request, bayou.Request{Body: prior.waiting.Body}, "")
		prior.own = booking.AuthorOf(prior.waiting.Body).Via == w.request.By.Via && !booking.IsUrgent(prior.waiting)
	}
	return prior, differs, nil
}

// waitingUnder returns the tentative write that has an id, or a step with it. Another replica's doesn't count if it will leave its ids free.
func (sv *Service) waitingUnder(id string) *bayou.Write {
	w := sv.db.log.FindTentative(id)
	if w != nil && sv.db.isVoid(w) && !sv.db.acceptedHere(w) {
		return nil
	}
	return w
}

// matches compares a request with what is kept of another. With nothing kept, it can tell only
// if the other's result can't be this one's.
func (sv *Service) matches(r *booking.Request, kept bayou.Request, result string) (same, differs bool) {
	if kept == (bayou.Request{}) || kept.Hash == lostHash {
		return false, booking.Contradicts(r.Encode(), result)
	}
	if kept.Hash == (bayou.BodyHash{}) {
		kept.Hash = sv.db.rules.Hash(kept.Body)
	}
	same = kept.Hash == r.Hash()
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
	_, _, result, err := p.Recall(c)
	return !booking.Contradicts(request.Body, result), err
}

func (p past) Recall(c bayou.CSN) (id, body, result string, err error) {
	e, request, err := p.history.Commit(c)
	return e.ID, request.Body, e.Result, err
}
