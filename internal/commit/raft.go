package commit

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/commit/raftlog"
	"emberline/internal/store"
)

const (
	appendBytesMax     = 256 << 10 // in one message, unless a single entry is larger
	inflightAppendsMax = 64        // to one follower
	inflightBytesMax   = 4 << 20

	// With this many responses waiting for the disk, Raft messages are dropped.
	unsavedMax = 4096
	// A voter whose disk has been silent for this long leaves the lead to the others.
	diskPatience = 5 * time.Second
)

// An unsavedResponse vouches for something that is not durable yet.
type unsavedResponse struct {
	mark    store.Mark
	since   time.Duration
	message *pb.Message
}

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

// confState is the same but for the learners under every roster; see teller.
func (l *storage) confState() *pb.ConfState {
	state := &pb.ConfState{Voters: []uint64{l.self.ID(), teller}}
	for _, v := range l.configured.Members() {
		if v.ID() != l.self.ID() {
			state.Learners = append(state.Learners, v.ID())
		}
	}
	return state
}

func (g *Group) newRawNode() *raft.RawNode {
	g.log.configured = g.roster
	node, err := raft.NewRawNode(&raft.Config{
		ID:                          g.self.ID(),
		Storage:                     g.log,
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
		Logger:                      &raft.DefaultLogger{Logger: slog.NewLogLogger(g.logger.Handler(), slog.LevelDebug)},
	})
	must(err)
	return node
}

// stepRaft passes a well-formed message from another voter to the library. epoch is that
// of the roster under which the sender campaigns, or else of the last that it has kept.
func (g *Group) stepRaft(m *pb.Message, epoch uint64) error {
	if g.recovering() || len(g.unsaved) >= unsavedMax {
		return nil
	}
	from, _ := g.roster.WithID(m.GetFrom())
	if slices.Contains(g.roster.Absent, from.Key) && !raft.IsResponseMsg(m.GetType()) {
		return nil // polls leave it out, and so would not find what it had been promised
	}
	if g.isFromLearnerAhead(m) {
		g.send(m.GetFrom(), []byte{kindStartOver})
		return nil
	}
	if err := g.checkInPlace(m); err != nil {
		return err
	}
	if g.isAstray(m) {
		g.doubt(m.GetFrom(), m.GetTerm())
		return nil
	}
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		if epoch > g.roster.Epoch {
			return nil // that roster is on its way
		}
		return g.stepVoteRequest(m)
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		return g.stepFromLeader(m)
	case pb.MsgTimeoutNow:
		return g.stepHandOver(m)
	default:
		g.tally.note(from, m, epoch, g.clock.now)
		return g.stepResponse(m)
	}
}

func (g *Group) stepFromLeader(m *pb.Message) error {
	if m.GetTerm() >= g.term {
		g.heardFrom(m.GetFrom())
	}
	if m.GetType() == pb.MsgSnap {
		snapshot := m.GetSnapshot()
		s := raftlog.SummaryOf(snapshot)
		if s.Commit > g.host.Commit() {
			g.wanted = s.Commit
			return nil // the leader offers it again after every heartbeat
		}
		g.learn(s.Roster)
		snapshot.Metadata.ConfState = g.log.confState() // only configure changes that
	}
	return g.raft.Step(m)
}

// appendEntry adds to the leader's log and returns the entry's index.
func (g *Group) appendEntry(data []byte) uint64 {
	index := g.log.Last().Index + 1
	must(g.raft.Propose(data))
	return index
}

// drain does all the work that the library has ready. Every call into the library ends
// with it, so g.log is complete whenever the Group is entered.
func (g *Group) drain() {
	if g.recovering() || g.err != nil {
		return
	}
	for {
		g.configure()
		if g.heedDisk(); !g.raft.HasReady() {
			if g.count(); !g.raft.HasReady() {
				break
			}
		}
		if status := g.raft.BasicStatus(); status.Lead == g.self.ID() && (!g.leading() || status.GetTerm() != g.term) {
			g.unlogged = g.log.LastUnlogged(g.host.Commit()) // before its first entry leaves
		}
		for _, m := range g.raft.Ready().Messages {
			g.route(m)
		}
		g.observeLeader()
		for _, m := range g.toTeller { // now that the log has all of that
			g.tell(m)
		}
		g.toTeller = g.toTeller[:0]
	}
	g.completeHandOver()
	g.noteFloorHeld()
	g.noteSuccession()
	g.confirmMarkers()
	g.apply()
}

func (g *Group) route(m *pb.Message) {
	switch m.GetTo() {
	case raft.LocalAppendThread:
		g.persist(m)
	case raft.LocalApplyThread:
		// Entries are applied from g.log instead, where they can wait for anti-entropy.
		g.appliable = m.GetEntries()[len(m.GetEntries())-1].GetIndex()
		for _, response := range m.GetResponses() {
			g.route(response)
		}
	case teller:
		g.toTeller = append(g.toTeller, m)
	case g.self.ID():
		must(g.raft.Step(m))
	default:
		if g.hideCommit(m); !g.withholds(m) {
			g.send(m.GetTo(), encodeRaft(m, g.keptEpoch()))
		}
		if m.GetType() == pb.MsgSnap {
			// A snapshot is a few bytes, so the leader repeats it until it is
			// acknowledged, and needn't know whether it was lost or came too early.
			g.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		}
	}
}

func (g *Group) send(to uint64, msg []byte) {
	if v, member := g.roster.WithID(to); member && v != g.self && g.Seated() {
		g.host.Send(v, msg)
	}
}

func (g *Group) broadcast(msg []byte) {
	for _, v := range g.roster.Members() {
		g.send(v.ID(), msg)
	}
}

func (g *Group) persist(m *pb.Message) {
	committed := g.log.Hard().GetCommit()
	committedTerm := g.log.TermAt(committed)
	if change, needed := g.log.Write(m); needed {
		g.written = g.host.Save(change)
	}
	for _, e := range m.GetEntries() {
		if first, _, proposal := raftlog.ProposalIn(e); first > g.host.Commit() {
			g.host.Expect(proposal)
		}
	}
	if g.log.TermAt(g.log.Hard().GetCommit())-committedTerm >= raftlog.LeapMin {
		g.written = g.host.Save(g.log.SaveHard()) // it must vouch for the leap after a crash too
		g.restoration.leapSaved = g.written
	}
	g.commitRosters(committed) // before the responses, so that they wait until the host has kept it
	if m.GetSnapshot() != nil {
		g.applied = g.log.Base()
	}
	for _, response := range m.GetResponses() {
		g.unsaved = append(g.unsaved, unsavedResponse{mark: g.written, since: g.clock.now, message: response})
	}
}

// heedDisk does what has been waiting for a change to become durable.
func (g *Group) heedDisk() {
	n := 0
	for ; n < len(g.unsaved) && g.unsaved[n].mark <= g.durable; n++ {
		g.route(g.unsaved[n].message)
	}
	g.unsaved = slices.Delete(g.unsaved, 0, n)
}

func (g *Group) diskStalled() bool {
	return len(g.unsaved) > 0 && g.clock.now-g.unsaved[0].since > diskPatience
}

// apply hands committed proposals to the host, up to the first that doesn't fit yet.
func (g *Group) apply() {
	for g.applied.Index < g.appliable && !g.log.LeapIsNews(g.log.Hard().GetCommit()) {
		e := g.log.Entry(g.applied.Index + 1)
		first, last, proposal := raftlog.ProposalIn(e)
		if first > g.host.Commit()+1 {
			g.wanted = first - 1
			break
		}
		if first != 0 && first <= g.host.Commit() {
			g.host.Overtaken(first, proposal)
		}
		if last > g.host.Commit() {
			if err := g.host.Apply(proposal); err != nil {
				g.err = fmt.Errorf("applying commits %d to %d: %w", first, last, err)
				return
			}
		}
		g.applied = raftlog.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		g.log.NoteApplied(e)
	}
	if change, needed := g.log.Trim(g.applied.Index, g.roster); needed {
		g.host.Save(change)
	}
}
