package demo

// These tests hold the page to telling the truth when something has gone wrong.

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-rod/rod/lib/proto"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

// A front stands between a browser and a replica, and meddles with some routes.
type front struct {
	link     string // signs in
	meddling atomic.Pointer[meddling]
}

type meddling map[string]func(w http.ResponseWriter, request *http.Request, replica http.Handler)

func (r rig) newFront(user, replica string) *front {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(r.url(replica))))
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	f := new(front)
	f.meddle(nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if serve := (*f.meddling.Load())[request.URL.Path]; serve != nil {
			serve(w, request, proxy)
		} else {
			proxy.ServeHTTP(statusFilter{w, f}, request)
		}
	}))
	r.t.Cleanup(func() { server.Config.Close() })
	f.link = server.URL + "/#token=" + url.QueryEscape(r.tokens[user])
	return f
}

func (f *front) meddle(m meddling) { f.meddling.Store(&m) }

// A statusFilter keeps the true status out of the event stream while the front meddles with its route.
type statusFilter struct {
	http.ResponseWriter
	front *front
}

func (w statusFilter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

var statusEvent = regexp.MustCompile("id: .*\nevent: status\ndata: .*\n\n")

func (w statusFilter) Write(data []byte) (int, error) {
	passed := data
	if (*w.front.meddling.Load())["/v1/status"] != nil {
		passed = statusEvent.ReplaceAll(data, nil)
	}
	_, err := w.ResponseWriter.Write(passed)
	return len(data), err
}

// answering stands for the replica.
func answering(status int, body string) func(http.ResponseWriter, *http.Request, http.Handler) {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.Header().Set(client.ReleaseHeader, "test")
		w.WriteHeader(status)
		io.WriteString(w, body)
	}
}

func losingAnswers(w http.ResponseWriter, request *http.Request, replica http.Handler) {
	replica.ServeHTTP(httptest.NewRecorder(), request)
	w.WriteHeader(http.StatusBadGateway)
}

var (
	diskFull = answering(http.StatusInsufficientStorage, `{"detail": "the disk is full"}`)
	broken   = answering(http.StatusInternalServerError, `{"detail": "it is broken"}`)
)

// flushed returns when the page has made one more attempt to send what is waiting.
func (b tab) flushed() {
	b.page.MustEval(`async () => { const { flush } = await import('/page/outbox.js'); await flush(); await flush(); }`)
}

// loseBooking gives a crew's booking of a unit to another crew.
func (r rig) loseBooking(unit string) {
	lost := r.write(engine, office, booking("Engine 41", "", unit, hour(14), hour(18)))[0]
	divert := booking("Hotshots 7", "", unit, hour(14), hour(18))
	divert.Book.Divert = []string{lost.ID}
	r.write(dispatcher, office, divert)
}

func TestNotSeenListsALostRequestThatHadNoAnswer(t *testing.T) {
	r := newRig(t, oneCamp)
	dispatch := r.open(dispatcher, office)
	dispatch.press("Not seen")
	dispatch.sees("#unseen-list", "Every crew has seen its changes")

	r.ok(r.lab.Cut(cutCamp))
	r.write(hotshots, office, booking("Hotshots 7", "Pole Creek", "T-14", hour(14), hour(18)))
	crew := r.client(engine, office)
	must(crew.Resource(t.Context(), "T-14")) // so its camp is behind it
	answer := must(crew.At(r.url(engineLaptop)).Submit(t.Context(), booking("Engine 41", "Cedar Ridge", "T-14", hour(14), hour(18))))
	if answer.Outcome != client.Pending {
		t.Fatalf("the answer is %+v", answer)
	}
	r.ok(r.lab.Heal(cutCamp))
	dispatch.sees("#unseen-list", "1 crew has yet to see 1 change[^]*Engine 41: 1 lost")
}

func TestNoViewFailsInSilence(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1})
	r.write(dispatcher, office, booking("Dispatch", "Cedar Ridge", "T-14", hour(14), hour(18)))
	f := r.newFront(dispatcher, office)
	dispatch := openFaultyTab(t, r.browser, f.link)
	for _, view := range []struct{ name, selector, content, route, nonsense, excuse string }{
		{"Not seen", "#unseen-list", "Every crew has seen", "/v1/changes", `{"changes": []}`, "can’t be shown"},
		{"Holds", "#hold-list", "There are no holds", "/v1/holds", `{"holds": [{}]}`, "can’t be shown"},
		{"Sites", "#site-table", "The primary is", "/v1/replicas", `{"replicas": [null]}`, "can’t be shown"},
		{"Bookings", "main", "Final[^]*T-14", "/v1/bookings", `{"bookings": [{}]}`, "This page has met a fault"},
	} {
		f.meddle(nil)
		dispatch.press(view.name)
		dispatch.sees(view.selector, view.content)
		f.meddle(meddling{view.route: answering(http.StatusOK, view.nonsense)})
		r.write(dispatcher, office, client.Write{Cancel: &client.Cancel{Booking: "nothing"}}) // which has the view read again
		dispatch.sees(view.selector, view.excuse)
	}
}

func TestPageSaysWhenItCannotReadOrFollow(t *testing.T) {
	r := newRig(t, oneCamp)
	booked := r.write(engine, office, booking("Engine 41", "", "T-14", hour(14), hour(18)))[0]
	f := r.newFront(engine, engineLaptop)
	f.meddle(meddling{"/v1/events": broken, "/v1/changes": broken, "/v1/resources": broken})
	crew := openTab(t, r.browser, f.link)
	crew.sees("#faults", "Your changes can’t be read")
	crew.sees("#faults", "The list of units can’t be read")
	crew.inspect("faults")

	// Without events, the list is read again and again.
	f.meddle(meddling{"/v1/events": broken})
	crew.seesNo("#faults p", "")
	r.write(dispatcher, office, client.Write{Cancel: &client.Cancel{Booking: booked.ID}})
	crew.sees("#summary", "1 cancelled")
	r.ok(r.lab.Cut(cutCamp))
	crew.book("T-31", "Engine 41")
	crew.sees("#faults", "can’t follow your writes")
	f.meddle(nil)
	crew.seesNo("#faults p", "")
}

func TestLostBookingIsRebookedOnce(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1})
	r.loseBooking("T-31")
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.sees("#change-list button", "^Rebook with T-32")

	// The list stays as it was, while the rebooking and its acknowledgement become final.
	f.meddle(meddling{"/v1/changes": broken})
	crew.page.MustEval(`() => { window.offer = document.querySelector('[data-key$=" rebook"]'); }`)
	crew.pressLike("^Rebook with T-32")
	crew.sees("#mine .card.final", "T-32")
	crew.patient().MustWait(`() => !Object.keys(localStorage).some((key) => key.startsWith('outbox/'))`)
	crew.patient().MustWait(`() => !offer.ariaDisabled`)
	crew.page.MustEval(`() => offer.click()`) // as if it had been pressed just before it went
	crew.patient().MustWait(`() => !offer.ariaDisabled`)
	crew.flushed()
	if got := r.bookingsOf(engine); len(got) != 1 {
		t.Errorf("the crew has %d bookings in place of the lost one", len(got))
	}
	crew.sees("#change-list li", "It is being rebooked")
	crew.page.MustReload()
	crew.sees("#change-list li", "It is being rebooked")
}

// loseRequest has a crew ask for T-14 at a laptop that is behind it, and so can't answer. The request is then rejected.
func (r rig) loseRequest() tab {
	crew := r.open(engine, engineLaptop)
	crew.fillIn("T-14", "Engine 41")
	r.ok(r.lab.Cut(cutCamp))
	seen := r.write(hotshots, office, booking("Hotshots 7", "", "T-14", hour(0), hour(24)), booking("Hotshots 7", "", "T-22", hour(0), hour(24)))[1].Commit
	crew.page.MustEval(`async (id) => {
		const { settings } = await import('/page/user.js');
		settings.set('session', [...settings.get('session', []), id]);
	}`, strconv.FormatUint(seen, 10))
	crew.send()
	crew.sees("#waiting li", "no answer yet[^]*T-14")

	r.ok(r.lab.Heal(cutCamp))
	crew.sees("#summary", "1 lost")
	return crew
}

func TestPageNamesALostPendingRequest(t *testing.T) {
	crew := newRig(t, oneCamp).loseRequest()
	crew.sees("#change-list li", "^LOST[^]*You asked for T-14 for .*14:00–18:00")
	crew.awaitEmptyOutbox()
	crew.seesNo("#answers .card", "") // which would tell it twice
}

func TestAnotherDeviceSaysWhichPendingRequestWasLost(t *testing.T) {
	r := newRig(t, oneCamp)
	r.loseRequest()
	r.open(engine, "camp-1-server").sees("#change-list li", "^LOST[^]*You asked for T-14 for .*14:00–18:00")
	dispatch := r.open(dispatcher, office)
	dispatch.press("Not seen")
	dispatch.sees("#unseen-list summary", "Engine 41: 1 lost").MustClick()
	dispatch.sees("#unseen-list li li", "lost: a request for T-14 for .*14:00–18:00")
}

func TestPageSaysThatItCannotDescribeAnArchivedChange(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1})
	change := client.Change{
		Booking: "old:1", Kind: client.ChangeArchived, Cause: client.Archived, State: client.Tentative, Owner: engine, Mark: "mark",
		Was: []client.Slot{{Resource: "T-14", Start: hour(14), End: hour(18)}},
	}
	list := client.ChangesPage{Changes: []client.Change{change}, Tally: client.Tally{Counts: map[client.ChangeKind]int{change.Kind: 1}}}
	open := func(user string) tab {
		f := r.newFront(user, office)
		f.meddle(meddling{
			"/v1/changes":        answering(http.StatusOK, string(must(json.Marshal(list)))),
			"/v1/bookings/old:1": answering(http.StatusGone, `{"detail": "archived"}`),
		})
		return openTab(t, r.browser, f.link)
	}
	dispatch := open(dispatcher)
	dispatch.press("Not seen")
	dispatch.sees("#unseen-list summary", "1 in doubt").MustClick()
	dispatch.sees("#unseen-list li li", "not held: T-14 .*is archived")

	crew := open(engine)
	crew.sees("#summary.alarm", "1 in doubt")
	crew.sees("#change-list li", "^IN DOUBT[^]*You had T-14.*has been archived.*Ask the office. It holds nothing since the archived time.*stays listed until")
	crew.sees("#change-list button", "^Rebook with").MustClick()
	crew.sees("#mine .card", "T-")
}

func TestPageDoesNotCallAPendingChangeALoss(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1})
	change := client.Change{
		Booking: "e41:1", Kind: client.ChangePending, Cause: "catching_up", State: client.Tentative, Owner: engine, Mark: "mark",
		Was: []client.Slot{{Resource: "T-14", Start: hour(14), End: hour(18)}},
	}
	list := client.ChangesPage{Changes: []client.Change{change}, Tally: client.Tally{Counts: map[client.ChangeKind]int{change.Kind: 1}}}
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/changes": answering(http.StatusOK, string(must(json.Marshal(list))))})
	crew := openTab(t, r.browser, f.link)
	crew.sees("#summary.alarm", "1 in doubt")
	crew.sees("#change-list li", "^IN DOUBT[^]*You had T-14.*is catching up.*until this says more.\\s*Choose…$")
}

func TestRefusalDoesNotSpeakForAnUnansweredAttempt(t *testing.T) {
	r := newRig(t, oneCamp)
	f := r.newFront(engine, engineLaptop)
	crew := openTab(t, r.browser, f.link)
	r.ok(r.lab.Cut(cutCamp))
	refuseAfter := func(unit string, first, then func(http.ResponseWriter, *http.Request, http.Handler)) {
		f.meddle(meddling{"/v1/writes": first, "/v1/bookings": broken}) // or the list may show first that the write has arrived
		crew.book(unit, "Engine 41")
		crew.sees("#waiting li", unit)
		crew.flushed()
		f.meddle(meddling{"/v1/writes": then})
		crew.flushed()
	}
	noNews := func() {
		t.Helper()
		if news := crew.page.MustElement("#answers").MustText(); news != "" {
			t.Fatalf("the page says %q", news)
		}
	}

	// The write was stored, and the page finds that out.
	refuseAfter("T-14", losingAnswers, diskFull)
	noNews()
	crew.seesNo("#waiting li", "")

	crew.press("Make urgent")
	crew.sees("#answers", "^That is saved, but could not be made urgent: booking T-14")
	crew.press("OK")

	// It has not arrived, but may yet. So it is sent until there is room.
	refuseAfter("T-31", broken, diskFull)
	noNews()
	crew.sees("#waiting li", "T-31[^]*It may have arrived")
	crew.sees("#faults", "can’t be sent yet.*the disk is full")
	f.meddle(nil)
	crew.sees("#mine .card", "T-31")

	refuseAfter("T-41", broken, answering(http.StatusForbidden, `{"detail": "not allowed"}`))
	crew.sees("#answers", "^That was refused: booking T-41.*may have been saved")
	crew.press("OK")

	f.meddle(meddling{"/v1/writes": diskFull})
	crew.book("T-51", "Engine 41")
	crew.sees("#answers", "^That was refused, and nothing was saved: booking T-51")
}

func TestRefusedTokenLeavesNoWriteUnmentioned(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1})
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	f.meddle(meddling{"/v1/writes": broken})
	crew.book("T-14", "Engine 41")
	crew.sees("#waiting li", "T-14")
	expired := answering(http.StatusUnauthorized, `{}`)
	f.meddle(meddling{"/v1/writes": expired, "/v1/status": expired})
	crew.sees("#refused", "when e41 next signs in here.*booking T-14")
}

func TestDispatcherIsToldOfWhatWentThroughAfterAll(t *testing.T) {
	r := newRig(t, oneCamp)
	r.write(engine, office, booking("Engine 41", "", "T-14", hour(14), hour(18)))
	inTheWay := r.write(hotshots, office, booking("Hotshots 7", "", "T-22", hour(14), hour(18)))[0]
	hold := client.PutHold{ID: "pole", Site: "camp-2", Resources: []string{"H-1"}, Start: hour(-100), End: hour(100), When: client.Always}
	r.write(dispatcher, office, client.Write{PutHold: &hold})
	dispatch := r.open(dispatcher, engineLaptop)
	dispatch.press("Holds")
	dispatch.sees("#hold-list", "pole")
	r.ok(r.lab.Cut(cutCamp))
	r.write(hotshots, office, client.Write{Cancel: &client.Cancel{Booking: inTheWay.ID}})
	r.write(dispatcher, office, client.Write{PutHold: &client.PutHold{ID: "pole", Resources: []string{}}})

	dispatch.press("Board")
	dispatch.pick("#board-form [name=day]", theDay.Format(time.DateOnly))
	dispatch.pressLike("Engine 41")
	dispatch.press("Change")
	dispatch.enter("#needs [name=resource]", "T-22")
	dispatch.press("Save the change")
	dispatch.sees("#answers", `That did not work: changing.*already booked\.\s+OK`) // and that refusal stands
	dispatch.press("OK")
	dispatch.press("Holds")
	dispatch.press("New hold")
	for name, text := range map[string]string{"hold": "ridge", "site": cutCamp, "resources": "H-1"} {
		dispatch.enter("dialog [name="+name+"]", text)
	}
	dispatch.press("Set the hold")
	dispatch.sees("dialog .problem", "The hold “pole” for camp-2 has H-1")
	dispatch.press("Go back")
	dispatch.sees("#answers", "That did not work: holding.*If it goes through after all, you will be told")
	dispatch.press("OK")

	r.ok(r.lab.Heal(cutCamp))
	dispatch.sees("#answers .card:only-child", "went through after all, as you asked: holding 1 unit")
	r.expectUnits(engine, "T-14")
}

func TestAcknowledgingAllShowsWhatHadNoCard(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1})
	for i := range 5 {
		id := r.write(engine, office, booking("Engine 41", "", "T-14", hour(i), hour(i+1)))[0].ID
		r.write(dispatcher, office, client.Write{Amend: &client.Amend{Booking: id, Needs: []client.Need{{Resource: "T-22", Start: hour(i), End: hour(i + 1)}}}})
	}
	crew := r.open(engine, office)
	crew.sees("#summary", "5 moved")
	crew.press("Acknowledge all")
	crew.sees("dialog li:only-child", `T-14 \(.*04:00–05:00\) is now T-22`)
	crew.press("Acknowledge them all")
	crew.seesNo("#summary", "")
}

func TestSheetMarksWhatHasLeftIt(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1})
	both := booking("Engine 41", "Cedar Ridge", "T-14", hour(8), hour(12))
	both.Book.Needs = append(both.Book.Needs, client.Need{Resource: "H-1", Start: hour(8), End: hour(12)})
	booked := r.write(engine, office, both, booking("Engine 41", "Pole Creek", "T-31", hour(8), hour(12)))
	dispatch := r.open(dispatcher, office)
	dispatch.press("Sheet")
	dispatch.pickWindow("#sheet-form", hour(6), hour(18))
	show := func(incident string) {
		dispatch.enter("#sheet-form [name=incident]", incident)
		dispatch.press("Show")
		dispatch.sees("#paper", incident+"[^]*End of the sheet")
	}
	for _, incident := range []string{"Pole Creek", "Cedar Ridge"} {
		show(incident)
		must(io.ReadAll(must(dispatch.page.PDF(&proto.PagePrintToPDF{}))))
	}

	r.write(engine, office, client.Write{Amend: &client.Amend{Booking: booked[0].ID, Needs: both.Book.Needs[:1]}},
		client.Write{Cancel: &client.Cancel{Booking: booked[1].ID}})
	dispatch.sees("#paper tr", "H-1.*GONE since the sheet of")
	dispatch.seesNo("#paper tr", "T-14.*(GONE|CHANGED)")
	show("Pole Creek") // which was not the last to be printed
	dispatch.sees("#paper tr", "T-31.*GONE since the sheet of")
}

func TestSheetSaysWhyItMayBeOutOfDate(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1})
	f := r.newFront(dispatcher, office)
	dispatch := openTab(t, r.browser, f.link)
	dispatch.press("Sheet")
	dispatch.enter("#sheet-form [name=incident]", "Cedar Ridge")
	for words, status := range map[string]string{
		"CATCHING UP": `{"level": 2, "commit": 1, "progress": {"to_send": 0, "to_fetch": 90000}}`,
		"TOO OLD":     `{"level": 2, "commit": 2, "progress": {"to_send": 0, "to_fetch": 0}, "upgrade_needed": true}`,
	} {
		f.meddle(meddling{"/v1/status": answering(http.StatusOK, status)})
		dispatch.press("Show")
		dispatch.sees("#paper", "This machine is "+words+".*later changes are missing")
	}
}

// The booking ends at the second 01:30 of the night on which the clocks go back.
func TestChangeFormKeepsTheRepeatedHour(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1})
	start, end := time.Date(2099, 11, 1, 5, 0, 0, 0, time.UTC), time.Date(2099, 11, 1, 9, 30, 0, 0, time.UTC)
	r.write(engine, office, booking("Engine 41", "", "T-14", start, end))
	crew := r.open(engine, office)
	crew.sees("#mine .card.final", "T-14")
	r.ok(proto.EmulationSetTimezoneOverride{TimezoneID: "America/Los_Angeles"}.Call(crew.page))
	crew.page.MustReload()
	crew.sees("#mine .card.final", "22:00.*01:30")

	crew.press("Change")
	crew.sees("#needs select", "any tender")
	crew.enter("#needs [name=resource]", "T-22")
	crew.press("Save the change")
	crew.press("The dates are right")
	crew.sees("#mine .card.final", "T-22")
	if got := r.bookingsOf(engine)[0].Slots[0]; !got.Start.Equal(start) || !got.End.Equal(end) {
		t.Errorf("changing the unit has moved the booking to %v", got)
	}
}

func TestPageGoesOnThoughTheStorageIsFull(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1})
	booked := r.write(engine, office, booking("Engine 41", "", "T-14", hour(14), hour(18)), booking("Engine 41", "", "T-22", hour(14), hour(18)))
	crew := r.open(engine, office)
	crew.sees("#mine .card.final", "T-22")
	crew.fillIn("T-31", "Engine 41")
	const fill = `() => {
		for (let size = 1 << 20; size >= 1; size >>= 1) {
			try { for (;;) localStorage.setItem('ballast' + localStorage.length, 'x'.repeat(size)); } catch {}
		}
	}`
	crew.page.MustEval(fill)
	for i, b := range booked {
		r.write(dispatcher, office, client.Write{Cancel: &client.Cancel{Booking: b.ID}})
		crew.sees("#summary", strconv.Itoa(i+1)+" cancelled")
	}
	crew.send() // the cache makes way for a write
	crew.sees("#mine .card.final", "T-31")

	// With nothing left to give up, a write that can't be kept is not sent.
	crew.fillIn("T-41", "Engine 41")
	crew.page.MustEval(`() => {
		const setItem = Storage.prototype.setItem;
		Storage.prototype.setItem = function (key, value) {
			if (value !== this.getItem(key)) throw new DOMException('full', 'QuotaExceededError');
			setItem.call(this, key, value);
		};
	}`)
	crew.send()
	crew.sees("#booking-problem", "storage is full")
	crew.sees("#faults", "storage is full")
}

func TestThePageGivesUpAClientThatAnotherNameHasTaken(t *testing.T) {
	r := newRig(t, cluster.Spec{Voters: 1})
	dispatch := r.open(dispatcher, office)
	const shared = "web.taken"
	own := dispatch.page.MustEval(`async (client) => {
		(await import('/page/user.js')).settings.set('lastID', { client, counter: 0 });
		return (await import('/page/outbox.js')).newID();
	}`, shared).Str()
	nothing := &client.Cancel{Booking: "nothing"}
	if _, err := r.client(engine, office).Submit(t.Context(), client.Write{ID: own, Cancel: nothing}); err == nil {
		t.Fatalf("another name has taken %s", own)
	}
	r.write(dispatcher, office, client.Write{ID: strings.TrimSuffix(own, "1") + "2", Cancel: &client.Cancel{Booking: "other"}})
	r.write(engine, office, client.Write{ID: shared + ":1", Cancel: nothing})
	for _, write := range []client.Write{{Cancel: nothing}, {Move: &client.Move{Resource: "T-14", Lat: 44, Lon: -121}}} {
		for _, want := range []string{"rejected", "applied"} {
			const submit = `async (text) => (await (await import('/page/outbox.js')).submit(JSON.parse(text), { about: 'a test' })).outcome`
			if got := dispatch.page.MustEval(submit, string(must(json.Marshal(write)))).Str(); got != want {
				t.Fatalf("%+v is %s, want %s", write, got, want)
			}
		}
	}
}

// The clock has been set back, so the counter can't follow it.
func TestARestoredBrowserGivesNoIDAgain(t *testing.T) {
	dispatch := newRig(t, cluster.Spec{Voters: 1}).open(dispatcher, office)
	const move = `async (lon) => {
		(await import('/page/user.js')).settings.set('lastID', { client: 'web.restored', counter: 9e10 });
		return (await (await import('/page/outbox.js')).submit({ move: { resource: 'T-14', lat: 44, lon } }, { about: 'a test' })).outcome;
	}`
	for _, lon := range []int{-121, -122, -123, -124, -125, -126} {
		if got := dispatch.page.MustEval(move, lon).Str(); got != "applied" {
			t.Errorf("the move to %d is %s", lon, got)
		}
	}
}

// The tablet has one address, which leads to each camp in turn and then to the office.
func TestMakingAnAmendUrgentDoesNotSupersedeAnotherDevicesLaterOne(t *testing.T) {
	const otherCamp = "camp-2"
	r := newRig(t, cluster.Spec{Voters: 1, Camps: 2, Laptops: 1, Link: "lan"})
	id := r.write(engine, office, booking("Engine 41", "", "T-14", hour(14), hour(18)))[0].ID
	r.open(engine, hotshotLaptop).sees("#mine .card.final", "T-14")
	f := r.newFront(engine, engineLaptop)
	writeAt := func(replica string) {
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(r.url(replica))))
		f.meddle(meddling{"/v1/writes": func(w http.ResponseWriter, request *http.Request, _ http.Handler) { proxy.ServeHTTP(w, request) }})
	}
	tablet := openTab(t, r.browser, f.link)
	tablet.sees("#mine .card.final", "T-14")
	r.ok(r.lab.Cut(cutCamp))
	r.ok(r.lab.Cut(otherCamp))
	tablet.press("Change")
	tablet.enter("#needs [name=resource]", "T-22")
	tablet.press("Save the change")
	tablet.sees("#mine .card.tentative", "T-22[^]*Make urgent")

	needs := []client.Need{{Resource: "T-31", Start: hour(14), End: hour(18)}}
	later := r.write(engine, hotshotLaptop, client.Write{Amend: &client.Amend{Booking: id, Needs: needs}})[0].ID
	writeAt(hotshotLaptop)
	tablet.book("T-41", "Engine 41")
	tablet.sees("#done", "T-41")
	writeAt(office)
	tablet.press("Make urgent")
	r.open(engine, office).sees("#mine .card.final", "T-22")

	r.ok(r.lab.Heal(otherCamp))
	if got := must(r.client(engine, hotshotLaptop).Result(t.Context(), later, client.WaitCommitted(*patience))); got.Outcome != client.Booked {
		t.Errorf("the later amend is %s as %s", got.Outcome, got.Cause)
	}
}

func TestBannerSaysThatNoBookingIsTaken(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(engine, office)
	status := client.Status{Ready: true, OutOfTouchS: 60, Refusing: "the disk is full"}
	f.meddle(meddling{"/v1/status": answering(http.StatusOK, string(must(json.Marshal(status))))})
	crew := openTab(t, r.browser, f.link)
	crew.sees("#banner.warning", "can’t take bookings.*the disk is full")
	crew.seesNo("#banner", "You can still book")
}

func TestPageTellsTwinsApart(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(dispatcher, office)
	f.meddle(meddling{ // only an earlier release could store these
		"/v1/status":    answering(http.StatusOK, `{"ready": true, "progress": {"to_send": 0, "to_fetch": 0}, "twins": [["Ab-1", "AB-1"]]}`),
		"/v1/resources": answering(http.StatusOK, `{"resources": [{"id": "Ab-1", "kind": "tender"}, {"id": "AB-1", "kind": "tender"}]}`),
	})
	dispatch := openTab(t, r.browser, f.link)
	dispatch.sees("#banner.warning", "Ab-1 and AB-1 may be one unit")
	dispatch.book("ab-1", "Engine 41")
	dispatch.sees("#booking-problem", "Several units have that name")
}
