package state

import (
	"fmt"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/paging"
)

func slotOf(resource string, start schema.Minute) schema.Slot {
	return schema.Slot{Resource: resource, Window: schema.Window{Start: start, End: start + 60}}
}

// withOneBooking has the tenders T and U, and w:3 on both.
func withOneBooking(t *testing.T) *Overlay {
	s := New()
	commit(t, s, put("T"))
	commit(t, s, put("U"))
	commit(t, s, book(slotOf("T", 0), slotOf("U", 0)))
	return s.Overlay()
}

func expectBooking(t *testing.T, r Reader, id string, tentative bool, slots ...schema.Slot) {
	t.Helper()
	b, ok := r.Booking(id)
	expect.Equal(t, id, []any{ok, b.Tentative, b.Cancelled, b.Slots}, []any{true, tentative, false, slots})
	for _, s := range slots {
		expect.Equal(t, "the calendar", r.Claims(s.Resource, s.Window, 9), []Claim{{Booking: id, Window: s.Window, Tentative: tentative}})
	}
}

func TestAnEarlyResultIsFinalAndOlderRowsGiveWay(t *testing.T) {
	o := withOneBooking(t)
	before := o.Sum()
	expect.Equal(t, "applied", o.ApplyEarly(90, 2, 1, "e:1", resultOf(book(slotOf("T", 30), slotOf("NEW", 0)))), true)
	k, _ := o.Lookup("e:1")
	expect.Equal(t, "commit", k.Commit, 90)
	expectBooking(t, o, "e:1", false, slotOf("T", 30), slotOf("NEW", 0))
	expectBooking(t, o, "w:3", true, slotOf("U", 0))
	changes := o.Changes(Filter{Window: schema.Window{Start: 0, End: 600}}, 0, paging.Cursor{}, 9).Changes
	expect.Equal(t, "changes", len(changes), 1)
	expect.Equal(t, "the change", []any{changes[0].Booking, len(changes[0].Was), changes[0].Now, changes[0].Tentative}, []any{"w:3", 2, []schema.Slot{slotOf("U", 0)}, true})

	o.Undo(0)
	expect.Equal(t, "sum", o.Sum(), before)
	expectBooking(t, o, "w:3", false, slotOf("T", 0), slotOf("U", 0))
}

// The missing commit may only have shortened the booking that gives way.
func TestASlotThatGivesWayToAnEarlyResultIsInDoubt(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(90, 2, 1, "e:1", resultOf(book(slotOf("T", 30))))
	expect.Equal(t, "in doubt", o.InDoubt(schema.Slot{Resource: "T", Window: schema.Window{Start: 0, End: 30}}), true)
	o.Undo(0)
	expect.Equal(t, "in doubt once that is undone", o.InDoubt(slotOf("T", 0)), false)
}

func TestAnEarlyCopyOfAnUnknownWriteSaysNothing(t *testing.T) {
	o := withOneBooking(t)
	for _, result := range []string{(&schema.Result{Outcome: schema.Duplicate}).Encode(), "damaged"} {
		expect.Equal(t, "applied", o.ApplyEarly(90, 2, 1, "e:1", result), false)
		_, known := o.Lookup("e:1")
		expect.Equal(t, "known", known, false)
	}
}

// A duplicate sets no record of its own, so the booking whose row it states is the first of its step.
func TestAnEarlyDuplicateEndsABookingAndIsUndone(t *testing.T) {
	for _, afterAnAmend := range []bool{true, false} {
		o, slots := withOneBooking(t), []schema.Slot{slotOf("T", 0), slotOf("U", 0)}
		if afterAnAmend {
			slots = []schema.Slot{slotOf("T", 600)}
			o.ApplyEarly(80, 3, 1, "e:1", resultOf(edit("w:3", slots...)))
		}
		steps, sum := o.undo.len(), o.Sum()
		told := schema.Result{Outcome: schema.Duplicate, By: "ana", Effects: []schema.Effect{found("", schema.StatusCancelled, "d:1"), noticeOf("", schema.Cancelled)}}
		expect.Equal(t, "applied", o.ApplyEarly(90, 2, 1, "w:3", told.Encode()), true)
		expect.Equal(t, "the claims that are left", len(o.Claims("T", slots[0].Window, 9)), 0)
		o.Undo(steps)
		expect.Equal(t, "sum", o.Sum(), sum)
		expectBooking(t, o, "w:3", false, slots...)
	}
}

// found states the row of a booking that a write has left as it was.
func found(booking string, status schema.Status, version string, slots ...schema.Slot) schema.Effect {
	return schema.Effect{Kind: schema.PutBooking, Booking: booking, Status: status, Version: version, Slots: slots}
}

func noticeOf(booking string, kind schema.ChangeKind) schema.Effect {
	answer := schema.Answer{Own: true, Slots: []schema.Slot{slotOf("T", 300)}}
	return schema.Effect{Kind: schema.PutNotice, Notice: schema.Notice{Booking: booking, Kind: kind, Cause: schema.CauseHeld, Answers: []schema.Answer{answer}}}
}

func TestATentativeWriteLeavesAloneWhatAnEarlyAmendMadeOfItsBooking(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(90, 2, 1, "e:2", resultOf(edit("e:1", slotOf("T", 600))))
	for range 2 {
		o.Apply(3, 1, "e:1", resultOf(book(slotOf("U", 300))))
		expectBooking(t, o, "e:1", false, slotOf("T", 600))
		expect.Equal(t, "the slot that it had asked for", len(o.Claims("U", schema.Window{Start: 300, End: 360}, 9)), 0)
		o.Undo(1)
		expectBooking(t, o, "e:1", false, slotOf("T", 600))
	}
}

func TestAnEarlyAmendOutweighsAStrangersCancelAhead(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(80, 2, 1, "e:2", resultOf(schema.Effect{Kind: schema.CancelBooking, Booking: "e:1", IfOwn: true}))
	o.ApplyEarly(90, 2, 2, "e:3", resultOf(edit("e:1", slotOf("T", 600))))
	expectBooking(t, o, "e:1", false, slotOf("T", 600))
}

// The results of urgent writes come first.
func TestAnEarlyResultUndoesNoneOfALaterCommit(t *testing.T) {
	o, moved := withOneBooking(t), put("T")
	moved.Resource.At = geo.PointAt(44, -121)
	o.ApplyEarly(90, 3, 1, "u:1", resultOf(edit("w:3", slotOf("T", 600))))
	o.ApplyEarly(91, 3, 2, "u:2", resultOf(moved))
	for seq, e := range []schema.Effect{edit("w:3", slotOf("T", 300)), put("T"), book(slotOf("T", 630), slotOf("U", 630))} {
		id := fmt.Sprint("e:", seq)
		shown := o.ApplyEarly(uint64(80+seq), 2, uint64(seq+1), id, resultOf(e))
		known, _ := o.Lookup(id)
		expect.Equal(t, id, []any{shown, known.Commit}, []any{true, uint64(80 + seq)})
	}
	expectBooking(t, o, "w:3", false, slotOf("T", 600))
	expectBooking(t, o, "e:2", true, slotOf("U", 630))
	resource, _, _ := o.Resource("T")
	expect.Equal(t, "the position, and the changes", []any{resource.At, len(changesIn(o))}, []any{moved.Resource.At, 1})
}

func TestAnEarlyResultTakesASlotFromATentativeBookingAndLeavesItInDoubt(t *testing.T) {
	o := withOneBooking(t)
	o.Apply(3, 1, "waits", resultOf(book(slotOf("T", 600))))
	o.ApplyEarly(90, 2, 1, "e:1", resultOf(book(slotOf("T", 630))))
	expectBooking(t, o, "e:1", false, slotOf("T", 630))
	expectBooking(t, o, "waits", true)
	expect.Equal(t, "the change, and the rest of its slot", []any{changesIn(o)[0].Kind, o.InDoubt(slotOf("T", 570))}, []any{schema.Pending, true})
	o.Undo(1)
	expectBooking(t, o, "waits", true, slotOf("T", 600))
	expect.Equal(t, "after an undo", []any{len(changesIn(o)), o.InDoubt(slotOf("T", 570))}, []any{0, false})
}

func TestARejectionIsNotShownBesideTheEffectThatItsWriteHasHadTentatively(t *testing.T) {
	o := withOneBooking(t)
	o.Apply(2, 1, "d:1", resultOf(put("V")))
	expect.Equal(t, "shown", o.ApplyEarly(90, 2, 1, "d:1", (&schema.Result{Outcome: schema.Rejected, Cause: schema.CauseTokenRevoked, By: "ana"}).Encode()), false)
}

func TestAnEarlyHoldMayNameAResourceThatIsNotKnownYet(t *testing.T) {
	o := withOneBooking(t)
	hold := func(resources ...string) string {
		return resultOf(schema.Effect{Kind: schema.PutHold, Hold: &schema.HoldTerms{ID: "ridge", Site: "camp", Resources: resources, Window: schema.Window{Start: 0, End: 60}}})
	}
	o.ApplyEarly(80, 2, 1, "d:1", hold("T"))
	expect.Equal(t, "applied", o.ApplyEarly(90, 2, 2, "d:2", hold("U", "NEW")), true)
	expect.Equal(t, "the hold", o.Hold("ridge").Resources, []string{"U", "NEW"})
	expect.Equal(t, "the fleet", len(o.Resources("", 9)), 2)
}

func TestAnEarlyResultIsShownWholeOrNotAtAll(t *testing.T) {
	o := withOneBooking(t)
	before := o.Sum()
	expect.Equal(t, "applied", o.ApplyEarly(90, 2, 1, "e:1", resultOf(put("V"), book(slotOf("T", 100), slotOf("T", 100)))), false)
	_, known := o.Lookup("e:1")
	expect.Equal(t, "the state", []any{known, o.Sum(), o.undo.len()}, []any{false, before, 1})
}

func TestAWindowThatAnEarlyResultHasClosedIsNotOpenedAgain(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(90, 2, 1, "d:2", resultOf(schema.Effect{Kind: schema.CloseWindow, Of: "d:1"}))
	expect.Equal(t, "cancelled", o.Standing("d:1").IsCancelledFor("desk"), true)
}

func changesIn(r Reader) []Change {
	return r.Changes(Filter{Window: schema.Window{Start: 0, End: schema.MinuteMax}}, 0, paging.Cursor{}, 9).Changes
}

func outageOf(resource string) schema.Effect {
	return schema.Effect{Kind: schema.OpenWindow, Slots: []schema.Slot{{Resource: resource, Window: schema.Window{Start: 0, End: 9000}}}}
}

func TestAnEarlyBookingOfSeveralSlotsIsListedOnce(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(90, 2, 1, "e:1", resultOf(book(slotOf("T", 100), slotOf("U", 200))))
	page, _ := o.Bookings(Filter{Window: schema.Window{Start: 100, End: 900}}, paging.Cursor{}, 9)
	expect.Equal(t, "bookings", len(page), 1)

	o.Apply(3, 1, "d:1", resultOf(outageOf("T")))
	changes := o.Changes(Filter{Window: schema.Window{Start: 100, End: 900}}, 180, paging.Cursor{}, 9).Changes
	expect.Equal(t, "changes, and whether the first slot's end makes it past", []any{len(changes), changes[0].Past}, []any{1, false})
}

func TestAStandInForAResourceIsNeverFinal(t *testing.T) {
	o := withOneBooking(t)
	for i, e := range []schema.Effect{outageOf("NEW"), {Kind: schema.CloseWindow, Of: "d:0"}} {
		o.ApplyEarly(uint64(90+i), 2, uint64(1+i), "d:"+string(rune('0'+i)), resultOf(e))
		_, tentative, _ := o.Resource("NEW")
		expect.Equal(t, "tentative, and the fleet", []any{tentative, len(o.Resources("", 9))}, []any{true, 2})
	}
}

func TestAnEarlySwitchSaysNothingOfAHoldsTerms(t *testing.T) {
	s := New()
	commit(t, s, put("T"))
	commit(t, s, schema.Effect{Kind: schema.PutHold, Hold: &schema.HoldTerms{ID: "ridge", Site: "camp", Resources: []string{"T"}, Window: schema.Window{Start: 0, End: 60}}})
	o := s.Overlay()
	o.ApplyEarly(90, 2, 1, "p:1", resultOf(schema.Effect{Kind: schema.SwitchHold, Of: "ridge", InForce: true}))
	expect.Equal(t, "tentative", o.Hold("ridge").Tentative, true)
}

// The missing commits may have changed the booking, its notice or the outage, so a change is final only if one result has all of it.
func TestAChangeThatMixesAnEarlyResultWithOlderRowsIsTentative(t *testing.T) {
	amend, cancelled := edit("w:3", slotOf("T", 600)), found("w:3", schema.StatusCancelled, "d:1")
	amend.Known = false
	for name, c := range map[string]struct {
		committed, early []schema.Effect
		tentative        bool
	}{
		"a book that came out otherwise":     {nil, []schema.Effect{book(slotOf("T", 600)), noticeOf("", schema.Moved)}, false},
		"an amend that came out otherwise":   {nil, []schema.Effect{amend, noticeOf("w:3", schema.Moved)}, false},
		"an amend that found it cancelled":   {nil, []schema.Effect{cancelled, noticeOf("w:3", schema.Cancelled)}, false},
		"a notice without its row":           {nil, []schema.Effect{noticeOf("w:3", schema.Moved)}, true},
		"a row without its owner's notice":   {nil, []schema.Effect{cancelled}, true},
		"an amend, and an older notice":      {[]schema.Effect{noticeOf("w:3", schema.Moved)}, []schema.Effect{amend}, true},
		"a book, and an older outage":        {[]schema.Effect{{Kind: schema.OpenWindow, Slots: []schema.Slot{slotOf("T", 600)}}}, []schema.Effect{book(slotOf("T", 600))}, true},
		"an outage, and an older booking":    {nil, []schema.Effect{outageOf("T")}, true},
		"a breakdown, and an older booking":  {nil, []schema.Effect{{Kind: schema.PutResource, Resource: schema.Resource{ID: "T", Kind: "tender"}}}, true},
		"a seen, and an older outage":        {[]schema.Effect{outageOf("T"), noticeOf("w:3", schema.Moved)}, []schema.Effect{noticeOf("w:3", schema.Unchanged)}, true},
		"an older outage, and something new": {[]schema.Effect{outageOf("T")}, []schema.Effect{put("V")}, false},
	} {
		s := withOneBooking(t).base
		for _, e := range c.committed {
			commit(t, s, e)
		}
		o := s.Overlay()
		o.ApplyEarly(90, 2, 1, "e:1", resultOf(c.early...))
		if changes := changesIn(o); len(changes) != 1 || changes[0].Tentative != c.tentative {
			t.Errorf("after %s, the changes are %+v", name, changes)
		}
	}
}

// An id has several notices if authors have clashed over it.
func TestAnEarlyResultDoesNotMakeAnothersChangeFinal(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(80, 2, 1, "e:2", resultOf(noticeOf("e:1", schema.Moved)))
	o.ApplyEarly(90, 2, 2, "e:1", (&schema.Result{Outcome: schema.Rejected, By: "bo", Effects: []schema.Effect{found("", schema.StatusRefused, ""), noticeOf("", schema.Lost)}}).Encode())
	changes := changesIn(o)
	expect.Equal(t, "which are tentative", []any{changes[0].Owner, changes[0].Tentative, changes[1].Tentative}, []any{"ana", true, false})
}

// Another write may have won that id, so its owner need not be the booking's.
func TestABookingIsNotFinalWithTheOwnerOfATentativeBook(t *testing.T) {
	o := withOneBooking(t)
	amend := edit("new", slotOf("T", 600))
	amend.Owner, amend.Crew, amend.Incident, amend.Known = "owner", "E41", "Cedar", false
	o.ApplyEarly(90, 2, 1, "d:1", resultOf(amend))
	o.Apply(3, 1, "new", (&schema.Result{Outcome: schema.Booked, By: "rival", Effects: []schema.Effect{book(slotOf("T", 900))}}).Encode())
	b, _ := o.Booking("new")
	expect.Equal(t, "the labels, the slots, and tentative", []any{b.By, b.Crew, b.Incident, b.Slots, b.Tentative}, []any{"owner", "E41", "Cedar", []schema.Slot{slotOf("T", 600)}, false})
	gained, lost := changesIn(o)[0], changesIn(o)[1]
	expect.Equal(t, "what the owner is told", []any{gained.Owner, gained.Kind, gained.Cause}, []any{"owner", schema.Pending, schema.CauseCatchingUp})
	expect.Equal(t, "what the rival is told", []any{lost.Owner, lost.Kind, lost.Was}, []any{"rival", schema.Lost, []schema.Slot{slotOf("T", 900)}})
}

func TestTheKindOfAnEarlyChangeFitsWhatItsBookingHolds(t *testing.T) {
	for name, c := range map[string]struct {
		committed []schema.Effect
		early     schema.Effect
		want      schema.ChangeKind
	}{
		"a write that found it cancelled":            {nil, found("w:3", schema.StatusCancelled, "d:1"), schema.Cancelled},
		"one that found it diverted":                 {nil, found("w:3", schema.StatusDiverted, "d:1"), schema.Diverted},
		"a book that has all the slots of a change":  {[]schema.Effect{noticeOf("w:3", schema.Moved)}, book(slotOf("T", 0), slotOf("U", 0)), schema.Pending},
		"a notice of a booking that has yet to come": {nil, noticeOf("missing", schema.Moved), schema.Pending},
	} {
		s := withOneBooking(t).base
		for _, e := range c.committed {
			commit(t, s, e)
		}
		o := s.Overlay()
		o.ApplyEarly(90, 2, 1, "e:1", resultOf(c.early))
		if changes := changesIn(o); len(changes) != 1 || changes[0].Kind != c.want || len(changes[0].Now) > 0 || !changes[0].Tentative {
			t.Errorf("after %s, the changes are %+v", name, changes)
		}
	}
}

// The id is the cancel's in the log. Until that has come, a book that will lose the id has it here.
func TestARivalForACancelsIDDoesNotTurnItIntoADivert(t *testing.T) {
	for _, diverted := range []bool{false, true} {
		o := withOneBooking(t)
		status := map[bool]schema.Status{false: schema.StatusCancelled, true: schema.StatusDiverted}[diverted]
		o.ApplyEarly(90, 2, 1, "second", resultOf(found("w:3", status, "first")))
		o.Apply(3, 1, "first", resultOf(book(slotOf("T", 600))))
		b, _ := o.Booking("w:3")
		expect.Equal(t, "cancelled, diverted and tentative", []bool{b.Cancelled, b.Diverted, b.Tentative}, []bool{true, diverted, false})
	}
}

// A book that has lost its id is executed in the place of its early result, which can't be shown without the winner.
func TestAnEarlyCancelDoesNotMakeARivalsTentativeBookFinal(t *testing.T) {
	o := withOneBooking(t)
	o.Apply(3, 1, "new", (&schema.Result{Outcome: schema.Booked, By: "rival", Effects: []schema.Effect{book(slotOf("T", 900))}}).Encode())
	o.ApplyEarly(90, 2, 1, "d:1", resultOf(edit("new")))
	b, _ := o.Booking("new")
	expect.Equal(t, "the owner, cancelled, and tentative", []any{b.By, b.Cancelled, b.Tentative}, []any{"ana", true, false})
}

// A duplicate is executed in the place of its early result too, and then comes before later results, though it is tentative.
func TestAnEarlyAmendOutweighsADuplicateThatWasExecuted(t *testing.T) {
	o := withOneBooking(t)
	expect.Equal(t, "shown", o.ApplyEarly(89, 3, 1, "again", (&schema.Result{Outcome: schema.Duplicate, By: "ana"}).Encode()), false)
	o.Undo(0)
	o.Reset() // as a replay does before its first step
	o.Apply(3, 1, "again", resultOf(edit("w:3", slotOf("T", 900))))
	o.MarkUnshown("again", 89)
	o.ApplyEarly(90, 2, 1, "d:1", resultOf(edit("w:3", slotOf("T", 600))))
	expectBooking(t, o, "w:3", false, slotOf("T", 600))
}

func TestAnOlderResultDoesNotUndoACancelWhoseDuplicateHasCommitted(t *testing.T) {
	o := withOneBooking(t)
	o.Apply(3, 1, "again", resultOf(edit("w:3")))
	o.ApplyEarly(95, 3, 1, "again", (&schema.Result{Outcome: schema.Duplicate, By: "ana"}).Encode())
	o.MarkUnshown("again", 95)
	o.ApplyEarly(90, 2, 1, "d:1", resultOf(edit("w:3", slotOf("T", 600))))
	expect.Equal(t, "active", o.Standing("w:3").Active, false)
}

// No one history has these after an amend of e:1. Neither may leave the stand-in's claim behind.
func TestAnEarlyResultOfAnotherHistoryLeavesAStandInWhole(t *testing.T) {
	for id, e := range map[string]schema.Effect{"e:1": book(slotOf("U", 600)), "e:3": {Kind: schema.CloseWindow, Of: "e:1"}} {
		o := withOneBooking(t)
		sum := o.Sum()
		o.ApplyEarly(80, 2, 1, "e:2", resultOf(edit("e:1", slotOf("T", 600))))
		o.ApplyEarly(90, 3, 1, id, resultOf(e))
		b, _ := o.Booking("e:1")
		expect.Equal(t, "slots and claims", []int{len(b.Slots), len(o.Claims("T", schema.Window{Start: 600, End: 660}, 9)) + len(o.Claims("U", schema.Window{Start: 600, End: 660}, 9))}, []int{1, 1})
		o.Undo(0)
		expect.Equal(t, "sum", o.Sum(), sum)
	}
}

// The older edit's result would show a row as final that the later one has replaced, or leave its tentative row standing.
func TestAResultWhoseTentativeRowHidesALaterOneWaitsForAReplay(t *testing.T) {
	for _, laterFirst := range []bool{true, false} {
		o := withOneBooking(t)
		steps := []func(){
			func() { o.Apply(2, 1, "e:1", resultOf(edit("w:3", slotOf("T", 300)))) },
			func() { o.ApplyEarly(90, 3, 1, "u:1", resultOf(edit("w:3", slotOf("T", 600)))) },
		}
		if laterFirst {
			steps[0], steps[1] = steps[1], steps[0]
		}
		steps[0]()
		steps[1]()
		expect.Equal(t, "shown", o.ApplyEarly(80, 2, 1, "e:1", resultOf(edit("w:3", slotOf("U", 300)))), false)
	}
}

func TestAnEarlyResultMakesNoTwinOfATentativeResource(t *testing.T) {
	for _, e := range []schema.Effect{put("NEW"), book(slotOf("NEW", 0))} {
		o := withOneBooking(t)
		o.Apply(3, 1, "d:1", resultOf(put("new")))
		shown := o.ApplyEarly(90, 2, 1, "e:1", resultOf(e))
		expect.Equal(t, "shown, and the fleet", []any{shown, len(o.Resources("", 9))}, []any{false, 3})
	}
}

func TestATentativeEditOfALaterRowGivesWayToAnEarlyResult(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(90, 3, 1, "u:1", resultOf(book(slotOf("T", 300))))
	o.Apply(4, 1, "waits", resultOf(edit("u:1", slotOf("T", 600))))
	o.ApplyEarly(80, 2, 1, "e:1", resultOf(book(slotOf("T", 600))))
	expectBooking(t, o, "e:1", false, slotOf("T", 600))
}

func TestATraceThatWasLeftOpenEndsAfterAFrozenReceipt(t *testing.T) {
	o := withOneBooking(t)
	o.BeginTrace()
	expect.Equal(t, "shown", o.ApplyEarly(90, 2, 1, "e:1", resultOf(book(slotOf("U", 100)))), true)
	o.Freeze(1)
	expect.Equal(t, "it can be redone", o.EndTrace().redo.whole, false)
}

func TestAResultIsShownOverAnEditThatLiesOnTheStepOfADuplicatePlan(t *testing.T) {
	planOf := func(outcome schema.Outcome, step string) string {
		plan := schema.Result{Outcome: outcome, By: "ana"}
		plan.AddStep("step", step)
		return plan.Encode()
	}
	o := withOneBooking(t)
	o.Apply(3, 1, "plan", planOf(schema.Applied, resultOf(edit("w:3", slotOf("T", 900)))))
	o.MarkStepsUnshown(planOf(schema.Duplicate, (&schema.Result{Outcome: schema.Duplicate, By: "ana"}).Encode()), 88)
	o.Apply(3, 2, "again", resultOf(edit("w:3", slotOf("T", 1200))))
	o.MarkUnshown("again", 89)
	expect.Equal(t, "shown", o.ApplyEarly(90, 2, 1, "d:1", resultOf(edit("w:3", slotOf("T", 600)))), true)
	expectBooking(t, o, "w:3", false, slotOf("T", 600))
}
