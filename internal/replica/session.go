package replica

import (
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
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

// reading is a view that a session may be shown.
type reading struct {
	state     booking.View
	tentative Reading // unset in the committed view
}

// A Reading is the log's tentative view.
type Reading = bayou.Reading[*booking.State, *booking.Layer]

// ViewOf returns whatever holds a Reading.
func ViewOf(t Reading) booking.View {
	if layer, ok := t.Layer(); ok {
		return layer
	}
	return t.State()
}

// execution returns the body and verdict of the tentative write that has an ID.
func (v reading) execution(id string, k booking.Known) (body, verdict string) {
	if layer, ok := v.tentative.Layer(); ok {
		return layer.Tentative(id)
	}
	w, verdict := v.tentative.Execution(k.Depth)
	return w.Body, verdict
}

// open checks the session against the view and records that the client has seen it.
func (r *Replica) open(s *Session, view View) (reading, error) {
	if !r.ready {
		return reading{}, r.notReady()
	}
	v, err := r.honour(s, view)
	if err != nil {
		here := r.holds(s) || view == Committed && r.head() >= s.Commit
		r.rebase.wanted = r.rebase.wanted || here
		return reading{}, err
	}
	s.saw(r.log.Shown().Commit)
	r.shorten(s)
	return v, nil
}

// honour returns a view if it holds all that the session needs.
func (r *Replica) honour(s *Session, view View) (reading, error) {
	if at := r.log.Shown().Commit; at < s.Commit {
		return reading{}, &BehindError{fmt.Sprintf("commits %d to %d, which this client has seen", at+1, s.Commit)}
	}
	if view == Committed {
		return reading{state: r.log.Committed()}, nil
	}
	t, ok := r.log.Tentative()
	if !ok {
		return reading{}, &BehindError{"a tentative view: it is replaying a long backlog"}
	}
	for _, w := range s.Writes {
		if !t.Has(w) {
			return reading{}, &BehindError{fmt.Sprintf("this client's write %d of stream %016x", w.Seq, w.Stream)}
		}
	}
	return reading{state: ViewOf(t), tentative: t}, nil
}

// shorten keeps a session small: a commit number stands for all its committed writes.
func (r *Replica) shorten(s *Session) {
	if slices.ContainsFunc(s.Writes, r.log.ShownCommitted) {
		s.Writes = slices.DeleteFunc(s.Writes, r.log.ShownCommitted)
		s.saw(r.log.Shown().Commit)
	}
}
