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
	paceEvery, paceCommitsMin = 500 * time.Millisecond, 2048
	// A voter is outpaced by one that takes less than so many percent of its time, or that has applied lagMin more commits.
	fasterPercent, lagMin = 60, 32 << 10
	// A primary hands over once it has been outpaced for outpacedFor. Leading may be what has slowed it, so it goes on
	// giving that pace for paceKeptFor, or the post would go round and round.
	outpacedFor, paceKeptFor = 1500 * time.Millisecond, time.Minute
	// outpacedDelay puts its campaign after the turns of all the others.
	outpacedDelay = 250 * time.Millisecond
)

// A pacer keeps the time that this voter takes to apply a commit.
type pacer struct {
	pace    time.Duration // zero unless there is a flood
	took    time.Duration
	commits int
	dueAt   time.Duration

	kept, keptUntil time.Duration
	keptUpAt        time.Duration // when it last was not an outpaced primary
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
	if p.commits < paceCommitsMin {
		p.pace = 0
	} else if latest := p.took / time.Duration(p.commits); c.now < p.keptUntil {
		p.pace = max(latest, p.kept)
	} else {
		p.pace = (cmp.Or(p.pace, latest) + latest) / 2
	}
	p.commits, p.took = 0, 0
}

// outpacers lists the voters that would be much better primaries just now, the fastest first.
func (g *Group) outpacers() []Voter {
	paceOf := func(v Voter) time.Duration { r, _ := g.loss.reportOf(v); return r.Pace }
	own := g.host.Commit()
	faster := slices.DeleteFunc(g.roster.Present(), func(v Voter) bool {
		_, heard := g.loss.reportOf(v)
		quicker := heard && paceOf(v) != 0 && 100*paceOf(v) < fasterPercent*g.pacer.pace && g.host.CommitAt(v)+lagMin > own
		return v == g.self || !quicker && !(g.applier.lags() && g.host.CommitAt(v) > own+lagMin)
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
	if p.tick(&g.clock); g.leading() && (p.pace != 0 || g.applier.lags()) {
		heirs = among(g.outpacers(), g.callRoll().fit)
	}
	if len(heirs) == 0 {
		p.keptUpAt = now
		return
	}
	settled := g.log.Hard().GetCommit() >= max(g.leadership.termStart, g.leadership.changed) && g.tally.from.Epoch == g.roster.Epoch
	if settled && !g.provisional() && !g.leadership.handingOver() && (g.LeadTerm() == 0 || now-p.keptUpAt >= outpacedFor) {
		g.logger.Warn("handing over, since this voter's machine is slow", "to", heirs[0].Name, "commit_takes", p.pace)
		p.kept, p.keptUntil, p.keptUpAt = p.pace, now+paceKeptFor, now
		g.leadership.beginHandOver(heirs[0])
	}
}
