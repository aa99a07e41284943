package booking

import (
	"fmt"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// Three bookings fill one request in turn. A camp gets some of those results ahead of its log, in any order.
func TestNoReceiptsGiveOneRequestTwoUnits(t *testing.T) {
	for _, ids := range [][]string{{"a:1", "a:2", "a:3"}, {"a:2", "a:1", "a:3"}, {"a:2", "a:3", "a:1"}} {
		l := newTelling(t)
		camp, first := l.Fork(), l.commits+1
		var entries []entry
		commit := func(id string, r Request) {
			e, _ := l.decide(&bayou.Write{Name: bayou.Name{Stream: bayou.Stream(10 + len(entries)), Seq: 1}, ID: id, Body: r.Encode()})
			l.commits++
			e.applyTo(t, l.Tables, l.commits)
			entries = append(entries, e)
		}
		for i, id := range ids {
			if i > 0 {
				commit(fmt.Sprint("a:1", i), ending(ids[i-1], ana))
			}
			book := wants(fmt.Sprintf("%c60-120", 'A'+i)).numbered("a:1")
			if id == book.Number {
				book.Number = ""
			}
			commit(id, book)
		}
		if b, _ := l.Booking(ids[2]); len(b.Slots) == 0 {
			t.Fatalf("the last of %v got nothing", ids)
		}

		view := camp.Overlay()
		var extend func(given []int)
		extend = func(given []int) {
			if holders := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { b, _ := view.Booking(id); return len(b.Slots) == 0 }); len(holders) > 1 {
				t.Fatalf("of %v, %v have units after the results %v", ids, holders, given)
			}
			for i, e := range entries {
				if !slices.Contains(given, i) {
					view.ApplyEarly(uint64(first+i), uint64(e.Stream), e.Seq, e.ID, e.result)
					extend(append(given, i))
					view.Undo(len(given))
				}
			}
		}
		extend(nil)
	}
}

// Ana withdraws her waiting book of E-7. A receipt then gives that id to a different book, so the withdrawal's row has another number.
func TestTheListOfRequestsDoesNotDependOnWhenItWasLastRead(t *testing.T) {
	var lists [2][]string
	for i := range lists {
		s := newTelling(t)
		view := s.Fork().Overlay()
		s.tentatively(view, "a:1", wants("X60-120").numbered("E-7"))
		s.tentatively(view, "a:2", wants("X60-120").numbered("E-7"))
		if s.tentatively(view, "a:3", ending("a:2", ana)); i == 0 {
			unfilledIn(view, state.UnfilledFilter{}, 0, 10)
		}
		other := wants("A60-120").numbered("E-8")
		e, _ := s.decide(&bayou.Write{Name: bayou.Name{Stream: 77, Seq: 1}, ID: "a:2", Body: other.Encode()})
		equal(t, "shown", view.ApplyEarly(uint64(s.commits+1), 77, 1, e.ID, e.result), true)
		lists[i] = unfilledIn(view, state.UnfilledFilter{}, 0, 10)
	}
	equal(t, "the list that had not been read", lists[1], lists[0])
}

func TestAReceiptThatStatesAnArchivedBookingTakesNothingFromItsRequest(t *testing.T) {
	s := newTelling(t)
	s.write(s, "a:1", wants("A60-120").numbered("E-7"))
	view := s.forgetful(1000).Overlay()
	for i, r := range []Request{wants("B2000-2060").numbered("E-7"), wants("C60-120").of("a:1")} {
		e, _ := s.decide(s.accept(fmt.Sprint("a:", i+2), r))
		s.commits++
		e.applyTo(t, s.Tables, s.commits)
		equal(t, "shown", view.ApplyEarly(uint64(s.commits), uint64(e.Stream), e.Seq, e.ID, e.result), true)
	}
	for id, want := range map[string]string{"a:1": "A60-120", "a:2": "B2000-2060"} {
		b, _ := view.Booking(id)
		equal(t, id, spell(b.Slots), want)
	}
}

// A diverted booking keeps the time that it has worked, and its request.
func TestADivertedBookingDoesNotHideTheOneThatFillsItsRequest(t *testing.T) {
	e7 := func(r *Request) { r.Number = "E-7" }
	divert := wants("A100-300").from(dispatcher).with(func(r *Request) { r.Divert = []string{"a:1"} })
	begin := func(f *fire) {
		f.do("a:1", wants("A60-300").with(e7), "booked A60-300")
		f.now = 100
	}
	fireStories(t, map[string]func(f *fire){
		"a plan sends the replacement first": func(f *fire) {
			begin(f)
			f.do("p", planning("s:", anyway(wants("B100-300").with(e7), divert)).from(dispatcher), "0: [B100-300] [A100-300]")
			f.do("a:2", wants("C100-300").with(e7), "rejected filled")
		},
		"a receipt states its row again": func(f *fire) {
			begin(f)
			f.do("d:1", divert, "booked A100-300")
			f.do("a:2", wants("B100-300").with(e7), "booked B100-300")
			camp := f.leave("camp")
			receipt := f.at(laptop+100, "a:3", cancelOf("a:1"))
			equal(f.T, "it is shown", camp.view.ApplyEarly(90, uint64(laptop+100), 1, "a:3", receipt.Encode()), true)
			camp.send("a:4", wants("C100-300").with(e7), "rejected filled")
		},
	})
}
