package replica

import (
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// A Session is what a client has seen and done, which any replica must honour.
type Session struct {
	Commit bayou.CSN
	Writes []bayou.Name // its newest write in each stream, until that is known to be committed
}

func (s *Session) saw(c bayou.CSN) { s.Commit = max(s.Commit, c) }

func (s *Session) wrote(n bayou.Name) {
	if i := slices.IndexFunc(s.Writes, func(w bayou.Name) bool { return w.Stream == n.Stream }); i >= 0 {
		s.Writes[i].Seq = max(s.Writes[i].Seq, n.Seq)
	} else {
		s.Writes = append(s.Writes, n)
	}
}

// View picks one of a replica's two states.
type View uint8

const (
	Tentative View = iota // the committed state with the tentative writes over it
	Committed
)

// A BehindError means that a replica can't yet answer a read without going back on
// what the client has seen or done.
type BehindError struct{ Missing string }

func (e *BehindError) Error() string { return "this replica lacks " + e.Missing }

var errNotReady = &BehindError{"a current state: it has just started, and is catching up"}

// Reset gives up on those of the session's writes that this replica lacks, and returns the
// number of their streams. The commit number stays, since commits can't be lost.
func (r *Replica) Reset(s *Session) (dropped int, err error) {
	if !r.ready {
		return 0, r.notReady() // it would seem to lack every write
	}
	var kept []bayou.Name
	for _, w := range s.Writes {
		if r.lacks(w) {
			dropped++
			w.Seq = r.log.Held(w.Stream)
		}
		if w.Seq > 0 {
			kept = append(kept, w)
		}
	}
	s.Writes = kept
	return dropped, nil
}

func (r *Replica) lacks(w bayou.Name) bool { return r.log.Held(w.Stream) < w.Seq }

// open checks the session against a view, and records that the client has seen it.
func (r *Replica) open(s *Session, view View) (state.Reader, error) {
	if !r.ready {
		return nil, r.notReady()
	}
	reader, err := r.honour(s, view)
	if err != nil {
		here := r.holds(s) || view == Committed && r.head() >= s.Commit
		r.rebase.wanted = r.rebase.wanted || here
		return nil, err
	}
	s.saw(r.view.Point().Commit)
	r.shorten(s)
	return reader, nil
}

// honour returns a view if it holds all that the session needs.
func (r *Replica) honour(s *Session, view View) (state.Reader, error) {
	if at := r.view.Point().Commit; at < s.Commit {
		return nil, &BehindError{fmt.Sprintf("commits %d to %d, which this client has seen", at+1, s.Commit)}
	}
	if view == Committed {
		return r.view.Committed(), nil
	}
	if !r.view.Look() {
		return nil, &BehindError{"a tentative view: it is replaying a long backlog"}
	}
	for _, w := range s.Writes {
		if !r.view.Has(w) {
			return nil, &BehindError{fmt.Sprintf("this client's write %d of stream %016x", w.Seq, w.Stream)}
		}
	}
	return r.view.Tentative(), nil
}

// shorten keeps a session small: a commit number stands for all its committed writes.
func (r *Replica) shorten(s *Session) {
	if slices.ContainsFunc(s.Writes, r.view.IsCommitted) {
		s.Writes = slices.DeleteFunc(s.Writes, r.view.IsCommitted)
		s.saw(r.view.Point().Commit)
	}
}
