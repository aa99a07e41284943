package commit

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"emberline/internal/commit/raftlog"
)

const (
	appendBytesMax     = 256 << 10 // in one message, unless a single entry is larger
	inflightAppendsMax = 64        // to one follower
	inflightBytesMax   = 4 << 20
)

// A storage is the log as the library sees it.
type storage struct {
	*raftlog.Log
	self       Voter
	configured Roster // whose members the library sends entries to
}

// InitialState names the voters even if the log is empty. No saved snapshot has a ConfState, since the roster stands for it.
func (l *storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return l.Hard(), l.confState(), nil
}

// confState is the same but for the learners under every roster; see virtualVoter.
func (l *storage) confState() *pb.ConfState {
	state := &pb.ConfState{Voters: []uint64{l.self.ID(), virtualVoter}}
	for _, v := range l.configured.Members() {
		if v.ID() != l.self.ID() {
			state.Learners = append(state.Learners, v.ID())
		}
	}
	return state
}

// A node is the library's state machine, with the calls that the group makes of it in roundabout ways.
type node struct {
	*raft.RawNode
	*seat
}

func newNode(s *seat) *node {
	s.log.configured = s.roster
	raw, err := raft.NewRawNode(&raft.Config{
		ID:                          s.self.ID(),
		Storage:                     s.log,
		HeartbeatTick:               1,
		ElectionTick:                int(electionTimeoutMin / heartbeatInterval),
		AsyncStorageWrites:          true,
		PreVote:                     true,
		CheckQuorum:                 true,
		DisableConfChangeValidation: true,
		DisableProposalForwarding:   true,
		MaxSizePerMsg:               appendBytesMax,
		MaxInflightMsgs:             inflightAppendsMax,
		MaxInflightBytes:            inflightBytesMax,
		Logger:                      &raft.DefaultLogger{Logger: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug)},
	})
	must(err)
	return &node{raw, s}
}

// appendRoster is appendEntry for a roster.
func (n *node) appendRoster(r Roster) uint64 {
	index := n.log.Last().Index + 1
	must(n.ProposeConfChange(&pb.ConfChange{Context: r.Encode()}))
	return index
}

// appendEntry adds to the leader's log and returns the entry's index.
func (n *node) appendEntry(data []byte) uint64 {
	index := n.log.Last().Index + 1
	must(n.Propose(data))
	return index
}

// enterTerm makes up a message, since the library takes a term only from one. It ignores a term that is not higher than its own.
func (n *node) enterTerm(term uint64) {
	must(n.Step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(n.self.ID()), To: new(n.self.ID()), Term: &term}))
}

func (n *node) stepVirtualVoter(kind pb.MessageType, term, index uint64) {
	must(n.Step(&pb.Message{Type: &kind, From: new(uint64(virtualVoter)), To: new(n.self.ID()), Term: &term, Index: &index}))
}

// configure tells the library of the roster's members.
func (n *node) configure() {
	if n.roster.Epoch == n.log.configured.Epoch {
		return
	}
	old := n.log.confState().Learners
	n.log.configured = n.roster
	now := n.log.confState().Learners
	for _, id := range slices.Concat(now, old) {
		kind := pb.ConfChangeAddLearnerNode
		if !slices.Contains(now, id) {
			kind = pb.ConfChangeRemoveNode
		}
		n.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: &id})
	}
}

// hideCommit keeps a member from taking the entries before a new jump for committed while it lacks the jump itself.
func (n *node) hideCommit(m *pb.Message) {
	reaches := m.GetType() == pb.MsgApp && m.GetIndex()+uint64(len(m.GetEntries())) >= m.GetCommit()
	if m.GetCommit() > 0 && !reaches && n.log.JumpIsNews(min(n.BasicStatus().GetCommit(), n.log.Last().Index)) {
		m.Commit = nil
	}
}

func (n *node) matches() (all matches) {
	n.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		all = append(all, match{id, progress.Match})
	})
	return all
}
