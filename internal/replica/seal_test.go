package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

var (
	authority   = must(trust.NewAuthority())
	somePrimary = enrolled("primary", trust.Voter) // every rig knows its certificate
	anyLaptop   = enrolled("laptop", trust.Laptop)
)

func enrolled(name, role string) trust.Notary { return must(authority.Enrol(name, role)).Notary() }

// A testPrimary commits and seals whatever is in its log.
type testPrimary struct {
	*bayou.Log
	draft   *bayou.Draft
	hashes  []bayou.BodyHash
	results []string
}

func newTestPrimary() *testPrimary {
	p := &testPrimary{Log: bayou.NewLog(new(booking.Rules), 7, nil, func() time.Duration { return 0 })}
	p.draft = bayou.NewDraft(p.Log, new(booking.Rules), p)
	return p
}

func (p *testPrimary) Repeats(c bayou.CSN, r bayou.Request) (bool, error) {
	return p.hashes[c-1] == r.Hash, nil
}

func (p *testPrimary) Recall(c bayou.CSN) (string, string, string, error) {
	return "", "", p.results[c-1], nil
}

var somePrimaryKey = must(somePrimary.Voter(somePrimary.Certificates())).ID

// commitAll returns the new blocks as a camp would get them.
func (p *testPrimary) commitAll() (blocks []bayou.Block) {
	for p.draft.Untaken() > 0 {
		for b, err := range p.draft.Take(beforeAllSlots).Execute() {
			for _, e := range b.Entries {
				p.results = append(p.results, e.Result)
			}
			for _, r := range must(p.Commit(must(b, err))).Requests {
				p.hashes = append(p.hashes, r.Hash)
			}
			b.Seal.Sealer, b.Seal.Signature = somePrimaryKey, somePrimary.Sign(b.Statement())
			blocks = append(blocks, bayou.Join([]bayou.Block{b}))
		}
	}
	return blocks
}

// A sealedLog is a committed log, in blocks of at most a given size.
type sealedLog struct {
	blocks []bayou.Block
	bodies []string
}

func newSealedLog(seed uint64, blocks, size int) (s sealedLog) {
	primary, rng := newTestPrimary(), rand.New(rand.NewPCG(seed, 2))
	for i := range blocks * size {
		s.bodies = append(s.bodies, randomRequest(rng, i).Encode())
		if primary.Accept(fmt.Sprintf("a%d:%d", seed, i), s.bodies[i], time.Unix(1e9, 0)); (i+1)%size == 0 {
			s.blocks = append(s.blocks, primary.commitAll()...)
		}
	}
	return s
}

// span returns a copy of the blocks from one index to another, joined, as it comes off a link.
func (s sealedLog) span(from, to int) bayou.Block { return bayou.Join(s.blocks[from : to+1]) }

var someLog = newSealedLog(1, 4, 256)

func TestBlocksKeepTheirSealsWhenCutOrJoined(t *testing.T) {
	g := newLaptop(t)
	l := g.greeted(thief)
	g.say(l, wire.Commits{Block: someLog.span(0, 1)})
	g.say(l, wire.Commits{Block: someLog.span(1, 3)})
	next := newLaptop(t)
	for l = next.greeted(thief); next.db.head() < g.db.head(); {
		next.say(l, wire.Commits{Block: must(g.History.Read(next.db.head() + 1))})
	}
	if next.db.log.Head() != g.db.log.Head() || g.db.head() != someLog.blocks[3].Last() {
		t.Errorf("the stored blocks lead to %+v, not %+v", next.db.log.Head(), g.db.log.Head())
	}
}

func TestForgedCommitsEndTheLinkWithoutAlarm(t *testing.T) {
	altered := func(alter func(b *bayou.Block)) wire.Message {
		b := someLog.span(1, 3)
		alter(&b)
		return wire.Commits{Block: b}
	}
	signedBy := func(n trust.Notary) func(b *bayou.Block) {
		return func(b *bayou.Block) { b.Seal.Signature = n.Sign(b.Statement()) }
	}
	foreign := must(must(trust.NewAuthority()).Enrol("primary", trust.Voter))
	for name, m := range map[string]wire.Message{
		"no seal":                    altered(func(b *bayou.Block) { b.Seal = bayou.Seal{} }),
		"a laptop's signature":       altered(signedBy(anyLaptop)),
		"an earlier block's seal":    altered(func(b *bayou.Block) { b.Seal = someLog.blocks[2].Seal }),
		"an entry left off":          altered(func(b *bayou.Block) { b.Entries = b.Entries[:len(b.Entries)-1] }),
		"another id":                 altered(func(b *bayou.Block) { b.Entries[9].ID = "x" }),
		"another seq":                altered(func(b *bayou.Block) { b.Entries[9].Seq++ }),
		"another result":             altered(func(b *bayou.Block) { b.Entries[9].Result = (&schema.Result{Outcome: schema.Conflict}).Encode() }),
		"a false end of a segment":   altered(func(b *bayou.Block) { b.Seal.EndsSegment = true }),
		"another digest at the head": wire.Commits{Block: bayou.Block{First: 1, Entries: someLog.blocks[0].Entries, Seal: someLog.blocks[0].Seal}},
		"a laptop's certificate":     wire.Config{Sealers: [][]byte{anyLaptop.Certificates()}},
		"another cluster's voter":    wire.Config{Sealers: [][]byte{foreign.Certificates()}},
	} {
		g := newLaptop(t)
		l := g.greeted(thief)
		g.say(l, wire.Commits{Block: someLog.span(0, 0)})
		before := g.db.log.Head()
		if err := g.deliver(l, m); !errors.Is(err, auth.ErrForged) || g.report().Status().Alarm != "" || g.db.log.Head() != before {
			t.Errorf("%s: got %v, with the alarm %q", name, err, g.report().Status().Alarm)
		}
		if g.drop(l); g.connect(thief, nil) != nil {
			t.Errorf("%s: the thief may link again at once", name)
		}
	}
}

// No seal covers requests, so a relay could otherwise make a retry look like a different write.
func TestRequestsFromARelayAreNotKept(t *testing.T) {
	g, b := newLaptop(t), someLog.span(0, 0)
	b.Requests = slices.Repeat([]bayou.Request{{Hash: bayou.BodyHash{1}, Body: cancelBody}}, len(b.Entries))
	g.say(g.greeted(thief), wire.Commits{Block: b})
	if kept := must(g.History.Request(9)); kept != (bayou.Request{}) {
		t.Errorf("kept %+v", kept)
	}
}

func TestAForkTakesAVotersWordOrASeal(t *testing.T) {
	other := newSealedLog(2, 2, 256)
	claim := func(from wire.Member) wire.Message {
		return wire.Hello{Self: from, Commit: other.blocks[0].Last(), Digest: other.blocks[0].Digest}
	}
	evidence := func(before bayou.Digest, b bayou.Block) wire.Message {
		return wire.Evidence{Before: before, Block: wire.PackBlock(b)}
	}
	unsealed := other.span(0, 0)
	unsealed.Seal, unsealed.Packed = someLog.blocks[0].Seal, nil
	for _, c := range []struct {
		name     string
		from     wire.Member
		messages []wire.Message
		alarm    bool
	}{
		{"a bare claim", thief, []wire.Message{claim(thief)}, false},
		{"a sealed claim", thief, []wire.Message{claim(thief), evidence(bayou.Digest{}, other.span(0, 0))}, true},
		{"a sealed block", thief, []wire.Message{wire.Hello{Self: thief}, wire.Commits{Block: other.span(0, 0)}}, true},
		{"a longer log", thief, []wire.Message{wire.Hello{Self: thief}, evidence(other.blocks[0].Digest, other.span(1, 1))}, true},
		{"another block's seal", thief, []wire.Message{claim(thief), evidence(bayou.Digest{}, unsealed)}, false},
		{"a false start of a true block", thief, []wire.Message{claim(thief), evidence(other.blocks[0].Digest, someLog.span(1, 1))}, false},
		{"evidence of the same log", thief, []wire.Message{claim(thief), evidence(someLog.blocks[0].Digest, someLog.span(1, 1))}, false},
		{"a voter's claim", office, []wire.Message{claim(office)}, true},
		{"a voter's block", office, []wire.Message{wire.Hello{Self: office}, wire.Commits{Block: other.span(1, 1)}}, true},
	} {
		g := newLaptop(t)
		g.say(g.greeted(server), wire.Commits{Block: someLog.span(0, 0)})
		head, l := g.db.log.Head(), g.connect(c.from, nil)
		var err error
		for _, m := range c.messages {
			err = g.deliver(l, m)
		}
		why, inUse := g.report().Disputed(), err == nil && slices.Contains(g.links.open, l)
		if (why != "") != c.alarm || g.report().Status().Alarm != why || inUse || g.db.log.Head() != head {
			t.Errorf("%s: got %v, with the alarm %q; the link is in use: %t", c.name, err, why, inUse)
		}
	}
}

func TestATwinGoesWithTheCommitOfItsName(t *testing.T) {
	g, b := newLaptop(t), someLog.span(0, 0)
	twin := &bayou.Write{Name: b.Entries[0].Name, ID: "twin:1", Body: cancelBody}
	must(g.db.log.Receive(bayou.NewPeer(), []*bayou.Write{twin}))
	g.say(g.greeted(office), wire.Commits{Block: b})
	if g.run(); g.db.log.FindTentative(twin.ID) != nil || must(g.History.Request(1)).Body != "" || g.report().Status().Alarm != "" {
		t.Errorf("the twin outlives the commit of its name, or raises the alarm %q", g.report().Status().Alarm)
	}
}
