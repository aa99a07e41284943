package commit

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"emberline/internal/commit/quorum"
	"emberline/internal/trust"
)

// The library knows only majorities, so the group does the counting. To the library there are just two voters,
// this one and the teller, and every other member is a learner. The teller is no machine: it grants its
// vote, acknowledges an entry or answers a heartbeat when a quorum has.
const teller = 1<<63 + 1 // beyond every Voter.ID

// A tally is what a candidate or a leader has counted since it last asked for votes.
type tally struct {
	from    Roster      // the oldest that it counts by
	request *pb.Message // for the votes
	askedAt time.Duration
	votes   []Voter
	split   bool // another voter campaigns in the same term

	kept       map[uint64]uint64        // by member: the epoch of the last roster that it has kept
	heardAt    map[uint64]time.Duration // by member, on any link and in any incarnation
	acked      uint64                   // by the teller
	ackedAt    time.Duration            // or when there last was nothing to acknowledge
	answeredAt time.Duration            // the teller's last heartbeat
}

// inForce returns the rosters that a candidate or leader counts by.
func (g *Group) inForce() quorum.Joint { return g.log.InForce(g.tally.from) }

// tell takes the library's message to the teller.
func (g *Group) tell(m *pb.Message) {
	t, now := &g.tally, g.clock.now
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		*t = tally{from: g.roster, request: m, askedAt: now, ackedAt: now, votes: []Voter{g.self}, kept: map[uint64]uint64{}, heardAt: map[uint64]time.Duration{}}
		for _, v := range g.roster.Members() {
			if v != g.self && slices.ContainsFunc(g.inForce(), func(r Roster) bool { return r.Votes(v) }) {
				request := proto.CloneOf(m)
				request.To = new(v.ID())
				g.send(v.ID(), encodeRaft(request, t.from.Epoch))
			}
		}
	case pb.MsgHeartbeat:
		heard := func(key trust.KeyID) bool { return key == g.self.Key || g.heardAt[idOf(key)] > t.answeredAt }
		if g.roster.Counts(g.self) && (g.inForce().Suffices(heard) || g.awaitsArbiters(heard)) {
			t.answeredAt = now
			g.stepTeller(pb.MsgHeartbeatResp, m.GetTerm(), 0)
		}
	}
}

func (g *Group) stepTeller(kind pb.MessageType, term, index uint64) {
	must(g.raft.Step(&pb.Message{Type: &kind, From: new(uint64(teller)), To: new(g.self.ID()), Term: &term, Index: &index}))
}

// note takes a member's response, and the epoch of the roster that it has kept.
func (t *tally) note(from Voter, m *pb.Message, epoch uint64, now time.Duration) {
	if t.request == nil || m.GetTerm() != t.request.GetTerm() {
		return
	}
	t.kept[from.ID()], t.heardAt[from.ID()] = epoch, now
	if m.GetType() == t.responseType() && !m.GetReject() && !slices.Contains(t.votes, from) {
		t.votes = append(t.votes, from)
	}
}

func (t *tally) responseType() pb.MessageType {
	if t.request.GetType() == pb.MsgPreVote {
		return pb.MsgPreVoteResp
	}
	return pb.MsgVoteResp
}

// count has the teller do what a quorum has done.
func (g *Group) count() {
	switch t := &g.tally; g.role {
	case raft.StatePreCandidate, raft.StateCandidate:
		if votes := quorum.SetOf(t.votes...); g.inForce().Suffices(votes) || g.electedByArbiters(votes) {
			g.stepTeller(t.responseType(), t.request.GetTerm(), 0)
		}
	case raft.StateLeader:
		g.countFailover()
		keptDue := func(key trust.KeyID) bool { return key == g.self.Key || t.kept[idOf(key)] >= g.rosterDue.Epoch }
		if g.rosterDue.Epoch > t.from.Epoch && g.rosterKept() && g.rosterDue.Suffices(keptDue) {
			t.from = g.rosterDue
		}
		matches, joint, acked := g.matches(), g.inForce(), t.acked
		for _, m := range matches {
			if m.index > acked && joint.Suffices(matches.holding(m.index)) {
				acked = m.index
			}
		}
		if acked > t.acked {
			t.acked, t.ackedAt = acked, g.clock.now
			g.stepTeller(pb.MsgAppResp, g.term, acked)
		}
	}
}

// A match is the last index that the leader believes a member to hold.
type (
	match   struct{ member, index uint64 }
	matches []match
)

func (g *Group) matches() (all matches) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		all = append(all, match{id, progress.Match})
	})
	return all
}

func (all matches) of(member uint64) uint64 {
	if i := slices.IndexFunc(all, func(m match) bool { return m.member == member }); i >= 0 {
		return all[i].index
	}
	return 0
}

func (all matches) holding(index uint64) quorum.Set {
	return func(key trust.KeyID) bool { return all.of(idOf(key)) >= index }
}

func idOf(key trust.KeyID) uint64 { return Voter{Key: key}.ID() }
