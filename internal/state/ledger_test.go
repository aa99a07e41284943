package state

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
		record
		parts [partKinds]string
	}
	type copied struct {
		ledger
		want map[ids.Key]stored
	}
	const steps, keys = 90_000, (youngChunks + 64) * chunkSize
	now := copied{ledger{Policy: spill.Policy{File: new(spill.Memory)}}, map[ids.Key]stored{}}
	var forks []copied
	for step := range steps {
		k := ids.Key(rng.IntN(1+step*2*keys/steps)) % expect.OneOf[ids.Key](rng, 4*chunkSize, 64*chunkSize, ids.None)
		var e entry
		now.load(k, &e)
		expect.Equal(t, "entry", stored{e.record, e.parts}, now.want[k])
		want, near := now.want[k], [...]uint32{0, 1 << 20, 1 << 31, 1<<32 - 9}[k/chunkSize%4]
		flags := expect.OneOf(rng, known, known, known|active, known|active|several, rng.Uint32()&allFlags)
		want.record = record{near + value(), value()<<flagBits | flags, names.Owner(value()), standing{value(), schema.Minute(near + value()), schema.Status(value()), answered{names.SourceNumber(value()), value()}}}
		if !want.hasRow() { // only a booking has an answer
			want.source, want.seq = 0, 0
		}
		kind := rng.IntN(int(partKinds))
		want.parts[kind] = strings.Repeat(fmt.Sprint(step, " "), expect.OneOf(rng, 0, 0, 0, 0, 0, 0, 0, 1, rng.IntN(40), rng.IntN(400)))
		if rng.IntN(8) == 0 { // as a cancel leaves it, which can go to the spill file with its parts
			want.status, want.bits, want.parts = schema.StatusCancelled, known|cancelled, [partKinds]string{}
			want.parts[orders.part()], want.parts[needs.part()] = fmt.Sprint(step), strings.Repeat("n", rng.IntN(60))
		}
		now.open(expect.OneOf(rng, k, k+1, ids.None), expect.OneOf(rng, k, k+2, ids.None))
		now.set(k, want.record)
		for kind, part := range want.parts {
			now.setPart(k, partKind(kind), []byte(part))
			expect.Equal(t, "part", now.part(k, partKind(kind)), part)
		}
		expect.Equal(t, "record", now.get(k), want.record)
		now.close()
		now.want[k] = want
		if now.spillDue(func(int, uint32) {}); step%15_000 == 0 {
			forks = append(forks, copied{now.fork(), maps.Clone(now.want)})
		} else if step == steps/2+1 {
			now.ledger = throughTape(t, &now.ledger)
		}
	}
	expect.Equal(t, "something is shelved", now.chunks[0].spilled > 0, true)
	withParts := 0
	for k, want := range now.want {
		if now.isSpilled(k) && want.parts[needs.part()] != "" {
			withParts++
		}
	}
	expect.Equal(t, "parts are shelved", withParts > 100, true)
	for _, c := range append(forks, now) {
		all, noticed := maps.Collect(c.all()), map[ids.Key]bool{}
		for k := range c.noticed {
			noticed[k] = true
		}
		for k := range ids.Key(2 * keys) {
			var e entry
			c.load(k, &e)
			if want := c.want[k]; (stored{e.record, e.parts}) != want || c.get(k) != want.record || all[k] != want.record || noticed[k] != (want.parts[noticeList] != "") {
				t.Fatalf("key %d: got %v, want %v", k, e, want)
			}
		}
	}
}

func throughTape(t *testing.T, l *ledger) ledger {
	var file bytes.Buffer
	out := tape.NewWriter(&file)
	transferLedger(out, l)
	expect.Equal(t, "error", out.Close(), nil)
	loaded := ledger{Policy: spill.Policy{File: new(spill.Memory)}}
	transferLedger(tape.NewReader(&io.LimitedReader{R: &file, N: int64(file.Len())}), &loaded)
	return loaded
}

func TestAPlainBookingLateInASeasonNeedsNoAnnex(t *testing.T) {
	var l ledger
	for k := range uint32(chunkSize) {
		e := entry{record: record{order: 20_000_000 + 4000*k, bits: known, owner: 200_000, standing: standing{status: schema.StatusActive, answered: answered{200_000, 9_000_000 + 60*k}}}}
		start := schema.Minute(30_000_000 + 999*k)
		l.exchangeSlots(&e, nil, []fleet.Slot{{Window: schema.Window{Start: start, End: start + 60}, Resource: 30_000, Choice: 7}})
		l.store(ids.Key(k), &e)
	}
	expect.Equal(t, "bytes", int(l.arena.top-1)*grainBytes, chunkSize*rowBytes+pagesPerChunk*pageHeadBytes)
}
