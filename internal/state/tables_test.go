package state

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
)

// Package booking tests whole histories against a model. These tests are of what its rules never ask for.

func oneOf[T any](r *rand.Rand, values ...T) T { return values[r.IntN(len(values))] }

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

func resultOf(effects ...Effect) string {
	return (&Result{Outcome: Applied, By: "ana", Effects: effects}).Encode()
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

func book(slots ...Slot) Effect { return Effect{Kind: MakeBooking, Slots: slots} }

// Results are stored and signed, so their rows must never change.
func TestRowsDoNotChange(t *testing.T) {
	r := Result{Outcome: Booked, Cause: CauseHeld, Need: 1, By: "ana", Attributes: "\x09\x01x", Effects: []Effect{
		{Kind: MakeBooking, Slots: []Slot{{"T", Window{60, 90}, 2}}, Crew: "E", Note: "n"},
		{Kind: SetSlots, Booking: "b", Slots: []Slot{{"T", Window{1, 2}, 0}}},
		{Kind: CancelBooking, Booking: "b", IfOwn: true},
		{Kind: PutResource, Resource: Resource{"T", "k", Point{1, -1}, []string{"t"}, true}},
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
	second := commit(t, s, Effect{Kind: CancelBooking, Booking: first}, book(slot))
	equal(t, "claims", s.Claims("A", slot.Window, 9), []Claim{{second, slot.Window, false}})
}

func TestALaterReleasesCauseAndAttributesAreApplied(t *testing.T) {
	r := Result{Outcome: Applied, Cause: 200, Effects: []Effect{put("A")}, Attributes: string(AppendAttribute(nil, 7, "later"))}
	_, err := apply(New(), r.Encode())
	equal(t, "error", err, nil)
}

func TestALaterFenceDoesNotForgetWhoSetAnEarlierOne(t *testing.T) {
	s, target := New(), Target{BookingTable, "b"}
	for i, id := range []string{"tablet:5", "tablet:9", "phone:1"} {
		fence := Effect{Kind: AddFence, Fence: Fence{target, []Position{{uint64(2 + i), 1}}}}
		equal(t, "error", s.Apply(uint64(1+i), 1, uint64(1+i), id, resultOf(fence)), nil)
	}
	equal(t, "error", s.Apply(4, 3, 1, "other:1", resultOf()), nil) // all that tablet:9 waited for

	var saved bytes.Buffer
	equal(t, "error", s.WriteCheckpoint(&saved), nil)
	loaded, err := LoadCheckpoint(&io.LimitedReader{R: &saved, N: int64(saved.Len())}, Shelving{})
	equal(t, "error", err, nil)
	for _, s := range []*Tables{s, loaded} {
		for id, want := range map[string]bool{"tablet:4": true, "tablet:6": false, "phone:0": true} {
			equal(t, id+" is fenced", s.FencedBy(target, "ana", id, Position{9, 1}) != nil, want)
		}
	}
}

func TestFencesAreDroppedOnceTheirPositionsPass(t *testing.T) {
	s, target := New(), Target{BookingTable, "b"}
	fence := func(upTo ...Position) { commit(t, s, Effect{Kind: AddFence, Fence: Fence{target, upTo}}) }
	fence(Position{2, 1})
	fence(Position{2, 3}, Position{1, 1})
	fence(Position{2, 2})
	for seq := uint64(1); seq <= 3; seq++ {
		equal(t, "fenced", s.FencedBy(target, "ana", "late", Position{2, seq}) != nil, true)
		equal(t, "error", s.Apply(10+seq, 2, seq, fmt.Sprint("late:", seq), resultOf()), nil)
	}
	equal(t, "fences left", len(s.fences.due)+len(s.fences.fencers), 0)
}

func TestAFenceAgainstLostWritesWaitsForOneAtATime(t *testing.T) {
	s, target := New(), Target{BookingTable, "b"}
	var lost []Position
	for stream := range uint64(PositionsMax) {
		lost = append(lost, Position{100 + stream, 1})
	}
	for n := range uint64(10) {
		equal(t, "error", s.Apply(1+n, 1, 1+n, fmt.Sprint("tablet:", 1+n), resultOf(Effect{Kind: AddFence, Fence: Fence{target, lost}})), nil)
	}
	equal(t, "positions waited for", len(s.fences.due), 1)
	equal(t, "rows that wait", len(s.fences.due[lost[0]]), 1)
	for n, p := range slices.Backward(lost) {
		equal(t, "fenced", s.FencedBy(target, "ana", "late", p) != nil, true)
		equal(t, "error", s.Apply(uint64(100-n), p.Stream, p.Seq, fmt.Sprint("late:", n), resultOf()), nil)
	}
	equal(t, "fences left", len(s.fences.due)+len(s.fences.fencers), 0)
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

// fencedRow commits changes of one row by ana, each with the id and the position that it is given.
func fencedRow(t *testing.T, changes int, each func(n int) (id string, upTo Position)) (*Tables, Target) {
	s, target := New(), Target{ResourceTable, "T"}
	for n := range changes {
		id, upTo := each(n)
		equal(t, "error", s.Apply(uint64(1+n), 1, uint64(1+n), id, resultOf(Effect{Kind: AddFence, Fence: Fence{target, []Position{upTo}}})), nil)
	}
	return s, target
}

func TestARowsFencesStayFewAndForgetNothing(t *testing.T) {
	const changes = 1000
	for _, form := range []string{"uuid-%d", "run%d:5"} {
		s, target := fencedRow(t, changes, func(n int) (string, Position) {
			return fmt.Sprintf(form, n), Position{uint64(2 + n/10), uint64(1 + n%10)}
		})
		var saved bytes.Buffer
		equal(t, "error", s.WriteCheckpoint(&saved), nil)
		loaded, err := LoadCheckpoint(&io.LimitedReader{R: &saved, N: int64(saved.Len())}, Shelving{})
		equal(t, "error", err, nil)
		for _, s := range []*Tables{s, loaded} {
			equal(t, "the list is short", len(s.fencersOf(authoredRow{"ana", target})) <= 65, true)
			for stream := range uint64(changes / 10) {
				equal(t, "a named write is fenced", s.FencedBy(target, "ana", "late", Position{2 + stream, 10}) != nil, true)
				equal(t, "the next is fenced", s.FencedBy(target, "ana", "late", Position{2 + stream, 11}) != nil, false)
			}
			for run := range changes {
				equal(t, "a first copy is fenced", s.FencedBy(target, "ana", fmt.Sprintf("run%d:4", run), Position{999, 1}) != nil, form == "run%d:5")
				equal(t, "a later change is fenced", s.FencedBy(target, "ana", fmt.Sprintf("run%d:6", run), Position{999, 1}) != nil, false)
			}
			for n := range uint64(changes) {
				equal(t, "error", s.Apply(changes+1+n, 2+n/10, 1+n%10, fmt.Sprint("late:", n), resultOf()), nil)
			}
			equal(t, "fences left", len(s.fences.due)+len(s.fences.fencers), 0)
		}
	}
}

// A tracker reports one position after another, under UUIDs, in a session that has given up on a lost laptop.
func TestAFenceCostsNoMoreThanTheOneBefore(t *testing.T) {
	const changes, bytesEachMax = 4000, 4 << 10
	o, fence := New().Overlay(), resultOf(Effect{Kind: AddFence, Fence: Fence{Target{ResourceTable, "T"}, []Position{{7, 1}}}})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for n := range uint64(changes) {
		o.Apply(1, 1+n, fmt.Sprint("uuid-", n), fence)
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / changes; each > bytesEachMax {
		t.Errorf("each change took %d bytes", each)
	}
}

func TestANumberedSessionLeavesNothingToWaitFor(t *testing.T) {
	s, _ := fencedRow(t, 100, func(n int) (string, Position) { return fmt.Sprint("a:", n), Position{7, SessionSeq + uint64(n)} })
	equal(t, "positions waited for", len(s.fences.due), 0)
}
