package replica

import (
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica/rebase"
	"emberline/internal/topology"
)

// A rebaser replays a long tail on the head, in slices, when its Schedule says so. Readers are answered from the last view
// meanwhile, and a result that somebody waits for goes on top of that. So a return needs no rebase at all.
//
// A camp rebases in step, at the commit that its hub names. Otherwise each replica would
// show another commit, and a client that had been to one would wait at most of the others.
type rebaser struct {
	*env
	rebase.Schedule
	db *database

	replaying bool          // a job is due to replay the next slice
	rest      time.Duration // before that
	executed  uint64        // the view's executions after the last slice; readers add to them too

	at      bayou.CSN // the head when the last rebase began
	seen    uint64    // the writes that the log had seen when the view was last up to date
	lagging bool      // the log is far behind
	read    bool      // somebody has asked for the tentative view since the last rebase began
}

const (
	// Commits pay for the replays of a short tail. When none has come for this long, the last ones are shown all the same.
	commitLull = 80 * time.Millisecond
	// A backlog can be ending only once so many of its writes have committed.
	endingSettledMin = 4096
)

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
		s := rebase.Staleness{
			Each: view.Cost(), Slowed: p.slowness.stretch(view.Cost()),
			Tentative: view.Replayed(), Settled: view.Settled(), Arrived: int(p.db.log.Seen() - p.seen),
			OnlyLate: shown == head, CatchingUp: catchingUp, Ready: ready, OwnOnly: view.OwnOnly(), Led: hubAt != 0,
		}
		p.Watch(now, s.Tentative, min(s.Tentative, p.db.log.Unanswered()))
		lullAt, awaitsLull := p.lullAt()
		if inStep := shown < hubAt && hubAt <= head && p.db.log.Stopped() == nil; inStep || awaitsLull && now >= lullAt || p.Due(now, s) {
			p.at = head
			p.Begin(now)
			if s.OwnOnly && !p.read {
				view.ShowHead()
			} else {
				view.Rebase()
			}
			p.read, p.out.Moved = false, p.out.Moved || !view.Rebasing()
		}
	} else {
		p.seen = p.db.log.Seen()
		p.Fresh(now, view.Rebasing())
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
	return p.ShrinksFast(now) && !view.OwnOnly() && view.Settled() > max(view.Replayed(), endingSettledMin)
}

// lullAt returns when a view with a short tail is to show the head, unless another commit comes first.
func (p *rebaser) lullAt() (at time.Duration, awaited bool) {
	view := p.db.view
	return p.db.committedAt + commitLull, !p.lagging && max(p.at, view.Point().Commit) < p.db.log.Applied().Commit && !view.Long() && view.Stale()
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
		p.End(p.Now())
	}
	p.replaying, p.rest = false, 0
	if took := p.Now() - began; took >= sliceLong && heartbeats {
		p.rest = sliceRest * min(took, sliceMax)
	}
}
