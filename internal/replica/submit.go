package replica

import (
	"errors"
	"fmt"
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

// A ConflictError means that an ID is already in use for a different write.
type ConflictError struct {
	Index int // in the batch
	ID    string
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("a different write already has the id %q", e.ID)
}

// A Receipt stands for accepted writes that are not yet acknowledged.
type Receipt struct {
	ids     []string
	needs   Session // what a view must hold to give their results
	blind   bool    // the replica lacked something that the client had seen or done
	tail    store.Mark
	history store.Mark
}

// Pending returns a result for each of the receipt's writes, with no outcome yet.
func (r *Receipt) Pending() []Result {
	results := make([]Result, len(r.ids))
	for i, id := range r.ids {
		results[i] = Result{ID: id, Pending: true}
	}
	return results
}

// Submit accepts writes in order, all or none, and adds them to the session. A retry of a write
// that is committed, or was accepted here, adds nothing to the log. The shell waits until
// the receipt is Durable, and then answers with its Results.
func (r *Replica) Submit(s *Session, subs []Submission) (*Receipt, error) {
	if r.space == Full {
		return nil, ErrDiskFull
	}
	known := make([]priorCopy, len(subs))
	inBatch := make(map[string]uint32, len(subs))
	for i, sub := range subs {
		print := booking.Fingerprint(sub.Body)
		prior, err := r.priorCopy(sub, print)
		if err != nil {
			return nil, err
		}
		earlier, repeated := inBatch[sub.ID]
		if prior.differs || (repeated && earlier != print) {
			return nil, &ConflictError{Index: i, ID: sub.ID}
		}
		prior.same = prior.same || repeated
		known[i], inBatch[sub.ID] = prior, print
	}

	receipt := &Receipt{ids: make([]string, len(subs)), blind: !r.holds(s)}
	fresh := make([]Submission, 0, len(subs))
	for i, sub := range subs {
		receipt.ids[i] = sub.ID
		if c := known[i].commit; c != 0 {
			s.saw(c)
			receipt.history = r.history.Mark()
		}
		if w := known[i].tentative; w != nil {
			s.wrote(w.Name)
		}
		if !known[i].same {
			fresh = append(fresh, sub)
		}
	}
	if len(fresh) > 0 {
		accepted, err := r.accept(fresh)
		if err != nil {
			return nil, err
		}
		s.wrote(accepted[len(accepted)-1].Name)
		r.revocations.notice(accepted)
		if r.lead != nil {
			r.lead.ownDue = true
		}
		r.effects.Moved = true
	}
	// Even a retry waits for the disk: the copy that it found may have come from a peer.
	receipt.tail = r.tail.Mark()
	if !r.isVoter() && !r.flush.flowing(r.cfg.Now(), flushLullWriting) && r.showsUnsaved() {
		receipt.history = r.history.Mark() // so that a restart with no link gives the same results
	}
	receipt.needs = Session{Commit: s.Commit, Writes: slices.Clone(s.Writes)}
	r.effects.FlushTail = r.effects.FlushTail || receipt.tail > r.tailSaved
	r.effects.FlushHistory = r.effects.FlushHistory || receipt.history > r.historySaved
	return receipt, nil
}

// showsUnsaved reports whether results depend on commits that a crash would lose.
func (r *Replica) showsUnsaved() bool {
	return r.log.Shown().Commit > r.head()-bayou.CSN(r.history.Backlog())
}

// priorCopy is what a replica knows of an ID. With neither same nor differs set, the
// write is new, or only the commit group can tell; either way it is accepted.
type priorCopy struct {
	commit        bayou.CSN
	tentative     *bayou.Write
	same, differs bool
}

func (r *Replica) priorCopy(sub Submission, print uint32) (priorCopy, error) {
	if k, ok := r.log.NewestState().Lookup(sub.ID); ok {
		prior := priorCopy{commit: bayou.CSN(k.Commit), same: k.Print == print, differs: k.Print != print}
		if k.Print != 0 {
			return prior, nil
		}
		// The print was left behind on a satellite link. Judge by what the result shows.
		rec, err := r.committedRecord(prior.commit, false)
		var req booking.Request
		if err == nil {
			err = req.Decode(sub.Body)
		}
		prior.differs = err == nil && !couldHaveGiven(&req, rec)
		return prior, err
	}
	if w := r.log.FindTentative(sub.ID); w != nil {
		if booking.Fingerprint(w.Body) != print {
			return priorCopy{differs: true}, nil
		}
		// Another replica's copy is not enough to acknowledge: a thief can take his back, by
		// having another write committed under its name.
		if booking.AuthorOf(w.Body).Via == booking.AuthorOf(sub.Body).Via {
			return priorCopy{tentative: w, same: true}, nil
		}
	}
	return priorCopy{}, nil
}

// couldHaveGiven reports whether a trimmed record might be the result of req.
func couldHaveGiven(req *booking.Request, rec Record) bool {
	kept := rec.Request
	switch {
	case req.Op != kept.Op:
		return false
	case rec.Outcome == booking.Rejected:
		return true // nothing else was kept
	case req.Booking != kept.Booking, req.Crew != kept.Crew, req.Incident != kept.Incident, req.Note != kept.Note,
		req.Resource.ID != kept.Resource.ID, req.Resource.At != kept.Resource.At, req.Revocation != kept.Revocation,
		len(req.Needs) != len(rec.Slots):
		return false
	}
	for i, slot := range rec.Slots {
		need := req.Needs[i]
		if slot.Choice > len(need.Else) || slot.End-slot.Start != need.End-need.Start {
			return false
		}
		if slot.Choice == 0 && (slot.Resource != need.Resource || slot.Start != need.Start) {
			return false
		}
	}
	return true
}

// holds reports whether the log has a state, and all that the session names.
func (r *Replica) holds(s *Session) bool {
	return r.hasState() && r.head() >= s.Commit && !slices.ContainsFunc(s.Writes, r.lacks)
}

// Durable reports whether the receipt's writes would survive a crash.
func (r *Replica) Durable(receipt *Receipt) bool {
	return r.tailSaved >= receipt.tail && r.historySaved >= receipt.history
}

// Results returns the results of a receipt's writes. They are all pending if the replica
// is behind the client; then soon is set if a replay in progress will mend that.
func (r *Replica) Results(s *Session, receipt *Receipt) (results []Result, soon bool, err error) {
	results = receipt.Pending()
	var v reading
	if !receipt.blind {
		v, err = r.honour(&receipt.needs, Tentative)
	}
	if receipt.blind || err != nil {
		// A whole rebase is too long for an acknowledgement to wait.
		r.rebase.wanted = r.rebase.wanted || !receipt.blind
		return results, !receipt.blind && r.log.Shown().Commit >= receipt.needs.Commit, nil
	}
	for i, id := range receipt.ids {
		rec, err := r.record(v, id)
		if err != nil {
			return nil, false, err
		}
		results[i] = rec.Result
	}
	s.saw(r.log.Shown().Commit)
	r.shorten(s)
	return results, false, nil
}
