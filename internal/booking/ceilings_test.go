package booking

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"emberline/internal/schema"
	"emberline/internal/state"
)

// A result has all the open answers of each booking that its write names.
func TestASeenWhoseResultIsTooLargeIsRejected(t *testing.T) {
	s, all := newTelling(t), Request{Op: Seen, By: ana}
	large := slices.Repeat([]schema.Slot{{Resource: strings.Repeat("x", 40), Window: theHour}}, NeedsMax)
	for i := range 20 {
		mark := aMark{Booking: fmt.Sprint("made-up:", i), Owner: schema.NameHash(ana.Name)}
		all.Marks, mark.Slots = append(all.Marks, mark), large
		s.see(mark)
	}
	w := s.accept("all", all)
	tentative, _ := s.rules.Decide(s.Overlay(), w)
	e, _ := s.commit(s, w)
	equal(t, "cause", decoded(t, e.result).Cause, schema.CauseTooLarge)
	equal(t, "tentative result", tentative, e.result)
}

// A slippingReader stands for a slip in the rules that some write runs into.
type slippingReader struct{ state.Reader }

func (slippingReader) Search(state.Query) *state.Search { return nil }

func TestAWriteThatTripsTheRulesIsRejectedAndTold(t *testing.T) {
	s := newTelling(t)
	s.dispatch("d:1", "", "A")
	r := asking("", "A", "A")
	r.Needs[0].Else = []Fallback{{Kind: "tender", WithinM: 1000}}
	w := s.accept("a:1", r)
	result, _ := s.rules.Decide(slippingReader{s.Tables}, w)
	s.commits++
	entry{w, result}.applyTo(t, s.Tables, s.commits)
	s.expect("lost A> faulty")
	equal(t, "the next write", s.write(s, "a:2", r).Outcome, schema.Booked)
}

// Every replica applies a seen, and nothing counts that work. Memory stands in for time here.
func TestAMarkCostsNoMoreBesideLargeOnes(t *testing.T) {
	s, small := newTelling(t), Request{Op: Seen, By: ana}
	large := slices.Repeat([]schema.Slot{{Resource: strings.Repeat("x", NameMax), Window: theHour}}, NeedsMax)
	for n := range 200 {
		id := fmt.Sprint("made-up:", n)
		mark := aMark{Booking: id, Owner: schema.NameHash(ana.Name)}
		if n%4 == 0 {
			small.Marks = append(small.Marks, mark)
		} else {
			mark.Slots = large
		}
		s.see(mark)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.write(s, "small", small)
	runtime.ReadMemStats(&after)
	if each := int(after.TotalAlloc-before.TotalAlloc) / len(small.Marks); each > 20<<10 {
		t.Errorf("each mark took %d KB", each>>10)
	}
	n := throughCheckpoint(t, s.Tables).Notice("made-up:1", ana.Name)
	equal(t, "the slots of a large one", len(n.Was(nil)), len(large))
}
