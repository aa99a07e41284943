package demo

import (
	"testing"

	"emberline/client"
	"emberline/internal/trust"
)

func TestABookingThatWasToldByRadioIsStillGained(t *testing.T) {
	r := newRig(t, oneCamp)
	assigned := booking("Engine 41", "", "T-14", hour(6), hour(18))
	assigned.Book.For = engine
	r.write(dispatcher, office, assigned)
	dispatch, crew := r.open(dispatcher, office), r.open(engine, engineLaptop)
	dispatch.press("Not seen")
	dispatch.pressLike("^Engine 41: 1 gained")
	dispatch.press("I have told them")
	crew.sees("#change-list li", "^GAINED[^]*You now have T-14[^]*dispatch has called you")
}

func TestDispatchRecordsThatItHasToldACrewInADarkCamp(t *testing.T) {
	r := newRig(t, oneCamp)
	made := r.write(engine, office, booking("Engine 41", "", "T-14", hour(6), hour(18)))
	cancelled := r.write(dispatcher, office, client.Write{Cancel: &client.Cancel{Booking: made[0].ID}})
	must(r.awaitCommit(t.Context(), engineLaptop, cancelled[0].Commit))
	r.ok(r.lab.Cut(cutCamp))
	dispatch, crew := r.open(dispatcher, cutCamp+"-server"), r.open(engine, engineLaptop)
	dispatch.press("Not seen")
	dispatch.pressLike("^Engine 41: 1 cancelled")
	dispatch.inspect("not-seen")
	dispatch.press("I have told them")
	dispatch.sees("#unseen-list", "Every crew has seen")
	crew.sees("#change-list li", "CANCELLED[^]*dispatch has called you")
	r.ok(r.lab.Heal(cutCamp))
	atOffice := r.open(dispatcher, office)
	atOffice.press("Not seen")
	atOffice.sees("#unseen-list", "Every crew has seen")
	crew.press("Got it")
	crew.seesNo("#summary", "")
}

func TestAnIncidentHasAPlaceAndAPriority(t *testing.T) {
	r := newRig(t, oneOffice)
	dispatch := r.open(dispatcher, office)
	dispatch.sees("#rows", "T-14")
	dispatch.press("Incidents")
	dispatch.press("Register an incident")
	dispatch.enter("dialog [name=incident]", "Cedar")
	dispatch.enter("dialog [name=place]", "T-61")
	dispatch.pick("dialog [name=priority]", "1")
	dispatch.press("Save")
	dispatch.sees("#incident-list tr", "Cedar[^]*Priority 1[^]*44.3, -120.835")

	dispatch.fillIn("T-14", "Engine 41")
	dispatch.enter("#words [name=incident]", "Ceder")
	dispatch.send()
	dispatch.sees("#answers .notice", `Saved: booking T-14[^]*"Ceder" is not registered. Did you mean Cedar\?`)
	dispatch.press("OK")

	dispatch.fillIn("T-14", "Engine 42")
	dispatch.enter("#words [name=incident]", "cedar")
	dispatch.pick("#needs [name=kind]", "tender")
	dispatch.expectValue("#needs [name=place]", "Cedar")
	dispatch.send()
	dispatch.sees("#done", "T-61")

	r.write(dispatcher, office, client.Write{PutIncident: &client.PutIncident{Name: "Pine", Lat: 42, Lon: -121, Priority: 4}})
	r.write(hotshots, office, booking("Hotshots 7", "Pine", "T-61", hour(18), hour(20)),
		booking("Hotshots 7", "Pine", "AT-101", hour(6), hour(18)), booking("Hotshots 7", "Pine", "AT-102", hour(6), hour(18)))
	r.write(engine, office, booking("Engine 41", "Cedar", "AT-101", hour(10), hour(12)))
	dispatch.press("Incidents")
	dispatch.sees("#incident-list li", "T-61 has 0 hours from .* 18:00 to travel 256 km from Cedar to Pine")
	dispatch.inspect("incidents")
	dispatch.press("Unfilled")
	dispatch.sees("#unfilled-list tr", `Cedar \(priority 1\)[^]*Of a lower priority: AT-101 .* Hotshots 7 · Pine`)
	dispatch.inspect("suggested-divert")
	dispatch.press("Divert…")
	dispatch.sees("dialog", "Hotshots 7[^]*Loses AT-101")
	dispatch.press("Divert")
	dispatch.sees("#unfilled-list tr", `Hotshots 7 · Pine \(priority 4\)[^]*diverted`)
}

func TestAReliefIsSoughtFromTheIncident(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(dispatcher, office, unit("X-1", "tender", "type1", "4x4"), unit("X-2", "tender", "type1", "4x4"), client.Write{PutIncident: &client.PutIncident{Name: "Mesa", Lat: 30, Lon: -100}})
	r.write(engine, office, booking("Engine 41", "Mesa", "T-14", hour(6), hour(18)))
	crew := r.open(engine, office)
	crew.startReplacing("T-14")
	crew.send()
	crew.sees("#mine .card.final", "X-1")

	r.write(engine, office, booking("Engine 41", "Mesa", "T-22", hour(6), hour(18)))
	r.write(dispatcher, office, client.Write{OutOfService: &client.Downtime{Resource: "T-22", Start: hour(0), End: hour(20)}})
	crew.pressLike("^Rebook with X-2")
	crew.sees("#mine .card.final", "X-2")
}

func TestADutyLimitIsSetRefusesAndIsOverridden(t *testing.T) {
	r := newRig(t, oneCamp)
	r.tokens["chief"] = r.newToken("chief", trust.Admin)
	chief := r.open("chief", office)
	chief.sees("#rows", "T-14")
	chief.press("Limits")
	chief.press("Set a limit")
	chief.enter("dialog [name=limit]", "flight day")
	chief.sees("dialog select", "").MustSelect("each helicopter")
	chief.enter("dialog [name=hours]", "3")
	chief.press("Set the limit")
	chief.sees("#limit-list tr", "flight-day[^]*each helicopter[^]*3 hours in any 24 hours")
	r.ok(r.settle(t.Context(), len(fleet())+1))
	r.ok(r.lab.Cut(cutCamp))

	crew := r.open(engine, engineLaptop).on(phoneScreen)
	crew.book("H-1", "Engine 41")
	crew.sees("#answers .alarm", "did not work[^]*flight-day")
	crew.seesNo("#overriding", "")
	crew.inspect("over-limit")

	dispatch := r.open(dispatcher, cutCamp+"-server")
	dispatch.book("H-1", "Engine 9")
	dispatch.sees("#answers .alarm", "flight-day")
	dispatch.enter("[name=override]", "lives at risk")
	dispatch.send()
	dispatch.press("Yes, in its place")
	dispatch.sees("#answers .notice", "Saved: booking H-1[^]*1 more than the duty limit flight-day")
	r.ok(r.lab.Heal(cutCamp))

	chief.sees("#limit-list li", "H-1 is booked for 4 hours")
	chief.inspect("limits")
	chief.press("The booking")
	chief.press("History")
	chief.sees("dialog", "overrides the duty limits: “lives at risk”")
	chief.press("Close")
	chief.press("Board")
	chief.pick("#board-form [name=day]", theDay.Format("2006-01-02"))
	chief.pressLike("^1 warning")
	chief.sees("#board-warnings li", "H-1 is booked")
	chief.inspect("board-warnings")
}

func TestAReaderSeesAttributesAndCanChangeNothing(t *testing.T) {
	r := newRig(t, oneOffice)
	unit := *fleet()[0].PutResource
	unit.Attributes = map[string]string{"gallons": "4000", "vendor_name": "<b>Acme</b>"}
	r.write(dispatcher, office, client.Write{PutResource: &unit})
	r.tokens["wall"] = r.newToken("wall", trust.Read)
	wall := r.open("wall", office)
	wall.pressLike("^T-14")
	wall.sees("dialog", "gallons: 4000\nvendor name: <b>Acme</b>")
	wall.seesNo("nav a, dialog button", "Book")
	wall.press("Close")
	wall.press("Nearby")
	wall.pick("#map-form [name=kind]", "tender")
	wall.enter("#map-form [name=place]", "T-22")
	wall.enter("#map-form [name=where]", "attrs.gallons > 3000")
	wall.sees("#free", "^1 free[^]*T-14[^]*gallons: 4000")
	wall.inspect("nearby-attributes")
}
