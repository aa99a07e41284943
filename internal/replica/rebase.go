package replica

import (
	"time"

	"emberline/internal/bayou"
)

// rebasePace keeps the replay of a long tail from thrashing: after each one, the replica
// rests for a multiple of the time that it took, and answers from the last view meanwhile.
//
// A camp rebases in step, at the commit that its hub names. Otherwise each replica would
// show another commit, and a client that had been to one would wait at most of the others.
type rebasePace struct {
	restingSince time.Duration // when the view was last built, or last up to date
	began, took  time.Duration
	beganAwake   time.Duration // by Replica.awake, which is too coarse to serve alone
	at           bayou.CSN     // the head when the last one began
	wanted       bool          // a reader is waiting for what a rebase would show

	shrankAt time.Duration // when the tail last lost an eighth of its writes
	backlog  int           // how many it had then
}

const (
	rebaseRest       = 7 // so replay takes an eighth of a core
	rebaseRestWanted = 1
	rebaseGapMin     = 250 * time.Millisecond
	// rebaseGuess is the cost of one write. It keeps the first commits after an absence
	// from starting a replay of a backlog that is about to commit.
	rebaseGuess = 5 * time.Microsecond
	// rebaseGapMax outlasts an ordinary return, even on slow machines.
	rebaseGapMax = time.Minute
)

// staleness is how a view falls short.
type staleness struct {
	tentative  int  // writes that a rebase would replay
	settled    int  // writes that it shows as tentative, though they have committed
	onlyLate   bool // it has every commit, and lacks only writes that came late
	catchingUp bool
	ready      bool
	led        bool // the hub names the commits to rebase at
}

func (r *Replica) paceRebase() {
	p, now := &r.rebase, r.cfg.Now()
	r.effects.Moved = r.view.CatchUp() || r.effects.Moved
	if !r.view.Stale() {
		p.restingSince, p.wanted, p.backlog = now, false, 0 // a reader whom the next view fails will ask again
		return
	}
	var hubAt bayou.CSN
	if hub := r.route.source; hub != nil && !hub.far {
		hubAt = hub.status.RebasedAt
	}
	shown := r.view.Point().Commit
	s := staleness{
		tentative: r.log.Uncommitted(), settled: r.view.Settled(), onlyLate: shown == r.head(),
		catchingUp: r.horizon() > r.head()+catchingUpLag, ready: r.ready, led: hubAt != 0,
	}
	p.watch(now, s.tentative)
	if inStep := shown < hubAt && hubAt <= r.head(); inStep || p.due(now, s) {
		p.began, p.beganAwake, p.at, p.wanted = now, r.awake, r.head(), false
		r.view.Rebase()
		r.effects.Moved = r.effects.Moved || !r.view.Rebasing()
	}
}

func (p *rebasePace) watch(now time.Duration, tentative int) {
	if p.backlog == 0 {
		p.backlog = tentative
	} else if tentative < p.backlog*7/8 {
		p.shrankAt, p.backlog = now, tentative
	}
}

func (p *rebasePace) due(now time.Duration, s staleness) bool {
	rested := now - p.restingSince
	if p.wanted || !s.ready && !s.catchingUp {
		return rested >= rebaseRestWanted*p.took
	}
	gap := max(rebaseGapMin, rebaseRest*p.took)
	if s.onlyLate {
		return rested >= gap
	}
	patience := max(rebaseGapMin, rebaseRest*rebaseGuess*time.Duration(s.tentative))
	gap = max(gap, patience)
	if s.catchingUp {
		// A new view is then out of date at once, and is good only for the results that it makes final.
		gap = max(gap, min(gap*time.Duration(s.tentative)/time.Duration(s.settled+1), rebaseGapMax))
	}
	if s.led {
		gap, patience = 2*gap, 2*patience // the hub should come first
	}
	// While the tail shrinks this fast, the head will be shown sooner without a replay.
	return rested >= gap && now-p.shrankAt >= patience
}

// rebasedAt is the commit for the rest of the camp to rebase at, or zero with a short tail.
func (r *Replica) rebasedAt() bayou.CSN {
	if r.isVoter() || !r.view.Long() {
		return 0
	}
	return max(r.rebase.at, r.view.Point().Commit, 1)
}

// Work does a few milliseconds of replay.
func (r *Replica) Work() {
	rebasing := r.view.Rebasing()
	r.effects.Moved = r.view.Work() || r.effects.Moved
	if p := &r.rebase; rebasing && !r.view.Rebasing() {
		p.took = min(r.cfg.Now()-p.began, r.awake-p.beganAwake+planGapMax) // a pause is no work to rest from
	}
}
