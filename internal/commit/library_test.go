package commit

import (
	"log/slog"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/commit/quorum"
	"emberline/internal/commit/raftlog"
	"emberline/internal/store"
	"emberline/internal/trust"
)

// The group uses the library in some ways that its documents don't describe. Each test here holds one of
// those against the library alone, so that an upgrade which changes it fails by name.

// A bareNode is the library with the group's settings and storage, and none of its rules.
type bareNode struct {
	*Group
	sent, toApply     []*pb.Message
	virtualVoterWaits bool
}

var bareVoters = []Voter{{Name: "a", Key: trust.KeyIDOf([]byte("a"))}, {Name: "b", Key: trust.KeyIDOf([]byte("b"))}}

func newBareNode(self Voter, r Roster) *bareNode {
	genesis := Genesis(r)
	log, _, err := raftlog.Load(store.GroupState{Hard: genesis.Hard, Snapshot: genesis.Snapshot})
	must(err)
	n := &bareNode{Group: &Group{seat: &seat{self: self, roster: r, log: &storage{Log: log, self: self}, logger: slog.New(slog.DiscardHandler)}}}
	n.raft = newNode(n.seat)
	return n
}

// bareLeader has a virtual voter that agrees at once.
func bareLeader() *bareNode {
	n := newBareNode(bareVoters[0], quorum.FirstRoster(bareVoters[0]))
	must(n.raft.Campaign())
	n.work()
	return n
}

// work acknowledges committed entries at once, and applies none.
func (n *bareNode) work() {
	for n.raft.HasReady() {
		for _, m := range n.raft.Ready().Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				n.log.Write(m)
			case raft.LocalApplyThread:
				n.toApply = append(n.toApply, m)
			case virtualVoter:
				answer := map[pb.MessageType]pb.MessageType{pb.MsgPreVote: pb.MsgPreVoteResp, pb.MsgVote: pb.MsgVoteResp, pb.MsgApp: pb.MsgAppResp}
				if !n.virtualVoterWaits {
					n.raft.stepVirtualVoter(answer[m.GetType()], m.GetTerm(), m.GetIndex()+uint64(len(m.GetEntries())))
				}
			default:
				n.sent = append(n.sent, m)
			}
			for _, response := range m.GetResponses() {
				if response.GetTo() == n.self.ID() {
					must(n.raft.Step(response))
				} else {
					n.sent = append(n.sent, response)
				}
			}
		}
	}
}

func (n *bareNode) voters() []uint64 { return n.raft.Status().Config.Voters[0].Slice() }

func TestLibraryLogsAnEmptyConfChangeAsItIsAndActsOnNone(t *testing.T) {
	n := bareLeader()
	for _, want := range []Roster{n.roster.Admitting(bareVoters[1]), n.roster.Admitting(bareVoters[1]).Promoting(bareVoters[1])} {
		index := n.raft.appendRoster(want)
		n.work()
		e := n.log.Entry(index)
		if got, err := raftlog.RosterIn(e); e.GetType() != pb.EntryConfChange || err != nil || got.Epoch != want.Epoch || n.log.Hard().GetCommit() != index {
			t.Fatalf("roster %d is logged as %v, with the commit index at %d: %v", want.Epoch, e, n.log.Hard().GetCommit(), err)
		}
		if len(n.raft.Status().Progress) != 2 {
			t.Fatalf("the library has changed its members to %v by itself", n.raft.Status().Config)
		}
	}
}

func TestLibraryCountsByChangesThatNoEntryHas(t *testing.T) {
	n, other := bareLeader(), bareVoters[1]
	commits := func() bool {
		index := n.raft.appendEntry(nil)
		n.work()
		return n.log.Hard().GetCommit() == index
	}
	n.roster = n.roster.Admitting(other)
	if n.raft.configure(); !commits() || !slices.ContainsFunc(n.sent, func(m *pb.Message) bool { return m.GetTo() == other.ID() }) {
		t.Error("a member counts beside the virtual voter, or is sent nothing")
	}
	n.virtualVoterWaits = true
	committed := commits()
	must(n.raft.Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(other.ID()), Term: n.log.Hard().Term, Index: new(n.log.Last().Index)}))
	if n.work(); committed || n.log.Hard().GetCommit() == n.log.Last().Index || n.raft.matches().of(other.ID()) != n.log.Last().Index {
		t.Error("members commit without the virtual voter, or a learner's match is not kept")
	}
	n.roster = n.roster.Removing(other)
	if n.raft.configure(); len(n.raft.Status().Progress) != 2 {
		t.Error("a member that was removed is still sent entries")
	}
}

func TestLibraryTakesItsMembersFromTheStorageAndNotFromASavedSnapshot(t *testing.T) {
	n := newBareNode(bareVoters[0], quorum.FirstRoster(bareVoters...))
	snapshot, err := n.log.Snapshot()
	must(err)
	if saved := snapshot.GetMetadata().GetConfState().GetVoters(); len(saved) != 0 || len(n.voters()) != 2 {
		t.Errorf("the snapshot has the voters %v, and the library %v", saved, n.voters())
	}
}

func TestLibraryTakesASnapshotWithTheMembersThatItsReceiverPutsIn(t *testing.T) {
	from, to := bareVoters[0], bareVoters[1]
	n := newBareNode(to, quorum.FirstRoster(from)) // so the receiver is no member, as far as it knows
	snapshot, err := n.log.Snapshot()
	must(err)
	snapshot.Metadata.Index, snapshot.Metadata.ConfState = new(uint64(9)), n.log.confState()
	must(n.raft.Step(&pb.Message{Type: pb.MsgSnap.Enum(), From: new(from.ID()), To: new(to.ID()), Term: new(uint64(2)), Snapshot: snapshot}))
	if n.work(); n.log.Base().Index != 9 || !slices.Equal(n.voters(), []uint64{to.ID(), virtualVoter}) {
		t.Errorf("the log starts at %d, with the voters %v", n.log.Base().Index, n.voters())
	}
}

// The group applies entries from the storage, perhaps long after it has acknowledged them.
func TestLibraryKeepsEntriesThatWereAcknowledgedAndCampaignsBeforeTheyAreApplied(t *testing.T) {
	n := bareLeader()
	n.raft.appendRoster(n.roster.Admitting(bareVoters[1]))
	n.work()
	last := n.raft.appendEntry(raftlog.EncodeProposal(1, 1, []byte("x")))
	n.work()
	next := n.log.Base().Index + 1
	for _, m := range n.toApply {
		for _, e := range m.GetEntries() {
			if e.GetIndex() != next {
				t.Fatalf("entry %d is handed over where %d is due", e.GetIndex(), next)
			}
			next++
		}
	}
	if _, _, proposal := raftlog.ProposalIn(n.log.Entry(last)); next != last+1 || string(proposal) != "x" {
		t.Errorf("entries up to %d of %d were handed over, and the last has %q", next-1, last, proposal)
	}
	n.raft.enterTerm(9)
	n.work()
	must(n.raft.Campaign())
	if n.work(); n.raft.BasicStatus().Lead != n.self.ID() {
		t.Error("a change that was never applied keeps it from leading")
	}
}

func TestLibraryTakesAHigherTermFromAResponseInItsOwnName(t *testing.T) {
	for _, n := range []*bareNode{bareLeader(), newBareNode(bareVoters[1], quorum.FirstRoster(bareVoters...))} {
		last := n.log.Last()
		for _, term := range []uint64{3 * raftlog.JumpMin, raftlog.JumpMin} {
			n.raft.enterTerm(term)
			n.work()
			status := n.raft.BasicStatus()
			if status.RaftState != raft.StateFollower || status.Lead != raft.None || n.log.Hard().GetTerm() != 3*raftlog.JumpMin || n.log.Hard().GetVote() != raft.None {
				t.Errorf("after term %d it is %v under %x, and has saved %v", term, status.RaftState, status.Lead, n.log.Hard())
			}
		}
		if n.log.Last() != last || len(n.sent) > 0 {
			t.Errorf("its log goes from %v to %v, and it sends %v", last, n.log.Last(), n.sent)
		}
	}
}
