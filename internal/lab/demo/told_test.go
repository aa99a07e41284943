package demo

// These tests hold the page to saying what is so of a save, a loss and a history, and to asking before it books too much or too little.

import (
	"testing"
	"time"

	"github.com/go-rod/rod/lib/input"

	"emberline/client"
	"emberline/internal/trust"
)

// bookAnyTender asks for one near T-41, from 14:00 to 18:00.
func (b tab) bookAnyTender() {
	b.t.Helper()
	b.fillIn("T-41", "Engine 41")
	b.sees("#needs [name=kind]", "").MustSelect("any tender")
	b.enter("#needs [name=place]", "T-41")
	b.send()
}

func TestNoTabSaysThatASavedBookingIsNot(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/writes": broken})
	first := openTab(t, r.browser, f.link)
	first.bookAnyTender()
	first.sees("#done", "^Not saved yet")
	second := openTab(t, r.browser, f.link)
	second.sees("#done", "^Not saved yet")
	first.page.MustEval(`() => { // so that only the second can send it
		const send = fetch;
		fetch = (url, options) => (url.includes('/v1/writes') ? Promise.reject(new Error()) : send(url, options));
	}`)
	f.meddle(nil)
	second.sees("#done", "^Saved")
	first.sees("#mine .card.final", "T-41")
	first.seesNo("#done", "Not saved yet")
}

func TestABookingWhoseAnswerIsLostHasOneCard(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(hotshots, office, booking("Hotshots 7", "", "T-31", hour(14), hour(18)))
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/writes": losingAnswers})
	crew := openTab(t, r.browser, f.link)
	crew.book("T-31", "Engine 41")
	crew.sees("#mine .card.final", "T-32")
	crew.seesNo("#waiting li", "")
	crew.seesNo("#done, #faults", "Not saved yet|can’t be sent yet")
	f.meddle(nil)
	crew.sees("#answers", "You asked for T-31.*You got T-32")
	r.expectUnits(engine, "T-32")
}

func TestARepeatIsQuestionedThoughItWouldGetAnotherUnit(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(hotshots, office, booking("Hotshots 7", "", "H-3", hour(14), hour(18)))
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.book("H-3", "Engine 41")
	crew.sees("#mine .card.final", "H-4")
	for _, device := range []tab{crew, r.open(engine, office)} {
		device.book("H-3", "Engine 41")
		device.sees("dialog", "already has H-4")
		device.press("Go back")
		device.press("Bookings")
	}

	f.meddle(meddling{"/v1/writes": broken})
	crew.bookAnyTender()
	crew.sees("#waiting li", "any tender")
	crew.bookAnyTender()
	crew.sees("dialog", "already has any tender")
	crew.press("Go back")
	f.meddle(nil)
	crew.allSent()
	crew.send()
	crew.sees("dialog", "already has T-41")
	r.expectUnits(engine, "H-4", "T-41")
}

func TestAnAnswerInASecondTabSaysThatItCameTooLate(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, booking("Engine 41", "", "T-31", hour(14), hour(18)))
	first := r.open(engine, office)
	first.book("T-31", "Engine 41")
	first.sees("dialog", "already has")
	second := r.open(engine, office)
	second.sees("dialog", "left open, in another tab")
	first.press("Go back")
	second.awaitEmptyOutbox()
	second.press("Yes, go on")
	second.sees("#answers", "answered in another tab")
	r.expectUnits(engine, "T-31")
}

// replaceInTheDark has the crew's H-4 replaced from 12:00 at a camp that is cut off.
func (b tab) replaceInTheDark() {
	b.t.Helper()
	b.sees("#mine .card.tentative", "H-4")
	b.startReplacing("H-5")
	b.pickWindow("#needs", hour(12), hour(18))
	b.send()
	b.sees("#mine .card.tentative", "H-5")
}

func TestALossAfterReplaceSaysWhoBookedFirst(t *testing.T) {
	t.Parallel()
	for name, extended := range map[string]bool{"a book": false, "an extension": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneCamp)
			crew := r.open(engine, engineLaptop)
			if extended {
				r.write(engine, office, bookingOfAll(need("H-4", 6, 9)))
				crew.sees("#mine .card.final", "H-4")
			}
			r.ok(r.lab.Cut(cutCamp))
			r.write(hotshots, office, booking("Hotshots 7", "", "H-4", hour(10), hour(11)))
			if extended {
				crew.changeTo(6, 18)
			} else {
				r.write(engine, engineLaptop, bookingOfAll(need("H-4", 6, 18)))
			}
			crew.replaceInTheDark()
			r.ok(r.lab.Heal(cutCamp))
			crew.sees("#change-list li", "^LOST[^]*H-4 was booked first by "+hotshots)
		})
	}
}

func TestAHistoryNamesCrewsAndNoFailureOfWhatHasWorked(t *testing.T) {
	r := newRig(t, oneCamp)
	r.write(hotshots, office, booking("Hotshots 7", "", "H-1", hour(6), hour(18)))
	crew := r.open(engine, engineLaptop)
	crew.sees("#mine-note", "no bookings")
	_, err := r.awaitCommit(t.Context(), engineLaptop, must(r.at[office].Status(t.Context())).Commit)
	r.ok(err)
	r.ok(r.lab.Cut(cutCamp))
	r.write(engine, engineLaptop, booking("Engine 41", "Cedar", "H-1", hour(6), hour(18), client.Fallback{Resource: "H-4"}))
	crew.replaceInTheDark()
	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#mine .card.final", "H-5")

	dispatch := r.open(dispatcher, office)
	dispatch.press("Handover")
	dispatch.pick("#handover-form [name=incident]", "Cedar")
	dispatch.sees("#handover-list", "^2 changes")
	dispatch.press("History")
	dispatch.sees("dialog", "H-1 is booked by Hotshots 7[^]*It got .*H-5")
	dispatch.seesNo("dialog", "did not work")
}

func TestChooseAsksBeforeItDropsHours(t *testing.T) {
	r := newRig(t, oneOffice)
	r.loseBooking("T-31")
	for _, user := range []string{dispatcher, engine} {
		b := openTab(t, r.browser, r.newFront(user, office).link)
		if user == dispatcher {
			b.press("Unfilled")
		}
		b.press("Choose…")
		b.sees("#needs select", "any tender")
		b.enter("#needs [name=resource]", "T-32")
		b.pickWindow("#needs", hour(14), hour(16))
		b.send()
		b.sees("dialog", "The request also has .*16:00–18:00")
		b.press("Go back")
		r.expectUnits(engine)
		if user == engine {
			b.press("Add another unit")
			b.enter("#needs > :last-child [name=resource]", "T-33")
			b.pickWindow("#needs > :last-child", hour(16), hour(18))
			b.send()
			b.sees("#mine .card.final", "T-33")
		}
	}
	r.expectHours(theDay, "T-32 14-16", "T-33 16-18")
}

func TestEscapeInAQuestionSendsNothing(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", hour(14), hour(18)))
	crew := r.open(engine, office)
	crew.fillIn("T-14", "Engine 41")
	crew.press("✕")
	crew.send()
	crew.sees("#answers", "did not work")
	crew.enter("#needs [name=resource]", "T-31")
	crew.send()
	crew.sees("dialog :focus", "^Go back$")
	check(crew.page.Keyboard.Type(input.Escape))
	crew.sees("#send:not([aria-disabled])", "")
	r.expectUnits(engine)
	crew.send()
	crew.press("Yes, in its place")
	crew.sees("#mine .card.final", "T-31")
}

// makeDouble gives the crew's request E-7 both T-14 and T-31, and returns their bookings.
func (r rig) makeDouble(start, end int) (first, second string) {
	return r.write(engine, office, noted(booking("Engine 41", "Cedar", "T-14", hour(start), hour(end))))[0].ID,
		r.write(dispatcher, office, bookingFor(engine, noted(booking("Engine 41", "Cedar Ridge", "T-31", hour(start), hour(end)))))[0].ID
}

func TestACrewIsToldWhatItKeepsOfADouble(t *testing.T) {
	r := newRig(t, oneOffice)
	kept, spare := r.makeDouble(6, 18)
	r.write(dispatcher, office, client.Write{Cancel: &client.Cancel{Booking: spare}})
	crew := r.open(engine, office)
	crew.sees("#change-list li", `You had T-31\. It was cancelled by .*You keep T-14 for .*06:00–18:00`)
	crew.seesNo("#change-list li", "nothing|Choose")
	r.write(dispatcher, office, client.Write{Cancel: &client.Cancel{Booking: kept}})
	crew.sees("#change-list li", `You had T-31\..*You have nothing in its place[^]*Choose`)
}

// leaveUnfilled has the crew refused T-14 for 06:00 to 18:00 under each of some numbers, and returns those books.
func (r rig) leaveUnfilled(numbers ...string) (ids []string) {
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", hour(0), hour(24)))
	for _, number := range numbers {
		w := bookingOfAll(need("T-14", 6, 18))
		w.Book.Request = number
		ids = append(ids, r.write(engine, office, w)[0].ID)
	}
	return ids
}

func TestApplyLeavesOutWhatWasUntickedAndOnlyItsLastWordStays(t *testing.T) {
	r := newRig(t, oneOffice)
	first := r.leaveUnfilled("R-1", "R-2", "R-3")[0]
	other := booking("Hotshots 7", "Pine", "T-14", hour(6), hour(18))
	r.write(hotshots, office, other)
	f := r.newFront(dispatcher, office)
	dispatch := openTab(t, r.browser, f.link)
	dispatch.sees("#rows", "T-14")
	dispatch.press("Unfilled")
	dispatch.pick("#unfilled-form [name=km]", "0")
	dispatch.sees("#unfilled-list", "^“Within km” must be")
	dispatch.pick("#unfilled-form [name=km]", "90")
	dispatch.pick("#unfilled-form [name=incident]", "Cedar")
	dispatch.sees("#apply", "fill 3")
	dispatch.pressOn(first, "tick")
	dispatch.pressOn(first, "choose")
	dispatch.enter("#needs [name=resource]", "T-14")
	dispatch.press("✕")
	dispatch.send()
	dispatch.sees("#answers", "did not work")
	dispatch.press("Unfilled")
	dispatch.page.MustReload()

	f.meddle(meddling{"/v1/writes/batch": broken})
	dispatch.press("Apply: fill 2 requests")
	dispatch.sees("#trouble", "Apply again")
	f.meddle(nil)
	dispatch.press("Apply: fill 2 requests")
	dispatch.sees("#done", "^Filled 2 requests")
	dispatch.seesNo("#trouble .card", "")
	dispatch.sees("#unfilled-list", "1 request has no unit[^]*R-1")
}

func TestBulkBookingsGiveTheirWarnings(t *testing.T) {
	r := newRig(t, oneOffice)
	r.tokens["chief"] = r.newToken("chief", trust.Admin)
	r.write("chief", office,
		client.Write{PutIncident: &client.PutIncident{Name: "Cedar", Lat: 44.058, Lon: -121.315}},
		client.Write{PutIncident: &client.PutIncident{Name: "Far", Lat: 47.6, Lon: -121.3}},
		client.Write{PutLimit: &client.PutLimit{ID: "flight-day", Kind: "helicopter", Hours: 3, InHours: 24}})
	r.leaveUnfilled("R-1", "R-2", "R-3", "R-4")
	for _, unit := range []string{"T-22", "T-31", "T-32", "T-33"} {
		r.write(hotshots, office, booking("Hotshots 7", "Far", unit, hour(2), hour(6)))
	}
	dispatch := r.open(dispatcher, office)
	dispatch.press("Unfilled")
	dispatch.press("Apply: fill 4 requests")
	dispatch.sees("#answers", `has \d warnings?\. T-\d+ .* from Far to Cedar`) // a busy replica may leave one out
	dispatch.press("OK")

	dispatch.fillIn("H-1", "Engine 41")
	dispatch.enter("[name=days]", "3")
	dispatch.press("Override the duty limits")
	dispatch.enter("[name=override]", "homes at risk")
	dispatch.send()
	dispatch.sees("#done", "3 booked")
	dispatch.sees("#answers", "H-1 .*flight-day")
}

func TestAHandoverNamesAFormerCrewAndAWithdrawal(t *testing.T) {
	r := newRig(t, oneOffice)
	refused := r.leaveUnfilled("R-1")[0]
	id := r.write(engine, office, bookingOfAll(need("T-42", 6, 18)))[0].ID
	r.write(dispatcher, office,
		client.Write{Amend: &client.Amend{Booking: id, For: hotshots, Crew: new("Hotshots 7")}},
		client.Write{Amend: &client.Amend{Booking: id, Incident: new("Pine")}},
		client.Write{Cancel: &client.Cancel{Booking: refused}})
	dispatch := r.open(dispatcher, office)
	dispatch.press("Handover")
	dispatch.sees("#handover-list", `Reassigned T-42[^]*from Engine 41 \(e41\) to Hotshots 7 \(h7\)[^]*from Cedar to Pine[^]*R-1\s+Withdrew the request`)
}

func TestASearchSaysWhyItStartsLateAndNearbyStartsFromTheCrewsUnit(t *testing.T) {
	r, now := newRig(t, oneOffice), time.Now().UTC().Truncate(time.Hour)
	crew := r.open(engine, office).on(phoneScreen)
	crew.fillIn("T-41", "Engine 41")
	if !crew.sees(".fallbacks select", "").MustEval(`function () {
		const [text, style] = [document.createElement('canvas').getContext('2d'), getComputedStyle(this)];
		text.font = style.font;
		return text.measureText(this.selectedOptions[0].text).width + 2 * parseFloat(style.fontSize) <= this.clientWidth;
	}`).Bool() {
		t.Error("a phone cuts the fallback's words short")
	}
	crew.sees("#needs [name=kind]", "").MustSelect("any tender")
	crew.enter("#needs [name=place]", "T-41")
	crew.pickWindow("#needs", now.Add(-3*time.Hour), now.Add(6*time.Hour))
	crew.send()
	crew.sees("#answers", "You got T-41 .*only the time that is still to come")
	crew.sees("#mine .card.final", "T-41")
	crew.on(laptopScreen).press("Nearby")
	crew.sees("#free", "free")
	crew.expectValue("#map-form [name=place]", "T-41")
}

func TestACrewIsToldWhatItKeepsOfADoubleThatIsUnderWay(t *testing.T) {
	r, now := newRig(t, oneOffice), int(time.Since(theDay).Hours())
	spare, _ := r.makeDouble(now-3, now+6)
	r.write(dispatcher, office, client.Write{Release: &client.Release{Booking: spare}})
	crew := r.open(engine, office)
	crew.sees("#change-list li", `You had T-14.*You keep T-31`)
	crew.seesNo("#change-list li", "nothing|Choose")
}
