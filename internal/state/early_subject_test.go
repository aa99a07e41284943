package state

import (
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
)

func TestAResultGivesItsIDNoOtherWritesEffect(t *testing.T) {
	hold := func(id string) schema.Effect {
		return schema.Effect{Kind: schema.PutHold, Hold: &schema.HoldTerms{ID: id, Site: "camp", Resources: []string{"T"}, Window: schema.Window{Start: 600, End: 900}}}
	}
	writes := map[string]schema.Effect{
		"a revocation":       {Kind: schema.AddRevocation, Revocation: schema.Revocation{Token: schema.KeyID{1}}},
		"another revocation": {Kind: schema.AddRevocation, Revocation: schema.Revocation{Token: schema.KeyID{2}}},
		"a put":              put("V"),
		"another put":        put("W"),
		"a hold":             hold("V"),
		"another hold":       hold("W"),
		"a service window":   {Kind: schema.OpenWindow, Slots: []schema.Slot{slotOf("T", 300)}},
		"an amend":           edit("w:3", slotOf("T", 1000)),
		"another amend":      edit("e:1", slotOf("U", 1000)),
	}
	for waiting, tentative := range writes {
		for winner, final := range writes {
			o := withOneBooking(t)
			o.Apply(3, 1, "e:1", resultOf(book(slotOf("U", 100))))
			o.Apply(3, 2, "shared", resultOf(tentative))
			expect.Equal(t, winner+" is shown over "+waiting, o.ApplyEarly(90, 2, 1, "shared", resultOf(final)), winner == waiting)
			known, _ := o.Lookup("shared")
			expect.Equal(t, waiting+" is final after "+winner, known.Commit != 0, winner == waiting)
		}
	}
}

func TestARejectedEditDoesNotMakeARevocationUnderItsIDFinal(t *testing.T) {
	o := withOneBooking(t)
	o.Apply(3, 1, "shared", resultOf(schema.Effect{Kind: schema.AddRevocation, Revocation: schema.Revocation{Token: schema.KeyID{1}}}))
	rejected := schema.Result{Outcome: schema.Rejected, Cause: schema.CauseHeld, By: "ana", Effects: []schema.Effect{found("w:3", schema.StatusCancelled, "first")}}
	expect.Equal(t, "shown", o.ApplyEarly(90, 2, 1, "shared", rejected.Encode()), false)
}

func TestAWriteThatLeavesItsIDFreeUndoesNoOtherUnderIt(t *testing.T) {
	turnedAway := schema.Result{Outcome: schema.Conflict, Cause: schema.CauseForeignID, By: "ben", Effects: []schema.Effect{found("w:3", schema.StatusActive, "w:3", slotOf("T", 0), slotOf("U", 0))}}
	o := withOneBooking(t)
	o.Apply(3, 1, "a.x:1", resultOf(edit("w:3", slotOf("T", 1000))))
	expect.Equal(t, "another write's result is shown", o.ApplyEarly(90, 2, 1, "a.x:1", turnedAway.Encode()), false)
	expectBooking(t, o, "w:3", true, slotOf("T", 1000))
	expect.Equal(t, "its own is shown", o.ApplyEarly(90, 3, 1, "a.x:1", turnedAway.Encode()), true)
}
