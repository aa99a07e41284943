package ledger

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/names"
	"emberline/internal/state/spill"
	"emberline/internal/state/tape"
)

// Fields come in every width and at both ends of their range, and parts of every length come and go.
// Meanwhile forks share the memory, that memory is used again, and dead records go to the spill file and come back.
func TestLedgerAgreesWithAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(6, 0))
	value := func() uint32 { return expect.OneOf(rng, 0, rng.Uint32N(8), rng.Uint32N(8), rng.Uint32()>>rng.IntN(32)) }
	type stored struct {
		Record
		parts [partKinds]string
	}
	type copied struct {
		Ledger
		want map[ids.Key]stored
	}
	const steps, keys = 90_000, (youngChunks + 64) * chunkSize
	now := copied{Ledger{Policy: spill.Policy{File: new(spill.Memory)}}, map[ids.Key]stored{}}
	var forks []copied
	for step := range steps {
		k := ids.Key(rng.IntN(1+step*2*keys/steps)) % expect.OneOf[ids.Key](rng, 4*chunkSize, 64*chunkSize, ids.None)
		var e Entry
		now.Load(k, &e)
		expect.Equal(t, "entry", stored{e.Record, e.parts}, now.want[k])
		want, near := now.want[k], [...]uint32{0, 1 << 20, 1 << 31, 1<<32 - 9}[k/chunkSize%4]
		flags := expect.OneOf(rng, Known, Known, Known|Active, Known|Active|Several, rng.Uint32()&allFlags)
		want.Record = Record{near + value(), value()<<flagBits | flags, names.Owner(value()), standing{value(), schema.Minute(near + value()), schema.Status(value()), answered{names.SourceNumber(value()), value()}}}
		if !want.HasRow() { // only a booking has an answer
			want.Source, want.Seq = 0, 0
		}
		kind := rng.IntN(int(partKinds))
		want.parts[kind] = strings.Repeat(fmt.Sprint(step, " "), expect.OneOf(rng, 0, 0, 0, 0, 0, 0, 0, 1, rng.IntN(40), rng.IntN(400)))
		if rng.IntN(8) == 0 { // as a cancel leaves it, which can go to the spill file with its parts
			want.Status, want.Bits, want.parts = schema.StatusCancelled, Known|Cancelled, [partKinds]string{}
			want.parts[Orders], want.parts[Needs] = fmt.Sprint(step), strings.Repeat("n", rng.IntN(60))
		}
		now.Open(expect.OneOf(rng, k, k+1, ids.None), expect.OneOf(rng, k, k+2, ids.None))
		now.Set(k, want.Record)
		for kind, part := range want.parts {
			now.SetPart(k, PartKind(kind), []byte(part))
			expect.Equal(t, "part", now.Part(k, PartKind(kind)), part)
		}
		expect.Equal(t, "record", now.Get(k), want.Record)
		now.Close()
		now.want[k] = want
		if now.SpillDue(func(int, uint32) {}); step%15_000 == 0 {
			forks = append(forks, copied{now.Fork(), maps.Clone(now.want)})
		} else if step == steps/2+1 {
			now.Ledger = throughTape(t, &now.Ledger)
		}
	}
	expect.Equal(t, "something is shelved", now.chunks[0].spilled > 0, true)
	withParts := 0
	for k, want := range now.want {
		if now.IsSpilled(k) && want.parts[Needs] != "" {
			withParts++
		}
	}
	expect.Equal(t, "parts are shelved", withParts > 100, true)
	for _, c := range append(forks, now) {
		all, noticed := maps.Collect(c.All()), map[ids.Key]bool{}
		for k := range c.Noticed {
			noticed[k] = true
		}
		for k := range ids.Key(2 * keys) {
			var e Entry
			c.Load(k, &e)
			if want := c.want[k]; (stored{e.Record, e.parts}) != want || c.Get(k) != want.Record || all[k] != want.Record || noticed[k] != (want.parts[Notices] != "") {
				t.Fatalf("key %d: got %v, want %v", k, e, want)
			}
		}
	}
}

func throughTape(t *testing.T, l *Ledger) Ledger {
	var file bytes.Buffer
	out := tape.NewWriter(&file)
	Transfer(out, l)
	expect.Equal(t, "error", out.Close(), nil)
	loaded := Ledger{Policy: spill.Policy{File: new(spill.Memory)}}
	Transfer(tape.NewReader(&io.LimitedReader{R: &file, N: int64(file.Len())}), &loaded)
	return loaded
}

func TestAPlainBookingLateInASeasonNeedsNoAnnex(t *testing.T) {
	var l Ledger
	for k := range uint32(chunkSize) {
		e := Entry{Record: Record{Order: 20_000_000 + 4000*k, Bits: Known, Owner: 200_000, standing: standing{Status: schema.StatusActive, answered: answered{200_000, 9_000_000 + 60*k}}}}
		start := schema.Minute(30_000_000 + 999*k)
		l.ExchangeSlots(&e, nil, []fleet.Slot{{Window: schema.Window{Start: start, End: start + 60}, Resource: 30_000, Choice: 7}})
		l.Store(ids.Key(k), &e)
	}
	expect.Equal(t, "bytes", int(l.arena.top-1)*grainBytes, chunkSize*rowBytes+pagesPerChunk*pageHeadBytes)
}
