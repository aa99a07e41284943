package demo

// These tests hold the page to saving what was entered, once.

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
)

// holdBack keeps a route's replies from the browser, until the function that it returns is called.
func (r rig) holdBack(f *front, route string) (asked <-chan struct{}, release func()) {
	came, released := make(chan struct{}), make(chan struct{})
	note, release := sync.OnceFunc(func() { close(came) }), sync.OnceFunc(func() { close(released) })
	r.t.Cleanup(release)
	f.meddle(meddling{route: func(w http.ResponseWriter, request *http.Request, replica http.Handler) {
		reply := httptest.NewRecorder()
		replica.ServeHTTP(reply, request)
		note()
		<-released
		maps.Copy(w.Header(), reply.Header())
		w.WriteHeader(reply.Code)
		w.Write(reply.Body.Bytes())
	}})
	return came, release
}

// submitAnd sends the booking form, and runs a script before any reply can come.
func (b tab) submitAnd(script string) {
	b.sees("#send:not([aria-disabled])", "")
	b.page.MustEval(`() => { document.querySelector('#booking').requestSubmit(); ` + script + ` }`)
}

// allSent returns when the outbox has nothing left to send.
func (b tab) allSent() {
	b.t.Helper()
	b.sees("#me", "")
	b.patient().MustWait(`() => Object.keys(localStorage).every((key) => !key.startsWith('outbox/') || JSON.parse(localStorage[key]).result)`)
}

const leaveForm = `history.pushState(null, '', '#bookings'); dispatchEvent(new Event('hashchange'));`

func TestLeavingTheFormChangesNothingThatIsSaved(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, booking("Engine 41", "", "T-14", hour(14), hour(18)))
	crew := r.open(engine, office)
	crew.press("Replace")
	crew.sees("#needs select", "any tender")
	crew.enter("#needs [name=resource]", "T-31")
	crew.submitAnd(leaveForm)
	crew.sees("#mine .card.final", "T-31")
	r.expectUnits(engine, "T-31")
}

func TestBookingOutlastsAPageThatClosesBeforeAnyReply(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.fillIn("T-14", "Engine 41")
	crew.page.MustEval(`() => { window.fetch = () => new Promise(() => {}); }`) // the server hangs
	crew.submitAnd("")
	crew.page.MustNavigate("about:blank").MustWaitLoad()

	f.meddle(meddling{"/v1/writes": broken})
	crew.page.MustNavigate(f.link)
	crew.sees("#done", "^Not saved yet.*booking T-14")
	f.meddle(nil)
	crew.sees("#done", "^Saved: booking T-14")
	r.expectUnits(engine, "T-14")
}

func TestChangeWaitsForABookingWhoseCheckWasCutShort(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.fillIn("T-14", "Engine 41")
	crew.page.MustEval(`() => { window.fetch = () => new Promise(() => {}); }`) // the server hangs
	crew.submitAnd("")
	crew.page.MustNavigate("about:blank").MustWaitLoad()
	crew.page.MustNavigate(f.link)
	crew.press("Change")
	crew.enter("#words [name=crew]", "Engine 42")
	crew.send()
	crew.sees("#mine .card.final", "Engine 42")
}

// doubleTap taps the first button with some action, and then the one that takes its place, as if 200 ms had passed.
func (b tab) doubleTap(action string) {
	b.t.Helper()
	b.page.MustEval(`(action) => {
		window.first = () => document.querySelector('[data-key$=" ' + action + '"]');
		window.tap = (at, clientX) => first().dispatchEvent(Object.defineProperty(new MouseEvent('click', { bubbles: true, detail: 1, clientX }), 'timeStamp', { value: at }));
		window.tapped = { key: first().dataset.key, at: performance.now() };
		first().click();
	}`, action)
	b.patient().MustWait(`() => Boolean(first()) && first().dataset.key !== tapped.key`)
	if b.page.MustEval(`() => { tap(tapped.at + 200, 0); return Boolean(first().ariaDisabled); }`).Bool() {
		b.t.Fatalf("the second tap on %q has acted on the next card", action)
	}
	if !b.page.MustEval(`() => { tap(performance.now() + 1000, 100); return Boolean(first().ariaDisabled); }`).Bool() {
		b.t.Fatalf("a tap on %q a second later does nothing", action)
	}
}

func TestDoubleTapActsOnOneCard(t *testing.T) {
	r := newRig(t, oneOffice)
	r.loseBooking("T-14")
	r.loseBooking("AT-101")
	crew := r.open(engine, office)
	crew.sees("#summary", "2 lost")
	crew.doubleTap("seen")
	crew.seesNo("#summary", "")

	dispatch := openTab(t, r.browser, r.newFront(dispatcher, office).link)
	dispatch.press("Unfilled")
	dispatch.sees("#unfilled-list", "Fill with[^]*Fill with")
	dispatch.doubleTap("fill")
	dispatch.sees("#unfilled-list", "No request is waiting")
}

// lastWrite returns the write at the end of the log.
func (r rig) lastWrite() *client.Write {
	entries := must(client.Collect(r.at[office].Log(r.t.Context(), 0)))
	return entries[len(entries)-1].Write
}

func TestChangeStartsFromWaitingEditsAndSendsAllOfItsOwn(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(dispatcher, office, client.Write{PutResource: &client.Resource{ID: "W-1", Kind: "tender", Lat: 44, Lon: -121, Tags: []string{"4x4", "type2"}, InService: true}})
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.fillIn("W-1", "Engine 41")
	crew.enter("#words [name=incident]", "Cedar")
	crew.tick(`#needs [value="4x4"]`)
	crew.send()
	crew.sees("#mine .card.final", "W-1")

	crew.press("Change")
	crew.sees(`#needs [value="4x4"]:not(:checked)`, "")
	crew.sees(`#needs [value="type2"]:checked`, "")
	crew.press("✕")
	crew.enter("#words [name=crew]", "Engine 42")
	crew.send()
	crew.sees("#mine .card.final", "Engine 42")
	if got := r.lastWrite().Amend; len(got.Needs) != 1 || len(got.Needs[0].Else) != 0 {
		t.Errorf("the fallback was removed, and the change has the needs %+v", got.Needs)
	}

	f.meddle(meddling{"/v1/writes": broken})
	for _, incident := range [][2]string{{"Cedar", "Pine"}, {"Pine", "Cedar"}} {
		crew.press("Change")
		crew.expectValue("#words [name=incident]", incident[0])
		crew.enter("#words [name=incident]", incident[1])
		crew.send()
	}
	crew.press("Cancel booking")
	crew.press("Yes, cancel it")
	crew.sees("#mine", "You are giving this back")
	crew.seesNo("#mine button", "Change")
}

func TestPageAsksBeforeGivingUpAWorkingUnitOrPlanningFarAhead(t *testing.T) {
	r := newRig(t, oneOffice)
	now := time.Now().UTC().Truncate(time.Hour)
	r.write(engine, office, booking("Engine 41", "", "T-14", now.Add(-2*time.Hour), now.Add(3*time.Hour)))
	r.write(hotshots, office, booking("Hotshots 7", "", "T-14", now.Add(4*time.Hour), now.Add(8*time.Hour)))
	crew := r.open(engine, office)
	crew.press("Change")
	crew.sees("#needs select", "any tender")
	crew.press("Add a fallback")
	crew.pick("#needs [name=end]", now.Add(5*time.Hour).Format("2006-01-02T15:04"))
	crew.sees("#banner", "Connected")
	crew.send()
	crew.sees("dialog", "Give up a unit that is working[^]*give up T-14 now")
	crew.press("Go back")
	crew.press("Leave it as it is")

	crew.fillIn("T-31", "Engine 41")
	crew.enter("#booking [name=days]", "140")
	crew.send()
	crew.sees("dialog", `Check the dates[^]*starting in 14\d days`)
	crew.press("Go back")
	crew.awaitEmptyOutbox()
	r.expectUnits(engine, "T-14")
}

func TestChangingAHoldKeepsAnothersChange(t *testing.T) {
	r := newRig(t, oneOffice)
	put := func(units ...string) {
		r.write(dispatcher, office, client.Write{Note: "for the ridge", PutHold: &client.PutHold{ID: "ridge", Site: "camp-1", Resources: units, Start: hour(0), End: hour(24), When: client.Always}})
	}
	put("T-14", "T-22")
	dispatch := r.open(dispatcher, office)
	dispatch.sees("#rows", "T-14")
	dispatch.press("Holds")
	dispatch.press("Change the hold")
	dispatch.enter("dialog [name=resources]", "T-14")
	dispatch.pickWindow("dialog", hour(0), hour(30))
	put("T-14", "T-22", "T-31")
	dispatch.press("Set the hold")
	dispatch.sees("dialog", "has changed this hold since you opened it. With both changes it has T-14 and T-31")
	put("T-14", "T-22", "T-31", "T-41") // while the question is open
	dispatch.press("Set it all the same")
	dispatch.sees("dialog", "With both changes it has T-14, T-31, and T-41")
	dispatch.press("Set it all the same")
	dispatch.seesNo("dialog", "")
	dispatch.allSent()
	if got := r.holds()[0]; !slices.Equal(got.Resources, []string{"T-14", "T-31", "T-41"}) || !got.End.Equal(hour(30)) || got.Note != "for the ridge" {
		t.Errorf("the hold is %+v", got)
	}
}

func TestHoldChangeThatWaitsKeepsAnothersChange(t *testing.T) {
	r := newRig(t, oneOffice)
	put := func(units ...string) {
		r.write(dispatcher, office, client.Write{PutHold: &client.PutHold{ID: "ridge", Site: "camp-1", Resources: units, Start: hour(0), End: hour(24), When: client.Always}})
	}
	put("T-14")
	f := r.newFront(dispatcher, office)
	f.meddle(meddling{"/v1/writes": broken})
	dispatch := openTab(t, r.browser, f.link)
	dispatch.sees("#rows", "T-14")
	dispatch.press("Holds")
	for _, units := range []string{"T-14 T-22", "T-14 T-22 T-41"} {
		dispatch.press("Change the hold")
		dispatch.enter("dialog [name=resources]", units)
		dispatch.press("Set the hold")
		dispatch.press("Set it all the same")
		dispatch.seesNo("dialog", "")
		dispatch.sees("#done", "^Not saved yet")
	}
	put("T-14", "T-31")
	f.meddle(nil)

	dispatch.sees("#hold-list", "T-22")
	dispatch.awaitEmptyOutbox()
	if got := r.holds()[0].Resources; !slices.Equal(slices.Sorted(slices.Values(got)), []string{"T-14", "T-22", "T-31", "T-41"}) {
		t.Errorf("the hold has %v", got)
	}
}

// Each form is sent with a double tap. Its reply is slow while the user goes back, and is then lost in a reload.
func TestEveryFormSavesWhatWasEnteredOnce(t *testing.T) {
	r := newRig(t, oneOffice)
	r.write(engine, office, booking("Engine 1", "", "T-22", hour(8), hour(12)), booking("Engine 2", "", "T-31", hour(8), hour(12)))
	f := r.newFront(dispatcher, office)
	b := openTab(t, r.browser, f.link)
	choose := func(what, action string) {
		b.pressLike(what)
		b.press(action)
	}
	logged := must(r.at[office].Status(t.Context())).Commit
	for _, form := range []struct {
		fill   func()
		button string
		want   []string // in the write's JSON
	}{
		{func() { b.fillIn("T-14", "Engine 3") }, "Book", []string{`"book"`, `"T-14"`, `"Engine 3"`, "T14:00", "T18:00"}},
		{func() { choose("Engine 3", "Change"); b.pickWindow("#needs", hour(15), hour(19)) }, "Save the change", []string{`"amend"`, "T15:00", "T19:00"}},
		{func() { choose("Engine 3", "Replace"); b.enter("#needs [name=resource]", "T-41") }, "Book this instead", []string{`"amend"`, `"T-41"`, "T15:00"}},
		{func() { choose("Engine 1", "Swap"); b.enter("dialog [name=other]", "T-31"); b.press("Go on") }, "Swap them", []string{`"plan"`, `"T-22"`, `"T-31"`}},
		{func() { choose("Engine 3", "Divert T-41"); b.enter("#words [name=crew]", "Engine 4"); b.send() }, "Divert", []string{`"divert"`, `"Engine 4"`}},
		{func() { choose("Engine 4", "Cancel booking") }, "Yes, cancel it", []string{`"cancel"`}},
		{func() { choose(`^T-14\s`, "Move"); b.enter("dialog [name=place]", "45.5, -120.5") }, "Move it", []string{`"move"`, "45.5", "-120.5"}},
		{func() { choose(`^T-14\s`, "Take out of service"); b.pickWindow("dialog", hour(1), hour(2)) }, "Take it out", []string{`"out_of_service"`, "T01:00", "T02:00"}},
		{func() {
			choose(`^T-14\s`, "Hold for a camp")
			b.enter("dialog [name=hold]", "ridge")
			b.enter("dialog [name=site]", "camp-9")
			b.pick("dialog [name=when]", "always")
			b.press("Set the hold")
		}, "Set it all the same", []string{`"put_hold"`, `"camp-9"`, `["T-14"]`}},
	} {
		b.press("Board")
		b.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
		b.sees(".bar", "Engine 1")
		form.fill()
		asked, release := r.holdBack(f, "/v1/writes")
		unlisted := maps.Clone(*f.meddling.Load())
		unlisted["/v1/bookings"] = broken // or the list would show that the write has arrived
		f.meddle(unlisted)
		b.sees("button", "^"+form.button+"$").MustEval(`function () { this.click(); this.click(); }`)
		select {
		case <-asked:
		case <-time.After(*patience):
			b.fail("%q sends nothing", form.button)
		}
		b.page.MustEval(`() => { ` + leaveForm + ` }`)
		f.meddle(meddling{"/v1/writes": losingAnswers, "/v1/bookings": broken})
		b.page.MustReload()
		release()
		b.sees("#done", "^Not saved yet")
		b.flushed()
		f.meddle(nil)
		b.flushed()
		b.allSent()

		r.write(dispatcher, office, client.Write{Cancel: &client.Cancel{Booking: "nothing"}}) // which commits after all that the page has sent
		entries := must(client.Collect(r.at[office].Log(t.Context(), logged)))
		logged += uint64(len(entries))
		entries = slices.DeleteFunc(entries, func(e client.Entry) bool { return e.Result.Outcome == client.Duplicate })
		if len(entries) != 2 || entries[0].Result.Outcome == client.Rejected {
			t.Fatalf("%q has made %d writes, and the first is %+v", form.button, len(entries)-1, entries[0].Result)
		}
		saved := string(must(json.Marshal(entries[0].Write)))
		if slices.ContainsFunc(form.want, func(part string) bool { return !strings.Contains(saved, part) }) {
			t.Errorf("%q has saved %s, which lacks one of %q", form.button, saved, form.want)
		}
	}
}

func TestNightShiftsKeepTheirHoursAcrossAClockChange(t *testing.T) {
	r := newRig(t, oneOffice)
	crew := r.openAt(engine, pacific, "2099-10-30T23:59:00-07:00")
	crew.fillIn("T-14", "Engine 41")
	crew.pick("#needs [name=start]", "2099-10-31T22:00")
	crew.pick("#needs [name=end]", "2099-11-01T06:00")
	crew.enter("#booking [name=days]", "2")
	crew.send()
	crew.sees("#mine .card.final + .card.final", "")
	var hours []float64
	for _, b := range r.bookingsOf(engine) {
		hours = append(hours, b.Slots[0].End.Sub(b.Slots[0].Start).Hours())
	}
	if !slices.Equal(hours, []float64{9, 8}) {
		t.Errorf("the two nights last %v hours, want 9 and 8", hours)
	}
}
