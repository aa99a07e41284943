package demo

import (
	"slices"
	"testing"
	"time"

	"emberline/client"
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
	inTown.sees("#changes", "has been filled already")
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
