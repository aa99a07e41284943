package state

import "testing"

func TestAResultGivesItsIDNoOtherWritesEffect(t *testing.T) {
	hold := func(id string) Effect {
		return Effect{Kind: PutHold, Hold: &HoldTerms{ID: id, Site: "camp", Resources: []string{"T"}, Window: Window{600, 900}}}
	}
	writes := map[string]Effect{
		"a revocation":       {Kind: AddRevocation, Revocation: Revocation{Token: KeyID{1}}},
		"another revocation": {Kind: AddRevocation, Revocation: Revocation{Token: KeyID{2}}},
		"a put":              put("V"),
		"another put":        put("W"),
		"a hold":             hold("V"),
		"another hold":       hold("W"),
		"a service window":   {Kind: OpenWindow, Slots: []Slot{slotOf("T", 300)}},
		"an amend":           edit("w:3", slotOf("T", 1000)),
		"another amend":      edit("e:1", slotOf("U", 1000)),
	}
	for waiting, tentative := range writes {
		for winner, final := range writes {
			o := withOneBooking(t)
			o.Apply(3, 1, "e:1", resultOf(book(slotOf("U", 100))))
			o.Apply(3, 2, "shared", resultOf(tentative))
			equal(t, winner+" is shown over "+waiting, o.ApplyEarly(90, 2, 1, "shared", resultOf(final)), winner == waiting)
			known, _ := o.Lookup("shared")
			equal(t, waiting+" is final after "+winner, known.Commit != 0, winner == waiting)
		}
	}
}

func TestARejectedEditDoesNotMakeARevocationUnderItsIDFinal(t *testing.T) {
	o := withOneBooking(t)
	o.Apply(3, 1, "shared", resultOf(Effect{Kind: AddRevocation, Revocation: Revocation{Token: KeyID{1}}}))
	rejected := Result{Outcome: Rejected, Cause: CauseHeld, By: "ana", Effects: []Effect{found("w:3", StatusCancelled, "first")}}
	equal(t, "shown", o.ApplyEarly(90, 2, 1, "shared", rejected.Encode()), false)
}

func TestAWriteThatLeavesItsIDFreeUndoesNoOtherUnderIt(t *testing.T) {
	turnedAway := Result{Outcome: Conflict, Cause: CauseForeignID, By: "ben", Effects: []Effect{found("w:3", StatusActive, "w:3", slotOf("T", 0), slotOf("U", 0))}}
	o := withOneBooking(t)
	o.Apply(3, 1, "a.x:1", resultOf(edit("w:3", slotOf("T", 1000))))
	equal(t, "another write's result is shown", o.ApplyEarly(90, 2, 1, "a.x:1", turnedAway.Encode()), false)
	expectBooking(t, o, "w:3", true, slotOf("T", 1000))
	equal(t, "its own is shown", o.ApplyEarly(90, 3, 1, "a.x:1", turnedAway.Encode()), true)
}
