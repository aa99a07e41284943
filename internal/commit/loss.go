package commit

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"emberline/internal/bayou"
	"emberline/internal/commit/quorum"
	"emberline/internal/commit/raftlog"
)

// A voter that has just started needs a primary or an answer from every other voter
// (recovery.go). If one of those is dead for good it would wait for ever, so an administrator
// may declare voters lost. The declaration only excuses them from that poll. The election
// that follows, and the removal itself, are Raft's own and need a majority of the present
// roster, so two sides of a partition can't both go on.
//
// A voter with an intact disk needs no poll at all. So the declaration is safe, even if the
// lost voters are alive, unless a remaining voter has an old disk that nobody has noticed.
// To limit the harm in that case, all remaining voters first fetch every commit that any
// replica in reach has.

const (
	// A declaration or a report counts for this long. Both are repeated every askEvery.
	declarationLasts = time.Second
	// Camps need this long to find a voter that has just started, and to tell it of their commits.
	reconnectTime = 5 * time.Second
)

// A loss is the declaration in force at this voter, if any, and what the voters have reported.
type loss struct {
	*seat
	reporter reporter
	lost     []Voter
	until    time.Duration
	reports  map[uint64]heardReport // by voter, this one included
	lone     loneLists
}

// declare renews the declaration in force, or takes another once that has lapsed.
func (l *loss) declare(lost []Voter) {
	if !l.inForce() || slices.Equal(lost, l.lost) {
		l.lost, l.until = lost, l.clock.now+declarationLasts
	}
}

func (l *loss) inForce() bool { return l.clock.now < l.until }

// refusal says why the given voters can't be removed as lost, or returns "".
func (l *loss) refusal(lost []Voter) Refusal {
	if why := tooFewRemain(l.roster, lost); why != "" {
		return why
	}
	for _, v := range l.roster.VotersBut(lost) {
		switch r, heard := l.reportOf(v); {
		case !heard:
			return Refusal(v.Name + " does not answer, and every remaining voter must; if it is lost too, name all the lost voters at once")
		case r.Empty:
			return Refusal(v.Name + " has an empty data folder, so it may have forgotten commits that only the lost voters hold")
		case r.Old:
			return Refusal(v.Name + " was started on an old data folder, so it may have forgotten commits that only the lost voters hold")
		}
	}
	if doubtful := l.doubtful(); len(doubtful) > 0 && l.roster.Suffices(quorum.SetOf(slices.Concat(doubtful, lost)...)) {
		return Refusal("after the restore or move of " + listed(doubtful) + ", too few voters remain that can vouch for the log")
	}
	return ""
}

// doubtful lists the voters that count, and report that they are in doubt.
func (l *loss) doubtful() []Voter {
	return slices.DeleteFunc(l.roster.Present(), func(v Voter) bool { r, heard := l.reportOf(v); return !heard || r.Doubt != doubted })
}

func tooFewRemain(roster Roster, lost []Voter) Refusal {
	switch remaining := roster.VotersBut(lost); {
	case roster.Suffices(quorum.SetOf(remaining...)):
	case len(remaining) < roster.Majority():
		return Refusal(fmt.Sprintf("only %d of the %d voters would remain, which is no majority", len(remaining), len(roster.Voters)))
	case !roster.Blocks(quorum.SetOf(remaining...)):
		return Refusal(listed(lost) + " went on without the others, and may hold commits that those lack")
	}
	return ""
}

// delay says what the remaining voters still have to do before they may elect a primary,
// or returns "". It assumes that there is no refusal.
func (l *loss) delay(remaining []Voter) string {
	var highest bayou.CSN
	var holder string
	for _, v := range remaining {
		r := l.reports[v.ID()]
		if r.Commit > highest {
			highest, holder = r.Commit, v.Name
		}
		if r.Offered > highest {
			highest, holder = r.Offered, r.OfferedBy
		}
	}
	for _, v := range remaining {
		switch r := l.reports[v.ID()]; {
		case r.Commit < highest:
			return fmt.Sprintf("%s has the commits up to %d, and is fetching those up to %d, which %s has", v.Name, r.Commit, highest, holder)
		case !r.Settled:
			return v.Name + " is giving the camps time to reach it, or is saving their commits"
		}
	}
	if h := l.reports[l.self.ID()].Lacks; !slices.ContainsFunc(remaining, func(v Voter) bool { return l.reports[v.ID()].Lacks.Commit == 0 }) {
		return fmt.Sprintf("the remaining voters lack the commits up to %d, which %s has had", h.Commit, h.Site)
	}
	return ""
}

// keptBy reports whether each of the remaining voters has kept a roster without the lost ones.
// From then on none of them can help a lost voter to a majority, whatever befalls its disk.
func (l *loss) keptBy(remaining, lost []Voter) bool {
	return !slices.ContainsFunc(remaining, func(v Voter) bool {
		kept := l.reports[v.ID()].Voters
		return len(kept) == 0 || slices.ContainsFunc(lost, func(o Voter) bool { return slices.Contains(kept, o) })
	})
}

// Salvaging reports whether the host should take commits from any replica that has more,
// and not only from voters. Those come without their requests, so voters that are too few for a force take none.
func (g *Group) Salvaging() bool {
	forcing := g.forcing() && tooFewToForce(g.decided, g.loss.inReach()) == ""
	return g.leader == raft.None && !g.provisional() && (forcing || g.loss.inForce() && len(g.loss.lost) > 0)
}

// excused lists the voters that a poll may leave out just now, given its answers so far.
func (l *loss) excused(answers map[uint64]testimony) []Voter {
	remaining := l.roster.VotersBut(l.lost)
	if !l.inForce() || !slices.Contains(remaining, l.self) || l.refusal(l.lost) != "" || l.delay(remaining) != "" {
		return nil
	}
	for _, v := range remaining {
		if a, answered := answers[v.ID()]; answered && a.Incarnation != l.reports[v.ID()].Incarnation {
			return nil // it has restarted, perhaps on another disk
		}
	}
	return l.lost
}

// dropOverruled cuts the log back to before the first proposal whose commit numbers went to
// other writes. A deposed primary holds such proposals, and ordinarily its successor's log
// replaces them. That log may be among the lost ones.
func (g *Group) dropOverruled() {
	for index := g.log.Hard().GetCommit() + 1; index <= g.log.Last().Index; index++ {
		first, _, proposal := raftlog.ProposalIn(g.log.Entry(index))
		if first == 0 || first > g.host.Commit() || !g.host.Overruled(proposal) {
			continue
		}
		g.logger.Warn("dropping proposals that other commits have overruled", "from_commit", first)
		g.save(g.log.Truncate(index))
		// The library can't be told to forget entries, so this voter starts over.
		g.recoverAnew(g.recovery.folderIsOld())
		return
	}
}
