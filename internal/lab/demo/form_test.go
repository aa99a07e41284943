package demo

import (
	"fmt"
	"testing"

	"emberline/client"
)

func TestAClashWithTheCrewsOwnBookingIsNamed(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, booking("E-41", "", "T-14", hour(12), hour(16)))
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.book("T-14", "Engine 41")
	crew.sees("dialog", "already has T-14 for .*12:00–16:00")
	crew.inspect("own-clash")
	crew.press("Go back")
	r.expectUnits(engine, "T-14")
	crew.send()
	crew.press("Book another as well")
	crew.sees("#answers", "You asked for T-14. It was already booked. You got T-22")

	// The same goes for a booking that has yet to be sent.
	f.meddle(meddling{"/v1/writes": broken})
	crew.book("T-31", "Engine 41")
	crew.sees("#waiting li", "T-31")
	crew.book("T-31", "Engine 41")
	crew.sees("dialog", "already has T-31")
}

func TestAChangeKeepsTheFallbacksOrSaysThatItHasNone(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(hotshots, office, booking("Hotshots 7", "", "T-31", hour(19), hour(23)))
	crew := r.open(engine, office)
	crew.fillIn("T-31", "Engine 41")
	crew.enter("#needs .fallbacks input", "7")
	crew.enter("#words [name=note]", "meet at the gate")
	crew.send()
	crew.sees("#mine .card.final", "T-31")
	crew.press("Details")
	crew.sees("dialog", "meet at the gate")
	crew.press("Close")

	elsewhere := openTab(t, r.browser.MustIncognito(), r.url(office)+"/#token="+r.tokens[engine])
	elsewhere.press("Change")
	elsewhere.sees("#fallbacks-note", "doesn’t know the fallbacks")

	crew.press("Change")
	crew.expectValue("#needs .fallbacks input", "7")
	crew.seesNo("#fallbacks-note", "")
	crew.pickWindow("#needs", hour(14), hour(20))
	crew.press("Save the change")
	crew.sees("#mine .card.final", "T-32.*14:00–20:00")
}

// changeTo changes the first booking on show.
func (b tab) changeTo(start, end int) {
	b.t.Helper()
	b.press("Change")
	b.pickWindow("#needs", hour(start), hour(end))
	b.press("Save the change")
	b.sees("#mine-title", "")
}

func TestAPhoneThatIsOfflineKeepsItsLastWord(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, booking("Engine 41", "", "T-61", hour(8), hour(12)))
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.sees("#mine .card.final", "T-61")
	f.meddle(meddling{"/v1/writes": broken})
	crew.changeTo(9, 13)
	crew.changeTo(10, 14)
	f.meddle(nil)
	crew.awaitEmptyOutbox()
	r.expectTimes(engine, hour(10), hour(14))
}

func TestAnUnsentBookingCanBeChangedAndCancelled(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	f.meddle(meddling{"/v1/writes": broken})
	crew.book("T-14", "Engine 41")
	crew.press("Cancel booking")
	crew.press("Yes, cancel it")
	crew.sees("#waiting li", "ancelling T-14")

	// What it first asked for is taken by the time that it is sent.
	crew.book("AT-101", "Engine 41")
	crew.changeTo(1, 3)
	crew.changeTo(4, 6)
	r.write(hotshots, office, booking("Hotshots 7", "", "AT-101", hour(14), hour(18)), booking("Hotshots 7", "", "AT-102", hour(14), hour(18)))
	f.meddle(nil)
	crew.awaitEmptyOutbox()
	r.expectTimes(engine, hour(4), hour(6))
}

func TestNoticesOfFailureDoNotPileUp(t *testing.T) {
	r := newRig(t, oneOffice)
	var taken []client.Write
	for _, unit := range []string{"AT-101", "AT-102", "AT-801", "AT-802", "AT-803"} {
		taken = append(taken, booking("Hotshots 7", "", unit, hour(14), hour(18)))
	}
	r.write(hotshots, office, taken...)
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.book("AT-101", "Engine 41")
	crew.sees("#answers", "That did not work")
	crew.enter("#needs [name=resource]", "T-14")
	crew.send()
	crew.press("Yes, in its place")
	crew.sees("#mine .card.final", "T-14")
	if open := must(client.Collect(r.at[office].Unfilled(t.Context(), client.UnfilledFilter{}))); len(open) > 0 {
		t.Errorf("dispatch still sees %+v", open)
	}
	crew.seesNo("#answers .card", "")

	f.meddle(meddling{"/v1/writes": broken})
	for _, unit := range []string{"AT-801", "AT-802", "AT-803"} {
		crew.book(unit, "Engine 41")
		crew.sees("#waiting", unit)
	}
	f.meddle(nil)
	crew.sees("#answers .card", "AT-803")
	crew.seesNo("#answers .card", "AT-801")
	crew.press("Show 1 earlier notice")
	crew.sees("#answers .card", "AT-801")
}

func TestOnlyATokenIsKeptAsOne(t *testing.T) {
	r := newRig(t, oneOffice)
	phone := openTab(t, r.browser, r.url(office))
	phone.enter("[name=secret]", "Here’s the token that you’ve asked for")
	phone.press("Sign in")
	phone.sees("#refused", "neither a code nor a whole token")

	// An earlier page has kept such text.
	phone.page.MustEval(`() => localStorage.setItem('token', JSON.stringify('Here’s the token that you’ve asked for'))`)
	phone.page.MustReload()
	phone.enter("[name=secret]", r.tokens[engine][:70]+" "+r.tokens[engine][70:])
	phone.press("Sign in")
	phone.sees("#banner", "Connected")
}

func TestACutOffCrewGetsItsLastWord(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		final   bool     // the booking is final before the cut
		windows [][2]int // what is booked, and then each change
		taken   [2]int
	}{
		"the booking is lost":      {false, [][2]int{{8, 12}, {14, 18}}, [2]int{8, 12}},
		"the first change is lost": {true, [][2]int{{8, 12}, {13, 17}, {18, 22}}, [2]int{13, 17}},
		"an extension is lost":     {true, [][2]int{{6, 18}, {6, 20}, {6, 12}}, [2]int{19, 23}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneCamp)
			crew := r.open(engine, engineLaptop)
			crew.fillIn("T-51", "Engine 41")
			crew.press("✕") // no fallback
			crew.pickWindow("#needs", hour(story.windows[0][0]), hour(story.windows[0][1]))
			if story.final {
				crew.send()
				crew.sees("#mine .card.final", "T-51")
			}
			r.ok(r.lab.Cut(cutCamp))
			if !story.final {
				crew.send()
			}
			last := story.windows[len(story.windows)-1]
			for _, window := range story.windows[1:] {
				crew.changeTo(window[0], window[1])
				crew.sees("#mine .card.tentative", fmt.Sprintf("%02d:00–%02d:00", window[0], window[1]))
			}
			r.write(hotshots, office, booking("Hotshots 7", "", "T-51", hour(story.taken[0]), hour(story.taken[1])))
			r.ok(r.lab.Heal(cutCamp))
			crew.sees("#mine .card.final", fmt.Sprintf("%02d:00–%02d:00", last[0], last[1]))
			crew.awaitEmptyOutbox() // so it has no notice of a failure either
			r.expectTimes(engine, hour(last[0]), hour(last[1]))
			if !story.final {
				crew.sees("#change-list li", "What you first asked for was lost")
				crew.inspect("revived")
			}
			crew.seesNo("#change-list li", "LOST|nothing in its place")
		})
	}
}
