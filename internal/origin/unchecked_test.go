package origin_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/origin"
	"emberline/internal/wire"
)

func byName(ws []*bayou.Write) []*bayou.Write {
	return slices.SortedFunc(slices.Values(ws), (*bayou.Write).Compare)
}

// spoil makes every signature false but the last of each stream.
func spoil(ws []*bayou.Write) []*bayou.Write {
	ended := map[bayou.Stream]bool{}
	for _, w := range slices.Backward(ws) {
		if ended[w.Stream] {
			w.Proof.Signature[3]++
		}
		ended[w.Stream] = true
	}
	return ws
}

func TestOneSignatureIsVerifiedForEachStreamInAMessage(t *testing.T) {
	ws, laptop := backlog(4, 200), enrol("laptop", wire.Laptop)
	work := &counting{Notary: laptop.keys}
	laptop.keys = work
	if expect(t, "at a laptop", connect(enrol("server", wire.Camp), laptop).send(ws), ws); work.verified.Load() != 4 {
		t.Errorf("%d signatures were verified", work.verified.Load())
	}
}

// The writes are as their origins made them, so a stolen server must not be able to keep a laptop's copies from committing.
func TestWritesWithSpoiltSignaturesAreStillPassedOn(t *testing.T) {
	for seed, role := range []wire.Role{wire.Laptop, wire.Camp, wire.Voter} {
		rng := rand.New(rand.NewPCG(uint64(seed), 0))
		ws, laptop := backlog(3, 600), enrol("laptop", wire.Laptop)
		in, out := connect(enrol("thief", wire.Camp), laptop), connect(laptop, enrol("next", role))
		var held, got []*bayou.Write
		for message := range slices.Chunk(ws, 100) {
			held = append(held, in.send(spoil(message))...)
		}
		for expect(t, "at the laptop", held, ws); len(held) > 0; {
			n := min(1+rng.IntN(150), len(held))
			for _, m := range out.ProveAll(wire.Writes(held[:n])) {
				got = append(got, out.deliver(m)...)
			}
			held = held[n:]
		}
		expect(t, "beyond it", byName(got), ws)
	}
}

// Another peer sends the middle of the stream, so the chain is broken inside a message.
func TestASpoiltSignatureBeforeAGapCostsNoLaterWrite(t *testing.T) {
	ws, laptop := backlog(1, 9), enrol("laptop", wire.Laptop)
	held := connect(enrol("thief", wire.Camp), laptop).send(spoil(ws))
	out := connect(laptop, enrol("next", wire.Camp))
	expect(t, "beyond the laptop", out.deliver(out.ProveAll(wire.Writes(slices.Concat(held[:3], held[6:])))[0]), ws[6:])
}

func TestNoMoreThanAFewHundredWritesRestOnOneSignature(t *testing.T) {
	expect(t, "at a laptop", connect(enrol("thief", wire.Camp), enrol("laptop", wire.Laptop)).send(spoil(backlog(1, 300))))
}

// A log would take the first write of each pair, and not the one whose signature is sound.
func TestEverySignatureOfAnIrregularStreamIsVerified(t *testing.T) {
	for what, second := range map[string]func(*party) []*bayou.Write{
		"a stamp that falls": func(p *party) []*bayou.Write { return p.submitAs("e41", 1, 4) },
		"a name used twice":  func(p *party) []*bayou.Write { p.seq--; return p.submitAs("e41", 1, 6) },
		"a gap in the chain": func(p *party) []*bayou.Write { p.seq++; return p.submitAs("e41", 1, 6) },
	} {
		thief := standIn("thief", wire.Camp)
		ws := spoil(append(thief.submitAs("e41", 1, 5), second(thief)...))
		expect(t, what, connect(thief, standIn("laptop", wire.Laptop)).send(ws))
	}
}

func TestWritesBeforeOneThatIsKeptAlreadyNeedASoundSignature(t *testing.T) {
	laptop := enrol("laptop", wire.Laptop)
	last := func(n bayou.Name) bool { return n.Seq == 5 }
	sound := connect(enrol("server", wire.Camp), laptop).send(backlog(1, 5))
	expect(t, "sound ones", origin.Provable(laptop.keys, slices.Clone(sound), last), sound)
	spoilt := connect(enrol("thief", wire.Camp), laptop).send(spoil(backlog(1, 5)))
	if len(spoilt) != 5 {
		t.Fatal("the checker has refused them, so nothing is tested")
	}
	expect(t, "spoilt ones", origin.Provable(laptop.keys, spoilt, last))
}
