package replica

import (
	"fmt"
	"math"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/replica/notes"
	"emberline/internal/wire"
)

// hostileMessages are a sound exchange, and then messages at the edges of what decodes.
func hostileMessages(from wire.Member) []wire.Message {
	const most = math.MaxUint64
	primary := newTestPrimary()
	w := primary.Accept("peer:1", cancelBody, time.Unix(1e9, 0))
	block := primary.commitAll()[0]
	withRequests := block
	withRequests.Requests = []bayou.Request{{Body: cancelBody}}
	entries := func(first bayou.CSN, e ...bayou.Entry) wire.Commits {
		return wire.Commits{Block: bayou.Block{First: first, Entries: e}}
	}
	absurd := []bayou.Name{{Stream: 7, Seq: most}, {Stream: 7}, {Stream: most, Seq: 1}}
	return []wire.Message{
		wire.Hello{Self: from}, wire.Have{}, wire.Writes{w}, wire.Commits{Block: withRequests},
		wire.Commits{Block: block},
		wire.Hello{Self: from, Commit: most, Tips: absurd},
		wire.Status{Commit: most, Horizon: most, Follow: true, Primary: "self"},
		wire.Status{Follow: true, Ready: true, Hops: 11},
		wire.Have{Names: absurd},
		wire.Config{Members: []wire.Member{{Name: "self", Since: math.MaxInt64}, {}, {Name: "bystander", Site: "here", Role: 9, Since: 1}}},
		wire.Writes{{Name: w.Name, Stamp: most, ID: "x", Body: cancelBody}, {Name: bayou.Name{Stream: 7, Seq: 2}, ID: "x", Body: cancelBody}},
		wire.Writes{{ID: "x", Body: cancelBody}},
		wire.Writes{{Name: bayou.Name{Stream: 7, Seq: 3}, ID: "x", Body: cancelBody}},
		entries(1, bayou.Entry{Name: w.Name, Result: "\xff"}),
		entries(1, bayou.Entry{Name: w.Name}, bayou.Entry{Name: w.Name}),
		entries(2, bayou.Entry{Name: w.Name, ID: "x", Result: block.Entries[0].Result}),
		wire.Group{1, 2, 3},
		wire.Revoked{},
		wire.Status{Hops: 1, Primary: "self", Beacon: &wire.Beacon{Term: most, Count: most, Commit: most, Sealer: somePrimaryKey}},
		wire.Config{Roster: commit.Roster{Epoch: 1, Voters: []commit.Voter{{Name: from.Name, Key: keyOf(from.Name)}}}.Encode()},
		wire.Config{Roster: []byte{0x84, 0xff}},
		wire.Config{Sealers: [][]byte{anyLaptop.Certificates()}}, wire.Config{Sealers: [][]byte{{}, {0x30, 0x80}}},
	}
}

// FuzzReceive has an enrolled peer say anything. A replica may end that link, and must
// keep its other link and go on taking writes.
func FuzzReceive(f *testing.F) {
	setups := []struct {
		voters []string
		role   wire.Role
		site   string
		alone  bool // no honest server bears the voter's clock out
	}{
		{nil, wire.Camp, "here", false},
		{nil, wire.Voter, "afar", false},
		{[]string{"self"}, wire.Camp, "afar", false},
		{[]string{"self", "peer", "third"}, wire.Voter, "afar", false},
		{[]string{"self"}, wire.Camp, "afar", true},
	}
	for i, s := range setups {
		var frames [][]byte
		for _, m := range hostileMessages(wire.Member{Name: "peer", Role: s.role, Site: s.site}) {
			frames = append(frames, wire.NewEncoder().Encode(m))
		}
		for j, frame := range frames {
			f.Add(uint8(i), frames[0], frames[1], frames[2], frame)
			f.Add(uint8(i), frames[5*(j%2)], frame, frames[1], frames[(j+1)%len(frames)])
		}
	}
	f.Fuzz(func(t *testing.T, setup uint8, a, b, c, d []byte) {
		s := setups[int(setup)%len(setups)]
		g := newLaptop(t)
		if s.voters != nil {
			g = newVoterAmong(t, s.voters[1:]...)
		}
		bystander := g.greeted(wire.Member{Name: "bystander", Role: wire.Laptop, Site: "here"})
		if len(s.voters) == 1 && !s.alone {
			g.greeted(wire.Member{Name: "witness", Role: wire.Camp, Site: "creek"})
		}
		hostile, decoder := g.connect(wire.Member{Name: "peer", Role: s.role}, nil), wire.NewDecoder()
		for i, frame := range [][]byte{a, b, c, d} {
			m, err := decoder.Decode(frame)
			if err == nil && g.deliver(hostile, m) != nil {
				g.drop(hostile)
			}
			g.write(fmt.Sprint("a write that no peer may name ", i))
			g.report().Status()
			if _, _, err := g.service.Changes(new(Session), new(bayou.Cursor), ""); err != nil || bystander.closed {
				t.Fatalf("after %+v: %v; the other link is closed: %v", m, err, bystander.closed)
			}
		}
		if s.alone && !hostile.closed { // it may wait for the peer's clock, but only while that is linked
			g.drop(hostile)
			g.pass(time.Second, nil)
		}
		if len(s.voters) == 1 && g.db.log.Uncommitted() > 0 {
			t.Errorf("the primary has left %d writes uncommitted", g.db.log.Uncommitted())
		}
	})
}

func FuzzMembersNote(f *testing.F) {
	f.Add([]byte(`[{"Name":"voter-1","Site":"office-1","Addr":"10.0.0.1:7401","Role":1,"Since":5},{"Name":"self","Site":"here","Role":3}]`))
	f.Add([]byte(`[{"Name":"self","Site":"elsewhere","Since":9223372036854775807},{"Site":"here"},null]`))
	f.Fuzz(func(t *testing.T, note []byte) {
		g := newLaptop(t)
		g.Tail.SetNote(notes.Members, note)
		if must(g.Tail.Flush()); g.boot() == nil {
			g.load().greeted(wire.Member{Name: "peer", Role: wire.Camp, Site: "here"})
			g.write("own:1")
		}
	})
}
