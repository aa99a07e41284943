package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// A babbler makes well-formed results that no rules gave, in so small a world that they keep meeting.
type babbler struct{ *rand.Rand }

func (b babbler) id() string       { return fmt.Sprint("e:", 1+b.IntN(8)) }
func (b babbler) resource() string { return oneOf(b.Rand, "T", "T", "U", "NEW") }

func (b babbler) slots(least int) (slots []Slot) {
	for range least + b.IntN(2) {
		slots = append(slots, slotOf(b.resource(), Minute(30*b.IntN(8))))
	}
	return slots
}

func (b babbler) effect(old bool) Effect {
	e := Effect{Booking: oneOf(b.Rand, "", b.id()), Of: b.id(), Slots: b.slots(1), IfOwn: b.IntN(2) == 0, InForce: b.IntN(2) == 0}
	if e.Kind = oneOf(b.Rand, PutBooking, PutBooking, PutNotice, CancelBooking); old {
		e.Kind = oneOf(b.Rand, MakeBooking, SetSlots, CancelBooking)
	}
	if b.IntN(3) == 0 {
		e.Kind = EffectKind(b.IntN(int(Order) + 1))
	}
	if e.Kind == PutBooking {
		e.Status, e.Changed, e.Version = oneOf(b.Rand, StatusActive, Status(1+b.IntN(int(StatusRefused)))), b.IntN(4) > 0, oneOf(b.Rand, "", b.id())
		if e.Known, e.Owner = e.Changed && b.IntN(2) == 0, oneOf(b.Rand, "", "", "cy"); e.Status != StatusActive {
			e.Slots = nil
		}
	}
	e.Resource = Resource{ID: b.resource(), Kind: "tender", InService: b.IntN(3) > 0}
	e.Hold = &HoldTerms{ID: b.id(), Resources: []string{b.resource(), b.resource()}[:b.IntN(3)], Window: Window{0, 600}}
	e.Fence, e.Parts = Fence{Target{BookingTable, b.id()}, []Position{{2, uint64(b.IntN(20))}}}, 1
	answer := Answer{Own: b.IntN(2) == 0, Request: NameHash(b.id()), Slots: b.slots(0)}
	e.Notice = Notice{Booking: e.Booking, Kind: ChangeKind(b.IntN(int(Diverted) + 1)), Cause: CauseHeld, Answers: []Answer{answer}}
	return e
}

func (b babbler) result() string {
	r := Result{Outcome: oneOf(b.Rand, Booked, Booked, Booked, Applied, Applied, Rejected, Duplicate, Conflict, Declined), By: oneOf(b.Rand, "ana", "bo")}
	r.Cause, r.Old = oneOf(b.Rand, CauseNone, CauseNone, CauseForeignID), b.IntN(8) == 0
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
		e := oneOf(b.Rand, book(b.slots(1)...), Effect{Kind: CancelBooking, Booking: b.id()}, edit(b.id(), b.slots(0)...))
		_ = s.Apply(next, 1, next, b.id(), resultOf(e)) // one that doesn't fit changes nothing
	}
	if b.IntN(2) == 0 {
		return s
	}
	commit(t, s, Effect{Kind: Archive, Before: 200})
	s, err := LoadBase(func(yield func(string) bool) {
		for _, row := range s.Condense() {
			yield(string(row))
		}
	}, Shelving{})
	equal(t, "error", err, nil)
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
		for _, c := range o.Claims(resource, Window{0, 600}, 99) {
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
					equal(t, "after a result that is not shown", portrait(t, o), before[seq])
					o.Undo(int(seq))
				}
				// A write waits, or is executed in the place of its receipt.
				if o.try(2, seq+1, id, oneOf(b.Rand, resultOf(book(b.slots(1)...)), b.result())) != nil {
					o.Undo(int(seq))
					o.beginStep(2)
				}
			}
			for portrait(t, o); len(before) > 0; before = before[:len(before)-1] {
				o.Undo(len(before) - 1)
				equal(t, "after an undo", portrait(t, o), before[len(before)-1])
			}
		}
	})
}
