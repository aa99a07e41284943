package commit

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Until a leap is committed, nobody can screen by it (lineage.go). A machine of release 0.1.0 that is put back to
// a snapshot just then could get its floor, and keep it while the others pass its log over. So while a leap is open,
// a voter of today keeps two rules:
//
//   - It helps to commit the leap only once every voter of that release has shown that it holds the leap too.
//   - It screens by the logs that the others tell of, since a majority of that release can commit the leap without it.

// leapIsOpen reports whether a term lies a leap beyond all that this log has committed.
func (l *raftLog) leapIsOpen(term uint64) bool { return term >= l.termAt(l.hard.GetCommit())+leapMin }

// leaping reports whether this voter is in the term of an open leap.
func (g *Group) leaping() bool { return g.log.leapIsOpen(g.log.hard.GetTerm()) }

func (t testimony) leaping() bool {
	return t.Term >= t.Last.Term+leapMin || len(t.past.Vouched) < len(t.past.Lineage.Leaps)
}

// firstReleaseVoters leaves out those that have been declared lost.
func (g *Group) firstReleaseVoters() []Voter {
	return slices.DeleteFunc(g.roster.votersBut(g.loss.lost), func(v Voter) bool { return !g.screening.firstRelease[v.id()] })
}

// lastOwnTerm is the highest that a voter of today has told of. Only they leap, so a log that ends a leap beyond it has been put back.
func (g *Group) lastOwnTerm() uint64 {
	term := g.log.hard.GetTerm()
	for _, v := range g.roster.Voters {
		if !g.screening.firstRelease[v.id()] {
			term = max(term, g.screening.told[v.id()].Term)
		}
	}
	return term
}

// pollOthers keeps what they have told fresh.
func (g *Group) pollOthers() {
	for _, v := range g.witnesses() {
		g.pollInTerm(v, g.log.hard.GetTerm())
	}
}

// fitsLeap stands in for raftLog.admits while the leap is open. A log that ends at p must not be
// a leap ahead of it, nor reach the end of another that has leapt further.
func (g *Group) fitsLeap(p position) bool {
	beyond, latest := g.lastOwnTerm()+leapMin, g.log.last()
	for _, v := range g.roster.Voters {
		if last := g.screening.told[v.id()].Last; latest.before(last) && last.Term < beyond {
			latest = last
		}
	}
	return p.Term < beyond && (p.Term+leapMin > latest.Term || p.Index < latest.Index)
}

// lackingLeap lists the voters of release 0.1.0 that must yet show an entry of a leader's term.
// The leader has one, and a poll would make it add a marker.
func (g *Group) lackingLeap(leader, term uint64) []Voter {
	if leader == raft.None || !g.log.leapIsOpen(term) {
		return nil
	}
	return slices.DeleteFunc(g.firstReleaseVoters(), func(v Voter) bool { return v.id() == leader || g.screening.told[v.id()].Last.Term == term })
}

// defers reports whether an acknowledgement, on its way out or in, must be dropped. The leader asks again after every heartbeat.
func (g *Group) defers(m *pb.Message) bool {
	if m.GetType() != pb.MsgAppResp || m.GetReject() || !g.log.leapIsOpen(m.GetTerm()) {
		return false
	}
	if term, _ := g.log.Term(m.GetIndex()); term < m.GetTerm() {
		return false // it commits nothing, and the leader needs it to go on to the leap
	}
	lacking := g.lackingLeap(m.GetTo(), m.GetTerm())
	for _, v := range lacking {
		g.pollInTerm(v, m.GetTerm())
	}
	leader, _ := g.roster.withID(m.GetTo())
	return len(lacking) > 0 && (leader == g.self || g.host.RunsFirstRelease(leader)) // one of today waits by itself
}

// isFollowed reports whether this leader would have committed its first entry, but for that wait.
func (g *Group) isFollowed() bool {
	count := 0
	for _, v := range g.roster.Voters {
		if v == g.self || g.screening.followedIn[v.id()] == g.term {
			count++
		}
	}
	return count >= g.roster.majority()
}

func (g *Group) awaitsUnanimity() bool { return len(g.lackingLeap(g.leader, g.term)) > 0 }

func (g *Group) explainUnanimity() string {
	lacking := g.lackingLeap(g.leader, g.term)
	why := fmt.Sprintf("After a restore, or the loss of a voter's folder, nothing commits until every voter of release 0.1.0 follows the new primary. "+
		"This voter waits for %s. If such a voter is running and the wait lasts, bring the other voters back, or upgrade it.", strings.Join(names(lacking), " and "))
	return why + g.adviseOnLoss(slices.DeleteFunc(lacking, func(v Voter) bool { return slices.Contains(g.linked, v) }))
}
