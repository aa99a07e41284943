package state

import (
	"fmt"
	"testing"
)

func slotOf(resource string, start Minute) Slot {
	return Slot{Resource: resource, Window: Window{start, start + 60}}
}

// withOneBooking has the tenders T and U, and w:3 on both.
func withOneBooking(t *testing.T) *Overlay {
	s := New()
	commit(t, s, put("T"))
	commit(t, s, put("U"))
	commit(t, s, book(slotOf("T", 0), slotOf("U", 0)))
	return s.Overlay()
}

func expectBooking(t *testing.T, r Reader, id string, tentative bool, slots ...Slot) {
	t.Helper()
	b, ok := r.Booking(id)
	equal(t, id, []any{ok, b.Tentative, b.Cancelled, b.Slots}, []any{true, tentative, false, slots})
	for _, s := range slots {
		equal(t, "the calendar", r.Claims(s.Resource, s.Window, 9), []Claim{{Booking: id, Window: s.Window, Tentative: tentative}})
	}
}

func TestAnEarlyResultIsFinalAndOlderRowsGiveWay(t *testing.T) {
	o := withOneBooking(t)
	before := o.Sum()
	equal(t, "applied", o.ApplyEarly(90, 2, 1, "e:1", resultOf(book(slotOf("T", 30), slotOf("NEW", 0)))), true)
	k, _ := o.Lookup("e:1")
	equal(t, "commit", k.Commit, 90)
	expectBooking(t, o, "e:1", false, slotOf("T", 30), slotOf("NEW", 0))
	expectBooking(t, o, "w:3", true, slotOf("U", 0))
	changes := o.Changes(Filter{Window: Window{0, 600}}, 0, Cursor{}, 9).Changes
	equal(t, "changes", len(changes), 1)
	equal(t, "the change", []any{changes[0].Booking, len(changes[0].Was), changes[0].Now, changes[0].Tentative}, []any{"w:3", 2, []Slot{slotOf("U", 0)}, true})

	o.Undo(0)
	equal(t, "sum", o.Sum(), before)
	expectBooking(t, o, "w:3", false, slotOf("T", 0), slotOf("U", 0))
}

// The missing commit may only have shortened the booking that gives way.
func TestASlotThatGivesWayToAnEarlyResultIsInDoubt(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(90, 2, 1, "e:1", resultOf(book(slotOf("T", 30))))
	equal(t, "in doubt", o.InDoubt(Slot{Resource: "T", Window: Window{0, 30}}), true)
	o.Undo(0)
	equal(t, "in doubt once that is undone", o.InDoubt(slotOf("T", 0)), false)
}

func TestAnEarlyCopyOfAnUnknownWriteSaysNothing(t *testing.T) {
	o := withOneBooking(t)
	for _, result := range []string{(&Result{Outcome: Duplicate}).Encode(), "damaged"} {
		equal(t, "applied", o.ApplyEarly(90, 2, 1, "e:1", result), false)
		_, known := o.Lookup("e:1")
		equal(t, "known", known, false)
	}
}

// A duplicate sets no record of its own, so the booking whose row it states is the first of its step.
func TestAnEarlyDuplicateEndsABookingAndIsUndone(t *testing.T) {
	for _, afterAnAmend := range []bool{true, false} {
		o, slots := withOneBooking(t), []Slot{slotOf("T", 0), slotOf("U", 0)}
		if afterAnAmend {
			slots = []Slot{slotOf("T", 600)}
			o.ApplyEarly(80, 3, 1, "e:1", resultOf(edit("w:3", slots...)))
		}
		steps, sum := o.undo.len(), o.Sum()
		told := Result{Outcome: Duplicate, By: "ana", Effects: []Effect{found("", StatusCancelled, "d:1"), noticeOf("", Cancelled)}}
		equal(t, "applied", o.ApplyEarly(90, 2, 1, "w:3", told.Encode()), true)
		equal(t, "the claims that are left", len(o.Claims("T", slots[0].Window, 9)), 0)
		o.Undo(steps)
		equal(t, "sum", o.Sum(), sum)
		expectBooking(t, o, "w:3", false, slots...)
	}
}

// found states the row of a booking that a write has left as it was.
func found(booking string, status Status, version string, slots ...Slot) Effect {
	return Effect{Kind: PutBooking, Booking: booking, Status: status, Version: version, Slots: slots}
}

func noticeOf(booking string, kind ChangeKind) Effect {
	answer := Answer{Own: true, Slots: []Slot{slotOf("T", 300)}}
	return Effect{Kind: PutNotice, Notice: Notice{Booking: booking, Kind: kind, Cause: CauseHeld, Answers: []Answer{answer}}}
}

func TestATentativeWriteLeavesAloneWhatAnEarlyAmendMadeOfItsBooking(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(90, 2, 1, "e:2", resultOf(edit("e:1", slotOf("T", 600))))
	for range 2 {
		o.Apply(3, 1, "e:1", resultOf(book(slotOf("U", 300))))
		expectBooking(t, o, "e:1", false, slotOf("T", 600))
		equal(t, "the slot that it had asked for", len(o.Claims("U", Window{300, 360}, 9)), 0)
		o.Undo(1)
		expectBooking(t, o, "e:1", false, slotOf("T", 600))
	}
}

func TestAnEarlyAmendOutweighsAStrangersCancelAhead(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(80, 2, 1, "e:2", resultOf(Effect{Kind: CancelBooking, Booking: "e:1", IfOwn: true}))
	o.ApplyEarly(90, 2, 2, "e:3", resultOf(edit("e:1", slotOf("T", 600))))
	expectBooking(t, o, "e:1", false, slotOf("T", 600))
}

// The results of urgent writes come first.
func TestAnEarlyResultUndoesNoneOfALaterCommit(t *testing.T) {
	o, moved := withOneBooking(t), put("T")
	moved.Resource.At = PointAt(44, -121)
	o.ApplyEarly(90, 3, 1, "u:1", resultOf(edit("w:3", slotOf("T", 600))))
	o.ApplyEarly(91, 3, 2, "u:2", resultOf(moved))
	for seq, e := range []Effect{edit("w:3", slotOf("T", 300)), put("T"), book(slotOf("T", 630), slotOf("U", 630))} {
		id := fmt.Sprint("e:", seq)
		shown := o.ApplyEarly(uint64(80+seq), 2, uint64(seq+1), id, resultOf(e))
		known, _ := o.Lookup(id)
		equal(t, id, []any{shown, known.Commit}, []any{true, uint64(80 + seq)})
	}
	expectBooking(t, o, "w:3", false, slotOf("T", 600))
	expectBooking(t, o, "e:2", true, slotOf("U", 630))
	resource, _, _ := o.Resource("T")
	equal(t, "the position, and the changes", []any{resource.At, len(changesIn(o))}, []any{moved.Resource.At, 1})
}

func TestAnEarlyResultTakesASlotFromATentativeBookingAndLeavesItInDoubt(t *testing.T) {
	o := withOneBooking(t)
	o.Apply(3, 1, "waits", resultOf(book(slotOf("T", 600))))
	o.ApplyEarly(90, 2, 1, "e:1", resultOf(book(slotOf("T", 630))))
	expectBooking(t, o, "e:1", false, slotOf("T", 630))
	expectBooking(t, o, "waits", true)
	equal(t, "the change, and the rest of its slot", []any{changesIn(o)[0].Kind, o.InDoubt(slotOf("T", 570))}, []any{Pending, true})
	o.Undo(1)
	expectBooking(t, o, "waits", true, slotOf("T", 600))
	equal(t, "after an undo", []any{len(changesIn(o)), o.InDoubt(slotOf("T", 570))}, []any{0, false})
}

func TestARejectionIsNotShownBesideTheEffectThatItsWriteHasHadTentatively(t *testing.T) {
	o := withOneBooking(t)
	o.Apply(2, 1, "d:1", resultOf(put("V")))
	equal(t, "shown", o.ApplyEarly(90, 2, 1, "d:1", (&Result{Outcome: Rejected, Cause: CauseTokenRevoked, By: "ana"}).Encode()), false)
}

func TestAnEarlyHoldMayNameAResourceThatIsNotKnownYet(t *testing.T) {
	o := withOneBooking(t)
	hold := func(resources ...string) string {
		return resultOf(Effect{Kind: PutHold, Hold: &HoldTerms{ID: "ridge", Site: "camp", Resources: resources, Window: Window{0, 60}}})
	}
	o.ApplyEarly(80, 2, 1, "d:1", hold("T"))
	equal(t, "applied", o.ApplyEarly(90, 2, 2, "d:2", hold("U", "NEW")), true)
	equal(t, "the hold", o.Hold("ridge").Resources, []string{"U", "NEW"})
	equal(t, "the fleet", len(o.Resources("", 9)), 2)
}

func TestAnEarlyResultIsShownWholeOrNotAtAll(t *testing.T) {
	o := withOneBooking(t)
	before := o.Sum()
	equal(t, "applied", o.ApplyEarly(90, 2, 1, "e:1", resultOf(put("V"), book(slotOf("T", 100), slotOf("T", 100)))), false)
	_, known := o.Lookup("e:1")
	equal(t, "the state", []any{known, o.Sum(), o.undo.len()}, []any{false, before, 1})
}

func TestAWindowThatAnEarlyResultHasClosedIsNotOpenedAgain(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(90, 2, 1, "d:2", resultOf(Effect{Kind: CloseWindow, Of: "d:1"}))
	equal(t, "cancelled", o.Standing("d:1").IsCancelledFor("desk"), true)
}

func changesIn(r Reader) []Change {
	return r.Changes(Filter{Window: Window{0, MinuteMax}}, 0, Cursor{}, 9).Changes
}

func outageOf(resource string) Effect {
	return Effect{Kind: OpenWindow, Slots: []Slot{{Resource: resource, Window: Window{0, 9000}}}}
}

func TestAnEarlyBookingOfSeveralSlotsIsListedOnce(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(90, 2, 1, "e:1", resultOf(book(slotOf("T", 100), slotOf("U", 200))))
	page, _ := o.Bookings(Filter{Window: Window{100, 900}}, Cursor{}, 9)
	equal(t, "bookings", len(page), 1)

	o.Apply(3, 1, "d:1", resultOf(outageOf("T")))
	changes := o.Changes(Filter{Window: Window{100, 900}}, 180, Cursor{}, 9).Changes
	equal(t, "changes, and whether the first slot's end makes it past", []any{len(changes), changes[0].Past}, []any{1, false})
}

func TestAStandInForAResourceIsNeverFinal(t *testing.T) {
	o := withOneBooking(t)
	for i, e := range []Effect{outageOf("NEW"), {Kind: CloseWindow, Of: "d:0"}} {
		o.ApplyEarly(uint64(90+i), 2, uint64(1+i), "d:"+string(rune('0'+i)), resultOf(e))
		_, tentative, _ := o.Resource("NEW")
		equal(t, "tentative, and the fleet", []any{tentative, len(o.Resources("", 9))}, []any{true, 2})
	}
}

func TestAnEarlySwitchSaysNothingOfAHoldsTerms(t *testing.T) {
	s := New()
	commit(t, s, put("T"))
	commit(t, s, Effect{Kind: PutHold, Hold: &HoldTerms{ID: "ridge", Site: "camp", Resources: []string{"T"}, Window: Window{0, 60}}})
	o := s.Overlay()
	o.ApplyEarly(90, 2, 1, "p:1", resultOf(Effect{Kind: SwitchHold, Of: "ridge", InForce: true}))
	equal(t, "tentative", o.Hold("ridge").Tentative, true)
}

// The missing commits may have changed the booking, its notice or the outage, so a change is final only if one result has all of it.
func TestAChangeThatMixesAnEarlyResultWithOlderRowsIsTentative(t *testing.T) {
	amend, cancelled := edit("w:3", slotOf("T", 600)), found("w:3", StatusCancelled, "d:1")
	amend.Known = false
	for name, c := range map[string]struct {
		committed, early []Effect
		tentative        bool
	}{
		"a book that came out otherwise":     {nil, []Effect{book(slotOf("T", 600)), noticeOf("", Moved)}, false},
		"an amend that came out otherwise":   {nil, []Effect{amend, noticeOf("w:3", Moved)}, false},
		"an amend that found it cancelled":   {nil, []Effect{cancelled, noticeOf("w:3", Cancelled)}, false},
		"a notice without its row":           {nil, []Effect{noticeOf("w:3", Moved)}, true},
		"a row without its owner's notice":   {nil, []Effect{cancelled}, true},
		"an amend, and an older notice":      {[]Effect{noticeOf("w:3", Moved)}, []Effect{amend}, true},
		"a book, and an older outage":        {[]Effect{{Kind: OpenWindow, Slots: []Slot{slotOf("T", 600)}}}, []Effect{book(slotOf("T", 600))}, true},
		"an outage, and an older booking":    {nil, []Effect{outageOf("T")}, true},
		"a breakdown, and an older booking":  {nil, []Effect{{Kind: PutResource, Resource: Resource{ID: "T", Kind: "tender"}}}, true},
		"a seen, and an older outage":        {[]Effect{outageOf("T"), noticeOf("w:3", Moved)}, []Effect{noticeOf("w:3", Unchanged)}, true},
		"an older outage, and something new": {[]Effect{outageOf("T")}, []Effect{put("V")}, false},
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
	o.ApplyEarly(80, 2, 1, "e:2", resultOf(noticeOf("e:1", Moved)))
	o.ApplyEarly(90, 2, 2, "e:1", (&Result{Outcome: Rejected, By: "bo", Effects: []Effect{found("", StatusRefused, ""), noticeOf("", Lost)}}).Encode())
	changes := changesIn(o)
	equal(t, "which are tentative", []any{changes[0].Owner, changes[0].Tentative, changes[1].Tentative}, []any{"ana", true, false})
}

// Another write may have won that id, so its owner need not be the booking's.
func TestABookingIsNotFinalWithTheOwnerOfATentativeBook(t *testing.T) {
	o := withOneBooking(t)
	amend := edit("new", slotOf("T", 600))
	amend.Owner, amend.Crew, amend.Incident, amend.Known = "owner", "E41", "Cedar", false
	o.ApplyEarly(90, 2, 1, "d:1", resultOf(amend))
	o.Apply(3, 1, "new", (&Result{Outcome: Booked, By: "rival", Effects: []Effect{book(slotOf("T", 900))}}).Encode())
	b, _ := o.Booking("new")
	equal(t, "the labels, the slots, and tentative", []any{b.By, b.Crew, b.Incident, b.Slots, b.Tentative}, []any{"owner", "E41", "Cedar", []Slot{slotOf("T", 600)}, false})
	gained, lost := changesIn(o)[0], changesIn(o)[1]
	equal(t, "what the owner is told", []any{gained.Owner, gained.Kind, gained.Cause}, []any{"owner", Pending, CauseCatchingUp})
	equal(t, "what the rival is told", []any{lost.Owner, lost.Kind, lost.Was}, []any{"rival", Lost, []Slot{slotOf("T", 900)}})
}

func TestTheKindOfAnEarlyChangeFitsWhatItsBookingHolds(t *testing.T) {
	for name, c := range map[string]struct {
		committed []Effect
		early     Effect
		want      ChangeKind
	}{
		"a write that found it cancelled":            {nil, found("w:3", StatusCancelled, "d:1"), Cancelled},
		"one that found it diverted":                 {nil, found("w:3", StatusDiverted, "d:1"), Diverted},
		"a book that has all the slots of a change":  {[]Effect{noticeOf("w:3", Moved)}, book(slotOf("T", 0), slotOf("U", 0)), Pending},
		"a notice of a booking that has yet to come": {nil, noticeOf("missing", Moved), Pending},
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
		status := map[bool]Status{false: StatusCancelled, true: StatusDiverted}[diverted]
		o.ApplyEarly(90, 2, 1, "second", resultOf(found("w:3", status, "first")))
		o.Apply(3, 1, "first", resultOf(book(slotOf("T", 600))))
		b, _ := o.Booking("w:3")
		equal(t, "cancelled, diverted and tentative", []bool{b.Cancelled, b.Diverted, b.Tentative}, []bool{true, diverted, false})
	}
}

// A book that has lost its id is executed in the place of its early result, which can't be shown without the winner.
func TestAnEarlyCancelDoesNotMakeARivalsTentativeBookFinal(t *testing.T) {
	o := withOneBooking(t)
	o.Apply(3, 1, "new", (&Result{Outcome: Booked, By: "rival", Effects: []Effect{book(slotOf("T", 900))}}).Encode())
	o.ApplyEarly(90, 2, 1, "d:1", resultOf(edit("new")))
	b, _ := o.Booking("new")
	equal(t, "the owner, cancelled, and tentative", []any{b.By, b.Cancelled, b.Tentative}, []any{"ana", true, false})
}

// A duplicate is executed in the place of its early result too, and then comes before later results, though it is tentative.
func TestAnEarlyAmendOutweighsADuplicateThatWasExecuted(t *testing.T) {
	o := withOneBooking(t)
	equal(t, "shown", o.ApplyEarly(89, 3, 1, "again", (&Result{Outcome: Duplicate, By: "ana"}).Encode()), false)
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
	o.ApplyEarly(95, 3, 1, "again", (&Result{Outcome: Duplicate, By: "ana"}).Encode())
	o.MarkUnshown("again", 95)
	o.ApplyEarly(90, 2, 1, "d:1", resultOf(edit("w:3", slotOf("T", 600))))
	equal(t, "active", o.Standing("w:3").Active, false)
}

// No one history has these after an amend of e:1. Neither may leave the stand-in's claim behind.
func TestAnEarlyResultOfAnotherHistoryLeavesAStandInWhole(t *testing.T) {
	for id, e := range map[string]Effect{"e:1": book(slotOf("U", 600)), "e:3": {Kind: CloseWindow, Of: "e:1"}} {
		o := withOneBooking(t)
		sum := o.Sum()
		o.ApplyEarly(80, 2, 1, "e:2", resultOf(edit("e:1", slotOf("T", 600))))
		o.ApplyEarly(90, 3, 1, id, resultOf(e))
		b, _ := o.Booking("e:1")
		equal(t, "slots and claims", []int{len(b.Slots), len(o.Claims("T", Window{600, 660}, 9)) + len(o.Claims("U", Window{600, 660}, 9))}, []int{1, 1})
		o.Undo(0)
		equal(t, "sum", o.Sum(), sum)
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
		equal(t, "shown", o.ApplyEarly(80, 2, 1, "e:1", resultOf(edit("w:3", slotOf("U", 300)))), false)
	}
}

func TestAnEarlyResultMakesNoTwinOfATentativeResource(t *testing.T) {
	for _, e := range []Effect{put("NEW"), book(slotOf("NEW", 0))} {
		o := withOneBooking(t)
		o.Apply(3, 1, "d:1", resultOf(put("new")))
		shown := o.ApplyEarly(90, 2, 1, "e:1", resultOf(e))
		equal(t, "shown, and the fleet", []any{shown, len(o.Resources("", 9))}, []any{false, 3})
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
	equal(t, "shown", o.ApplyEarly(90, 2, 1, "e:1", resultOf(book(slotOf("U", 100)))), true)
	o.Freeze(1)
	equal(t, "it can be redone", o.EndTrace().redo.whole, false)
}

func TestAResultIsShownOverAnEditThatLiesOnTheStepOfADuplicatePlan(t *testing.T) {
	planOf := func(outcome Outcome, step string) string {
		plan := Result{Outcome: outcome, By: "ana"}
		plan.AddStep("step", step)
		return plan.Encode()
	}
	o := withOneBooking(t)
	o.Apply(3, 1, "plan", planOf(Applied, resultOf(edit("w:3", slotOf("T", 900)))))
	o.MarkStepsUnshown(planOf(Duplicate, (&Result{Outcome: Duplicate, By: "ana"}).Encode()), 88)
	o.Apply(3, 2, "again", resultOf(edit("w:3", slotOf("T", 1200))))
	o.MarkUnshown("again", 89)
	equal(t, "shown", o.ApplyEarly(90, 2, 1, "d:1", resultOf(edit("w:3", slotOf("T", 600)))), true)
	expectBooking(t, o, "w:3", false, slotOf("T", 600))
}
