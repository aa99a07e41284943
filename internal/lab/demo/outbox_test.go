package demo

// These tests are about what happens to a write while it waits in the browser.

import (
	"net/url"
	"testing"
	"time"

	"emberline/client"
)

// hang leaves the page's further requests unanswered, until its script calls resume.
func (b tab) hang() {
	b.page.MustEval(`() => {
		const [real, resumed] = [fetch, new Promise((resolve) => { window.resume = resolve; })];
		window.fetch = (...request) => resumed.then(() => real(...request));
	}`)
}

func (b tab) reopen() {
	address := b.page.MustInfo().URL
	b.page.MustNavigate("about:blank").MustWaitLoad()
	b.page.MustNavigate(address)
}

func TestReopenedPageAsksAboutADouble(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, booking("Engine 41", "", "T-14", hour(14), hour(18)))
	crew := r.open(engine, office)
	bookAgain := func(answer string) {
		crew.fillIn("T-14", "Engine 41")
		crew.hang()
		crew.submitAnd("")
		crew.reopen()
		crew.sees("dialog", "That is booked already")
		crew.press(answer)
	}
	bookAgain("Go back")
	crew.awaitEmptyOutbox()
	r.expectUnits(engine, "T-14")
	bookAgain("Book another as well")
	crew.sees("#answers", "You got T-22")
	crew.press("Bookings")
	crew.sees("#mine .card.final", "T-22")
	r.expectUnits(engine, "T-14", "T-22")
}

func TestABookingWhoseQuestionWasLeftOpenIsNotSentUnasked(t *testing.T) {
	r := newRig(t, oneOffice)
	id := r.write(engine, office, booking("Engine 41", "", "T-14", hour(14), hour(18)))[0].ID
	crew := r.open(engine, office)
	crew.fillIn("T-14", "Engine 41")
	crew.submitAnd("")
	crew.sees("dialog", "That is booked already")
	r.write(dispatcher, office, client.Write{Cancel: &client.Cancel{Booking: id}})
	crew.reopen()
	crew.sees("dialog", "Do you still want this[^]*T-14")
	crew.press("No, drop it")
	crew.seesNo("#done", "keep trying")
	crew.awaitEmptyOutbox()
	r.expectUnits(engine)
}

func TestReopenedPageTakesUpASwapAHoldADivertAndARebooking(t *testing.T) {
	r := newRig(t, oneOffice)
	r.loseBooking("T-14")
	r.write(hotshots, office, booking("Engine 2", "", "T-31", hour(14), hour(18)))
	b := r.open(dispatcher, office)
	choose := func(what, action string) {
		b.press("Board")
		b.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
		b.sees(".bar", "Engine 2")
		b.pressLike(what)
		b.press(action)
	}
	closeAfter := func(b tab, button string) {
		b.sees("button", button)
		b.hang()
		b.pressLike(button)
		b.reopen()
	}
	choose("Engine 2", "Swap")
	b.enter("dialog [name=other]", "T-14")
	closeAfter(b, "^Go on$")
	b.sees("dialog", "Engine 2 will have T-14")
	b.press("Swap them")
	b.sees("#done", "^Saved: swapping")
	b.awaitEmptyOutbox()
	r.expectUnits(hotshots, "T-14")
	choose(`^T-14\s`, "Hold for a camp")
	b.enter("dialog [name=hold]", "ridge")
	b.enter("dialog [name=site]", "camp-9")
	closeAfter(b, "^Set the hold$")
	b.sees("dialog", "has not heard of “camp-9”")
	b.press("Set it all the same")
	b.sees("#done", "^Saved: holding")
	b.awaitEmptyOutbox()
	if holds := must(client.Collect(r.at[office].Holds(t.Context(), "camp-9"))); len(holds) != 1 || holds[0].ID != "ridge" {
		t.Errorf("the holds are %+v", holds)
	}

	choose("Engine 2", "Divert T-14")
	b.enter("#words [name=crew]", "Engine 4")
	b.hang()
	b.submitAnd("")
	b.reopen()
	b.sees("dialog", "Who loses[^]*Engine 2")
	b.press("Divert")
	b.awaitEmptyOutbox()
	r.expectUnits(dispatcher, "T-14", "T-31")

	crew := openTab(t, r.browser, r.newFront(engine, office).link)
	closeAfter(crew, "^Rebook with")
	crew.sees("#mine .card.final", "T-")
	crew.awaitEmptyOutbox()
	if got := r.bookingsOf(engine); len(got) != 1 {
		t.Errorf("the crew has %+v", got)
	}
}

func TestReleaseDuringTheCheckFollowsItsBooking(t *testing.T) {
	r, now := newRig(t, oneOffice), time.Now().UTC().Truncate(time.Hour)
	crew := r.open(engine, office)
	crew.fillIn("T-14", "Engine 41")
	crew.pickWindow("#needs", now.Add(-2*time.Hour), now.Add(6*time.Hour))
	crew.hang()
	crew.submitAnd(leaveForm)
	crew.press("Release")
	crew.press("Yes, release it")
	crew.sees("#waiting", "Releasing")
	crew.page.MustEval(`() => resume()`)
	crew.awaitEmptyOutbox()
	if got := r.bookingsOf(engine)[0].Slots; got[0].End.After(time.Now()) {
		t.Errorf("after its release the booking has %+v", got)
	}
}

func TestSettingTheDevicesClockErasesNoHours(t *testing.T) {
	r, now := newRig(t, oneOffice), time.Now().UTC().Truncate(time.Minute)
	r.write(engine, office, booking("Engine 41", "", "T-14", now.Add(-8*time.Hour), now.Add(6*time.Hour)))
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/writes": broken})
	crew := openTab(t, r.browser, f.link)
	crew.press("Release")
	crew.press("Yes, release it")
	crew.sees("#done", "^Not saved yet")
	crew.sees("#banner", "Connected")
	// To the page, an hour passes, and its clock is also set on by three.
	crew.page.MustEval(`() => {
		const [wall, steady] = [Date.now, performance.now.bind(performance)];
		Date.now = () => wall() + 4 * 3600_000;
		performance.now = () => steady() + 3600_000;
	}`)
	crew.flushed()
	f.meddle(nil)
	crew.awaitEmptyOutbox()
	if end := r.bookingsOf(engine)[0].Slots[0].End; end.Before(now.Add(-61*time.Minute)) || end.After(time.Now().Add(-time.Hour)) {
		t.Errorf("a release that had waited for an hour at %v has ended the booking at %v", now, end)
	}
}

func TestAClockThatIsSlowOnlyWhileAnEditIsMadeErasesNoHours(t *testing.T) {
	r, now := newRig(t, oneOffice), time.Now().UTC().Truncate(time.Minute)
	r.write(engine, office, booking("Engine 41", "", "T-14", now.Add(-8*time.Hour), now.Add(6*time.Hour)))
	crew := r.openPrepared(r.newFront(engine, office).link, `if (location.host) {
		const [wall, steady, read] = [Date.now, performance.now.bind(performance), fetch];
		Date.now = () => wall() + (window.wallAhead ?? 0);
		performance.now = () => steady() + (window.steadyAhead ?? 0);
		const reachable = () => (window.away ? Promise.reject(new Error()) : Promise.resolve());
		fetch = (...given) => reachable().then(() => read(...given)).then((answer) => reachable().then(() => answer));
	}`)
	crew.press("Release")
	// Out of reach, three hours pass, and the device's clock is set back by two. It is right again before the next contact.
	crew.page.MustEval(`() => { Object.assign(window, { away: true, steadyAhead: 3 * 3600_000, wallAhead: 3600_000 }); }`)
	crew.press("Yes, release it")
	crew.sees("#done", "^Not saved yet")
	crew.page.MustEval(`() => {
		// The replica's answers, too, are from three hours later.
		const read = fetch;
		fetch = (...given) => read(...given).then((answer) => {
			const headers = new Headers(answer.headers);
			headers.set('Date', new Date(Date.parse(headers.get('Date')) + 3 * 3600_000).toUTCString());
			return new Response(answer.body, { status: answer.status, headers });
		});
		Object.assign(window, { away: false, wallAhead: 3 * 3600_000 });
	}`)
	crew.awaitEmptyOutbox()
	if end := r.bookingsOf(engine)[0].Slots[0].End; end.Before(now.Add(-time.Minute)) || end.After(time.Now()) {
		t.Errorf("a release that was sent at once at %v has ended the booking at %v", now, end)
	}
}

func TestTokensOfOverlappingRequestsPassNginx(t *testing.T) {
	r := newRig(t, oneCamp)
	address, _ := r.behindNginx(map[string]string{"/": engineLaptop})
	crew := openTab(t, r.browser, address+"/#token="+url.QueryEscape(r.tokens[engine]))
	crew.fillIn("T-14", "Engine 41")
	r.ok(r.lab.Cut(cutCamp))
	var tokens []string // each lacks the others' writes
	for size := 0; size < 9000; {
		c := r.client(engine, engineLaptop)
		must(c.Submit(t.Context(), client.Write{Cancel: &client.Cancel{Booking: "nothing"}}))
		tokens, size = append(tokens, c.Session()), size+len(c.Session())
	}
	crew.page.MustEval(`async (tokens) => (await import('/page/user.js')).settings.set('session', tokens)`, tokens)
	crew.send()
	crew.sees("#mine .card", "T-14")
}

func TestErasingFromAnOldCardSparesAnExtension(t *testing.T) {
	r, now := newRig(t, oneOffice), time.Now().UTC().Truncate(time.Hour)
	id := r.write(engine, office, booking("Engine 41", "", "T-14", now.Add(-8*time.Hour), now.Add(-time.Hour)))[0].ID
	shown := must(r.at[office].Booking(t.Context(), id))
	r.write(dispatcher, office, client.Write{Amend: &client.Amend{Booking: id, Needs: []client.Need{{Resource: "T-14", Start: now, End: now.Add(4 * time.Hour)}}}})
	crew := r.open(engine, office)
	crew.sees("#mine .card", "T-14")
	crew.page.MustEval(`(b) => { import('/page/mine.js').then((m) => m.end(b)) }`, shown) // as its card does
	crew.press("Yes, erase it")
	crew.sees("#answers", "did not work.*no longer as you saw it")
}

func TestAChangeFollowsTheUsersOwnThoughTheListIsOld(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, booking("Engine 41", "", "T-14", hour(14), hour(18)))
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.sees("#mine .card.final", "T-14")
	f.meddle(meddling{"/v1/bookings": broken})
	change := func(edit func()) {
		crew.press("Change")
		crew.sees("#needs select", "any tender")
		edit()
		crew.send()
		crew.sees("#done", "^Saved")
		crew.awaitEmptyOutbox()
	}
	change(func() { crew.enter("#needs [name=resource]", "T-22") })
	change(func() { crew.pickWindow("#needs", hour(14), hour(20)) })
	if s := r.bookingsOf(engine)[0].Slots[0]; s.Resource != "T-22" || !s.End.Equal(hour(20)) {
		t.Errorf("the booking has %+v", s)
	}
}
