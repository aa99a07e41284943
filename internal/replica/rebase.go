package replica

import (
	"time"

	"emberline/internal/bayou"
	"emberline/internal/topology"
)

// A rebaser keeps the replay of a long tail from thrashing: after each one, the replica
// rests for a multiple of the time that it took, and answers from the last view meanwhile.
//
// A camp rebases in step, at the commit that its hub names. Otherwise each replica would
// show another commit, and a client that had been to one would wait at most of the others.
type rebaser struct {
	*env
	db *database

	replaying bool          // a job is due to replay the next slice
	rest      time.Duration // before that

	restingSince time.Duration // when the view was last built, or last up to date
	began, took  time.Duration
	beganAwake   time.Duration // by the awake clock, which is too coarse to serve alone
	at           bayou.CSN     // the head when the last one began
	wanted       bool          // a reader is waiting for what a rebase would show
	endedAt      time.Duration
	awaited      bool // a client is waiting for some commit, which it may show

	shrankAt time.Duration // when the tail last lost an eighth of its writes
	backlog  int           // how many it had then
}

const (
	rebaseRest        = 7 // so replay takes an eighth of a core
	rebaseRestAwaited = 3
	rebaseRestWanted  = 1
	rebaseGapMin      = 250 * time.Millisecond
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
	receipts   bool // it lacks some
	catchingUp bool
	ready      bool
	led        bool // the hub names the commits to rebase at
}

func (p *rebaser) want() { p.wanted = true }

func (p *rebaser) setAwaited(awaited bool) { p.awaited = awaited }

// conclude starts a rebase if one is due, and the next slice of replay if there is any to do.
func (p *rebaser) conclude(source *topology.Peer, catchingUp, ready, heartbeats bool) {
	view, head, now := p.db.view, p.db.head(), p.Now()
	if p.out.Moved = view.CatchUp() || p.out.Moved; view.Stale() {
		var hubAt bayou.CSN
		if source != nil && !source.Far() {
			hubAt = source.Status().RebasedAt
		}
		shown := view.Point().Commit
		s := staleness{
			tentative: p.db.log.Uncommitted(), settled: view.Settled(), onlyLate: shown == head,
			receipts: view.LacksReceipts(), catchingUp: catchingUp, ready: ready, led: hubAt != 0,
		}
		p.watch(now, s.tentative)
		if inStep := shown < hubAt && hubAt <= head && p.db.log.Stopped() == nil; inStep || p.due(now, s) {
			p.began, p.beganAwake, p.at, p.wanted = now, p.awake, head, false
			view.Rebase()
			p.out.Moved = p.out.Moved || !view.Rebasing()
		}
	} else {
		p.restingSince, p.wanted = now, false // a reader whom the next view fails will ask again
		if view.Rebasing() {
			p.watch(now, p.db.log.Uncommitted())
		} else {
			p.backlog = 0
		}
	}
	if view.Busy() && !p.replaying {
		// The replay needs the state, so the job only lets other inputs go first.
		p.replaying = true
		p.out.start(Job{Lane: Replaying, After: p.rest, Run: func(emit func(Input) bool) error {
			emit(then(func(*Replica) { p.replay(heartbeats) }))
			return nil
		}})
	}
}

func (p *rebaser) watch(now time.Duration, tentative int) {
	if p.backlog == 0 {
		p.backlog = tentative
	} else if tentative < p.backlog*7/8 {
		p.shrankAt, p.backlog = now, tentative
	}
}

func (p *rebaser) due(now time.Duration, s staleness) bool {
	rested, guess := now-p.restingSince, rebaseRest*rebaseGuess*time.Duration(s.tentative)
	if s.receipts && p.wanted && now-p.endedAt >= rebaseRestWanted*p.took {
		return true
	}
	if p.wanted || !s.ready && !s.catchingUp {
		return rested >= rebaseRestWanted*p.took
	}
	gap := max(rebaseGapMin, rebaseRest*p.took)
	if s.onlyLate {
		return rested >= gap
	}
	patience := max(rebaseGapMin, guess)
	switch gap = max(gap, patience); {
	case p.awaited && s.settled > 0:
		gap = max(rebaseGapMin, rebaseRestAwaited*p.took)
	case s.catchingUp:
		// A new view is then out of date at once, and is good only for the results that it makes final.
		gap = max(gap, min(gap*time.Duration(s.tentative)/time.Duration(s.settled+1), rebaseGapMax))
	}
	if s.led {
		gap, patience = 2*gap, 2*patience // the hub should come first
	}
	// While the tail shrinks this fast, the head will be shown sooner without a replay.
	return rested >= gap && now-p.shrankAt >= patience
}

// campsCommit is the commit for the rest of the camp to rebase at, or zero with a short tail.
func (p *rebaser) campsCommit() bayou.CSN {
	if p.isVoter() || !p.db.view.Long() {
		return 0
	}
	return max(p.at, p.db.view.Point().Commit, 1)
}

// One costly write makes a slice of replay long. A voter rests after that for a multiple of
// the time, or its heartbeats would wait behind one such slice after another.
const (
	sliceLong = 25 * time.Millisecond
	sliceRest = 3
	sliceMax  = time.Second // any more was a pause of the whole process
)

// replay does a few milliseconds of it.
func (p *rebaser) replay(heartbeats bool) {
	view, began := p.db.view, p.Now()
	rebasing := view.Rebasing()
	if rebasing && view.Complete() && view.Due() == 0 && p.shrankAt > p.began && began-p.shrankAt < rebaseGapMin {
		// The backlog is committing, and the head will be shown sooner if this keeps out of its way.
		p.replaying, p.rest = false, rebaseGapMin/10
		return
	}
	p.out.Moved = view.Work() || p.out.Moved
	p.db.indexWaiting() // so that it is ready no later than the view
	if rebasing && !view.Rebasing() {
		p.endedAt = p.Now()
		p.took = min(p.Now()-p.began, p.awake-p.beganAwake+planGapMax) // a pause is no work to rest from
	}
	p.replaying, p.rest = false, 0
	if took := p.Now() - began; took >= sliceLong && heartbeats {
		p.rest = sliceRest * min(took, sliceMax)
	}
}
