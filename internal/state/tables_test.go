package state

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/ledger"
)

// Package booking tests whole histories against a model. These tests are of what its rules never ask for.

// resultOf returns a result of ana's. It is one of rules level 2 if it has an effect that only those have.
func resultOf(effects ...schema.Effect) string {
	old := slices.ContainsFunc(effects, func(e schema.Effect) bool {
		return e.Kind == schema.MakeBooking || e.Kind == schema.SetSlots || e.Kind == schema.AddFence
	})
	return (&schema.Result{Outcome: schema.Applied, By: "ana", Effects: effects, Old: old}).Encode()
}

// apply makes a result the next write of stream 1, whose ids count as its positions do.
func apply(s *Tables, result string) (id string, err error) {
	seq := s.Passed(1) + 1
	id = fmt.Sprint("w:", seq)
	return id, s.Apply(seq, 1, seq, id, result)
}

func commit(t *testing.T, s *Tables, effects ...schema.Effect) (id string) {
	t.Helper()
	id, err := apply(s, resultOf(effects...))
	expect.Equal(t, "error", err, nil)
	return id
}

func put(id string) schema.Effect {
	return schema.Effect{Kind: schema.PutResource, Resource: schema.Resource{ID: id, Kind: "tender", InService: true}}
}

func book(slots ...schema.Slot) schema.Effect {
	return schema.Effect{Kind: schema.PutBooking, Status: schema.StatusActive, Changed: true, Known: true, Slots: slots}
}

// edit gives a booking of ana's other slots, or with none cancels it.
func edit(booking string, slots ...schema.Slot) schema.Effect {
	e := book(slots...)
	if e.Booking = booking; len(slots) == 0 {
		e.Status = schema.StatusCancelled
	}
	return e
}

func TestARefusedResultChangesNothing(t *testing.T) {
	s, slot, free := New(), schema.Slot{Resource: "A", Window: schema.Window{Start: 0, End: 60}, Choice: 0}, schema.Slot{Resource: "A", Window: schema.Window{Start: 60, End: 120}, Choice: 0}
	commit(t, s, put("A"))
	first := commit(t, s, book(slot))
	sum := s.Sum()
	for name, result := range map[string]string{
		"malformed":              resultOf(put("B"))[:9],
		"unknown effect":         resultOf(put("B"), schema.Effect{Kind: 200}),
		"unknown resource":       resultOf(book(free, schema.Slot{Resource: "B", Window: schema.Window{Start: 0, End: 60}, Choice: 0})),
		"held":                   resultOf(book(free, slot)),
		"held by itself":         resultOf(book(free, free)),
		"no booking":             resultOf(schema.Effect{Kind: schema.SetSlots, Booking: "w:1", Slots: []schema.Slot{free}}),
		"no row":                 resultOf(edit("w:1", free)),
		"a later effect is held": resultOf(put("B"), book(slot)),
		"repeat of a new id":     (&schema.Result{Outcome: schema.Duplicate}).Encode(),
	} {
		id, err := apply(s, result)
		if err == nil || errors.Is(err, schema.ErrUnknownEffect) != (name == "unknown effect") {
			t.Errorf("%s: got %v", name, err)
		}
		_, known := s.Lookup(id)
		expect.Equal(t, name+": sum, id and position", []any{s.Sum(), known, s.Passed(1)}, []any{sum, false, uint64(2)})
	}
	expect.Equal(t, "effects under a taken id are refused", s.Apply(3, 1, 3, first, resultOf(put("B"))) != nil, true)
}

func TestLaterEffectsSeeEarlierOnes(t *testing.T) {
	s, slot := New(), schema.Slot{Resource: "A", Window: schema.Window{Start: 0, End: 60}, Choice: 0}
	first := commit(t, s, put("A"), book(slot))
	second := commit(t, s, edit(first), book(slot))
	expect.Equal(t, "claims", s.Claims("A", slot.Window, 9), []Claim{{second, slot.Window, false}})
}

func TestALaterReleasesCauseAndAttributesAreApplied(t *testing.T) {
	r := schema.Result{Outcome: schema.Applied, Cause: 200, Effects: []schema.Effect{put("A")}, Attributes: string(schema.AppendAttribute(nil, 7, "later"))}
	_, err := apply(New(), r.Encode())
	expect.Equal(t, "error", err, nil)
}

func TestConflictsAreBounded(t *testing.T) {
	s := New()
	id := commit(t, s)
	for n := range uint64(2 * ledger.ConflictsMax) {
		expect.Equal(t, "error", s.Apply(2+n, 1, 2+n, id, (&schema.Result{Outcome: schema.Conflict}).Encode()), nil)
	}
	known, _ := s.Lookup(id)
	expect.Equal(t, "conflicts", len(known.Conflicts), ledger.ConflictsMax)
}

func TestABatchStopsAtADoubleBooking(t *testing.T) {
	s, slot := New(), schema.Slot{Resource: "A", Window: schema.Window{Start: 0, End: 60}, Choice: 0}
	commit(t, s, put("A"))
	results := []string{resultOf(book(slot)), resultOf(edit("b:0")), resultOf(book(slot)), resultOf(book(slot)), resultOf(edit("b:3"))}
	n, err := s.ApplyAll(2, len(results), func(i int) (_ schema.Position, id, result string) {
		return schema.Position{Stream: 2, Seq: uint64(i + 1)}, fmt.Sprint("b:", i), results[i]
	})
	expect.Equal(t, "applied, failed, head", []any{n, err != nil, s.Head()}, []any{3, true, uint64(4)})
	expect.Equal(t, "claims", s.Claims("A", slot.Window, 9), []Claim{{"b:2", slot.Window, false}})
}
