package replica

import (
	"errors"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/store"
)

// A Submission is a valid request, encoded.
type Submission struct {
	ID, Body string
	Token    string // of the body's author
}

// ErrDiskFull is the only refusal that a valid new write can meet.
var ErrDiskFull = errors.New("the disk is full")

// A Receipt stands for accepted writes that are not yet acknowledged.
type Receipt struct {
	subs      []Submission
	copies    []bayou.Name  // the write that stands for each, unless it was known to be committed
	needs     Session       // what a view must hold to give their results
	blind     bool          // the replica lacked something that the client had seen or done
	conflicts *conflictFeed // from the last block on
	tail      store.Mark
	history   store.Mark
}

// Pending returns a result for each of the receipt's writes, with no outcome yet.
func (r *Receipt) Pending() []Result {
	results := make([]Result, len(r.subs))
	for i, sub := range r.subs {
		results[i] = Result{ID: sub.ID, Pending: true}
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
	known, err := r.priorCopies(subs)
	if err != nil {
		return nil, err
	}
	receipt := &Receipt{subs: subs, blind: !r.holds(s), conflicts: r.conflicts}
	fresh := make([]Submission, 0, len(subs))
	for i, sub := range subs {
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
	var last bayou.Name
	if len(fresh) > 0 {
		if last, err = r.accept(fresh, s); err != nil {
			return nil, err
		}
		s.wrote(last)
	}
	receipt.copies = copiesOf(known, bayou.Name{Stream: last.Stream, Seq: last.Seq - uint64(len(fresh))})
	receipt.needs = Session{Commit: s.Commit, Writes: slices.Clone(s.Writes)}
	r.flushFor(receipt)
	return receipt, nil
}

// flushFor says what must be on disk before the receipt is answered, and asks for that.
func (r *Replica) flushFor(receipt *Receipt) {
	// Even a retry waits for the disk: the copy that it found may not be there yet.
	receipt.tail = r.tail.Mark()
	if !r.isVoter() && !r.flush.flowing(r.cfg.Now(), flushLullWriting) && r.showsUnsaved() {
		receipt.history = r.history.Mark() // so that a restart with no link gives the same results
	}
	r.effects.FlushTail = r.effects.FlushTail || receipt.tail > r.flush.tailSaved
	r.effects.FlushHistory = r.effects.FlushHistory || receipt.history > r.flush.historySaved
}

// showsUnsaved reports whether results depend on commits that a crash would lose.
func (r *Replica) showsUnsaved() bool {
	return r.view.Point().Commit > r.head()-bayou.CSN(r.history.Backlog())
}

// holds reports whether the log has a state, and all that the session names.
func (r *Replica) holds(s *Session) bool {
	return r.hasState() && r.head() >= s.Commit && !slices.ContainsFunc(s.Writes, r.lacks)
}

// Durable reports whether the receipt's writes would survive a crash.
func (r *Replica) Durable(receipt *Receipt) bool {
	return r.flush.tailSaved >= receipt.tail && r.flush.historySaved >= receipt.history
}

// LookAgain lets Results give outcomes if the replica has caught up with the client since.
func (r *Replica) LookAgain(receipt *Receipt) {
	receipt.blind = receipt.blind && !r.holds(&receipt.needs)
}

// firstReplayAwaitedMax is the longest tail whose replay after a start an acknowledgement
// waits for. It takes about 100 ms.
const firstReplayAwaitedMax = 32_768

// Results returns the results of a receipt's writes. They are all pending if the replica
// is behind the client; then soon is set if a replay in progress will mend that.
func (r *Replica) Results(s *Session, receipt *Receipt) (results []Result, soon bool, err error) {
	results = receipt.Pending()
	if receipt.blind {
		return results, false, nil
	}
	v, err := r.honour(&receipt.needs, Tentative)
	if err != nil {
		// A whole rebase is too long for an acknowledgement to wait.
		r.rebase.wanted = true
		starting := !r.ready && r.log.Uncommitted() > firstReplayAwaitedMax
		reachable := r.view.Point().Commit >= receipt.needs.Commit && !slices.ContainsFunc(receipt.needs.Writes, r.view.Excludes)
		return results, reachable && !starting, nil
	}
	for i := range results {
		if results[i], err = r.resultOf(v, receipt, i); err != nil {
			return nil, false, err
		}
	}
	s.saw(r.view.Point().Commit)
	r.shorten(s)
	return results, false, nil
}

// FinalResult returns what the committed view holds of a receipt's ith write. That is ErrUnknown,
// or a result with no Commit, until the write itself has committed.
func (r *Replica) FinalResult(s *Session, receipt *Receipt, i int) (Result, error) {
	v, err := r.open(s, Committed)
	if err != nil {
		return Result{}, err
	}
	return r.resultOf(v, receipt, i)
}
