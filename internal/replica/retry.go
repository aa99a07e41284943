package replica

import (
	"fmt"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

// A ConflictError means that an ID is already in use for a different write.
type ConflictError struct {
	Index int // in the batch
	ID    string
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

// Retried returns the commits that Submit and the results of these writes will need from the history.
func (r *Replica) Retried(subs []Submission) (commits []bayou.CSN) {
	for _, sub := range subs {
		if k, ok := r.log.NewestState().Lookup(sub.ID); ok && (k.Print == 0 || k.Print == booking.Fingerprint(sub.Body)) {
			commits = append(commits, bayou.CSN(k.Commit))
		}
	}
	return commits
}

// priorCopies looks up the IDs of a batch, which may also repeat one of its own.
func (r *Replica) priorCopies(subs []Submission) ([]priorCopy, error) {
	known := make([]priorCopy, len(subs))
	inBatch := make(map[string]int, len(subs))
	for i, sub := range subs {
		print := booking.Fingerprint(sub.Body)
		prior, err := r.priorCopy(sub, print)
		if err != nil {
			return nil, err
		}
		first, repeated := inBatch[sub.ID]
		if !repeated {
			first, inBatch[sub.ID] = i, i
		}
		if prior.differs || (repeated && booking.Fingerprint(subs[first].Body) != print) {
			return nil, &ConflictError{Index: i, ID: sub.ID}
		}
		prior.same, prior.first = prior.same || repeated, first
		known[i] = prior
	}
	return known, nil
}

func (r *Replica) priorCopy(sub Submission, print uint32) (priorCopy, error) {
	if k, ok := r.log.NewestState().Lookup(sub.ID); ok {
		prior := priorCopy{commit: bayou.CSN(k.Commit), same: k.Print == print, differs: k.Print != print}
		if k.Print != 0 {
			return prior, nil
		}
		// The print was left behind on a satellite link. Judge by what the result shows.
		rec, err := r.committedRecord(prior.commit)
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

// resultOf returns the result of a receipt's ith write. That is its ID's, unless a different
// write, which this replica had not seen or couldn't tell from it, has come first under that ID.
func (r *Replica) resultOf(v reading, receipt *Receipt, i int) (Result, error) {
	sub := receipt.subs[i]
	rec, err := r.record(v, sub.ID)
	if err != nil || rec.print == booking.Fingerprint(sub.Body) {
		return rec.Result, err
	}
	own := receipt.copies[i]
	lost := Result{ID: sub.ID, Outcome: booking.Conflict, Reason: v.state.Explain(sub.ID, nil, &booking.Verdict{Outcome: booking.Conflict})}
	committed := r.log.ShownCommitted(own)
	if committed {
		lost.Commit = receipt.conflicts.find(own)
	}
	switch {
	case rec.print != 0 || lost.Commit != 0:
		return lost, nil
	case committed:
		return rec.Result, nil // it was that write, or a duplicate of it
	}
	return Result{ID: sub.ID, Pending: true}, nil // with no print here, only the primary can tell
}

// copiesOf names the write that stands for each of a batch, whose new ones followed the given name.
func copiesOf(known []priorCopy, before bayou.Name) []bayou.Name {
	copies := make([]bayou.Name, len(known))
	for i, prior := range known {
		switch {
		case prior.tentative != nil:
			copies[i] = prior.tentative.Name
		case prior.same:
			copies[i] = copies[prior.first]
		default:
			before.Seq++
			copies[i] = before
		}
	}
	return copies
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
