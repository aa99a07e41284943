package state

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
)

// Package booking tests whole histories against a model. These tests are of what its rules never ask for.

func oneOf[T any](r *rand.Rand, values ...T) T { return values[r.IntN(len(values))] }

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

// resultOf returns a result of ana's. It is one of rules level 2 if it has an effect that only those have.
func resultOf(effects ...Effect) string {
	old := slices.ContainsFunc(effects, func(e Effect) bool { return e.Kind == MakeBooking || e.Kind == SetSlots || e.Kind == AddFence })
	return (&Result{Outcome: Applied, By: "ana", Effects: effects, Old: old}).Encode()
}

// apply makes a result the next write of stream 1, whose ids count as its positions do.
func apply(s *Tables, result string) (id string, err error) {
	seq := s.Passed(1) + 1
	id = fmt.Sprint("w:", seq)
	return id, s.Apply(seq, 1, seq, id, result)
}

func commit(t *testing.T, s *Tables, effects ...Effect) (id string) {
	t.Helper()
	id, err := apply(s, resultOf(effects...))
	equal(t, "error", err, nil)
	return id
}

func put(id string) Effect {
	return Effect{Kind: PutResource, Resource: Resource{ID: id, Kind: "tender", InService: true}}
}

func book(slots ...Slot) Effect {
	return Effect{Kind: PutBooking, Status: StatusActive, Changed: true, Known: true, Slots: slots}
}

// edit gives a booking of ana's other slots, or with none cancels it.
func edit(booking string, slots ...Slot) Effect {
	e := book(slots...)
	if e.Booking = booking; len(slots) == 0 {
		e.Status = StatusCancelled
	}
	return e
}

// Results are stored and signed, so their rows must never change.
func TestRowsOfLevelTwoDoNotChange(t *testing.T) {
	r := Result{Old: true, Outcome: Booked, Cause: CauseHeld, Need: 1, By: "ana", Attributes: "\x09\x01x", Effects: []Effect{
		{Kind: MakeBooking, Slots: []Slot{{"T", Window{60, 90}, 2}}, Crew: "E", Note: "n"},
		{Kind: SetSlots, Booking: "b", Slots: []Slot{{"T", Window{1, 2}, 0}}},
		{Kind: CancelBooking, Booking: "b", IfOwn: true},
		{Kind: PutResource, Resource: Resource{"T", "k", Point{1, -1}, []string{"t"}, true, ""}},
		{Kind: AddRevocation, Revocation: Revocation{Name: "x", Before: 5}, Note: "n"},
		{Kind: AddFence, Fence: Fence{Target{ResourceTable, "T"}, []Position{{7, 300}}}},
	}}
	row := "\x00\x01\x01\x03ana\x06" +
		"\x00\x0b\x01\x01T\x3c\x1e\x02\x01E\x00\x01n" +
		"\x01\x08\x01b\x01\x01T\x01\x01\x00" +
		"\x02\x03\x01b\x01" +
		"\x03\x0a\x01T\x01k\x02\x01\x01\x01t\x01" +
		"\x04\x16" + string(make([]byte, 16)) + "\x01x\x05\x00\x01n" +
		"\x05\x07\x01\x01T\x01\x07\xac\x02" +
		"\x09\x01x"
	equal(t, "row", r.Encode(), row)
	var decoded Result
	equal(t, "error", decoded.Decode(row), nil)
	equal(t, "decoded", decoded, r)
}

func TestRowsDoNotChange(t *testing.T) {
	answer := Answer{Position: Position{7, 300}, Commit: 9, Request: 1, Slots: []Slot{{"T", Window{1, 2}, 0}}, Until: 5, Doubtful: true}
	r := Result{Outcome: Booked, By: "ana", At: 600, Effects: []Effect{
		{Kind: PutBooking, Booking: "b", Status: StatusActive, Changed: true, Slots: []Slot{{"T", Window{60, 90}, 2}}, Owner: "bo", Crew: "E", Made: 3},
		{Kind: Order, Parts: 1, Lines: []Line{{8, 2}}},
		{Kind: PutNotice, Notice: Notice{Booking: "b", Kind: Moved, Cause: CauseHeld, Answers: []Answer{answer}, Awaited: []Position{{8, 1}}}, Outages: []uint32{4}},
	}}
	const row = "00008003616e61d80403" +
		"16142901620101543c1e020145000002626f00000003" + "180401010802" +
		"172401620000000201000001080101c4070000ac020901000000050101540101000104000000"
	equal(t, "row", fmt.Sprintf("%x", r.Encode()), row)
	var decoded Result
	equal(t, "error", decoded.Decode(r.Encode()), nil)
	equal(t, "decoded", decoded, r)
}

func TestARefusedResultChangesNothing(t *testing.T) {
	s, slot, free := New(), Slot{"A", Window{0, 60}, 0}, Slot{"A", Window{60, 120}, 0}
	commit(t, s, put("A"))
	first := commit(t, s, book(slot))
	sum := s.Sum()
	for name, result := range map[string]string{
		"malformed":              resultOf(put("B"))[:9],
		"unknown effect":         resultOf(put("B"), Effect{Kind: 200}),
		"unknown resource":       resultOf(book(free, Slot{"B", Window{0, 60}, 0})),
		"held":                   resultOf(book(free, slot)),
		"held by itself":         resultOf(book(free, free)),
		"no booking":             resultOf(Effect{Kind: SetSlots, Booking: "w:1", Slots: []Slot{free}}),
		"no row":                 resultOf(edit("w:1", free)),
		"a later effect is held": resultOf(put("B"), book(slot)),
		"repeat of a new id":     (&Result{Outcome: Duplicate}).Encode(),
	} {
		id, err := apply(s, result)
		if err == nil || errors.Is(err, ErrUnknownEffect) != (name == "unknown effect") {
			t.Errorf("%s: got %v", name, err)
		}
		_, known := s.Lookup(id)
		equal(t, name+": sum, id and position", []any{s.Sum(), known, s.Passed(1)}, []any{sum, false, uint64(2)})
	}
	equal(t, "effects under a taken id are refused", s.Apply(3, 1, 3, first, resultOf(put("B"))) != nil, true)
}

func TestLaterEffectsSeeEarlierOnes(t *testing.T) {
	s, slot := New(), Slot{"A", Window{0, 60}, 0}
	first := commit(t, s, put("A"), book(slot))
	second := commit(t, s, edit(first), book(slot))
	equal(t, "claims", s.Claims("A", slot.Window, 9), []Claim{{second, slot.Window, false}})
}

func TestALaterReleasesCauseAndAttributesAreApplied(t *testing.T) {
	r := Result{Outcome: Applied, Cause: 200, Effects: []Effect{put("A")}, Attributes: string(AppendAttribute(nil, 7, "later"))}
	_, err := apply(New(), r.Encode())
	equal(t, "error", err, nil)
}

func TestConflictsAreBounded(t *testing.T) {
	s := New()
	id := commit(t, s)
	for n := range uint64(2 * ConflictsMax) {
		equal(t, "error", s.Apply(2+n, 1, 2+n, id, (&Result{Outcome: Conflict}).Encode()), nil)
	}
	known, _ := s.Lookup(id)
	equal(t, "conflicts", len(known.Conflicts), ConflictsMax)
}

func TestABatchStopsAtADoubleBooking(t *testing.T) {
	s, slot := New(), Slot{"A", Window{0, 60}, 0}
	commit(t, s, put("A"))
	results := []string{resultOf(book(slot)), resultOf(edit("b:0")), resultOf(book(slot)), resultOf(book(slot)), resultOf(edit("b:3"))}
	n, err := s.ApplyAll(2, len(results), func(i int) (_ Position, id, result string) {
		return Position{2, uint64(i + 1)}, fmt.Sprint("b:", i), results[i]
	})
	equal(t, "applied, failed, head", []any{n, err != nil, s.Head()}, []any{3, true, uint64(4)})
	equal(t, "claims", s.Claims("A", slot.Window, 9), []Claim{{"b:2", slot.Window, false}})
}

// Replicas of different releases compare their sums.
func TestASlotAddsItsXXH64ToTheSum(t *testing.T) {
	rng := rand.New(rand.NewPCG(8, 0))
	for range 1000 {
		f, id, w := fleet{idHashes: []uint64{rng.Uint64()}}, rng.Uint64(), Window{Minute(rng.Uint32()), Minute(rng.Uint32())}
		words := little.AppendUint64(little.AppendUint64(little.AppendUint64(nil, id), f.idHashes[0]), uint64(w.Start)<<32|uint64(w.End))
		equal(t, "sum", f.hashSlots(id, []grant{{Window: w}, {Window: w}}), 2*xxhash.Sum64(words))
	}
}
