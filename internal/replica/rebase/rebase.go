// Package rebase decides when a long tail is replayed on the latest commit. Readers are answered from the last view meanwhile.
//
//  1. Replay takes about an eighth of a core, or half while a reader waits for it.
//  2. A return is waited out, since a new view would be out of date at once. That wait ends soon if the return stalls.
//  3. A replica that follows its hub's rebases waits twice as long, so that the hub comes first.
//  4. Whatever the reasons to wait, a view shows a commit within ageMax, unless a replay takes over a quarter of that.
package rebase

import (
	"math"
	"time"
)

// A Schedule is what one replica remembers of its rebases. Its zero value has had none.
type Schedule struct {
	builtAt time.Duration // when the last ended
	took    time.Duration // how long it took, by the clock
	freshAt time.Duration // when the view was last built, or last up to date
	wanted  bool          // a reader is waiting for what a rebase would show

	shrankAt   time.Duration // when an eighth of the tail last committed, by the log or by receipts
	backlog    int           // how many it had then
	unanswered int           // the same for those without a receipt
}

const (
	rebaseRest   = 7 // so replay takes an eighth of a core
	rebaseGapMin = 250 * time.Millisecond
	// ageMax bounds every wait. A hub's bound is shorter by hubLead, so that it comes first here too.
	ageMax, hubLead = time.Minute, 5 * time.Second
	// A return is waited out for so many times the cost of a rebase.
	returnRest = 256
	// It is far less for a tail that crews keep adding to. That grows while it waits, and so would the wait, faster than the clock.
	bookedOnRest, bookedOnMin = 16, 2 * time.Second
	// A backlog counts as committing while it loses each eighth within so many times its cost, but at most this time.
	shrinkRest, shrinkMax = 32, 3 * time.Second
	// A backlog is ending while it loses each eighth within endingGap.
	endingGap = 200 * time.Millisecond
	// slowedCostMax bounds how stale a view gets for the machine's load alone.
	slowedCostMax = 3 * time.Second
)

// Staleness is how a view falls short.
type Staleness struct {
	Each      time.Duration // that a write takes to replay
	Slowed    time.Duration // the same while the machine is as crowded as now, if that is more
	Tentative int           // writes that a rebase would replay
	Settled   int           // writes that it shows as tentative, though they have committed
	Arrived   int           // writes that have come since it was up to date

	OnlyLate   bool // it has every commit
	CatchingUp bool
	Ready      bool
	OwnOnly    bool // it is that of a voter near the primary
	Led        bool // the hub names the commits to rebase at
}

// Want notes that a reader is waiting for what a rebase would show.
func (p *Schedule) Want() { p.wanted = true }

// Begin notes the start of a rebase.
func (p *Schedule) Begin(now time.Duration) { p.builtAt, p.took, p.wanted = now, 0, false }

// End notes the end of one.
func (p *Schedule) End(now time.Duration) { p.builtAt, p.took = now, now-p.builtAt }

// Fresh notes that the view is up to date, or will be once the rebase under way has ended.
// A reader whom that view fails will ask again.
func (p *Schedule) Fresh(now time.Duration, rebasing bool) {
	if p.freshAt, p.wanted = now, false; !rebasing {
		p.backlog, p.unanswered = 0, 0
	}
}

// ShrinksFast reports whether the tail is committing fast enough to end soon.
func (p *Schedule) ShrinksFast(now time.Duration) bool {
	return p.shrankAt != 0 && now-p.shrankAt < endingGap
}

// Watch takes the length of the tail, and how much of it has no receipt. The log may catch up just before it brings the backlog's first commit.
func (p *Schedule) Watch(now time.Duration, tentative, unanswered int) {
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

// replaying estimates how much a view ages during replays: the next one, and the last if commits came meanwhile.
// It counts for at most half of ageMax, since a starved replica must leave the log some time.
func (p *Schedule) replaying(s Staleness) time.Duration {
	d := max(s.Each, s.Slowed) * time.Duration(s.Tentative)
	if p.freshAt <= p.builtAt {
		d += p.took
	}
	return min(d, ageMax/2)
}

// Due reports whether a rebase is to begin now.
func (p *Schedule) Due(now time.Duration, s Staleness) bool {
	cost, stale, rested, steady := s.Each*time.Duration(s.Tentative), now-p.freshAt, now-p.builtAt, now-p.shrankAt
	if p.builtAt == 0 {
		rested = math.MaxInt64
	}
	switch age := stale + p.replaying(s); {
	case age >= ageMax, !s.Led && age >= ageMax-hubLead:
		return true
	case p.wanted || !s.Ready && !s.CatchingUp:
		return rested >= cost
	case s.OwnOnly:
		return stale >= rebaseRest*cost
	case s.Led: // the hub should come first
		stale, rested, steady = stale/2, rested/2, steady/2
	}
	if !s.OnlyLate {
		rested = stale // the first commits after an absence may be followed by the backlog's
	}
	// While the log catches up, or a backlog commits, a new view would be out of date at once. A camp that has only
	// fallen behind must wait too: its tail grows with its lag, and to replay that would add to the lag.
	waiting := s.Tentative + s.Settled
	backlog := s.Arrived < waiting/8
	if backlog { // on a crowded machine an eighth of a core may be all that the replica gets
		s.Each = max(s.Each, s.Slowed)
		cost = max(cost, min(max(s.Each*time.Duration(s.Tentative), p.took), slowedCostMax))
	}
	whole := s.Each * time.Duration(waiting)
	rest := returnRest * whole
	if !backlog {
		rest = min(rest, max(bookedOnRest*whole, bookedOnMin))
	}
	behind := s.CatchingUp && s.Settled < s.Tentative && stale < rest
	committing := p.shrankAt != 0 && steady < max(min(shrinkRest*whole, shrinkMax), rebaseRest*cost)
	if behind || backlog && committing {
		return false
	}
	return stale >= rebaseGapMin && rested >= rebaseRest*cost
}
