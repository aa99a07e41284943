package state

import (
	"cmp"
	"fmt"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/ledger"
)

// A follower has a decoder of its own. It must take a result just as applyText does, or refuse it, whichever byte is altered.
func TestAFollowerAgreesOnAlteredResults(t *testing.T) {
	base, slot, free := New(), schema.Slot{Resource: "A", Window: schema.Window{Start: 0, End: 60}, Choice: 0}, schema.Slot{Resource: "A", Window: schema.Window{Start: 60, End: 120}, Choice: 1}
	commit(t, base, put("A"))
	made := commit(t, base, book(slot))
	order := schema.Effect{Kind: schema.Order, Parts: 1, Lines: []schema.Line{{ID: 8, Epoch: 2}}}
	notice := func(booking string) schema.Effect {
		answers := []schema.Answer{{Own: true, Slots: []schema.Slot{{Resource: "A", Window: schema.Window{Start: 500, End: 600}, Choice: 0}}}, {Position: schema.Position{Stream: 7, Seq: 3}, Stands: true}}
		return schema.Effect{Kind: schema.PutNotice, Notice: schema.Notice{Booking: booking, Kind: schema.Moved, Answers: answers}}
	}
	told := schema.Result{By: "ana", Given: schema.Credentials{Issued: 5}, Effects: []schema.Effect{edit(made, free), order, notice(made)}}
	repeat := schema.Result{Outcome: schema.Duplicate, By: "ana", Effects: []schema.Effect{{Kind: schema.PutBooking, Status: schema.StatusActive, Slots: []schema.Slot{slot}}, notice("")}}
	want := schema.Effect{Kind: schema.PutShortage, Shortage: schema.Shortage{Cause: schema.CauseHeld, Asked: []schema.Slot{slot}}}
	refused := schema.Result{Outcome: schema.Rejected, By: "ana", Effects: []schema.Effect{{Kind: schema.PutBooking, Status: schema.StatusRefused, Changed: true, Request: "E-1"}, want}}
	refused.SetPlaces("\x02\x04")
	several := schema.Effect{Kind: schema.Order, Parts: 2, Lines: []schema.Line{{ID: 8, Epoch: 2}, {ID: 9, Epoch: 0}, {ID: 7, Epoch: 1}}}
	lost := schema.Effect{Kind: schema.PutNotice, Notice: schema.Notice{Booking: made, Kind: schema.Lost, By: "bo", Asked: []schema.Slot{free}, Answers: []schema.Answer{
		{Position: schema.Position{Stream: 7, Seq: 3}, Commit: 2, Request: 9, Until: 700, To: schema.Credentials{Issued: 5}, Slots: []schema.Slot{{Resource: "A", Window: schema.Window{Start: 10, End: 50}, Choice: 0}}},
		{Own: true, Request: 8, Aside: true, Slots: []schema.Slot{free}},
	}}}
	noted := edit(made, schema.Slot{Resource: "A", Window: schema.Window{Start: 10, End: 50}, Choice: 0})
	noted.Note = "n"
	numbered := book(free)
	numbered.Request, numbered.Noted, numbered.Maker = "E-1", "w:1", "bo"
	renumbered := edit(made, free)
	renumbered.Request, renumbered.Made = "e-2", 2
	handedOver := edit(made, free)
	handedOver.Owner, handedOver.Maker = "bo", "ana"
	// In these tables the booking has a notice, a reach, a number and an order that waits.
	worn := base.Fork()
	first := edit(made, schema.Slot{Resource: "A", Window: schema.Window{Start: 0, End: 50}, Choice: 1}, schema.Slot{Resource: "A", Window: schema.Window{Start: 200, End: 300}, Choice: 0})
	first.Request = "E-9"
	commit(t, worn, first, schema.Effect{Kind: schema.Order, Parts: 1, Lines: []schema.Line{{ID: 8, Epoch: 1}, {ID: 6, Epoch: 3}}}, lost)
	portray := func(s *Tables, err error) (all []any) {
		s.settleOrder(schema.Target{Table: schema.ResourceTable, ID: "A"})
		s.settleOrder(schema.Target{Table: schema.BookingTable, ID: made})
		for _, id := range []string{made, "w:4", "resource/A"} {
			row, _ := s.Row(id)
			known, _ := s.Lookup(id)
			k, r := s.find(id)
			all = append(all, row, known, s.Standing(id), s.Notice(id, "ana"), s.TakenBy(id), s.extra(ledger.Orders, k), s.reach(k, r),
				s.Request(cmp.Or(row.Request, id), row.Labels), s.History(id), s.extra(ledger.Requests, s.keyOf(string(schema.AppendRequestName(nil, "", row.Request)))))
			for h := range heads(s.posting(k).text()) {
				all = append(all, h.kind, h.span, s.names.owners.Labels(h.owner))
			}
		}
		return append(all, fmt.Sprint(err), s.Sum(), s.Resources("", 9))
	}
	for _, result := range []string{
		resultOf(book(free), notice("")), told.Encode(), resultOf(edit(made)), resultOf(put("A"), order), repeat.Encode(),
		resultOf(edit(made), lost, several, schema.Effect{Kind: schema.PutShortage}), resultOf(noted, lost, want), resultOf(put("A"), several),
		resultOf(edit(made), order, schema.Effect{Kind: schema.PutShortage}), refused.Encode(), resultOf(handedOver),
		resultOf(numbered, want), resultOf(renumbered, order),
	} {
		for _, id := range []string{"w:4", made} {
			for at := range len(result) {
				for _, delta := range []byte{0, 1, 2, 3, 4, 8, 16, 32, 64, 128, 240, 248, 254, 255} {
					altered := result[:at] + string([]byte{result[at] + delta}) + result[at+1:]
					for _, from := range []*Tables{base, worn} {
						short, long := from.Fork(), from.Fork()
						expect.Equal(t, fmt.Sprintf("%s, %q", id, altered), portray(short, short.Apply(4, 1, 4, id, altered)), portray(long, long.applyText(4, schema.Position{Stream: 1, Seq: 4}, id, altered)))
					}
				}
			}
		}
	}
}
