package column_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/wire"
)

func linkAt(version uint16) *link { return &link{encoder: wire.Encoder{Link: version}} }

// offered returns writes as a camp that is cut off accepts them, with keep.
func (w *workload) offered(plain []*bayou.Write) (ws []*bayou.Write) {
	view := w.tables.Overlay()
	for _, write := range plain {
		var r booking.Request
		if err := r.Decode(write.Body); err != nil {
			panic(err)
		}
		r.Keep = len(r.Needs) > 0
		shown := &bayou.Write{Name: write.Name, Stamp: write.Stamp, ID: write.ID, Body: r.Encode()}
		var result string
		shown.Body, result, _ = w.rules.Offer(view, shown, booking.CutOff)
		view.Apply(uint64(shown.Stream), shown.Seq, shown.ID, result)
		ws = append(ws, shown)
	}
	return ws
}

// BenchmarkShown reports what keep and shown add to a backlog on the uplink.
func BenchmarkShown(b *testing.B) {
	w := season(2_000_000)
	plain := w.writes(w.away, 200_000, 1)
	size := func(version uint16, ws []*bayou.Write) (bytes float64) {
		e := wire.Encoder{Far: true, Link: version}
		for _, m := range asWrites(ws, 2048) {
			bytes += float64(len(e.Encode(m)))
		}
		return bytes / float64(len(ws))
	}
	shown := w.offered(plain)
	b.ReportMetric(size(0, plain), "B/plain")
	b.ReportMetric(size(0, shown), "B/shown")
	b.ReportMetric(size(1, shown), "B/shown-at-link-1")
}

func TestWhatWasShownIsCheap(t *testing.T) {
	w := season(20_000)
	plain := w.writes(w.away, 20_000, 1)
	shown := asWrites(w.offered(plain), 2048)
	linkAt(1).carry(t, shown...)
	if more := linkAt(0).carry(t, shown...) - linkAt(0).carry(t, asWrites(plain, 2048)...); more > len(plain) {
		t.Errorf("it took %d more bytes for %d writes", more, len(plain))
	}
}

func addedWrites() (ws []*bayou.Write) {
	window := state.Window{Start: 600, End: 660}
	needs := []booking.Need{
		{Resource: "T-1", Window: window, Else: []booking.Fallback{{Kind: "tender", Shift: 30, Until: 240}}},
		{Resource: "T-2", Window: window, Else: []booking.Fallback{{Resource: "T-3"}, {Shift: -1, Until: 7}}},
	}
	slots := []state.Slot{{Resource: "T-9", Window: state.Window{Start: 690, End: 750}, Choice: 1}, {Resource: "T-3", Window: window, Choice: 1}}
	for i, r := range []booking.Request{
		{Needs: needs, WriteNote: " two  spaces", Note: "another", Divert: []string{"", "a:1"}, Keep: true, SkipHold: true},
		{Needs: needs, Shown: booking.Shown{Known: true}},
		{Shown: booking.Shown{Known: true}},
		{Op: booking.Amend, Needs: needs, Shown: booking.Shown{Known: true, Slots: slots, Cause: state.CauseOwnHold, Cover: booking.Cover{Hold: "ridge", Opened: 1 << 40}}},
		{Needs: needs, Attributes: string(state.AppendAttribute(nil, booking.ReplicaTagsFrom+1, "nonsense"))},
		{Op: booking.Cancel, WriteNote: "why"},
		{Op: booking.PutHold, Hold: &state.HoldTerms{ID: "ridge", Resources: []string{"T-1"}}},
	} {
		ws = append(ws, &bayou.Write{Name: bayou.Name{Stream: 1, Seq: uint64(i + 1)}, ID: "a:" + string(rune('1'+i)), Body: r.Encode()})
	}
	return ws
}

func TestAddedFieldsArriveUnchangedAtEitherLink(t *testing.T) {
	for _, version := range []uint16{0, 1} {
		linkAt(version).carry(t, wire.Writes(addedWrites()), wire.Writes(slices.Repeat(addedWrites(), 20)))
	}
}

func TestDamagedAddedFieldsDoNotPanic(t *testing.T) {
	frame, rng := (&wire.Encoder{Far: true}).Encode(wire.Writes(addedWrites())), rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		damaged := slices.Clone(frame)
		for range 1 + rng.IntN(3) {
			damaged[rng.IntN(len(damaged))] ^= 1 << rng.IntN(8)
		}
		_, _ = wire.NewDecoder().Decode(damaged) // a flip in a name is no error
	}
}
