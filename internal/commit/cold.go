package commit

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"

	"emberline/internal/bayou"
	"emberline/internal/commit/quorum"
	"emberline/internal/commit/raftlog"
	"emberline/internal/store"
)

// A disk that was put back to a snapshot looks like one that lost power. So a voter keeps a Counter in its
// machine's memory, which no snapshot of a disk puts back. It starts cold unless its log fits that counter, and
// stays so until its log has reached a floor.
//
// A commit can be forgotten only if all the voters that held it are cold. If the cold voters suffice by
// themselves, any one site may thus have the only copy. A poll then needs every site to have shown nothing
// beyond what the voters are sure of, or else an administrator's force. model/cold.pml checks these rules.

// A Counter says what a voter's log must be like, if it has forgotten nothing. No log fits the zero value.
type Counter struct {
	Term uint64           // the highest that it may have; another means that it has run without this counter
	Last raftlog.Position // what it has acknowledged
}

func (c Counter) fits(log *raftlog.Log) bool {
	return c != Counter{} && log.Hard().GetTerm() <= c.Term && !log.Last().Before(c.Last)
}

// Counter returns what the host must keep for Config.Counter, before anything that the voter has since sent or applied leaves the machine.
func (g *Group) Counter() Counter {
	if g.memory.cold {
		return Counter{}
	}
	return Counter{g.log.Hard().GetTerm(), g.ends.durable}
}

// logEnds follows how far the log goes on the disk.
type logEnds struct {
	durable raftlog.Position
	waiting []logEnd // one for each change that is being saved
}

type logEnd struct {
	point store.SyncPoint
	last  raftlog.Position
}

func (e *logEnds) saved(m store.SyncPoint) {
	n := 0
	for ; n < len(e.waiting) && e.waiting[n].point <= m; n++ {
		e.durable = e.waiting[n].last
	}
	e.waiting = slices.Delete(e.waiting, 0, n)
}

// A rollCall is what the sites have shown since a voter last started cold, or was declared lost. They may be heard in turns.
type rollCall struct {
	since []coldVoter
	shown map[string]bayou.CSN // by site: its last commit
}

type coldVoter struct {
	incarnation uint64
	lost        bool
}

// note takes the sites whose links ended too soon to be listed.
func (c *rollCall) note(visitors []Lone) {
	for _, s := range visitors {
		if c.shown != nil {
			c.shown[s.Name] = s.Commit
		}
	}
}

// NoteVisit takes the last commit that a site has shown on a link that has ended. A laptop that has a neighbour
// keeps its link to a voter only for as long as the two take to greet.
func (g *Group) NoteVisit(name string, commit bayou.CSN) {
	if g.leader == raft.None {
		g.visitors = append(slices.DeleteFunc(g.visitors, func(s Lone) bool { return s.Name == name }), Lone{Name: name, Commit: commit})
	}
}

// awaitedSites names the sites that may have commits which the cold voters have forgotten, given the answers to a round.
func (g *Group) awaitedSites(answers map[uint64]testimony, own report) (names []string) {
	r, call, lost := g.recovery, &g.recovery.call, g.recovery.excused()
	joint, last := r.heldAmong(answers)
	if !joint.Any(func(roster Roster) bool { return roster.Suffices(quorum.SetOf(r.found.cold...)) }) {
		return nil
	}
	var ends []reportedEnd
	for _, v := range g.roster.Voters {
		said, a := g.loss.reports[v.ID()].report, answers[v.ID()]
		if v == g.self {
			said, a.Last = own, g.log.Last()
		}
		ends = append(ends, reportedEnd{v, a.Last, said})
		if this := (coldVoter{said.Incarnation, slices.Contains(lost, v)}); slices.Contains(r.found.cold, v) && !slices.Contains(call.since, this) {
			call.since, call.shown = append(call.since, this), map[string]bayou.CSN{}
		}
	}
	g.loss.note(g.self.ID(), own)
	reach := sureReach(ends, last, joint)
	for _, s := range g.admin.sites(g.loss.inReach(), lost) {
		if s.told() && !s.Early {
			call.shown[s.Name] = max(s.Commit, s.Ahead)
		}
		if shown, heard := call.shown[s.Name]; s.Live && (!heard || shown > reach) {
			names = append(names, s.Name)
		}
	}
	if g.loss.listsOwed() {
		names = append(names, "the lone replicas")
	}
	return names
}

// A reportedEnd is how far a voter's log goes.
type reportedEnd struct {
	voter Voter
	last  raftlog.Position
	said  report
}

// sureReach returns the number up to which the latest log, from which the next primary goes on, has the same commits as any site.
// A proposal counts only if enough voters hold it, or else they may have committed another in its place and forgotten that.
// A log that ends in an earlier term than that proposal's has other proposals, whatever their numbers.
func sureReach(ends []reportedEnd, last raftlog.Position, joint quorum.Joint) (reach bayou.CSN) {
	for _, latest := range ends {
		if latest.last != last {
			continue
		}
		reach = max(reach, latest.said.Commit)
		for _, e := range ends {
			csn := min(latest.said.Proposed, max(e.said.Commit, e.said.Proposed))
			var holders []Voter
			for _, o := range ends {
				if o.last.Term >= latest.said.ProposedIn && max(o.said.Commit, o.said.Proposed) >= csn {
					holders = append(holders, o.voter)
				}
			}
			if joint.Any(func(r Roster) bool { return r.Suffices(quorum.SetOf(holders...)) }) {
				reach = max(reach, csn)
			}
		}
	}
	return reach
}

// AwaitedSites names the sites that this voter waits for because the voters have started cold.
func (g *Group) AwaitedSites() []string {
	if !g.recovering() {
		return nil
	}
	return g.recovery.found.awaited
}

// awaitedMax is the most sites that a status names.
const awaitedMax = 40

// NameSites lists some of those for people.
func NameSites(names []string) string {
	if len(names) > awaitedMax {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:awaitedMax], ", "), len(names)-awaitedMax)
	}
	return strings.Join(names, ", ")
}

func (g *Group) explainAwaited(names []string) string {
	why := "The voters have started cold, as after a reboot, and can't tell whether their disks were put back to snapshots. " +
		"So they wait until each of these sites has been in reach, and has shown no later commits: " + NameSites(names) + ". It is safe to bring those links back."
	var machines []string
	for _, s := range g.admin.sites(g.loss.inReach(), nil) {
		if s.Heard {
			machines = append(machines, s.untold()...)
		}
	}
	if len(machines) > 0 {
		why += " At sites in reach, these machines have yet to be heard, and count until they are revoked: " + NameSites(machines) + "."
	}
	return why
}
