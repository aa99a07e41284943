package replica

import (
	"time"

	"emberline/internal/bayou"
)

// rebasePace keeps the replay of a pinned view from thrashing: after each one, the replica
// rests for a multiple of the time that it took, and answers from the last view meanwhile.
//
// A camp rebases in step, at the commit that its hub names. Otherwise each replica would
// show another commit, and a client that had been to one would wait at most of the others.
type rebasePace struct {
	restingSince time.Duration // when the view was last built, or last up to date
	began, took  time.Duration
	at           bayou.CSN // the head when the last one began
	wanted       bool      // a reader is waiting for a newer view
	backlog      int       // tentative writes at restingSince
}

const (
	rebaseRest       = 7 // so replay takes an eighth of a core
	rebaseRestWanted = 1
	rebaseGapMin     = 250 * time.Millisecond
	// rebaseGuess is the cost of one write. It keeps the first commits after an absence
	// from starting a replay of a backlog that is about to commit.
	rebaseGuess = 5 * time.Microsecond
	// While catching up, a view is out of date as soon as it is built. The gap outlasts an
	// ordinary return, even on slow machines.
	rebaseGapCatchingUp = time.Minute
)

func (r *Replica) paceRebase() {
	p, now := &r.rebase, r.cfg.Now()
	if !r.log.Stale() {
		p.restingSince, p.wanted, p.backlog = now, p.wanted && r.log.Rebasing(), 0
		return
	}
	// While the backlog commits this fast, the head will be shown sooner without a replay.
	if left := r.log.Uncommitted(); p.backlog == 0 {
		p.backlog = left
	} else if left < p.backlog*3/4 && !p.wanted {
		p.restingSince, p.backlog = now, left
	}
	var hubAt bayou.CSN
	if hub := r.route.source; hub != nil && !hub.far {
		hubAt = hub.status.RebasedAt
	}
	inStep := r.log.Shown().Commit < hubAt && hubAt <= r.head()
	if inStep || now-p.restingSince >= r.rebaseGap(hubAt != 0) {
		p.began, p.at, p.wanted = now, r.head(), false
		applying := r.log.Applying() // which a rebase ends, and links wait for
		r.log.Rebase()
		r.effects.Moved = r.effects.Moved || applying || !r.log.Rebasing()
	}
}

func (r *Replica) rebaseGap(led bool) time.Duration {
	p, catchingUp := &r.rebase, r.horizon() > r.head()+catchingUpLag
	if p.wanted || (!r.ready && !catchingUp) {
		return rebaseRestWanted * p.took
	}
	gap := max(rebaseGapMin, rebaseRest*p.took)
	if r.log.Shown().Commit == r.head() {
		return gap // only late writes are missing
	}
	gap = max(gap, rebaseRest*rebaseGuess*time.Duration(r.log.Uncommitted()))
	if catchingUp {
		gap = max(gap, rebaseGapCatchingUp)
	}
	if led {
		gap *= 2 // the hub should come first
	}
	return gap
}

// rebasedAt is the commit for the rest of the camp to rebase at, or zero with a short tail.
func (r *Replica) rebasedAt() bayou.CSN {
	if r.isVoter() || !r.log.Pinned() {
		return 0
	}
	return max(r.rebase.at, r.log.Shown().Commit, 1)
}

// passingGapMax is how long after a commit a voter still counts on the next coming soon.
const passingGapMax = 2 * time.Second

func (r *Replica) outlook() bayou.Outlook {
	return bayou.Outlook{
		Passing:  r.isVoter() && r.cfg.Now()-r.flush.committedAt < passingGapMax,
		Drafting: r.lead != nil && r.voting() && !r.route.lost,
	}
}

// Work does a few milliseconds of replay.
func (r *Replica) Work() {
	rebasing, applying := r.log.Rebasing(), r.log.Applying()
	r.effects.Moved = r.log.Work() || applying && !r.log.Applying() || r.effects.Moved // the second is for Admits
	if rebasing && !r.log.Rebasing() {
		r.rebase.took = r.cfg.Now() - r.rebase.began
	}
}
