package replica

import (
	"slices"
	"time"

	"emberline/internal/antientropy"
)

// An intake has neighbours send their backlogs in turn. When a camp's server returns they all
// hold the same one, and whoever is next is told how much of it has come meanwhile.
//
// A turn ends whatever its holder does, so no thief and no dead laptop can keep the others' writes out.
type intake struct {
	line  []*Link // the first has the turn
	since time.Duration
	fresh int // the new writes that it has brought in that

	wasted int // turns that ran out and brought little, since the line was last empty
}

const (
	// intakeTurn is long beside what is under way at its end, which the next one sends again.
	intakeTurn = 5 * time.Second
	// wastedMax such turns end the waiting. One may be a thief's. But if this replica can't take some
	// write that all its neighbours hold, each of them would sit out a whole turn over it.
	wastedMax = 2
)

// admit puts a neighbour that has just said Hello in line, if it has a backlog.
func (in *intake) admit(l *Link, now time.Duration) {
	if l.kind != antientropy.Near || !l.session.Brings(antientropy.BacklogMin) {
		return
	}
	if in.line = append(in.line, l); len(in.line) == 1 {
		in.since, in.fresh, in.wasted = now, 0, 0
	}
}

func (in *intake) waits(l *Link) bool { return slices.Index(in.line, l) > 0 }

func (in *intake) took(from *antientropy.Session, fresh int) {
	if len(in.line) > 0 && in.line[0].session == from {
		in.fresh += fresh
	}
}

// tick passes the turn on. One that has made little use of its turn is not waited for again, and sends as it likes.
// After wastedMax of those the turn passes through the whole line at once.
func (in *intake) tick(now time.Duration) {
	for len(in.line) > 0 {
		l := in.line[0]
		more := !l.closed && l.session.Brings(1)
		if more && now-in.since < intakeTurn && in.wasted < wastedMax {
			break
		}
		if in.line = in.line[1:]; more && in.fresh >= antientropy.BacklogMin {
			in.line = append(in.line, l)
		} else if more {
			in.wasted++
		}
		if in.since, in.fresh = now, 0; len(in.line) > 0 {
			in.line[0].session.AnswerAgain()
		}
	}
}
