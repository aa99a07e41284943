package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/spill"
)

// A babbler makes well-formed results that no rules gave, in so small a world that they keep meeting.
type babbler struct{ *rand.Rand }

func (b babbler) id() string       { return fmt.Sprint("e:", 1+b.IntN(8)) }
func (b babbler) resource() string { return expect.OneOf(b.Rand, "T", "T", "U", "NEW") }

func (b babbler) slots(least int) (slots []schema.Slot) {
	for range least + b.IntN(2) {
		slots = append(slots, slotOf(b.resource(), schema.Minute(30*b.IntN(8))))
	}
	return slots
}

func (b babbler) effect(old bool) schema.Effect {
	e := schema.Effect{Booking: expect.OneOf(b.Rand, "", b.id()), Of: b.id(), Slots: b.slots(1), IfOwn: b.IntN(2) == 0, InForce: b.IntN(2) == 0}
	if e.Kind = expect.OneOf(b.Rand, schema.PutBooking, schema.PutBooking, schema.PutNotice, schema.CancelBooking); old {
		e.Kind = expect.OneOf(b.Rand, schema.MakeBooking, schema.SetSlots, schema.CancelBooking)
	}
	if b.IntN(3) == 0 {
		e.Kind = schema.EffectKind(b.IntN(int(schema.Order) + 1))
	}
	if e.Kind == schema.PutBooking {
		e.Status, e.Changed, e.Version = expect.OneOf(b.Rand, schema.StatusActive, schema.Status(1+b.IntN(int(schema.StatusRefused)))), b.IntN(4) > 0, expect.OneOf(b.Rand, "", b.id())
		if e.Known, e.Owner = e.Changed && b.IntN(2) == 0, expect.OneOf(b.Rand, "", "", "cy"); e.Status != schema.StatusActive {
			e.Slots = nil
		}
	}
	e.Resource = schema.Resource{ID: b.resource(), Kind: "tender", InService: b.IntN(3) > 0}
	e.Hold = &schema.HoldTerms{ID: b.id(), Resources: []string{b.resource(), b.resource()}[:b.IntN(3)], Window: schema.Window{Start: 0, End: 600}}
	e.Fence, e.Parts = schema.Fence{Target: schema.Target{Table: schema.BookingTable, ID: b.id()}, UpTo: []schema.Position{{Stream: 2, Seq: uint64(b.IntN(20))}}}, 1
	answer := schema.Answer{Own: b.IntN(2) == 0, Request: schema.NameHash(b.id()), Slots: b.slots(0)}
	e.Notice = schema.Notice{Booking: e.Booking, Kind: schema.ChangeKind(b.IntN(int(schema.Diverted) + 1)), Cause: schema.CauseHeld, Answers: []schema.Answer{answer}}
	return e
}

func (b babbler) result() string {
	r := schema.Result{Outcome: expect.OneOf(b.Rand, schema.Booked, schema.Booked, schema.Booked, schema.Applied, schema.Applied, schema.Rejected, schema.Duplicate, schema.Conflict, schema.Declined), By: expect.OneOf(b.Rand, "ana", "bo")}
	r.Cause, r.Old = expect.OneOf(b.Rand, schema.CauseNone, schema.CauseNone, schema.CauseForeignID), b.IntN(8) == 0
	for range b.IntN(4) {
		r.Effects = append(r.Effects, b.effect(r.Old))
	}
	return r.Encode()
}

// tables returns the state after some of its results, half of the time from a base.
func (b babbler) tables(t *testing.T) *Tables {
	s := New()
	commit(t, s, put("T"))
	commit(t, s, put("U"))
	for range b.IntN(6) {
		next := s.Passed(1) + 1
		e := expect.OneOf(b.Rand, book(b.slots(1)...), schema.Effect{Kind: schema.CancelBooking, Booking: b.id()}, edit(b.id(), b.slots(0)...))
		_ = s.Apply(next, 1, next, b.id(), resultOf(e)) // one that doesn't fit changes nothing
	}
	if b.IntN(2) == 0 {
		return s
	}
	commit(t, s, schema.Effect{Kind: schema.Archive, Before: 200})
	s, err := LoadBase(func(yield func(string) bool) {
		for _, row := range s.Condense() {
			yield(string(row))
		}
	}, spill.Policy{})
	expect.Equal(t, "error", err, nil)
	return s
}

// portrait is what readers see. It checks that the calendars have just the slots of the bookings.
func portrait(t *testing.T, o *Overlay) []any {
	t.Helper()
	seen, slots := []any{o.Sum(), o.Holds(), changesIn(o)}, map[Claim]int{}
	for n := range 8 {
		id := fmt.Sprint("e:", n+1)
		known, _ := o.Lookup(id)
		booking, _ := o.Booking(id)
		seen = append(seen, known, booking, o.Standing(id))
		k, r := o.find(id)
		for _, g := range o.slotsOf(k, r) {
			slots[Claim{Booking: id, Window: g.Window}]++
		}
	}
	for _, resource := range []string{"T", "U", "NEW"} {
		for _, c := range o.Claims(resource, schema.Window{Start: 0, End: 600}, 99) {
			seen = append(seen, c)
			slots[Claim{Booking: c.Booking, Window: c.Window}]--
		}
	}
	for c, surplus := range slots {
		if surplus != 0 {
			t.Fatalf("the bookings and the calendars differ in %+v", c)
		}
	}
	return seen
}

// Receipts are saved, so one that stopped a replica would stop it at every start. They need not be of
// one history: restored voters give commit numbers out again, and anybody can replay the old receipts.
func FuzzEarlyResults(f *testing.F) {
	for seed := range uint64(50) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		b := babbler{rand.New(rand.NewPCG(seed, 0))}
		for range 10 {
			o := b.tables(t).Overlay()
			var before [][]any
			for seq := range uint64(12) {
				before = append(before, portrait(t, o))
				id, commit := b.id(), uint64(100+b.IntN(20))
				if b.IntN(3) > 0 {
					if o.ApplyEarly(commit, 2, seq+1, id, b.result()) {
						continue
					}
					expect.Equal(t, "after a result that is not shown", portrait(t, o), before[seq])
					o.Undo(int(seq))
				}
				// A write waits, or is executed in the place of its receipt.
				if o.try(2, seq+1, id, expect.OneOf(b.Rand, resultOf(book(b.slots(1)...)), b.result())) != nil {
					o.Undo(int(seq))
					o.beginStep(2)
				}
			}
			for portrait(t, o); len(before) > 0; before = before[:len(before)-1] {
				o.Undo(len(before) - 1)
				expect.Equal(t, "after an undo", portrait(t, o), before[len(before)-1])
			}
		}
	})
}
