package state

import (
	"cmp"
	"fmt"
	"testing"
)

// A follower has a decoder of its own. It must take a result just as applyText does, or refuse it, whichever byte is altered.
func TestAFollowerAgreesOnAlteredResults(t *testing.T) {
	base, slot, free := New(), Slot{"A", Window{0, 60}, 0}, Slot{"A", Window{60, 120}, 1}
	commit(t, base, put("A"))
	made := commit(t, base, book(slot))
	order := Effect{Kind: Order, Parts: 1, Lines: []Line{{8, 2}}}
	notice := func(booking string) Effect {
		answers := []Answer{{Own: true, Slots: []Slot{{"A", Window{500, 600}, 0}}}, {Position: Position{7, 3}, Stands: true}}
		return Effect{Kind: PutNotice, Notice: Notice{Booking: booking, Kind: Moved, Answers: answers}}
	}
	told := Result{By: "ana", Given: Credentials{Issued: 5}, Effects: []Effect{edit(made, free), order, notice(made)}}
	repeat := Result{Outcome: Duplicate, By: "ana", Effects: []Effect{{Kind: PutBooking, Status: StatusActive, Slots: []Slot{slot}}, notice("")}}
	want := Effect{Kind: PutWant, Want: Want{Cause: CauseHeld, Asked: []Slot{slot}}}
	refused := Result{Outcome: Rejected, By: "ana", Effects: []Effect{{Kind: PutBooking, Status: StatusRefused, Changed: true, Request: "E-1"}, want}}
	refused.SetPlaces("\x02\x04")
	several := Effect{Kind: Order, Parts: 2, Lines: []Line{{8, 2}, {9, 0}, {7, 1}}}
	lost := Effect{Kind: PutNotice, Notice: Notice{Booking: made, Kind: Lost, By: "bo", Asked: []Slot{free}, Answers: []Answer{
		{Position: Position{7, 3}, Commit: 2, Request: 9, Until: 700, To: Credentials{Issued: 5}, Slots: []Slot{{"A", Window{10, 50}, 0}}},
		{Own: true, Request: 8, Aside: true, Slots: []Slot{free}},
	}}}
	noted := edit(made, Slot{"A", Window{10, 50}, 0})
	noted.Note = "n"
	numbered := book(free)
	numbered.Request, numbered.Noted, numbered.Maker = "E-1", "w:1", "bo"
	renumbered := edit(made, free)
	renumbered.Request, renumbered.Made = "e-2", 2
	handedOver := edit(made, free)
	handedOver.Owner, handedOver.Maker = "bo", "ana"
	// In these tables the booking has a notice, a reach, a number and an order that waits.
	worn := base.Fork()
	first := edit(made, Slot{"A", Window{0, 50}, 1}, Slot{"A", Window{200, 300}, 0})
	first.Request = "E-9"
	commit(t, worn, first, Effect{Kind: Order, Parts: 1, Lines: []Line{{8, 1}, {6, 3}}}, lost)
	portray := func(s *Tables, err error) (all []any) {
		s.settleOrder(Target{ResourceTable, "A"})
		s.settleOrder(Target{BookingTable, made})
		for _, id := range []string{made, "w:4", "resource/A"} {
			row, _ := s.Row(id)
			known, _ := s.Lookup(id)
			k, r := s.find(id)
			all = append(all, row, known, s.Standing(id), s.Notice(id, "ana"), s.TakenBy(id), s.extra(orders, k), s.reach(k, r),
				s.Request(cmp.Or(row.Request, id), row.Labels), s.History(id), s.extra(requests, s.keyOf(string(appendRequestName(nil, "", row.Request)))))
			for h := range heads(s.notices(k)) {
				all = append(all, h.kind, h.span, s.names.owners.labels(h.owner))
			}
		}
		return append(all, fmt.Sprint(err), s.Sum(), s.Resources("", 9))
	}
	for _, result := range []string{
		resultOf(book(free), notice("")), told.Encode(), resultOf(edit(made)), resultOf(put("A"), order), repeat.Encode(),
		resultOf(edit(made), lost, several, Effect{Kind: PutWant}), resultOf(noted, lost, want), resultOf(put("A"), several),
		resultOf(edit(made), order, Effect{Kind: PutWant}), refused.Encode(), resultOf(handedOver),
		resultOf(numbered, want), resultOf(renumbered, order),
	} {
		for _, id := range []string{"w:4", made} {
			for at := range len(result) {
				for _, delta := range []byte{0, 1, 2, 3, 4, 8, 16, 32, 64, 128, 240, 248, 254, 255} {
					altered := result[:at] + string([]byte{result[at] + delta}) + result[at+1:]
					for _, from := range []*Tables{base, worn} {
						short, long := from.Fork(), from.Fork()
						equal(t, fmt.Sprintf("%s, %q", id, altered), portray(short, short.Apply(4, 1, 4, id, altered)), portray(long, long.applyText(4, Position{1, 4}, id, altered)))
					}
				}
			}
		}
	}
}
