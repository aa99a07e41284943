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
	dispatch.sees("#unfilled-list", `2 requests have no unit[^]*Engine 41 · Cedar Ridge · E-7\s+T-14 .*06:00–12:00\s+Free: T-`)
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
	crew.press("History")
	crew.sees("dialog", "Only the offices keep")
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
	dispatch.inspect("return")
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
