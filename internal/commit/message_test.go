package commit

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/commit/quorum"
	"emberline/internal/commit/raftlog"
	"emberline/internal/store"
)

// forge returns a message in the receiver's term, changed by edit.
func forge(from, to *voter, kind pb.MessageType, edit func(*pb.Message)) []byte {
	last := to.group.log.Last()
	m := &pb.Message{
		Type: kind.Enum(), From: new(from.ID()), To: new(to.ID()),
		Term: new(to.group.term), Index: new(last.Index), LogTerm: new(last.Term),
	}
	if edit != nil {
		edit(m)
	}
	return encodeRaft(m, from.roster.Epoch)
}

func withEntry(edit func(*pb.Entry)) func(*pb.Message) {
	return func(m *pb.Message) {
		m.Entries = []*pb.Entry{{Term: m.Term, Index: new(m.GetIndex() + 1), Data: raftlog.EncodeProposal(1, 1, nil)}}
		edit(m.Entries[0])
	}
}

func withSnapshot(r Roster) func(*pb.Message) {
	return func(m *pb.Message) {
		m.Snapshot = new(pb.Snapshot)
		must(raftlog.Unmarshal(Genesis(r).Snapshot, m.Snapshot))
		m.Snapshot.Metadata.Index = new(m.GetIndex() + 5)
	}
}

func TestBadMessagesAreRefused(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, followers := c.settle()
	follower, far := followers[0], uint64(1000)
	down := func(kind pb.MessageType, edit func(*pb.Message)) []byte { return forge(primary, follower, kind, edit) }
	for name, msg := range map[string][]byte{
		"nothing":                   nil,
		"an unknown kind":           {99},
		"garbage":                   {kindRaft, 1, 0xff},
		"no epoch":                  {kindRaft},
		"a short poll":              {kindPoll, 1},
		"an empty marker":           encodeFixed(kindAnswer, answer{Term: 1, Confirmed: true}),
		"another's message":         forge(followers[1], follower, pb.MsgHeartbeat, nil),
		"a local message":           down(pb.MsgHup, nil),
		"a storage response":        down(pb.MsgStorageAppendResp, nil),
		"a proposal":                down(pb.MsgProp, nil),
		"no term":                   down(pb.MsgVote, func(m *pb.Message) { m.Term = nil }),
		"a forced pre-vote":         down(pb.MsgPreVote, func(m *pb.Message) { m.Context = []byte("CampaignTransfer") }),
		"a commit past the end":     down(pb.MsgHeartbeat, func(m *pb.Message) { m.Commit = &far }),
		"a gap in the entries":      down(pb.MsgApp, withEntry(func(e *pb.Entry) { e.Index = &far })),
		"a change without a roster": down(pb.MsgApp, withEntry(func(e *pb.Entry) { e.Type = pb.EntryConfChange.Enum() })),
		"a short proposal":          down(pb.MsgApp, withEntry(func(e *pb.Entry) { e.Data = []byte{1} })),
		"no snapshot":               down(pb.MsgSnap, nil),
		"a snapshot without voters": down(pb.MsgSnap, withSnapshot(quorum.FirstRoster())),
		"a short request":           {kindRequest, 0x83},
		"a short declaration":       {kindDeclaration, 0x81},
		"a short report":            {kindReport, 0xa1},
	} {
		if follower.group.Step(primary.Voter, msg, c.now) == nil {
			t.Errorf("the follower took %s", name)
		}
	}
	for name, msg := range map[string][]byte{
		"a second leader":            forge(follower, primary, pb.MsgHeartbeat, nil),
		"an ack of what isn't there": forge(follower, primary, pb.MsgAppResp, func(m *pb.Message) { m.Index = &far }),
	} {
		if primary.group.Step(follower.Voter, msg, c.now) == nil {
			t.Errorf("the primary took %s", name)
		}
	}
	if follower.group.Step(follower.Voter, encodeFixed(kindPoll, poll{}), c.now) == nil {
		t.Error("took a poll from itself")
	}
	term := follower.group.term
	for _, stranger := range []*voter{c.enrol("stranger"), c.enrol(primary.Name)} {
		usurping := forge(stranger, follower, pb.MsgHeartbeat, func(m *pb.Message) { m.Term = &far })
		if _ = follower.group.Step(stranger.Voter, usurping, c.now); follower.group.term != term {
			t.Errorf("followed %s, which is no member", stranger.name)
		}
	}
	c.settle()
}

// A credulousHost applies anything, since a voter that lies can make it fork.
type credulousHost struct{ *voter }

func (credulousHost) Apply([]byte) error { return nil }

// fuzzTargets returns a primary, a follower and a recovering voter, each with a peer.
func fuzzTargets(t testing.TB) (c *cluster, pairs [3][2]*voter) {
	c = newCluster(t, 3, 1)
	primary, followers := c.settle()
	followers[1].restore(disk{})
	return c, [3][2]*voter{{followers[0], primary}, {primary, followers[0]}, {primary, followers[1]}}
}

func FuzzStep(f *testing.F) {
	c, pairs := fuzzTargets(f)
	for i, pair := range pairs {
		from, to := pair[0], pair[1]
		floor := encodeFixed(kindAnswer, answer{Poll: poll{Incarnation: to.group.recovery.incarnation}, Term: 2, Last: raftlog.Position{Term: 2, Index: 3}, Confirmed: true})
		f.Add(uint8(i), encodeFixed(kindPoll, poll{}), floor)
		f.Add(uint8(i), append([]byte{kindDeclaration}, encodeCBOR([]Voter{from.Voter})...), append([]byte{kindReport}, encodeCBOR(report{Settled: true})...))
		for _, op := range []Op{Promote, Remove, HandOver, RemoveLost} {
			f.Add(uint8(i), floor, append([]byte{kindRequest}, encodeCBOR(request{Op: op, Voter: to.Voter})...))
		}
		for kind := range pb.MsgForgetLeader {
			f.Add(uint8(i), floor, forge(from, to, kind, func(m *pb.Message) { m.Term = new(uint64(3)) }))
			f.Add(uint8(i), forge(from, to, kind, withEntry(func(*pb.Entry) {})), forge(from, to, kind, withSnapshot(c.roster.Removing(to.Voter))))
		}
	}
	f.Fuzz(func(t *testing.T, target uint8, first, second []byte) {
		c, pairs := fuzzTargets(t)
		from, to := pairs[target%3][0], pairs[target%3][1]
		to.group.host = credulousHost{to}
		for _, msg := range [][]byte{first, second, first} {
			_ = to.group.Step(from.Voter, msg, c.now) // an error is fine, a panic is not
		}
		for range 20 {
			c.now += 50 * time.Millisecond
			to.group.Saved(to.point)
			to.group.Tick(c.now)
		}
	})
}

func FuzzLoad(f *testing.F) {
	c := newCluster(f, 1, 1)
	v, _ := c.settle()
	saved := v.disk.group
	f.Add(saved.Hard, saved.Snapshot, saved.Entries[0], saved.Entries[1])
	f.Fuzz(func(t *testing.T, hard, snapshot, first, second []byte) {
		v := newCluster(t, 1, 1).voters[0]
		v.cache.group = store.GroupState{Hard: hard, Snapshot: snapshot}
		saved := store.GroupState{Hard: hard, Snapshot: snapshot, Entries: [][]byte{first, second}}
		g, err := New(v.config(), saved, credulousHost{v}, 0)
		if err != nil {
			return
		}
		g.Tick(simTick)
		for range 3 {
			g.Saved(v.point)
		}
	})
}
