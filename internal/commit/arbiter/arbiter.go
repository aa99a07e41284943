// Package arbiter lets camp servers break a tie between voters that have lost each other.
//
// An Arbiter is a Raft voter without a log. It has a term and a vote, and in place of the log a record: the
// position of the last entry that a leader has had it acknowledge. It is asked only in a failover, so no
// commit waits for a satellite. A Panel is what a voter knows of all the arbiters.
//
// An arbiter keeps nothing on its disk, since it could not tell whether that had gone back in time. After a start
// it takes no part until it is briefed: it is given, as its record, a committed entry that was made after that start.
// No vote or acknowledgement that it has forgotten can count against such an entry.
package arbiter

import (
	"emberline/internal/bayou"
	"emberline/internal/commit/raftlog"
)

// A Kind is what a Question asks for.
type Kind uint8

const (
	Look   Kind = iota // only the Reply
	Vote               // in Term, for a log that ends at Last
	Record             // of Last, by the leader of Term
	Brief              // take Last as the record, if the arbiter's incarnation is For
)

// A Question goes from a voter to the arbiters, by way of whichever voters are linked to them.
type Question struct {
	_     struct{} `cbor:",toarray"`
	Asker uint64   // the voter's incarnation
	Kind  Kind
	Term  uint64
	Last  raftlog.Position
	For   uint64
}

// A Reply is an arbiter's state after a Question. A stolen server may say anything.
type Reply struct {
	_           struct{} `cbor:",toarray"`
	Asker       uint64
	Incarnation uint64 // tells this start of the arbiter from all others
	Term        uint64
	Voted       bool             // for the asker, in that term
	Record      raftlog.Position // zero until it has been briefed
	View        View
}

// A View is what an arbiter's replica has seen of the cluster.
type View struct {
	_       struct{} `cbor:",toarray"`
	Epoch   uint64   // of the newest roster
	Commit  bayou.CSN
	InTouch bool // with a primary
}

// Briefed reports whether the arbiter takes part.
func (r Reply) Briefed() bool { return r.Record.Index != 0 }

// An Arbiter is a camp server's part in the commit group.
type Arbiter struct {
	incarnation uint64
	term, vote  uint64
	record      raftlog.Position
}

// New returns an arbiter that has yet to be briefed. The incarnation must be drawn at random.
func New(incarnation uint64) *Arbiter { return &Arbiter{incarnation: incarnation} }

// Answer takes a voter's question.
func (a *Arbiter) Answer(q Question, view View) Reply {
	switch briefed := a.record.Index != 0; {
	case q.Kind == Brief && !briefed && q.For == a.incarnation:
		a.term, a.record = q.Last.Term, q.Last
	case q.Kind == Vote && briefed && q.Term > a.term && !q.Last.Before(a.record):
		a.term, a.vote = q.Term, q.Asker
	case q.Kind == Record && briefed && q.Term >= a.term && a.record.Before(q.Last):
		a.term, a.vote, a.record = q.Term, q.Asker, q.Last
	}
	return Reply{Asker: q.Asker, Incarnation: a.incarnation, Term: a.term, Voted: a.vote == q.Asker, Record: a.record, View: view}
}
