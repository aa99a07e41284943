package demo

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/go-rod/rod"

	"emberline/client"
	"emberline/internal/lab/link"
)

var anyTender = client.Fallback{Kind: "tender", WithinKM: 20}

func TestReturnEndsInOneSummary(t *testing.T) {
	r := newRig(t, oneCamp)
	crew := r.open(engine, engineLaptop)
	crew.sees("#mine-note", "You have no bookings ahead")
	r.ok(r.lab.Cut(cutCamp))

	// Of 183 blind bookings, 12 have no fallback. Five start soon, and one of those will be lost.
	var blind, rivals []client.Write
	soon := time.Now().UTC().Truncate(time.Hour).Add(3 * time.Hour)
	for i := range 183 {
		start := hour(i)
		if i < 5 {
			start = soon.Add(time.Duration(i) * time.Hour)
		}
		w := booking("Engine 41", "Cedar Ridge", "T-14", start, start.Add(time.Hour), anyTender)
		if i%16 == 2 {
			w.Book.Needs[0].Else = nil
		}
		blind, rivals = append(blind, w), append(rivals, booking("Hotshots 7", "Pole Creek", "T-14", start, start.Add(time.Hour)))
	}
	r.write(engine, engineLaptop, blind...)
	r.write(hotshots, office, rivals...)
	crew.sees("#mine .card.tentative", "T-14")
	crew.sees("#banner", "Cut off.*183 updates are waiting")

	// The link comes back too slow for another crew's backlog, until the page has shown the progress.
	var bulk []client.Write
	for range 2500 {
		bulk = append(bulk, client.Write{Cancel: &client.Cancel{Booking: "nothing"}, Note: rand.Text() + rand.Text() + rand.Text() + rand.Text()})
	}
	r.write(hotshots, engineLaptop, bulk...)
	r.ok(r.lab.SetLink(cutCamp, link.Profile{RoundTrip: 50 * time.Millisecond, UpBits: 40_000}))
	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#banner", "Catching up.*updates to send")
	crew.sees("#banner progress", "")
	r.ok(r.lab.SetLink(cutCamp, must(link.Named("leo"))))
	const summary = `^Your bookings have changed: 12 lost, 171 moved, 5 start within 12 hours\.`
	crew.sees("#summary", summary)
	crew.sees("#banner", "Connected. Nothing is waiting")

	// Another device shows the same, at the cost of a few requests.
	phone := r.open(engine, "camp-1-server").on(phoneScreen)
	phone.sees("#summary", summary)
	phone.sees("#change-list li:first-child", fmt.Sprintf(`^LOST[^]*%s[^]*Rebook with T-22, 10 km away`, soon.Add(2*time.Hour).Format("15:04")))
	phone.sees("#mine .card.final", "T-22[^]*Changed: you had T-14")
	if n := phone.page.MustEval(`() => performance.getEntriesByType('resource').filter((r) => /\/v1\/(changes|writes|bookings\/|timeline)/.test(r.name)).length`).Int(); n > 3 {
		t.Errorf("the changes took %d requests", n)
	}
	phone.sees("#next", "^Next: T-22")
	phone.expectOnScreen("#next, #summary, #change-list li:first-child button", 5)
	phone.inspect("return")

	phone.pressLike("^Rebook with T-22")
	phone.sees("#summary", "11 lost, 171 moved, 4 start")
	crew.sees("#summary", "11 lost, 171 moved, 4 start")
	crew.press("Got it")
	phone.sees("#summary", "10 lost, 171 moved")
	crew.sees("#summary", "10 lost, 171 moved")
	crew.pressLike("^Show more")
	crew.sees("#change-list li:nth-child(11)", "^MOVED")

	// The next crew at the same browser sees nothing of that.
	crew.press(engine)
	crew.press("Sign out")
	crew.sees("#sign-in", "")
	if kept := crew.page.MustEval(`() => JSON.stringify(localStorage).includes('Cedar Ridge')`).Bool(); kept {
		t.Error("the browser has kept the last crew's bookings")
	}
	crew.enter("[name=secret]", r.tokens[hotshots])
	crew.press("Sign in")
	crew.sees("#mine .card", "Hotshots 7")
	crew.seesNo("#summary, #changes", "")

	phone.press("Acknowledge all")
	phone.sees("dialog", "10 bookings that you counted on")
	phone.press("Acknowledge them all")
	phone.seesNo("#summary, #changes", "")
	dispatch := r.open(dispatcher, office)
	dispatch.press("Not seen")
	dispatch.sees("#unseen-list", "Every crew has seen its changes")
	if got := len(r.bookingsOf(engine)); got != 172 {
		t.Errorf("the crew has %d bookings, want the 171 that moved and the one that it rebooked", got)
	}
}

func TestSubstituteIsAtLeastAsCapable(t *testing.T) {
	r := newRig(t, oneCamp)
	helicopter := func(id, tag string, lat float64) client.Write {
		return client.Write{PutResource: &client.Resource{ID: id, Kind: "helicopter", Lat: lat, Lon: -119, Tags: []string{tag}, InService: true}}
	}
	r.write(dispatcher, office, helicopter("H-20", "type2", 44), helicopter("H-30", "type3", 44.01), helicopter("H-10", "type1", 44.1),
		booking("Hotshots 7", "", "H-20", hour(0), hour(24)))
	crew := r.open(engine, office).on(phoneScreen)

	crew.fillIn("H-20", "Engine 41")
	crew.sees(".tags label:has(:checked)", "^type2 or better$")
	crew.inspect("form")
	crew.send()
	crew.sees("#answers", `You asked for H-20\. It was already booked\. You got H-10 \(11 km from H-20\)\.`)
	crew.inspect("fallback")
	crew.press("OK")

	crew.book("H-20", "Engine 41")
	crew.press("Book another as well")
	crew.sees("#answers", "That did not work")
	crew.press("OK")
	crew.tick(".tags [value=type2]")
	crew.send()
	crew.press("Yes, in its place")
	crew.press("Book another as well")
	crew.sees("#answers", `You got H-30 \(1 km from H-20, but NOT type2\)`)
	crew.press("OK")

	// Rebooking passes over the nearer unit of a lesser type, and says so when nothing else will do.
	r.write(engine, office, booking("Engine 41", "", "H-20", hour(30), hour(32)), booking("Engine 41", "", "H-10", hour(40), hour(42)))
	for unit, start := range map[string]time.Time{"H-20": hour(30), "H-10": hour(40)} {
		r.write(dispatcher, office, client.Write{OutOfService: &client.Downtime{Resource: unit, Start: start, End: start.Add(2 * time.Hour)}})
	}
	crew.sees("#change-list li", "H-20 is out of service[^]*Rebook with H-10")
	crew.sees("#change-list li", "H-10 is out of service[^]*Nothing as capable is free")
	crew.pressLike("^Rebook with H-10")
	crew.sees("#summary", `changed: 1 out of service\.`)
	if got := r.bookingsOf(engine); len(got) != 4 || got[2].Slots[0].Resource != "H-10" {
		t.Errorf("the booking was not amended to H-10: %v", got)
	}
}

func TestMistypedYearAndUrgentBooking(t *testing.T) {
	t.Parallel()
	t.Run("after an outage", func(t *testing.T) { mistypeAndBookUrgently(t, false) })
	t.Run("after a cut that goes unnoticed", func(t *testing.T) { mistypeAndBookUrgently(t, true) })
}

func mistypeAndBookUrgently(t *testing.T, shortCut bool) {
	r := newRig(t, oneCamp)
	crew := r.open(engine, engineLaptop)
	crew.fillIn("AT-101", "Engine 41")
	mistyped := hour(30).AddDate(1, 0, 0)
	crew.pickWindow("#needs", hour(22), mistyped)
	crew.sees("#needs .problem", `That is 36\d days`)
	crew.send()
	crew.sees("dialog", fmt.Sprintf(`Check the dates[^]*%d[^]*36\d days`, mistyped.Year()))
	crew.inspect("dates")
	crew.press("Go back")
	crew.seesNo("dialog", "")
	crew.send()
	crew.press("The dates are right")
	crew.sees("#mine .card.final", "AT-101.*"+strconv.Itoa(mistyped.Year()))
	if got := r.bookingsOf(engine); len(got) != 1 {
		t.Errorf("going back has booked too: %v", got)
	}

	// Both kinds of urgent booking commit before a backlog that was there first.
	r.ok(r.lab.Cut(cutCamp))
	if !shortCut {
		crew.sees("#banner", "Cut off")
	}
	var backlog []client.Write
	for range 3000 {
		backlog = append(backlog, client.Write{Cancel: &client.Cancel{Booking: "nothing"}, Note: rand.Text() + rand.Text()})
	}
	last := r.write(hotshots, engineLaptop, backlog...)[len(backlog)-1].ID
	crew.fillIn("T-31", "Engine 41")
	crew.tick("[name=urgent]")
	crew.send()
	crew.sees("#mine .card.tentative", "Urgent[^]*T-31")
	crew.book("T-32", "Engine 41")
	crew.press("Make urgent")
	crew.sees("#mine .card.tentative", "Urgent[^]*T-32")
	crew.seesNo("#waiting li", "")
	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#mine .card.final", "T-31")
	crew.sees("#mine .card.final", "T-32")
	crew.sees("#banner", "Connected. Nothing is waiting")
	end := must(r.at[office].Result(t.Context(), last, client.WaitCommitted(*patience))).Commit
	bookings := r.bookingsOf(engine)
	for _, b := range bookings {
		if commit := must(r.at[office].Result(t.Context(), b.ID)).Commit; commit > end || len(bookings) != 3 {
			t.Errorf("%v, one of %d, committed at %d, and the backlog at %d", b.Slots, len(bookings), commit, end)
		}
	}
}

func TestPhoneSignsInWithoutALinkAndReloadsWithoutAReplica(t *testing.T) {
	r := newRig(t, oneCamp)
	r.ok(r.lab.Cut(cutCamp))
	laptop := r.open(engine, engineLaptop)
	laptop.book("T-14", "Engine 41")
	laptop.sees("#mine .card", "T-14")
	laptop.press(engine)
	laptop.press("Show a code for a phone")
	code := laptop.sees(".code", "").MustText()
	laptop.inspect("code")

	phone := openTab(t, r.browser.MustIncognito(), r.url(engineLaptop)).on(phoneScreen)
	phone.enter("[name=secret]", "AAAA-AAAA")
	phone.press("Sign in")
	phone.sees("#refused", "wrong, used or too old")
	phone.inspect("sign-in")
	phone.enter("[name=secret]", code)
	phone.press("Sign in")
	phone.sees("#mine .card.tentative", "T-14")

	// A QR code holds such a link.
	openTab(t, r.browser.MustIncognito(), r.url(engineLaptop)+"/#code="+code).sees("#refused", "wrong, used or too old")
	scanned := must(r.client(hotshots, engineLaptop).NewSignInCode(t.Context())).Link
	openTab(t, r.browser.MustIncognito(), scanned).sees("#me", hotshots)

	phone.press("Book")
	phone.sees("#needs select", "any tender")
	phone.press("Bookings")
	phone.patient().MustWait(`() => Boolean(navigator.serviceWorker.controller)`)
	r.ok(r.lab.Kill(engineLaptop))
	phone.page.MustReload()
	phone.sees("#banner", "Emberline is not answering")
	phone.sees("#mine-note", "This is how they stood at")
	phone.sees("#mine .card.tentative", "T-14")
	phone.book("T-31", "Engine 41")
	phone.sees("#waiting li", "Not saved yet[^]*T-31")
	phone.page.MustReload()
	phone.sees("#waiting li", "Not saved yet[^]*T-31")
	phone.inspect("offline")

	r.ok(r.lab.Start(t.Context(), engineLaptop))
	r.ok(r.lab.Heal(cutCamp))
	phone.sees("#mine .card.final", "T-31")
	laptop.press("Bookings")
	laptop.sees("#mine .card.final", "T-31")
	if got := r.bookingsOf(engine); len(got) != 2 {
		t.Errorf("want two bookings: %v", got)
	}
}

// A browser makes at most six connections to one replica.
func TestManyTabsShareOneStream(t *testing.T) {
	r := newRig(t, oneCamp)
	tabs := []tab{r.open(engine, engineLaptop)}
	tabs[0].book("T-14", "Engine 41")
	for range 8 {
		tabs[len(tabs)-1].sees("#mine .card.final", "T-14")
		tabs = append(tabs, openTab(t, r.browser, r.url(engineLaptop)))
	}
	id := r.bookingsOf(engine)[0].ID
	for _, unit := range []string{"T-22", "T-31"} {
		r.write(dispatcher, office, client.Write{Amend: &client.Amend{Booking: id, Needs: []client.Need{{Resource: unit, Start: hour(14), End: hour(18)}}}})
		for _, b := range tabs { // without showing it, which would let it take the stream
			if err := b.page.Timeout(*patience).Wait(rod.Eval(`(unit) => document.querySelector('#changes').textContent.includes('You now have ' + unit)`, unit)); err != nil {
				b.fail("it has not heard of %s: %v", unit, err)
			}
		}
		tabs[len(tabs)-1].page.MustClose()
		tabs = tabs[:len(tabs)-1]
	}
}

func TestChangeFormUndoesNobodysChange(t *testing.T) {
	r := newRig(t, oneCamp)
	crew := r.open(engine, engineLaptop)
	crew.book("T-14", "Engine 41")
	crew.sees("#mine .card.final", "T-14")
	id := r.bookingsOf(engine)[0].ID
	dispatch := func(unit string) {
		r.write(dispatcher, office, client.Write{Amend: &client.Amend{Booking: id, Needs: []client.Need{{Resource: unit, Start: hour(14), End: hour(18)}}}})
	}
	acknowledge := func(unit string) {
		t.Helper()
		crew.sees("#changes", "The booking was changed by dispatch. You now have "+unit)
		crew.press("Got it")
		crew.seesNo("#changes", "")
		crew.sees("#mine .card.final .unit", unit)
	}

	dispatch("T-22")
	acknowledge("T-22")
	crew.press("Change")
	if unit := crew.sees("#needs [name=resource]", "").MustProperty("value").Str(); unit != "T-22" {
		t.Fatalf("the form starts from %s", unit)
	}

	// The dispatcher moves the booking while the form is open.
	dispatch("T-31")
	crew.sees("#summary", "1 moved")
	crew.press("Save the change")
	crew.sees("#answers", "That did not work.*no longer as you saw it")
	crew.press("OK")
	acknowledge("T-31")

	// In a cut-off camp the change seems to work, and the crew is told later.
	r.ok(r.lab.Cut(cutCamp))
	dispatch("T-22")
	crew.press("Change")
	crew.enter("#needs [name=resource]", "T-14")
	crew.press("Save the change")
	crew.sees("#mine .card.tentative .unit", "T-14")
	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#changes", "You had T-14.*You now have T-22")
	crew.sees("#answers", "That did not work: changing a booking to T-14.*no longer as you saw it")
}

func TestPageTellsOfOthersAndOffersStaleAnswers(t *testing.T) {
	r := newRig(t, oneCamp)
	crew := r.open(engine, engineLaptop)
	crew.book("T-14", "Engine 41")
	crew.sees("#mine .card.final", "T-14")
	id := r.bookingsOf(engine)[0].ID
	r.ok(r.lab.Cut(cutCamp))
	r.write(dispatcher, "camp-1-server", client.Write{PutResource: &client.Resource{ID: "T-14", Kind: "tender", Lat: 44.06, Lon: -121.31}})
	crew.sees("#changes", "Tentative[^]*T-14 is out of service")
	crew.press("Got it")
	crew.seesNo("#changes", "")
	r.write(dispatcher, "camp-1-server", client.Write{Cancel: &client.Cancel{Booking: id}})
	crew.sees("#changes", "Tentative[^]*It was cancelled by dispatch")
	crew.press("Got it")
	crew.seesNo("#changes", "")

	// The browser has seen a commit that the camp lacks, as if the same address had led to an office.
	seen := r.write(dispatcher, office, client.Write{Cancel: &client.Cancel{Booking: "nothing"}})[0].Commit
	const sessionKey = `Object.keys(localStorage).find((key) => key.endsWith('/session'))`
	crew.page.MustEval(`id => localStorage.setItem(`+sessionKey+`, JSON.stringify([id]))`, strconv.FormatUint(seen, 10))
	if !crew.page.MustEval(`async (id) => {
		const api = await import('/page/api.js');
		await api.get('/v1/status');
		await api.get('/v1/resources', { timeout: '1ms' }).catch(() => {});
		return JSON.parse(localStorage.getItem(`+sessionKey+`)).includes(id);
	}`, strconv.FormatUint(seen, 10)).Bool() {
		t.Error("an answer that showed nothing has replaced the session")
	}
	crew.book("T-22", "Engine 41")
	crew.sees("#waiting", "no answer yet")
	crew.sees("#stale", "This machine is behind you. It lacks commits")
	crew.inspect("behind")
	crew.press("Show what it has")
	crew.sees("#stale", "Everything here is stale")
	crew.sees("#mine .card.tentative", `Tentative \(stale\)[^]*T-22`)
	crew.press("Sites") // requests that heed no session must not end the choice
	crew.sees("#site-table", "in reach")
	if !crew.page.MustEval(`() => Object.keys(localStorage).some((key) => key.endsWith('/staleOK'))`).Bool() {
		t.Error("the page has forgotten that stale answers are allowed")
	}

	r.ok(r.lab.Heal(cutCamp))
	crew.press("Bookings")
	crew.sees("#mine .card.final", `Final\s[^(]*T-22`)
	crew.seesNo("#mine .card", "T-14")
	crew.seesNo("#stale .card", "")
}

// The list can empty before the answer comes, and by then the crew may be about to press something else.
func TestALateAnswerToGotItLeavesTheKeyboardAlone(t *testing.T) {
	r := newRig(t, oneCamp)
	crew := r.open(engine, engineLaptop)
	crew.book("T-14", "Engine 41")
	crew.sees("#mine .card.final", "T-14")
	r.write(dispatcher, office, client.Write{Amend: &client.Amend{Booking: r.bookingsOf(engine)[0].ID, Needs: []client.Need{{Resource: "T-22", Start: hour(14), End: hour(18)}}}})
	crew.sees("#changes", "You now have T-22")
	crew.page.MustEval(`() => {
		const plain = fetch;
		const late = new Promise((resolve) => { window.answer = resolve; });
		window.fetch = async (url, options) => {
			const response = await plain(url, options);
			if (String(url).includes('/writes/batch')) await late;
			return response;
		};
		window.gotIt = [...document.querySelectorAll('#changes button')].find((button) => button.innerText.includes('Got it'));
		gotIt.focus();
		gotIt.click();
	}`)
	crew.seesNo("#changes", "")
	focused := crew.page.MustEval(`async () => {
		document.querySelector('#mine button').focus();
		answer();
		while (gotIt.ariaDisabled) await new Promise((resolve) => setTimeout(resolve, 10));
		return document.activeElement.innerText;
	}`).Str()
	if focused != "Change" {
		t.Errorf("the keyboard has moved to %q", focused)
	}
}
