package state

import (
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
	equal(t, "the change", []any{changes[0].Mark.Booking, len(changes[0].Was), changes[0].Mark.Slots, changes[0].Tentative}, []any{"w:3", 2, []Slot{slotOf("U", 0)}, true})

	o.Undo(0)
	equal(t, "sum", o.Sum(), before)
	expectBooking(t, o, "w:3", false, slotOf("T", 0), slotOf("U", 0))
}

func TestAnEarlyCopyOfAnUnknownWriteSaysNothing(t *testing.T) {
	o := withOneBooking(t)
	for _, result := range []string{(&Result{Outcome: Duplicate}).Encode(), "damaged"} {
		equal(t, "applied", o.ApplyEarly(90, 2, 1, "e:1", result), false)
		_, known := o.Lookup("e:1")
		equal(t, "known", known, false)
	}
}

// A duplicate sets no record of its own, so the booking that it hides is the first row of its step.
func TestAnEarlyDuplicateHidesABookingAndIsUndone(t *testing.T) {
	for _, afterAnAmend := range []bool{true, false} {
		o, slots := withOneBooking(t), []Slot{slotOf("T", 0), slotOf("U", 0)}
		if afterAnAmend {
			slots = []Slot{slotOf("T", 600)}
			o.ApplyEarly(80, 3, 1, "e:1", resultOf(Effect{Kind: SetSlots, Booking: "w:3", Slots: slots}))
		}
		steps, sum := len(o.steps), o.Sum()
		told := Result{Outcome: Duplicate, By: "ana", Effects: []Effect{{Kind: PutNotices, Notices: []Notice{{Booking: "w:3", Kind: Cancelled, Was: slots}}}}}
		equal(t, "applied", o.ApplyEarly(90, 2, 1, "w:3", told.Encode()), true)
		equal(t, "the claims that are left", len(o.Claims("T", slots[0].Window, 9)), 0)
		o.Undo(steps)
		equal(t, "sum", o.Sum(), sum)
		expectBooking(t, o, "w:3", false, slots...)
	}
}

func TestATentativeWriteLeavesAloneWhatAnEarlyAmendMadeOfItsBooking(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(90, 2, 1, "e:2", resultOf(Effect{Kind: SetSlots, Booking: "e:1", Slots: []Slot{slotOf("T", 600)}}))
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
	o.ApplyEarly(90, 2, 2, "e:3", resultOf(Effect{Kind: SetSlots, Booking: "e:1", Slots: []Slot{slotOf("T", 600)}}))
	expectBooking(t, o, "e:1", false, slotOf("T", 600))
}

func TestReapplyChangesNothingIfTheResultNoLongerFits(t *testing.T) {
	o := withOneBooking(t)
	before := o.Sum()
	equal(t, "fits", o.Reapply(2, 1, "e:1", resultOf(book(slotOf("T", 100)), Effect{Kind: SetSlots, Booking: "nobody"})), false)
	equal(t, "sum", []uint64{o.Sum(), o.Passed(2)}, []uint64{before, 0})
	equal(t, "fits", o.Reapply(2, 1, "e:1", resultOf(book(slotOf("T", 100)))), true)
}

func TestReapplyDoesNotUndoASessionsLaterAmend(t *testing.T) {
	o := withOneBooking(t)
	amend := func(start Minute) Effect {
		return Effect{Kind: SetSlots, Booking: "w:3", Slots: []Slot{slotOf("T", start)}}
	}
	fence := Effect{Kind: AddFence, Fence: Fence{Target: Target{BookingTable, "w:3"}, UpTo: []Position{{Stream: 3, Seq: 1}}}}
	o.ApplyEarly(90, 2, 1, "later", resultOf(amend(600), fence))
	equal(t, "fits", o.Reapply(3, 1, "earlier", resultOf(amend(300))), false)
	expectBooking(t, o, "w:3", false, slotOf("T", 600))

	numbered := func(count uint64) Effect {
		return Effect{Kind: AddFence, Fence: Fence{Target: fence.Fence.Target, UpTo: []Position{{Stream: 77, Seq: SessionSeq + count}}}}
	}
	o.ApplyEarly(91, 2, 2, "fifth", resultOf(amend(700), numbered(4)))
	equal(t, "fits", o.Reapply(4, 1, "fourth", resultOf(amend(300), numbered(3))), false)
	equal(t, "fits", o.Reapply(4, 1, "sixth", resultOf(amend(300), numbered(5))), true)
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
	equal(t, "the state", []any{known, o.Sum(), len(o.steps)}, []any{false, before, 1})
}

func TestAnEarlyAmendOfAnothersBookingDoesNotMakeItTheAuthors(t *testing.T) {
	o := withOneBooking(t)
	amend := Result{Outcome: Booked, By: "desk", Effects: []Effect{
		{Kind: SetSlots, Booking: "h:1", Slots: []Slot{slotOf("T", 600)}}, {Kind: TellOwner, Booking: "h:1", Change: Amended},
	}}
	o.ApplyEarly(90, 2, 1, "d:1", amend.Encode())
	b, _ := o.Booking("h:1")
	equal(t, "owner and changes", []any{b.By, len(o.Changes(Filter{Window: Window{0, 900}}, 0, Cursor{}, 9).Changes)}, []any{"", 0})

	made := Result{Outcome: Booked, By: "h7", Effects: []Effect{book(slotOf("U", 300))}}
	o.Apply(3, 1, "h:1", made.Encode())
	b, _ = o.Booking("h:1")
	equal(t, "owner, beside a book that may lose the id", b.By, "")
}

func TestAWindowThatAnEarlyResultHasClosedIsNotOpenedAgain(t *testing.T) {
	o := withOneBooking(t)
	o.ApplyEarly(90, 2, 1, "d:2", resultOf(Effect{Kind: CloseWindow, Of: "d:1"}))
	equal(t, "fits", o.Reapply(3, 1, "d:1", resultOf(Effect{Kind: OpenWindow, Slots: []Slot{slotOf("T", 600)}})), false)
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
	notice := func(id string, kind ChangeKind) Effect {
		return Effect{Kind: PutNotices, Notices: []Notice{{Booking: id, Kind: kind, Cause: CauseHeld, Was: []Slot{slotOf("T", 300)}}}}
	}
	amend := Effect{Kind: SetSlots, Booking: "w:3", Slots: []Slot{slotOf("T", 600)}}
	for name, c := range map[string]struct {
		committed, early []Effect
		tentative        bool
	}{
		"a book that came out otherwise":     {nil, []Effect{book(slotOf("T", 600)), notice("", Moved)}, false},
		"an amend that came out otherwise":   {nil, []Effect{amend, notice("w:3", Moved)}, false},
		"an amend that found it cancelled":   {nil, []Effect{notice("w:3", Cancelled)}, true},
		"another's amend":                    {nil, []Effect{amend, {Kind: TellOwner, Booking: "w:3", Change: Amended}}, true},
		"an amend, and an older notice":      {[]Effect{notice("w:3", Moved)}, []Effect{amend}, true},
		"a book, and an older outage":        {[]Effect{{Kind: OpenWindow, Slots: []Slot{slotOf("T", 600)}}}, []Effect{book(slotOf("T", 600))}, true},
		"an outage, and an older booking":    {nil, []Effect{outageOf("T")}, true},
		"a breakdown, and an older booking":  {nil, []Effect{{Kind: PutResource, Resource: Resource{ID: "T", Kind: "tender"}}}, true},
		"a seen, and an older outage":        {[]Effect{outageOf("T"), notice("w:3", Moved)}, []Effect{notice("w:3", Unchanged)}, true},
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

// The notices of one id share a flag, and there are several if authors have clashed over it.
func TestAnEarlyResultDoesNotMakeAnothersChangeFinal(t *testing.T) {
	lost := Effect{Kind: PutNotices, Notices: []Notice{{Booking: "e:1", Kind: Lost, Cause: CauseHeld, Was: []Slot{slotOf("T", 300)}}}}
	for _, e := range []Effect{lost, {Kind: DropNotice, Booking: "e:1"}} {
		o := withOneBooking(t)
		o.ApplyEarly(80, 2, 1, "e:2", resultOf(lost))
		o.ApplyEarly(90, 2, 2, "e:1", (&Result{Outcome: Rejected, By: "bo", Effects: []Effect{e}}).Encode())
		equal(t, "tentative", changesIn(o)[0].Tentative, true)
	}
}

// Another write may have won that id, so its owner need not be the booking's.
func TestABookingIsNotFinalWithTheOwnerOfATentativeBook(t *testing.T) {
	o := withOneBooking(t)
	amend := Result{Outcome: Booked, By: "desk", Effects: []Effect{{Kind: SetSlots, Booking: "new", Slots: []Slot{slotOf("T", 600)}}, {Kind: TellOwner, Booking: "new", Change: Amended}}}
	amend.SetWhose(&Booking{By: "owner", Crew: "E41", Incident: "Cedar"})
	o.ApplyEarly(90, 2, 1, "d:1", amend.Encode())
	o.Apply(3, 1, "new", (&Result{Outcome: Booked, By: "rival", Effects: []Effect{book(slotOf("T", 900))}}).Encode())
	b, _ := o.Booking("new")
	equal(t, "the labels, the slots, and tentative", []any{b.By, b.Crew, b.Incident, b.Slots, b.Tentative}, []any{"owner", "E41", "Cedar", []Slot{slotOf("T", 600)}, false})
}

func TestTheKindOfAnEarlyChangeFitsWhatItsBookingHolds(t *testing.T) {
	notice := func(kind ChangeKind) Effect {
		return Effect{Kind: PutNotices, Notices: []Notice{{Booking: "w:3", Kind: kind, Cause: CauseHeld, Was: []Slot{slotOf("T", 300)}}}}
	}
	for name, c := range map[string]struct {
		committed []Effect
		early     Effect
		want      ChangeKind
	}{
		"an amend that found it cancelled":          {nil, notice(Cancelled), Cancelled},
		"one that found it diverted":                {nil, notice(Diverted), Diverted},
		"a book that has all the slots of a change": {[]Effect{notice(Moved)}, book(slotOf("T", 0), slotOf("U", 0)), Lost},
	} {
		s := withOneBooking(t).base
		for _, e := range c.committed {
			commit(t, s, e)
		}
		o := s.Overlay()
		o.ApplyEarly(90, 2, 1, "e:1", resultOf(c.early))
		if changes := changesIn(o); len(changes) != 1 || changes[0].Kind != c.want || len(changes[0].Mark.Slots) > 0 || !changes[0].Tentative {
			t.Errorf("after %s, the changes are %+v", name, changes)
		}
	}
}

// A result leaves out the cause that its notice has already, and the slots of a booking that it doesn't change.
func TestAnEarlyNoticeOfABookingThatHasYetToComeIsDescribed(t *testing.T) {
	was := []Slot{slotOf("T", 300)}
	for _, c := range []struct {
		notice Notice
		kind   ChangeKind
	}{
		{Notice{Booking: "missing", Kind: Gained}, Lost},
		{Notice{Booking: "missing", Kind: Moved, Cause: CauseHeld, Was: was}, Lost},
		{Notice{Booking: "missing", Kind: Cancelled, Was: was}, Cancelled},
		{Notice{Booking: "w:3", Kind: Moved, Was: was}, Moved},
	} {
		o := withOneBooking(t)
		o.ApplyEarly(90, 2, 1, "e:1", resultOf(Effect{Kind: PutNotices, Notices: []Notice{c.notice}}))
		if got := changesIn(o); len(got) != 1 || got[0].Kind != c.kind || got[0].Cause.String() != "catching_up" || !got[0].Tentative {
			t.Errorf("after %+v, the changes are %+v", c.notice, got)
		}
	}

	// A second cancel says nothing of the notice that the first one dropped.
	s := withOneBooking(t).base
	commit(t, s, Effect{Kind: PutNotices, Notices: []Notice{{Booking: "w:3", Kind: Gained, Cause: CauseWasPending}}})
	o := s.Overlay()
	o.ApplyEarly(90, 2, 1, "e:1", resultOf(Effect{Kind: CancelBooking, Booking: "w:3"}))
	equal(t, "kind", changesIn(o)[0].Kind, Lost)
}

// The id is the cancel's in the log. Until that has come, a book that will lose the id has it here.
func TestARivalForACancelsIDDoesNotTurnItIntoADivert(t *testing.T) {
	for _, diverted := range []bool{false, true} {
		o := withOneBooking(t)
		second := Result{Outcome: Applied, Effects: []Effect{{Kind: CancelBooking, Booking: "w:3"}}}
		second.SetHadEnded(&Booking{Version: "first", Diverted: diverted})
		o.ApplyEarly(90, 2, 1, "second", second.Encode())
		o.Apply(3, 1, "first", resultOf(book(slotOf("T", 600))))
		b, _ := o.Booking("w:3")
		equal(t, "cancelled, diverted and tentative", []bool{b.Cancelled, b.Diverted, b.Tentative}, []bool{true, diverted, false})
	}
}

// A book that has lost its id is executed in the place of its early result, which can't be shown without the winner.
func TestAnEarlyCancelDoesNotMakeARivalsTentativeBookFinal(t *testing.T) {
	o := withOneBooking(t)
	o.Apply(3, 1, "new", (&Result{Outcome: Booked, By: "rival", Effects: []Effect{book(slotOf("T", 900))}}).Encode())
	o.ApplyEarly(90, 2, 1, "d:1", resultOf(Effect{Kind: CancelBooking, Booking: "new"}, Effect{Kind: TellOwner, Booking: "new", Change: Cancelled}))
	b, _ := o.Booking("new")
	equal(t, "the owner, cancelled, and tentative", []any{b.By, b.Cancelled, b.Tentative}, []any{"", true, false})

	o.Apply(3, 2, "own", resultOf(book(slotOf("T", 900))))
	o.ApplyEarly(91, 2, 2, "d:2", resultOf(Effect{Kind: CancelBooking, Booking: "own"}))
	b, _ = o.Booking("own")
	equal(t, "tentative, after its owner's own cancel", b.Tentative, false)
}

// A duplicate is executed in the place of its early result too, but that result says whose the id is.
func TestAnEarlyCancelMakesADuplicatesBookingFinal(t *testing.T) {
	for by, shown := range map[string]string{"owner": "owner", "rival": ""} {
		o := withOneBooking(t)
		equal(t, "shown", o.ApplyEarly(89, 3, 1, "new", (&Result{Outcome: Duplicate, By: "owner"}).Encode()), false)
		o.Undo(0)
		o.Reset() // as a replay does before its first step
		o.Apply(3, 1, "new", (&Result{Outcome: Booked, By: by, Effects: []Effect{book(slotOf("T", 900))}}).Encode())
		o.ApplyEarly(90, 2, 1, "d:1", resultOf(Effect{Kind: CancelBooking, Booking: "new"}, Effect{Kind: TellOwner, Booking: "new", Change: Cancelled}))
		b, _ := o.Booking("new")
		equal(t, "the owner, cancelled, and tentative", []any{b.By, b.Cancelled, b.Tentative}, []any{shown, true, false})
	}
}

// No one history has these after an amend of e:1. Each would set the stand-in's record, and leave its claim behind.
func TestAnEarlyResultOfAnotherHistoryLeavesAStandInWhole(t *testing.T) {
	for id, e := range map[string]Effect{"e:1": book(slotOf("U", 600)), "e:3": {Kind: CloseWindow, Of: "e:1"}} {
		o := withOneBooking(t)
		sum := o.Sum()
		o.ApplyEarly(80, 2, 1, "e:2", resultOf(Effect{Kind: SetSlots, Booking: "e:1", Slots: []Slot{slotOf("T", 600)}}))
		o.ApplyEarly(90, 3, 1, id, resultOf(e))
		expectBooking(t, o, "e:1", false, slotOf("T", 600))
		o.Undo(0)
		equal(t, "sum", o.Sum(), sum)
	}
}
