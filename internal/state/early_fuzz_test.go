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

func (b babbler) effect(recallable []string) Effect {
	e := Effect{Booking: b.id(), Of: b.id(), Slots: b.slots(1), IfOwn: b.IntN(2) == 0, InForce: b.IntN(2) == 0, Change: ChangeKind(b.IntN(int(Diverted) + 1))}
	if e.Kind = oneOf(b.Rand, MakeBooking, SetSlots, CancelBooking, PutNotices, Recall); b.IntN(2) == 0 {
		e.Kind = EffectKind(b.IntN(int(Recall) + 1))
	}
	e.Resource = Resource{ID: b.resource(), Kind: "tender", InService: b.IntN(3) > 0}
	e.Hold = &HoldTerms{ID: b.id(), Resources: []string{b.resource(), b.resource()}[:b.IntN(3)], Window: Window{0, 600}}
	e.Fence = Fence{Target{BookingTable, b.id()}, []Position{{2, uint64(b.IntN(20))}}}
	e.Notices = []Notice{{Booking: b.id(), Learnt: b.id(), Kind: e.Change, Cause: oneOf(b.Rand, CauseNone, CauseGone, CauseHeld), Was: b.slots(0)}}
	if e.Kind == Recall {
		e.Note = oneOf(b.Rand, recallable...)
	}
	return e
}

func (b babbler) result(recallable []string) string {
	r := Result{Outcome: oneOf(b.Rand, Booked, Booked, Applied, Rejected, Duplicate, Conflict), By: oneOf(b.Rand, "ana", "bo")}
	r.Cause = oneOf(b.Rand, CauseNone, CauseNone, CauseForeignID)
	for range b.IntN(4) {
		r.Effects = append(r.Effects, b.effect(recallable))
	}
	if b.IntN(4) == 0 {
		r.SetHadEnded(&Booking{Version: b.id()})
	}
	return r.Encode()
}

// tables returns the state after some of its results, half of the time from a base, and the rows that a voter could recall.
func (b babbler) tables(t *testing.T) (s *Tables, recallable []string) {
	s, recallable = New(), []string{""}
	commit(t, s, put("T"))
	commit(t, s, put("U"))
	for range b.IntN(6) {
		next := s.Passed(1) + 1
		e := oneOf(b.Rand, book(b.slots(1)...), Effect{Kind: CancelBooking, Booking: b.id()}, Effect{Kind: SetSlots, Booking: b.id(), Slots: b.slots(1)})
		_ = s.Apply(next, 1, next, b.id(), resultOf(e)) // one that doesn't fit changes nothing
	}
	if b.IntN(2) == 0 {
		return s, recallable
	}
	commit(t, s, Effect{Kind: Archive, Before: 200})
	for n := range 8 {
		recallable = append(recallable, s.Recollection(fmt.Sprint("e:", n+1), "ana"))
	}
	s, err := LoadBase(func(yield func(string) bool) {
		for _, row := range s.Condense() {
			yield(string(row))
		}
	}, Shelving{})
	equal(t, "error", err, nil)
	return s, recallable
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
			s, recallable := b.tables(t)
			o := s.Overlay()
			var before [][]any
			for seq := range uint64(12) {
				before = append(before, portrait(t, o))
				if id, result := b.id(), b.result(recallable); !o.ApplyEarly(100+seq, 2, seq+1, id, result) {
					equal(t, "after a result that is not shown", portrait(t, o), before[seq])
					o.Undo(int(seq))
					// The view then executes the write in the receipt's place.
					if !o.Reapply(2, seq+1, id, oneOf(b.Rand, resultOf(book(b.slots(1)...)), b.result(recallable))) {
						o.ApplyEarly(100+seq, 2, seq+1, id, result)
					}
				}
			}
			for portrait(t, o); len(before) > 0; before = before[:len(before)-1] {
				o.Undo(len(before) - 1)
				equal(t, "after an undo", portrait(t, o), before[len(before)-1])
			}
		}
	})
}
