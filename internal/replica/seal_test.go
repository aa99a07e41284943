package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	authority   = must(trust.NewAuthority())
	somePrimary = enrolled("primary", trust.Voter) // every rig knows its certificate
	anyLaptop   = enrolled("laptop", trust.Laptop)

	thief  = wire.Member{Name: "thief", Site: "here", Role: wire.Laptop}
	server = wire.Member{Name: "server", Site: "here", Role: wire.Camp}
	office = wire.Member{Name: "office", Site: "afar", Role: wire.Voter}
)

func enrolled(name, role string) trust.Notary { return must(authority.Enrol(name, role)).Notary() }

func newTestSealer() *sealer {
	return &sealer{notary: somePrimary, key: must(somePrimary.Voter(somePrimary.Certificates())).ID}
}

// A sealedLog is a committed log, in blocks of a given size.
type sealedLog struct {
	blocks  []bayou.Block
	trimmed []bayou.Entry
}

func newSealedLog(seed uint64, blocks, size int) (s sealedLog) {
	log, sealer := bayou.NewLog(new(rules), booking.NewState(), 7, nil, nil), newTestSealer()
	draft, rng := log.NewDraft(new(rules)), rand.New(rand.NewPCG(seed, 2))
	for i := range blocks * size {
		log.Accept(fmt.Sprintf("a%d:%d", seed, i), randomRequest(rng, i).Encode(), time.Unix(1e9, 0))
		if (i+1)%size != 0 {
			continue
		}
		for b := range draft.Execute(log.Take(draft, wire.BatchBytesMax)) {
			b.Seal = sealer.seal(b)
			_, trimmed, err := log.Commit(b)
			s.blocks, s.trimmed = append(s.blocks, must(b, err)), append(s.trimmed, trimmed...)
		}
	}
	return s
}

// span returns a copy of the blocks from one index to another, joined, as it comes off a link.
func (s sealedLog) span(from, to int, form bayou.Form) bayou.Block {
	b := bayou.Block{First: s.blocks[from].First, Digest: s.blocks[to].Digest, Seal: s.blocks[to].Seal}
	for _, part := range s.blocks[from : to+1] {
		b.Entries = append(b.Entries, part.Entries...)
	}
	if form == bayou.Trimmed {
		b.Entries = slices.Clone(s.trimmed[b.First-1 : b.Last()])
	}
	return b
}

var oneRange = newSealedLog(1, 4, bayou.BlockEntriesMax/4)

func newLaptop(t testing.TB) *rig { return must(newRig(t, nil, []byte("[]"))) }

func TestBlocksKeepTheirSealsWhenCutJoinedOrTrimmed(t *testing.T) {
	for name, form := range map[string]bayou.Form{"full": bayou.Full, "trimmed": bayou.Trimmed} {
		g := newLaptop(t)
		l := g.greeted(thief)
		g.must(g.Receive(l, wire.Commits{Block: oneRange.span(0, 1, bayou.Full)}))
		g.must(g.Receive(l, wire.Commits{Block: oneRange.span(1, 3, form)}))
		last := oneRange.trimmed[bayou.BlockEntriesMax-1]
		if known, _ := g.log.HeadState().Lookup(last.ID); known.Print != last.Print {
			t.Errorf("%s: the last write is known as %+v", name, known)
		}
		stored := must(g.history.Read(1, false))
		next := newLaptop(t)
		next.must(next.Receive(next.greeted(thief), wire.Commits{Block: stored}))
		if next.log.Head() != g.log.Head() {
			t.Errorf("%s: the range leads to %+v, not %+v", name, next.log.Head(), g.log.Head())
		}
	}
}

func TestForgedCommitsEndTheLinkWithoutAlarm(t *testing.T) {
	altered := func(form bayou.Form, alter func(b *bayou.Block)) wire.Message {
		b := oneRange.span(1, 3, form)
		alter(&b)
		return wire.Commits{Block: b}
	}
	rejected := slices.IndexFunc(oneRange.span(1, 3, bayou.Full).Entries, func(e bayou.Entry) bool {
		var v booking.Verdict
		return v.Decode(e.Verdict) == nil && v.Outcome == state.Rejected && e.Body != cancelBody
	})
	signedBy := func(n trust.Notary) func(b *bayou.Block) {
		return func(b *bayou.Block) { b.Seal.Signature = n.Sign(b.Seal.Statement(b.Last(), b.Digest)) }
	}
	foreign := must(must(trust.NewAuthority()).Enrol("primary", trust.Voter))
	for name, m := range map[string]wire.Message{
		"no seal":                       altered(bayou.Full, func(b *bayou.Block) { b.Seal = bayou.Seal{} }),
		"a laptop's signature":          altered(bayou.Full, signedBy(anyLaptop)),
		"an earlier block's seal":       altered(bayou.Full, func(b *bayou.Block) { b.Seal = oneRange.blocks[2].Seal }),
		"an entry left off":             altered(bayou.Full, func(b *bayou.Block) { b.Entries = b.Entries[:len(b.Entries)-1] }),
		"another id":                    altered(bayou.Trimmed, func(b *bayou.Block) { b.Entries[9].ID = "x" }),
		"another seq":                   altered(bayou.Trimmed, func(b *bayou.Block) { b.Entries[9].Seq++ }),
		"a body that trims to the same": altered(bayou.Full, func(b *bayou.Block) { b.Entries[rejected].Body = cancelBody }),
		"a full entry among trimmed":    altered(bayou.Trimmed, func(b *bayou.Block) { b.Entries[9].Form = bayou.Full }),
		"another digest at the head":    wire.Commits{Block: bayou.Block{First: 1, Entries: oneRange.blocks[0].Entries, Seal: oneRange.blocks[0].Seal}},
		"a laptop's certificate":        wire.Sealers{anyLaptop.Certificates()},
		"another cluster's voter":       wire.Sealers{foreign.Certificates()},
	} {
		g := newLaptop(t)
		l := g.greeted(thief)
		g.must(g.Receive(l, wire.Commits{Block: oneRange.span(0, 0, bayou.Full)}))
		before := g.log.Head()
		if err := g.Receive(l, m); !errors.Is(err, errForged) || g.alarm != "" || g.log.Head() != before {
			t.Errorf("%s: got %v, with the alarm %q", name, err, g.alarm)
		}
		if g.Close(l); g.Open(thief.Name, thief.Role, keyOf(thief.Name), nil) != nil {
			t.Errorf("%s: the thief may link again at once", name)
		}
	}
}

func TestAlteredPrintsCountAsUnknown(t *testing.T) {
	g, b := newLaptop(t), oneRange.span(0, 3, bayou.Trimmed)
	b.Entries[9].Print++
	g.must(g.Receive(g.greeted(thief), wire.Commits{Block: must(wire.UnpackBlock(wire.PackBlock(b)))}))
	known, _ := g.log.HeadState().Lookup(b.Entries[9].ID)
	packed, _, err := g.history.ReadPacked(1, false)
	if passedOn := must(wire.UnpackBlock(must(packed, err))).Entries[9].Print; known.Print != 0 || passedOn != 0 {
		t.Errorf("the state has print %x, and peers get %x", known.Print, passedOn)
	}
}

func TestAForkTakesAVotersWordOrASeal(t *testing.T) {
	other := newSealedLog(2, 2, bayou.BlockEntriesMax/4)
	claim := func(from wire.Member) wire.Message {
		return wire.Hello{Self: from, Commit: other.blocks[0].Last(), Digest: other.blocks[0].Digest}
	}
	for _, c := range []struct {
		name     string
		from     wire.Member
		messages []wire.Message
		alarm    bool
	}{
		{"a bare claim", thief, []wire.Message{claim(thief)}, false},
		{"a sealed claim", thief, []wire.Message{claim(thief), wire.Commits{Block: other.span(0, 0, bayou.Full)}}, true},
		{"a voter's claim", office, []wire.Message{claim(office)}, true},
		{"a voter's block", office, []wire.Message{wire.Hello{Self: office}, wire.Commits{Block: other.span(1, 1, bayou.Full)}}, true},
	} {
		g := newLaptop(t)
		g.must(g.Receive(g.greeted(server), wire.Commits{Block: oneRange.span(0, 0, bayou.Full)}))
		l := g.Open(c.from.Name, c.from.Role, keyOf(c.from.Name), nil)
		var err error
		for _, m := range c.messages {
			err = g.Receive(l, m)
		}
		if (err != nil) != c.alarm || (g.alarm != "") != c.alarm {
			t.Errorf("%s: got %v, with the alarm %q", c.name, err, g.alarm)
		}
	}
}

func TestANoticeForTheWrongTwinLeadsToTheWholeBlock(t *testing.T) {
	g, b := newLaptop(t), oneRange.span(0, 0, bayou.Full)
	twin := &bayou.Write{Name: b.Entries[0].Name, ID: "twin:1", Body: cancelBody}
	_, err := g.log.Receive(bayou.NewPeer(), []*bayou.Write{twin})
	g.must(err)
	l := g.greeted(office)
	if err := g.Receive(l, wire.Commits{Block: b.WithNotices(bayou.Vector{twin.Stream: 1})}); err == nil || g.alarm != "" {
		t.Fatalf("got %v, with the alarm %q", err, g.alarm)
	}
	g.Close(l)
	l = g.greeted(office)
	if g.Effects(); !g.statusFor(l).Whole {
		t.Fatal("the next link is not asked for whole entries")
	}
	g.must(g.Receive(l, wire.Commits{Block: b}))
	if g.run(); g.log.FindTentative(twin.ID) != nil {
		t.Error("the twin outlives the commit of its name")
	}
}

func BenchmarkSeals(b *testing.B) {
	full, trimmed := oneRange.span(0, 0, bayou.Full), oneRange.span(0, 3, bayou.Trimmed)
	perEntry := func(name string, block bayou.Block, do func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(block.Entries)), "ns/entry")
		})
	}
	g, sealer := newLaptop(b), newTestSealer()
	perEntry("seal", full, func() { sealer.seal(full) })
	perEntry("check the signature", full, func() { g.must(g.sealers.check(full.Last(), full.Digest, full.Seal)) })
	perEntry("confirm bodies", full, func() { must(bayou.Details{}.Confirm(full)) })
	perEntry("confirm prints", trimmed, func() { must(bayou.Details{}.Confirm(trimmed)) })
}
