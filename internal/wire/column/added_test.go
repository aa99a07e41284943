package column_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/changes"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/wire"
)

func addedWrites() (ws []*bayou.Write) {
	window := schema.Window{Start: 600, End: 660}
	needs := []booking.Need{
		{Resource: "T-1", Window: window, Else: []booking.Fallback{{Kind: "tender", Shift: 30, Until: 240}}},
		{Resource: "T-2", Window: window, Else: []booking.Fallback{{Resource: "T-3"}, {Shift: -1, Until: 7}}},
	}
	slots := []schema.Slot{{Resource: "T-9", Window: schema.Window{Start: 690, End: 750}, Choice: 1}, {Resource: "T-3", Window: window, Choice: 1}}
	cut := append(slices.Clone(slots), schema.Slot{Resource: "T-4", Window: schema.Window{Start: 500, End: 700}})
	cut[0].Start = 700
	ticketed := booking.Copy{
		Accepted: math.MaxUint32, Lines: []schema.Line{{ID: schema.LineID(1, 5), Epoch: 1}, {ID: math.MaxUint64, Epoch: math.MaxUint64}}, Streams: "abcd",
		Shown: booking.Shown{Known: true, Slots: slots, Cover: booking.Cover{Hold: "ridge"}, Code: "8 bytes."}, Ticketed: true, Again: booking.Shown{Known: true, Slots: slots[1:]},
		Replaces: changes.Scope{Through: 9, Named: []schema.Position{{Stream: 2, Seq: 3}}}, AnswerOf: schema.Position{Stream: 2, Seq: 4}, OfAnother: true, Revives: true,
	}
	for i, r := range []booking.Request{
		{Needs: needs, WriteNote: " two  spaces", Note: "another", Divert: []string{"", "a:1"}, Keep: true, SkipHold: true},
		{Needs: needs, Copy: booking.Copy{Shown: booking.Shown{Known: true}}},
		{Copy: booking.Copy{Shown: booking.Shown{Known: true}}},
		{Op: booking.Amend, Needs: needs, Copy: booking.Copy{Shown: booking.Shown{Known: true, Slots: slots, Cause: schema.CauseOwnHold, Cover: booking.Cover{Hold: "ridge", Opened: 1 << 40}}}},
		{Needs: needs, Attributes: string(schema.AppendAttribute(nil, booking.ReplicaTagsFrom+1, "nonsense"))},
		{Op: booking.Cancel, WriteNote: "why"},
		{Needs: needs, For: "h7", Copy: booking.Copy{Shown: booking.Shown{Known: true, Stands: true, Cause: schema.CauseHeld, Need: 1}}},
		{Op: booking.Amend, Booking: "a:1", For: "h7", Sets: booking.CrewPart | booking.NotePart, Crew: "Hotshots 7", Copy: booking.Copy{Shown: booking.Shown{Known: true, Slots: slots}}},
		{Op: booking.Amend, Booking: "a:1", Needs: needs, Copy: ticketed},
		{Op: booking.Amend, Booking: "a:1", Needs: needs, Copy: booking.Copy{Shown: booking.Shown{Known: true, Slots: cut, At: 700}}},
		{Op: booking.Release, Booking: "a:1", IfVersion: "a:4", At: 700, Copy: booking.Copy{Shown: booking.Shown{Known: true, Slots: slots[1:]}}},
		{Op: booking.Release, Booking: "a:1", Copy: booking.Copy{Shown: booking.Shown{At: 700}}},
		{Op: booking.Move, Resource: schema.Resource{ID: "T-1", At: geo.Point{Lat: 44e7, Lon: -121e7}}, Copy: booking.Copy{Accepted: 1, Lines: ticketed.Lines}},
		{Op: booking.Seen, Copy: booking.Copy{Outdated: []int{1}}, Marks: []changes.AckToken{
			{Booking: "a:1", Owner: schema.NameHash(""), Slots: slots, Replaces: ticketed.Replaces, ReadAt: 1, Outages: []uint32{0, math.MaxUint32}},
			{Booking: "x1y2", Owner: 7, ReadAt: 2, Forgotten: true, Labelled: 1<<31 | 1},
		}},
		{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "ridge", Resources: []string{"T-1"}}},
	} {
		ws = append(ws, &bayou.Write{Name: bayou.Name{Stream: 1, Seq: uint64(i + 1)}, ID: fmt.Sprint("a:", i+1), Body: r.Encode()})
	}
	return ws
}

func TestAddedFieldsArriveUnchanged(t *testing.T) {
	new(link).carry(t, wire.Writes(addedWrites()), wire.Writes(slices.Repeat(addedWrites(), 20)))
}

func TestDamagedAddedFieldsDoNotPanic(t *testing.T) {
	long.Only(t)
	frame, rng := (&wire.Encoder{Far: true}).Encode(wire.Writes(addedWrites())), rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		damaged := slices.Clone(frame)
		for range 1 + rng.IntN(3) {
			damaged[rng.IntN(len(damaged))] ^= 1 << rng.IntN(8)
		}
		_, _ = wire.NewDecoder().Decode(damaged) // a flip in a name is no error
	}
}
