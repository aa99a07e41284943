package commit

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/commit/raftlog"
)

// stepRaft passes a well-formed message from another voter to the library. epoch is that
// of the roster under which the sender campaigns, or else of the last that it has kept.
func (g *Group) stepRaft(m *pb.Message, epoch uint64) error {
	if g.recovering() || g.unsaved.full() || g.unsaved.stalled(g.diskNow()) && !g.leading() {
		return nil // a leader whose disk has stalled must still hear of its successor
	}
	from, _ := g.roster.WithID(m.GetFrom())
	if slices.Contains(g.roster.Absent, from.Key) && !raft.IsResponseMsg(m.GetType()) {
		return nil // polls leave it out, and so would not find what it had been promised
	}
	if g.leadership.isFromLearnerAhead(m) {
		g.send(m.GetFrom(), []byte{kindStartOver})
		return nil
	}
	if err := g.checkInPlace(m); err != nil {
		return err
	}
	if g.lineage.isAstray(m) {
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
		if g.provisional() && epoch != 0 && epoch < g.roster.Epoch && m.GetTerm() >= g.term {
			g.dropProvisional() // this leader was not elected under it, and so will never log it
			return nil
		}
		return g.stepFromLeader(m)
	case pb.MsgTimeoutNow:
		return g.stepHandOver(m)
	default:
		g.tally.note(from, m, epoch)
		return g.stepResponse(m)
	}
}

func (g *Group) stepFromLeader(m *pb.Message) error {
	if m.GetTerm() >= g.term {
		g.election.heardFrom(m.GetFrom())
	}
	if m.GetType() == pb.MsgSnap {
		snapshot := m.GetSnapshot()
		s := raftlog.SummaryOf(snapshot)
		if s.Commit > g.host.Commit() {
			g.applier.want(s.Commit)
			return nil // the leader offers it again after every heartbeat
		}
		g.learn(s.Roster)
		snapshot.Metadata.ConfState = g.log.confState() // only configure changes that
	}
	return g.raft.Step(m)
}

// drain does all the work that the library has ready. Every call into the library ends
// with it, so g.log is complete whenever the Group is entered.
func (g *Group) drain() {
	if g.recovering() || g.applier.err != nil {
		return
	}
	for {
		g.raft.configure()
		if g.unsaved.release(g.durable, g.route); !g.raft.HasReady() {
			if g.count(); !g.raft.HasReady() {
				break
			}
		}
		if status := g.raft.BasicStatus(); status.Lead == g.self.ID() && (!g.leading() || status.GetTerm() != g.term) {
			g.leadership.noteUnlogged() // before its first entry leaves
		}
		for _, m := range g.raft.Ready().Messages {
			g.route(m)
		}
		g.observeLeader()
		for _, m := range g.toVirtualVoter { // now that the log has all of that
			g.tell(m)
		}
		g.toVirtualVoter = g.toVirtualVoter[:0]
	}
	g.completeHandOver()
	g.recovery.noteFloorHeld()
	g.endDoubt()
	g.confirmMarkers()
	g.applier.apply()
}

func (g *Group) route(m *pb.Message) {
	switch m.GetTo() {
	case raft.LocalAppendThread:
		g.persist(m)
	case raft.LocalApplyThread:
		// Entries are applied from g.log instead, where they can wait for anti-entropy.
		g.applier.allow(m.GetEntries()[len(m.GetEntries())-1].GetIndex())
		for _, response := range m.GetResponses() {
			g.route(response)
		}
	case virtualVoter:
		g.toVirtualVoter = append(g.toVirtualVoter, m)
	case g.self.ID():
		must(g.raft.Step(m))
	default:
		if g.raft.hideCommit(m); !g.leadership.withholds(m) {
			g.send(m.GetTo(), encodeRaft(m, g.keptEpoch()))
		}
		if m.GetType() == pb.MsgSnap {
			// A snapshot is a few bytes, so the leader repeats it until it is
			// acknowledged, and needn't know whether it was lost or came too early.
			g.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		}
	}
}

func (g *Group) persist(m *pb.Message) {
	committed := g.log.Hard().GetCommit()
	committedTerm := g.log.TermAt(committed)
	if change, needed := g.log.Write(m); needed {
		g.save(change)
	}
	for _, e := range m.GetEntries() {
		if first, _, proposal := raftlog.ProposalIn(e); first > g.host.Commit() {
			g.host.Expect(proposal)
		}
	}
	if g.log.TermAt(g.log.Hard().GetCommit())-committedTerm >= raftlog.JumpMin {
		g.save(g.log.SaveHard()) // it must vouch for the jump after a crash too
		g.memory.awaitDisk()
	}
	g.commitRosters(committed) // before the responses, so that they wait until the host has kept it
	if m.GetSnapshot() != nil {
		g.applier.skipToBase()
	}
	g.unsaved.hold(m.GetResponses(), g.written, g.clock.now)
}
