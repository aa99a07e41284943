package commit

import (
	"slices"
	"time"

	"emberline/internal/commit/quorum"
)

// A primary applies only what its own disk has, so a slow disk there holds up every commit, where at another
// voter it costs nothing. The primary therefore times entries to each voter's disk, one entry at a time, and
// hands over once a quorum of the others has won again and again. Their times include a round trip, so the post never comes back.

const (
	// A wait for the disk is slow from slowSync on, and a disk is slow after slowRun such waits in a row.
	slowSync, slowRun = 500 * time.Millisecond, 3
	// The others must have been so many times as fast in each of those, and they must add up to slowFor.
	slowFactor, slowFor = 4, 5 * time.Second
)

// A diskTrial is a primary's timing of the voters' disks in one term.
type diskTrial struct {
	index uint64        // of the entry that is timed, which is the next to be made until began is set
	began time.Duration // when it was made
	took  map[Voter]time.Duration
	leads map[Voter]diskLead
}

// A diskLead is the entries in a row that a voter has held much sooner than the primary.
type diskLead struct {
	entries int
	waited  time.Duration // by the primary, for them all
}

// tick takes the index of the log's last entry, and what the primary and the other voters hold.
func (t *diskTrial) tick(now time.Duration, last, own uint64, others []Voter, held matches) {
	if t.index == 0 {
		t.index = last + 1
	}
	if last < t.index {
		return
	}
	if t.began == 0 {
		t.began, t.took = now, map[Voter]time.Duration{}
	}
	waited := now - t.began
	for _, v := range others {
		if _, timed := t.took[v]; !timed && held.of(v.ID()) >= t.index {
			t.took[v] = waited
		}
	}
	if own < t.index {
		return
	}
	leads := map[Voter]diskLead{}
	for v, took := range t.took {
		if waited >= slowSync && slowFactor*took <= waited {
			leads[v] = diskLead{t.leads[v].entries + 1, t.leads[v].waited + waited}
		}
	}
	*t = diskTrial{index: last + 1, leads: leads}
}

// wonBy also goes by the one entry that is being timed, since a disk that hangs never ends that.
func (t *diskTrial) wonBy(v Voter, now time.Duration) bool {
	took, timed := t.took[v]
	return t.leads[v].entries >= slowRun && t.leads[v].waited >= slowFor || timed && now-t.began >= max(slowFor, slowFactor*took)
}

func (g *Group) tickDiskTrial() {
	if !g.leading() {
		return
	}
	r, trial := g.callRoll(), &g.leadership.disks
	others := slices.DeleteFunc(r.Present(), func(v Voter) bool { return v == g.self })
	trial.tick(g.clock.now, g.log.Last().Index, r.held.of(g.self.ID()), others, r.held)
	// If commits would wait for a slow disk anyway, so would the election, and nothing would be gained.
	faster := slices.DeleteFunc(others, func(v Voter) bool { return !trial.wonBy(v, g.clock.now) || !r.fit(v.Key) })
	if r.Suffices(quorum.SetOf(faster...)) && g.mayChange() {
		g.logger.Warn("handing over, since this voter's disk is slow", "to", faster[0].Name)
		*trial = diskTrial{}
		g.pacer.keep(paceOfSlowDisk, g.clock.now)
		g.beginHandOver(faster[0])
	}
}

// SlowDisk returns how long a voter last waited for its disk, or still waits, if it has lately said that its disk is slow or hangs. Otherwise it returns zero.
func (g *Group) SlowDisk(v Voter) time.Duration {
	if r, heard := g.loss.reportOf(v); heard {
		return max(r.SlowDisk, r.Hung)
	}
	return 0
}

// hangs reports whether a voter has lately said that it takes no part until its disk answers.
func (g *Group) hangs(v Voter) bool {
	r, heard := g.loss.reportOf(v)
	return heard && r.Hung != 0
}

// syncTime is what to allow for a voter's disk. Nothing is gained by waiting for one that hangs.
func (g *Group) syncTime(v Voter) time.Duration {
	if g.hangs(v) {
		return 0
	}
	return g.SlowDisk(v)
}

// LongestSync returns what to allow for each step that may need any voter's disk. It is zero unless one is slow.
func (g *Group) LongestSync() (longest time.Duration) {
	for _, v := range g.roster.Voters {
		longest = max(longest, g.syncTime(v))
	}
	return longest
}
