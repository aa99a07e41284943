package demo

import (
	"encoding/json"
	"net/http"
	"testing"

	"emberline/client"
)

func TestALossIsToldOnceAndACrewKeepsTheRest(t *testing.T) {
	r := newRig(t, oneCamp)
	r.write(engine, office, booking("Engine 41", "", "T-14", hour(0), hour(4)))
	crew := r.open(engine, engineLaptop).on(phoneScreen)
	crew.sees("#mine .card.final", "T-14")
	crew.expectOnScreen("nav :is(a, button)", 4)
	r.ok(r.lab.Cut(cutCamp))
	crew.changeTo(0, 96)
	crew.sees("#mine .card.tentative", "T-14")
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", hour(50), hour(51)))
	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#change-list li", `^LOST[^]*Keep T-14, with T-22 \(10 km\) for .*02:00–03:00`)
	crew.awaitEmptyOutbox()
	crew.seesNo("#answers .card", "")
	crew.expectOnScreen("#next, #change-list button", 4)
	crew.inspect("keep-the-rest")
	crew.press("Keep the rest, and fill the gap")
	crew.seesNo("#summary", "")
	crew.sees("#mine .card.final", "T-14[^]*T-22[^]*T-14")
	r.expectHours(theDay, "T-14 0-4", "T-14 4-50", "T-14 51-96", "T-22 50-51")
}

func TestThePageSaysWhatBecameOfWhatWasEntered(t *testing.T) {
	r := newRig(t, oneOffice)
	var many []client.Write
	for i := range 21 {
		many = append(many, booking("Engine 41", "", "T-31", hour(i-30), hour(i-29)))
	}
	r.write(engine, office, many...)
	r.write(hotshots, office, booking("Hotshots 7", "", "AT-101", hour(24), hour(200)))
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link).on(phoneScreen)

	// A server that is slow to answer, and a booking that comes after the first twenty.
	thaw := make(chan struct{})
	f.meddle(meddling{"/v1/writes": func(w http.ResponseWriter, request *http.Request, replica http.Handler) {
		<-thaw
		replica.ServeHTTP(w, request)
	}})
	crew.fillIn("T-14", "Engine 41")
	crew.expectOnScreen("#send", 1)
	crew.inspect("book")
	crew.send()
	crew.sees("#slow", "slow to answer")
	close(thaw)
	crew.sees("#mine .card", "T-14")

	crew.fillIn("AT-101", "Engine 41")
	crew.press("✕")
	crew.pressLike("^Request number, note")
	crew.enter("[name=days]", "5")
	crew.send()
	crew.sees("#answers .card:only-child", "did not work[^]*And 3 more shifts")
	crew.press("OK")
	crew.seesNo("#answers .card", "")

	crew.press("Change")
	crew.enter("#words [name=crew]", "Engine 9")
	crew.page.MustReload()
	crew.sees("#answers", "reloaded before you saved your change of T-")
}

func TestARefillThatLeavesAGapIsALoss(t *testing.T) {
	r := newRig(t, oneOffice)
	slot := func(from, to int) client.Slot { return client.Slot{Resource: "T-14", Start: hour(from), End: hour(to)} }
	change := client.Change{
		Booking: "a:1", Kind: client.ChangeRefilled, FilledBy: "a:2", Cause: "held", State: client.Committed, Owner: engine, Mark: "mark",
		Was: []client.Slot{slot(0, 20)}, Now: []client.Slot{slot(0, 8), slot(12, 20)},
	}
	list := client.ChangesPage{Changes: []client.Change{change}, Tally: client.Tally{Counts: map[client.ChangeKind]int{change.Kind: 1}}}
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/changes": answering(http.StatusOK, string(must(json.Marshal(list))))})
	crew := openTab(t, r.browser, f.link)
	crew.sees("#summary.alarm", "1 lost")
	crew.sees("#change-list li", "You have nothing for .*08:00–12:00")
}

func TestAHandoverSaysThatItMayHaveGaps(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(dispatcher, office)
	f.meddle(meddling{"/v1/history": func(w http.ResponseWriter, request *http.Request, replica http.Handler) {
		w.Header().Set(client.ForgottenHeader, "2027-01-01T00:00:00Z")
		answering(http.StatusOK, `{"happenings": [], "commit": 1}`)(w, request, replica)
	}})
	dispatch := openTab(t, r.browser, f.link)
	dispatch.press("Handover")
	dispatch.sees("#handover-list", "may have gaps")
}
