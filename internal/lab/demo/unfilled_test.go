package demo

import (
	"slices"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

func TestDispatchFillsARequestAndACrewWithdrawsAnother(t *testing.T) {
	r := newRig(t, oneCamp)
	r.write(hotshots, office, booking("Hotshots 7", "Pole Creek", "T-14", hour(6), hour(19)))
	first := booking("Engine 41", "Cedar Ridge", "T-14", hour(6), hour(12))
	first.Book.Request = "E-7"
	r.write(engine, office, first, booking("Engine 41", "Cedar Ridge", "T-14", hour(13), hour(17)))

	dispatch := r.open(dispatcher, office)
	dispatch.press("Unfilled")
	dispatch.sees("#unfilled-list", `2 requests have no unit[^]*Engine 41 · Cedar Ridge · E-7\s+T-14 .*06:00–12:00\s+Free: T-.*\s+The wanted unit was already booked`)
	dispatch.inspect("unfilled")
	dispatch.pressLike("^Fill with T-")
	dispatch.sees("#unfilled-list", `1 request has no unit`)
	if got := r.bookingsOf(engine); len(got) != 1 || got[0].Request != "E-7" {
		t.Errorf("the crew has %+v", got)
	}
	dispatch.press("Board")
	dispatch.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	dispatch.pressLike("✓ Engine 41")
	dispatch.press("History")
	dispatch.sees("dialog", `sent .*final [^]*Book T-.*for `+engine+`\s+It got T-`)
	dispatch.inspect("history")

	crew := r.open(engine, engineLaptop).on(phoneScreen)
	crew.press("Details")
	crew.sees("dialog", "Booked by")
	crew.seesNo("button", "History") // only the offices keep that
	crew.press("Close")
	crew.press("Unfilled")
	crew.press("Withdraw")
	crew.press("Yes, withdraw it")
	crew.sees("#unfilled-list", "No request is waiting")
}

func TestRebookingOnTwoDevicesGetsOneUnit(t *testing.T) {
	r := newRig(t, oneCamp)
	mine := r.write(engine, office, booking("Engine 41", "Cedar Ridge", "T-14", hour(6), hour(12)))
	divert := booking("Hotshots 7", "Pole Creek", "T-14", hour(6), hour(19))
	divert.Book.Divert = []string{mine[0].ID}
	r.write(dispatcher, office, divert)
	inCamp := r.open(engine, engineLaptop)
	inCamp.sees("#changes", "Rebook with")
	r.ok(r.lab.Cut("camp-1"))
	inCamp.pressLike("^Rebook with")
	inCamp.sees("#mine", "Tentative")
	inTown := r.open(engine, office)
	inTown.pressLike("^Rebook with")
	inTown.sees("#mine", "Final")
	r.ok(r.lab.Heal("camp-1"))
	inTown.sees("#changes", "already gives you a unit")
	inTown.seesNo("#changes button", "Rebook|Choose")
	if got := r.bookingsOf(engine); len(got) != 1 {
		t.Errorf("the crew has %+v", got)
	}
}

func TestEqualNeedsOfARequestShareALine(t *testing.T) {
	r := newRig(t, oneOffice)
	search := client.Fallback{Kind: "airtanker", Near: &client.Point{Lat: 44, Lon: -121}, WithinKM: 100, Tags: []string{"large"}}
	w := booking("Engine 41", "", "", hour(6), hour(12), search)
	w.Book.Needs = slices.Repeat(w.Book.Needs, 10)
	r.write(engine, office, w)
	dispatch := r.open(dispatcher, office)
	dispatch.press("Unfilled")
	dispatch.sees("#unfilled-list", `10 × Any airtanker \(large\)`)
	dispatch.seesNo("#unfilled-list", "airtanker[^]*airtanker")
}

func TestDispatchGetsThroughAReturnInTwoActions(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1, Camps: 1, Link: "leo"})
	r.ok(r.longOutage(t.Context()))
	dispatch := r.open(dispatcher, office)
	dispatch.press("Unfilled")
	dispatch.sees("#unfilled-list", "350 requests have no unit, and 341 can be filled now")
	dispatch.sees("#unfilled-list tr", `E-100 [^]*Keep E-100, with E-101 \(.*km\) for .*06:00–06:30[^]*Keep the rest, and fill the gap`)
	dispatch.inspect("offers")
	dispatch.press("Apply: fill 341 requests")
	dispatch.sees("#done", "^Filled 341 requests. Any")
	dispatch.sees("#unfilled-list", "9 requests have no unit, and none can be filled now")

	filled := must(client.Collect(r.at[office].Bookings(t.Context(), client.Filter{Incident: lossIncident})))
	if len(filled) != 341 {
		t.Errorf("the incident has %d bookings", len(filled))
	}
	for _, u := range must(client.Collect(r.at[office].Unfilled(t.Context(), client.UnfilledFilter{}))) {
		search := client.Search{Kind: "engine", Near: u.Places[0].Point, WithinKM: 100, Start: u.Needs[0].Start, End: u.Needs[0].End}
		if free := must(client.Collect(r.at[office].Available(t.Context(), search))); len(free) > 0 {
			t.Errorf("%s could have had %s", u.Request, free[0].ID)
		}
	}
}

func TestChoosingForARequestDoesNotDoubtItsOwner(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", hour(6), hour(12)))
	must(r.client(engine, office).Submit(t.Context(), booking("Engine 41", "Cedar", "T-14", hour(6), hour(12))))
	dispatch := r.open(dispatcher, office)
	dispatch.press("Unfilled")
	dispatch.press("Choose…")
	dispatch.sees("#reaches.quiet", "e41 owns this request")
	dispatch.enter("#booking [name=for]", "e14")
	dispatch.sees("#reaches.problem", "no booking made by “e14”")
}

func TestAHandoverShowsOverridesAndErasures(t *testing.T) {
	r := newRig(t, oneOffice)
	overriding := booking("Engine 41", "Cedar", "T-14", hour(6), hour(7))
	overriding.Book.Override = "lives at risk"
	id, _, _ := r.bookUnderWay("T-31")
	r.write(dispatcher, office, overriding, client.Write{Cancel: &client.Cancel{Booking: id, Rewrite: true}})
	dispatch := r.open(dispatcher, office)
	dispatch.press("Handover")
	dispatch.sees("#handover-list", `Booked T-14[^]*overrides the duty limits: “lives at risk”[^]*Erased T-31 .* from the record`)
}

func TestAHandoverFindsACancelledBookingWithItsReason(t *testing.T) {
	r := newRig(t, oneOffice)
	made := r.write(engine, office, booking("Engine 41", "Cedar", "T-14", hour(6), hour(7)), booking("Engine 41", "Cedar", "T-31", hour(6), hour(12)))
	divert := booking("Hotshots 7", "Pine", "T-31", hour(6), hour(12))
	divert.Book.Divert = []string{made[1].ID}
	r.write(dispatcher, office, divert)
	dispatch := r.open(dispatcher, office).on(screen{"small laptop", 1366, 650})
	dispatch.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	dispatch.enter("#board-form [name=search]", "T-")
	dispatch.sees(".bar", "Engine 41")
	dispatch.expectOnScreen(".lane > button", 15)
	dispatch.inspect("short-bars")
	dispatch.pressLike("✓ Engine 41")
	dispatch.press("Cancel booking")
	dispatch.enter("dialog [name=reason]", "rain all day")
	dispatch.press("Yes, cancel it")
	dispatch.sees("#done", "^Saved")

	dispatch.press("Handover")
	dispatch.sees("#handover-list", `Diverted T-31[^]*Cancelled T-14 for .*06:00–07:00\s+“rain all day”`)
	dispatch.inspect("handover")
	dispatch.pick("#handover-form [name=incident]", "pine")
	dispatch.sees("#handover-list", "^1 change since")
	dispatch.press("History")
	dispatch.sees("dialog", "It was taken from Engine 41")
	dispatch.press("Close")

	// Once the diverted booking is filled, its crew has one change for it.
	dispatch.press("Unfilled")
	dispatch.pressLike("^Fill with")
	dispatch.press("Not seen")
	dispatch.pressLike("^Engine 41: 1 cancelled, 1 replaced")
	dispatch.sees("#unseen-list", `lost T-31 \(.*\), now has T-`)
}
