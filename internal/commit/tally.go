package commit

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"emberline/internal/commit/quorum"
	"emberline/internal/trust"
)

// The library knows only majorities, so the group does the counting. To the library there are just two voters,
// this one and the virtual voter, and every other member is a learner. The virtual voter is no machine: it grants its
// vote, acknowledges an entry or answers a heartbeat when a quorum has.
const virtualVoter = 1<<63 + 1 // beyond every Voter.ID

// A tally counts votes and acknowledgements for a candidate or a leader.
type tally struct {
	*seat
	settled Roster // the last in this log that is known to be
	ballot
}

// A ballot is what has been counted since this voter last asked for votes.
type ballot struct {
	from    Roster      // the oldest that it counts by
	request *pb.Message // for the votes
	askedAt time.Duration
	votes   []Voter
	denied  []Voter // that have refused in this term
	refused []Voter // absent voters that run, and withhold their votes
	split   bool    // another voter campaigns in the same term

	kept       map[uint64]uint64        // by member: the epoch of the last roster that it has kept
	heardAt    map[uint64]time.Duration // by member, on any link and in any incarnation
	acked      uint64                   // by the virtual voter
	ackedAt    time.Duration            // or when there last was nothing to acknowledge
	answeredAt time.Duration            // the virtual voter's last heartbeat
}

// inForce returns the rosters that a candidate or leader counts by.
func (t *tally) inForce() quorum.Joint { return t.log.InForce(t.from) }

// askForVotes sends the library's request to the voters of every roster that may be in force.
func (t *tally) askForVotes(m *pb.Message) {
	now := t.clock.now
	t.ballot = ballot{from: t.roster, request: m, askedAt: now, ackedAt: now, votes: []Voter{t.self}, kept: map[uint64]uint64{}, heardAt: map[uint64]time.Duration{}}
	t.askTheRest()
}

// askTheRest sends it to those that have yet to answer. One that was recovering has dropped it.
func (t *tally) askTheRest() {
	for _, v := range t.roster.Members() {
		if !slices.Contains(t.votes, v) && !slices.Contains(t.denied, v) && slices.ContainsFunc(t.inForce(), func(r Roster) bool { return r.Votes(v) }) {
			request := proto.CloneOf(t.request)
			request.To = new(v.ID())
			t.send(v.ID(), encodeRaft(request, t.from.Epoch))
		}
	}
}

func (t *tally) voters() quorum.Set { return quorum.SetOf(t.votes...) }

// withRefusers adds the absent voters that have refused this candidate. One whose log is the longer can
// neither lead nor vote, but it can make up a majority once the arbiters have elected another.
func (t *tally) withRefusers(voters quorum.Set) quorum.Set {
	return func(key trust.KeyID) bool { return voters(key) || quorum.SetOf(t.refused...)(key) }
}

func (t *tally) forgetRefusers() { t.refused = nil }

func (t *tally) noteRival(m *pb.Message) {
	t.split = t.split || m.GetType() == pb.MsgVote && m.GetTerm() == t.term
}

func (t *tally) noteDecided(r Roster) { t.settled = r }

func (t *tally) noteAnswered() { t.answeredAt = t.clock.now }

// silence returns how long this leader has not heard from a member.
func (t *tally) silence(member trust.KeyID) time.Duration {
	return t.lenientNow() - max(t.heardAt[idOf(member)], t.askedAt)
}

// advance reports whether a quorum holds more than the virtual voter has acknowledged.
func (t *tally) advance(held matches) bool {
	keepers := func(key trust.KeyID) bool { return key == t.self.Key || t.kept[idOf(key)] >= t.settled.Epoch }
	if t.settled.Epoch > t.from.Epoch && t.rosterKept() && t.settled.Suffices(keepers) {
		t.from = t.settled
	}
	joint, before := t.inForce(), t.acked
	for _, m := range held {
		if m.index > t.acked && joint.Suffices(held.holding(m.index)) {
			t.acked, t.ackedAt = m.index, t.clock.now
		}
	}
	return t.acked > before
}

// stuck reports whether an entry of this term has long waited for a quorum, and returns those who hold it.
func (t *tally) stuck(held matches, termStart uint64) (holders quorum.Set, stuck bool) {
	if holders = held.holding(max(t.acked+1, termStart)); !holders(t.self.Key) {
		t.ackedAt = t.clock.now
	}
	return holders, t.diskNow()-t.ackedAt >= stuckAfter
}

// tell takes the library's message to the virtual voter.
func (g *Group) tell(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		g.tally.askForVotes(m)
	case pb.MsgHeartbeat:
		heard := func(key trust.KeyID) bool {
			if at, answered := g.leadership.lastSign(idOf(key)); answered {
				return at+g.slack > g.tally.answeredAt
			}
			// A vote counts until the answer to the first heartbeat can have come.
			return key == g.self.Key || g.clock.now-g.leadership.began < roundTripMax && g.tally.voters()(key) && quorum.SetOf(g.linked...)(key)
		}
		if g.roster.Counts(g.self) && (g.tally.inForce().Suffices(heard) || g.failover.awaitsArbiters(heard)) {
			g.tally.noteAnswered()
			g.raft.stepVirtualVoter(pb.MsgHeartbeatResp, m.GetTerm(), 0)
		}
	}
}

// note takes a member's response, and the epoch of the roster that it has kept.
func (t *tally) note(from Voter, m *pb.Message, epoch uint64) {
	if t.request == nil {
		return
	}
	if m.GetType() == t.responseType() && m.GetReject() && !t.leading() && !t.roster.Counts(from) && !slices.Contains(t.refused, from) {
		t.refused = append(t.refused, from)
	}
	if m.GetTerm() != t.request.GetTerm() {
		return
	}
	t.kept[from.ID()], t.heardAt[from.ID()] = epoch, t.clock.now
	if m.GetType() == t.responseType() && !m.GetReject() && !slices.Contains(t.votes, from) {
		t.votes = append(t.votes, from)
	} else if m.GetType() == pb.MsgVoteResp && m.GetReject() && !slices.Contains(t.denied, from) {
		t.denied = append(t.denied, from)
	}
}

func (t *tally) responseType() pb.MessageType {
	if t.request.GetType() == pb.MsgPreVote {
		return pb.MsgPreVoteResp
	}
	return pb.MsgVoteResp
}

// count has the virtual voter do what a quorum has done.
func (g *Group) count() {
	switch t := g.tally; g.role {
	case raft.StatePreCandidate, raft.StateCandidate:
		if votes := t.voters(); g.tally.inForce().Suffices(votes) || g.failover.electedByArbiters(votes) {
			g.raft.stepVirtualVoter(t.responseType(), t.request.GetTerm(), 0)
		}
	case raft.StateLeader:
		g.countFailover()
		if t.advance(g.raft.matches()) {
			g.raft.stepVirtualVoter(pb.MsgAppResp, g.term, t.acked)
		}
	}
}

// A match is the last index that the leader believes a member to hold.
type (
	match   struct{ member, index uint64 }
	matches []match
)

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
