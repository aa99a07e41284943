package commit

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"emberline/internal/commit/quorum"
)

// A committed roster is true whoever tells of it, so a voter goes by the newest that it
// has heard of, in its log or not. It campaigns under that one: if its log lacks it, a
// majority is ahead of it and it loses. A leader counts by the roster that it was elected
// under, and then by those that it commits.
//
// Nobody counts by a roster until a voter of the one before has kept it where no loss of
// data reaches: a leader waits for its own host, and a vote is given only by one who has
// heard of the candidate's roster. So a poll of an old roster's voters finds the next.

// Roster returns the newest committed roster that this voter has heard of.
//
// The host must keep it apart from the data that may go back in time, before it reports a
// later change as Saved, and pass it to New at the next start.
func (g *Group) Roster() Roster { return g.roster }

// Seated reports whether this voter is a member, as far as it knows.
func (g *Group) Seated() bool { return g.roster.Has(g.self) }

// Learn takes a committed roster from another voter.
func (g *Group) Learn(r Roster) {
	if r.Epoch > g.roster.Epoch {
		g.learn(r)
		g.drain()
	}
}

func (g *Group) learn(r Roster) {
	if r.Epoch <= g.roster.Epoch {
		return
	}
	g.roster = r
	g.written = g.host.Save(g.log.SaveHard())
	g.rosterMark = g.written
	g.recovery.pollAnew()
	g.logger.Info("the roster changed", "epoch", r.Epoch, "voters", quorum.Names(r.Voters), "learners", quorum.Names(r.Learners))
	if _, stays := r.WithID(g.leader); !stays && g.leader != raft.None && !g.leading() {
		g.suspectLeader()
	}
}

func (g *Group) rosterKept() bool { return g.durable >= g.rosterMark }

// commitRosters notes those up to the commit index that came after an earlier one.
func (g *Group) commitRosters(after uint64) {
	for r := range g.log.Rosters(after, g.log.Hard().GetCommit()) {
		g.learn(r)
		g.rosterDue = r
	}
}

// configure has the library count by a roster, unless it has a newer one.
func (g *Group) configure(r Roster) {
	if r.Epoch <= g.log.configured.Epoch {
		return
	}
	change := func(kind pb.ConfChangeType, id uint64) {
		g.raft.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: &id})
	}
	old := g.log.confState()
	g.log.configured = r
	now := g.log.confState()
	for _, id := range now.Voters {
		change(pb.ConfChangeAddNode, id)
	}
	for _, id := range now.Learners {
		change(pb.ConfChangeAddLearnerNode, id)
	}
	for _, id := range slices.Concat(old.Voters, old.Learners) {
		if !slices.Contains(now.Voters, id) && !slices.Contains(now.Learners, id) {
			change(pb.ConfChangeRemoveNode, id)
		}
	}
}

// mayChange reports whether this voter is the primary, with no change under way.
func (g *Group) mayChange() bool {
	return g.LeadTerm() != 0 && !g.handingOver && g.applied.Index >= g.changed && g.log.configured.Epoch == g.roster.Epoch
}

func (g *Group) proposeRoster(r Roster) {
	g.changed = g.log.Last().Index + 1
	must(g.raft.ProposeConfChange(&pb.ConfChange{Context: r.Encode()}))
}

// tendRoster makes the changes that need no administrator. A voter's certificate is leave
// enough to become a learner. Learners are promoted only toward an odd number of voters,
// since an even number survives no more failures than one less, and has more.
func (g *Group) tendRoster() {
	if !g.mayChange() {
		return
	}
	r := g.roster
	if ready := g.fit(r.Learners); len(ready) > len(r.Voters)%2 && g.keepsMajority(r.Promoting(ready[0])) {
		g.proposeRoster(r.Promoting(ready[0]))
		return
	}
	for _, v := range g.linked {
		if !r.Has(v) && r.Obstacle(v) == "" {
			g.proposeRoster(r.Admitting(v))
			return
		}
	}
}

func (g *Group) keepsMajority(r Roster) bool { return len(g.fit(r.Voters)) >= r.Majority() }

// A member is fit if the leader has just heard from it, and it lacks few of the commits.
const (
	fitSilenceMax = electionTimeoutMin
	fitLagMax     = 4 * inFlightMax
)

// fit returns those of the members that the leader can count on just now.
func (g *Group) fit(members []Voter) []Voter {
	return slices.DeleteFunc(slices.Clone(members), func(v Voter) bool {
		if v == g.self {
			return false
		}
		heardAt, heard := g.heardAt[v.ID()]
		match := g.match(v.ID())
		return !heard || g.clock.now-heardAt > fitSilenceMax || match == 0 || match+fitLagMax < g.applied.Index
	})
}

// match returns the last index that the leader believes a member to hold.
func (g *Group) match(member uint64) (index uint64) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == member {
			index = progress.Match
		}
	})
	return index
}
