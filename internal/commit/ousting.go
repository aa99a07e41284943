package commit

import (
	"maps"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A primary of release 0.1.0 gives a marker to anybody, even to a voter of that release whose log a restore has passed
// over. A marker doesn't say whom it is for. So once the terms have leapt, a voter helps such a primary to commit none.
// It takes the lead instead, which voids the marker, and then screens whoever polls (lineage.go).
type ousting struct {
	marker position      // the last that this voter has refused
	at     time.Duration // when it ends that term, unless the others have committed the marker
	ended  uint64        // the last term that it has ended

	tail map[uint64]*pb.Entry // by index, the entries of that primary's term that it has sent and not committed
}

func (g *Group) isFromBlindPrimary(m *pb.Message) bool {
	leader, _ := g.roster.withID(m.GetFrom())
	return m.GetType() == pb.MsgApp && m.GetTerm() >= max(g.term, leapMin) && g.host.RunsFirstRelease(leader)
}

// keepTail notes entries that may be refused. Those after a marker may fill several messages, of which the primary repeats only the first.
func (o *ousting) keepTail(m *pb.Message) {
	for _, e := range m.GetEntries() {
		o.tail[e.GetIndex()] = e
	}
	maps.DeleteFunc(o.tail, func(index uint64, e *pb.Entry) bool { return e.GetTerm() != m.GetTerm() || index <= m.GetCommit() })
}

// openMarkerIn returns the place among a message's entries of the first marker that is not committed, or -1.
func openMarkerIn(m *pb.Message) int {
	before := m.GetLogTerm()
	for i, e := range m.GetEntries() {
		if len(e.GetData()) == 0 && before == m.GetTerm() && e.GetIndex() > m.GetCommit() { // a term's first entry is empty too
			return i
		}
		before = e.GetTerm()
	}
	return -1
}

// refuseMarker takes only the entries before it. The leader repeats the rest after every heartbeat.
func (g *Group) refuseMarker(m *pb.Message, i int) error {
	o, term := &g.ousting, m.GetTerm()
	if marker := (position{Term: term, Index: m.GetEntries()[i].GetIndex()}); o.marker.before(marker) || o.marker.Term != term {
		o.marker, o.at = marker, g.clock.now+3*g.turnAfter(m.GetFrom()) // so that heartbeats lie between the voters' turns
	}
	if g.clock.now < o.at || !g.roster.Votes(g.self) {
		m.Entries = m.Entries[:i]
		return g.raft.Step(m)
	}
	// To be elected it needs all the entries. They are saved together with the next term, and never acknowledged in this one.
	g.logger.Info("ending the term of a primary of release 0.1.0, which can't tell a log that a restore has passed over")
	o.ended = term
	for next := m.GetIndex() + uint64(len(m.Entries)) + 1; o.tail[next] != nil; next++ {
		m.Entries = append(m.Entries, o.tail[next])
	}
	clear(o.tail)
	if err := g.raft.Step(m); err != nil {
		return err
	}
	err := g.stepHandOver(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: m.From, To: m.To, Term: &term})
	g.enterTerm(term + 1) // in case it may not campaign
	return err
}

func (o *ousting) mutes(m *pb.Message) bool {
	return m.GetType() == pb.MsgAppResp && m.GetTerm() == o.ended
}
