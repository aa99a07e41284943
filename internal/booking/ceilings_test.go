package booking

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// The rules fill an archived booking's slots into its mark, and the notices of a late seen keep them.
func TestASeenWhoseResultIsTooLargeIsRejected(t *testing.T) {
	s, unit := newTelling(t), strings.Repeat("T", 40)
	s.write(s, "put:long", putAt(unit, 44, -121))
	early, late := Request{Op: Seen, By: ana}, Request{Op: Seen, By: ana, Copy: Copy{After: []bayou.Name{{Stream: 2, Seq: 1}}}}
	for i := range 20 {
		id, book := fmt.Sprint("old:", i), Request{Op: Book, By: ana}
		for n := range NeedsMax {
			start := state.Minute(i*NeedsMax + n)
			book.Needs = append(book.Needs, Need{Resource: unit, Window: state.Window{Start: start, End: start + 1}})
		}
		s.write(s, id, book)
		mark := aMark{Booking: id, Owner: state.NameHash(ana.Name)}
		early.Marks = append(early.Marks, mark)
		mark.Slots = []state.Slot{{Resource: "A", Window: theHour}}
		late.Marks = append(late.Marks, mark)
	}
	s.write(s, "archive", Request{Op: Archive, By: state.Author{Name: "root", Rights: state.Admin}, Before: 10_000})
	s.write(s, "late", late)

	w := &bayou.Write{Name: late.After[0], ID: "early", Body: early.Encode()}
	tentative, _ := s.rules.Decide(s.Overlay(), w)
	e, _ := s.commit(s, w)
	equal(t, "cause", decoded(t, e.result).Cause, state.CauseTooLarge)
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
	equal(t, "the next write", s.write(s, "a:2", r).Outcome, state.Booked)
}

// Every replica applies a seen, and nothing counts that work. Memory stands in for time here.
func TestAMarkCostsNoMoreBesideLargeOnes(t *testing.T) {
	s, small := newTelling(t), Request{Op: Seen, By: ana}
	large := slices.Repeat([]state.Slot{{Resource: strings.Repeat("x", NameMax), Window: theHour}}, NeedsMax)
	for n := range 200 {
		id := fmt.Sprint("made-up:", n)
		mark := aMark{Booking: id, Owner: state.NameHash(ana.Name)}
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
