package replica

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/origin/origintest"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A rig is the least shell that a replica can run in. What it sends goes nowhere.
type rig struct {
	*Replica
	t   testing.TB
	now time.Duration
}

// newRig starts a laptop, or else the first of the voters.
func newRig(t testing.TB, voters []string, members []byte) (*rig, error) {
	tail, _ := store.OpenTail(new(storetest.Memory)) // an empty store always opens
	history, _ := store.OpenHistory(new(storetest.Memory), 10)
	tail.SetNote(noteMembers, members)
	g := &rig{t: t}
	cfg := Config{
		Proofs: origintest.Notary{Name: "self"},
		Self:   wire.Member{Name: "self", Site: "here", Role: wire.Laptop}, Key: keyOf("self"), Seals: anyLaptop,
		Now:  func() time.Duration { return g.now },
		Wall: func() time.Time { return time.Unix(1e9, 0) },
		Rand: rand.New(rand.NewPCG(1, 2)), Log: slog.New(slog.DiscardHandler),
	}
	if voters != nil {
		cfg.Self.Role, cfg.Seals = wire.Voter, enrolled("self", trust.Voter)
		var founders []commit.Voter
		for _, name := range voters {
			founders = append(founders, commit.Voter{Name: name, Key: keyOf(name)})
		}
		history.SaveGroup(commit.Genesis(commit.FirstRoster(founders...)))
		_, _, err := history.Flush()
		g.must(err)
	}
	var err error
	if g.Replica, err = New(cfg, tail, history); err != nil {
		return nil, err
	}
	g.must(g.Loaded())
	g.must(g.learnSealers(nil, wire.Sealers{somePrimary.Certificates()}))
	return g, nil
}

func keyOf(name string) trust.KeyID { return trust.KeyIDOf([]byte(name)) }

func (g *rig) must(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

// run lets a few seconds pass, carrying out the effects.
func (g *rig) run() {
	for range 8 {
		g.now += 700 * time.Millisecond
		g.Tick()
		if g.Effects().Work {
			g.Work()
		}
		if batch := g.TakeBatch(); batch != nil {
			for p, err := range batch.Execute() {
				g.must(err)
				p.Pack()
				g.Propose(p)
			}
			g.Effects()
		}
		mark, committed, err := g.history.Flush()
		g.must(err)
		g.HistoryFlushed(mark, committed)
		mark, err = g.tail.Flush()
		g.must(err)
		g.TailFlushed(mark)
		for _, l := range g.links {
			if due := g.Outbox(l).Commits; due != nil {
				_, last, err := due.Message()
				g.must(err)
				g.Sent(l, last)
			}
		}
	}
}

func (g *rig) greeted(m wire.Member) *Link {
	l := g.Open(m.Name, m.Role, keyOf(m.Name), nil)
	for _, opening := range []wire.Message{wire.Hello{Self: m}, wire.Status{Follow: true, Hops: 3}, wire.Have{}} {
		g.must(g.Receive(l, opening))
	}
	return l
}

// write makes a write that must be taken and answered.
func (g *rig) write(id string) {
	var s Session
	receipt, err := g.Submit(&s, []Submission{{ID: id, Body: cancelBody}})
	g.must(err)
	g.run()
	if _, _, err := g.Results(&s, receipt); err != nil || !g.Durable(receipt) || g.lacks(receipt.needs.Writes[0]) {
		g.t.Fatalf("%s is not safely here: %v", id, err)
	}
}

var cancelBody = (&booking.Request{Op: booking.Cancel, Booking: "e41:1"}).Encode()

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
		wire.Members{List: []wire.Member{{Name: "self", Since: math.MaxInt64}, {}, {Name: "bystander", Site: "here", Role: 9, Since: 1}}},
		wire.Writes{{Name: w.Name, Stamp: most, ID: "x", Body: cancelBody}, {Name: bayou.Name{Stream: 7, Seq: 2}, ID: "x", Body: cancelBody}},
		wire.Writes{{ID: "x", Body: cancelBody}},
		wire.Parked{{Name: bayou.Name{Stream: 7, Seq: 3}, ID: "x", Body: cancelBody}},
		entries(1, bayou.Entry{Name: w.Name, Result: "\xff"}),
		entries(1, bayou.Entry{Name: w.Name}, bayou.Entry{Name: w.Name}),
		entries(2, bayou.Entry{Name: w.Name, ID: "x", Result: block.Entries[0].Result}),
		wire.Group{1, 2, 3},
		wire.Inquiry{keyOf("self"), {}},
		wire.Answer{Commit: 9},
		wire.Roster(commit.Roster{Epoch: 1, Voters: []commit.Voter{{Name: from.Name, Key: keyOf(from.Name)}}}.Encode()),
		wire.Roster{0x84, 0xff},
		wire.Sealers{anyLaptop.Certificates()}, wire.Sealers{{}, {0x30, 0x80}},
	}
}

// FuzzReceive has an enrolled peer say anything. A replica may end that link, and must
// keep its other link and go on taking writes.
func FuzzReceive(f *testing.F) {
	setups := []struct {
		voters []string
		role   wire.Role
		site   string
	}{
		{nil, wire.Camp, "here"},
		{nil, wire.Voter, "afar"},
		{[]string{"self"}, wire.Camp, "afar"},
		{[]string{"self", "peer", "third"}, wire.Voter, "afar"},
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
		g, err := newRig(t, s.voters, nil)
		if err != nil {
			t.Fatal(err)
		}
		bystander := g.greeted(wire.Member{Name: "bystander", Role: wire.Laptop, Site: "here"})
		hostile, decoder := g.Open("peer", s.role, keyOf("peer"), nil), wire.NewDecoder()
		for i, frame := range [][]byte{a, b, c, d} {
			m, err := decoder.Decode(frame)
			if err == nil && g.Receive(hostile, m) != nil {
				g.Close(hostile)
			}
			g.write(fmt.Sprint("a write that no peer may name ", i))
			g.Status()
			if _, _, err := g.Changes(0); err != nil || bystander.closed {
				t.Fatalf("after %+v: %v; the other link is closed: %v", m, err, bystander.closed)
			}
		}
		if len(s.voters) == 1 && g.log.Uncommitted() > 0 {
			t.Errorf("the primary has left %d writes uncommitted", g.log.Uncommitted())
		}
	})
}

func FuzzMembersNote(f *testing.F) {
	f.Add([]byte(`[{"Name":"voter-1","Site":"office-1","Addr":"10.0.0.1:7401","Role":1,"Since":5},{"Name":"self","Site":"here","Role":3}]`))
	f.Add([]byte(`[{"Name":"self","Site":"elsewhere","Since":9223372036854775807},{"Site":"here"},null]`))
	f.Fuzz(func(t *testing.T, note []byte) {
		if g, err := newRig(t, nil, note); err == nil {
			g.greeted(wire.Member{Name: "peer", Role: wire.Camp, Site: "here"})
			g.write("own:1")
		}
	})
}
