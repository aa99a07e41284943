package commit

import (
	"cmp"
	"slices"
	"time"
)

// The primary decides every write, so its machine sets the rate of a flood. All voters apply the same commits, and so can compare
// their machines by the time that this takes. A slow one campaigns after the others, and hands over if it leads all the same.

const (
	// A pace is taken over paceEvery, if that has had paceCommitsMin.
	// It counts for paceLasts, which outlasts an election.
	paceEvery, paceCommitsMin, paceLasts = 500 * time.Millisecond, 2048, 5 * time.Second
	// A voter is outpaced by one that takes less than so many percent of its time, or that has applied lagMin more commits.
	fasterPercent, lagMin = 60, 32 << 10
	// A primary hands over once it has been outpaced for outpacedFor, be it before its election. Leading may be what has slowed it, so it goes on
	// giving that pace for paceKeptFor, or the post would go round and round.
	outpacedFor, paceKeptFor = 1500 * time.Millisecond, time.Minute
	// paceOfSlowDisk is given in the same way by one that has handed over because of its disk, however fast it applies.
	paceOfSlowDisk = time.Second
	// outpacedDelay puts its campaign after the turns of all the others.
	outpacedDelay = 250 * time.Millisecond
)

// A pacer keeps the time that this voter takes to apply a commit.
type pacer struct {
	pace    time.Duration // zero unless there is a flood
	took    time.Duration
	commits int
	dueAt   time.Duration
	takenAt time.Duration

	kept, keptUntil time.Duration
	keptUpAt        time.Duration // when it last was not outpaced
}

// NoteApplying takes the time by the clock that the host has needed for a long proposal.
func (g *Group) NoteApplying(commits int, took time.Duration) {
	g.pacer.commits += commits
	g.pacer.took += took
}

func (p *pacer) tick(c *clock) {
	if !c.due(&p.dueAt, paceEvery) {
		return
	}
	if p.commits >= paceCommitsMin {
		latest := p.took / time.Duration(p.commits)
		p.pace, p.takenAt = (cmp.Or(p.pace, latest)+latest)/2, c.now
	} else if c.now-p.takenAt >= paceLasts {
		p.pace = 0
	}
	p.commits, p.took = 0, 0
}

func (p *pacer) keep(pace, now time.Duration) { p.kept, p.keptUntil = pace, now+paceKeptFor }

// told returns the pace by which the others are to judge this voter.
func (p *pacer) told(now time.Duration) time.Duration {
	if p.pace != 0 && now < p.keptUntil {
		return max(p.pace, p.kept)
	}
	return p.pace
}

// outpacers lists the voters that would be much better primaries just now, the fastest first.
func (g *Group) outpacers() []Voter {
	paceOf := func(v Voter) time.Duration { r, _ := g.loss.reportOf(v); return r.Pace }
	own := g.host.Commit()
	faster := slices.DeleteFunc(g.roster.Present(), func(v Voter) bool {
		_, heard := g.loss.reportOf(v)
		quicker := heard && paceOf(v) != 0 && 100*paceOf(v) < fasterPercent*g.pacer.pace && g.host.CommitAt(v)+lagMin > own
		slowDisk := g.SlowDisk(v) > 0 || heard && paceOf(v) >= paceOfSlowDisk
		return v == g.self || slowDisk || !quicker && !(g.applier.lags() && g.host.CommitAt(v) > own+lagMin)
	})
	slices.SortStableFunc(faster, func(a, b Voter) int { return cmp.Compare(paceOf(a), paceOf(b)) })
	return faster
}

// campaignDelay lets faster voters campaign first.
func (g *Group) campaignDelay() time.Duration {
	if len(g.outpacers()) > 0 {
		return outpacedDelay
	}
	return 0
}

// tickPace hands over to a faster voter. A leader that lags doesn't wait until it has applied enough to be the primary.
func (g *Group) tickPace() {
	p, now := &g.pacer, g.clock.now
	var heirs []Voter
	if p.tick(&g.clock); p.pace != 0 || g.applier.lags() {
		heirs = g.outpacers()
	}
	if len(heirs) == 0 {
		p.keptUpAt = now
	}
	if !g.leading() || len(heirs) == 0 {
		return
	}
	r := g.callRoll()
	if heirs = among(heirs, r.fit); !r.Suffices(r.fit) {
		return // no heir could be elected, and a failover may be due
	}
	settled := g.log.Hard().GetCommit() >= max(g.leadership.termStart, g.leadership.changed) && g.tally.from.Epoch == g.roster.Epoch
	if len(heirs) > 0 && settled && !g.provisional() && !g.leadership.handingOver() && (g.LeadTerm() == 0 || now-p.keptUpAt >= outpacedFor) {
		g.logger.Warn("handing over, since this voter's machine is slow", "to", heirs[0].Name, "commit_takes", p.pace)
		p.keep(p.pace, now)
		p.keptUpAt = now
		g.beginHandOver(heirs[0])
	}
}
