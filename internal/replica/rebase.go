package replica

import (
	"math"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/topology"
)

// A rebaser says when a long tail is replayed on the head. Readers are answered from the last view meanwhile,
// and a result that somebody waits for goes on top of that. So a return needs no rebase at all.
//
// A camp rebases in step, at the commit that its hub names. Otherwise each replica would
// show another commit, and a client that had been to one would wait at most of the others.
type rebaser struct {
	*env
	db *database

	replaying bool          // a job is due to replay the next slice
	rest      time.Duration // before that
	executed  uint64        // the view's executions after the last slice; readers add to them too

	at      bayou.CSN     // the head when the last rebase began
	builtAt time.Duration // when that ended
	took    time.Duration // how long it took, by the clock
	freshAt time.Duration // when the view was last built, or last up to date
	seen    uint64        // the writes that the log had seen by then
	wanted  bool          // a reader is waiting for what a rebase would show
	lagging bool          // the log is far behind
	read    bool          // somebody has asked for the tentative view since the last rebase began

	shrankAt   time.Duration // when an eighth of the tail last committed, by the log or by receipts
	backlog    int           // how many it had then
	unanswered int           // the same for those without a receipt
}

const (
	rebaseRest   = 7 // so replay takes an eighth of a core
	rebaseGapMin = 250 * time.Millisecond
	// Commits pay for the replays of a short tail. When none has come for this long, the last ones are shown all the same.
	commitLull = 80 * time.Millisecond
	// A return is waited out for so many times the cost of a rebase, but at most for this long.
	returnRest, returnMax = 256, time.Minute
	// A backlog counts as committing while it loses each eighth within so many times its cost, but at most this time.
	shrinkRest, shrinkMax = 32, 3 * time.Second
	// A backlog is ending while it loses each eighth within endingGap, once so many of its writes have committed.
	endingGap, endingSettledMin = 200 * time.Millisecond, 4096
	// slowedCostMax bounds how stale a view gets for the machine's load alone.
	slowedCostMax = 3 * time.Second
)

// staleness is how a view falls short.
type staleness struct {
	each      time.Duration // that a write takes to replay
	slowed    time.Duration // the same while the machine is as crowded as now, if that is more
	tentative int           // writes that a rebase would replay
	settled   int           // writes that it shows as tentative, though they have committed
	arrived   int           // writes that have come since it was up to date

	onlyLate   bool // it has every commit
	catchingUp bool
	ready      bool
	ownOnly    bool // it is that of a voter near the primary
	led        bool // the hub names the commits to rebase at
}

func (p *rebaser) want() { p.wanted = true }

func (p *rebaser) noteReader() { p.read = true }

// conclude starts a rebase if one is due, and the next slice of replay if there is any to do.
func (p *rebaser) conclude(source *topology.Peer, catchingUp, ready, heartbeats bool) {
	view, head, now := p.db.view, p.db.head(), p.Now()
	p.lagging = catchingUp && !view.OwnOnly()
	ending := p.backlogIsEnding(now)
	if view.SetLagging(p.lagging || ending); ending && !view.Long() {
		p.disk.History.Sync() // or the first readers of the new view would wait for all that
	}
	if p.out.Moved = view.CatchUp() || p.out.Moved; view.Stale() {
		var hubAt bayou.CSN
		if source != nil && !source.Far() {
			hubAt = source.Status().RebasedAt
		}
		shown := view.Point().Commit
		s := staleness{
			each: view.Cost(), slowed: p.slowness.stretch(view.Cost()),
			tentative: view.Replayed(), settled: view.Settled(), arrived: int(p.db.log.Seen() - p.seen),
			onlyLate: shown == head, catchingUp: catchingUp, ready: ready, ownOnly: view.OwnOnly(), led: hubAt != 0,
		}
		p.watch(now, s.tentative, min(s.tentative, p.db.log.Unanswered()))
		lullAt, awaitsLull := p.lullAt()
		if inStep := shown < hubAt && hubAt <= head && p.db.log.Stopped() == nil; inStep || awaitsLull && now >= lullAt || p.due(now, s) {
			p.at, p.builtAt, p.took, p.wanted = head, now, 0, false
			if s.ownOnly && !p.read {
				view.ShowHead()
			} else {
				view.Rebase()
			}
			p.read, p.out.Moved = false, p.out.Moved || !view.Rebasing()
		}
	} else {
		p.freshAt, p.seen, p.wanted = now, p.db.log.Seen(), false // a reader whom the next view fails will ask again
		if !view.Rebasing() {
			p.backlog, p.unanswered = 0, 0
		}
	}
	if view.Busy() && !p.replaying {
		// The replay needs the state, so the job only lets other inputs go first.
		p.replaying = true
		dueAt := now + p.rest
		p.out.start(Job{Lane: Replaying, After: p.rest, Run: func(emit func(Input) bool) error {
			emit(then(func(*Replica) { p.replay(heartbeats, p.Now()-dueAt) }))
			return nil
		}})
	}
}

// backlogIsEnding reports whether most of a long tail has committed, and the rest is following fast. To replay that rest
// after each block would hold readers up for longer than it takes to commit.
func (p *rebaser) backlogIsEnding(now time.Duration) bool {
	view := p.db.view
	return p.shrankAt != 0 && now-p.shrankAt < endingGap && !view.OwnOnly() && view.Settled() > max(view.Replayed(), endingSettledMin)
}

// lullAt returns when a view with a short tail is to show the head, unless another commit comes first.
func (p *rebaser) lullAt() (at time.Duration, awaited bool) {
	view := p.db.view
	return p.db.committedAt + commitLull, !p.lagging && max(p.at, view.Point().Commit) < p.db.log.Applied().Commit && !view.Long() && view.Stale()
}

// watch counts receipts too. The log may catch up just before it brings the backlog's first commit.
func (p *rebaser) watch(now time.Duration, tentative, unanswered int) {
	note := func(had *int, has int) {
		if *had == 0 {
			*had = has
		} else if has < *had*7/8 {
			p.shrankAt, *had = now, has
		}
	}
	note(&p.backlog, tentative)
	note(&p.unanswered, unanswered)
}

func (p *rebaser) due(now time.Duration, s staleness) bool {
	cost, stale, rested, steady := s.each*time.Duration(s.tentative), now-p.freshAt, now-p.builtAt, now-p.shrankAt
	if p.builtAt == 0 {
		rested = math.MaxInt64
	}
	switch {
	case p.wanted || !s.ready && !s.catchingUp:
		return rested >= cost
	case s.ownOnly:
		return stale >= rebaseRest*cost
	case s.led: // the hub should come first
		stale, rested, steady = stale/2, rested/2, steady/2
	}
	if !s.onlyLate {
		rested = stale // the first commits after an absence may be followed by the backlog's
	}
	// While the log catches up, or a backlog commits, a new view would be out of date at once. A camp that has only
	// fallen behind must wait too: its tail grows with its lag, and to replay that would add to the lag.
	waiting := s.tentative + s.settled
	backlog := s.arrived < waiting/8
	if backlog { // on a crowded machine an eighth of a core may be all that the replica gets
		s.each = max(s.each, s.slowed)
		cost = max(cost, min(max(s.each*time.Duration(s.tentative), p.took), slowedCostMax))
	}
	whole := s.each * time.Duration(waiting)
	behind := s.catchingUp && s.settled < s.tentative && stale < min(returnRest*whole, returnMax)
	committing := p.shrankAt != 0 && steady < max(min(shrinkRest*whole, shrinkMax), rebaseRest*cost)
	if behind || backlog && committing {
		return false
	}
	return stale >= rebaseGapMin && rested >= rebaseRest*cost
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

	waitPerSlice, moreSlicesMax = 8 * time.Millisecond, 8

	sliceMax = time.Second // any more was a pause of the whole process
)

// replay does a few milliseconds of it. A voter's final results wait for its rebase, so that gets a share of a busy lock.
func (p *rebaser) replay(heartbeats bool, waited time.Duration) {
	view, began := p.db.view, p.Now()
	rebasing := view.Rebasing()
	p.out.Moved = view.Work() || p.out.Moved
	for more := min(waited/waitPerSlice, moreSlicesMax); more > 0 && view.OwnOnly() && view.Rebasing(); more-- {
		p.out.Moved = view.Work() || p.out.Moved
	}
	// The index keeps pace, so it reads the pages that are at hand, and is ready no later than the view.
	executed := view.Counters().Executions
	p.db.indexWaiting(int(min(executed-p.executed, indexedPerTick)))
	p.executed = executed
	if rebasing && !view.Rebasing() {
		p.builtAt, p.took = p.Now(), p.Now()-p.builtAt
	}
	p.replaying, p.rest = false, 0
	if took := p.Now() - began; took >= sliceLong && heartbeats {
		p.rest = sliceRest * min(took, sliceMax)
	}
}
