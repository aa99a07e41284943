package demo

// These tests are about devices and networks that let the page down.

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
)

// openPrepared opens a page in which a script runs first.
func (r rig) openPrepared(link, script string) tab {
	b := openTab(r.t, r.browser, "about:blank")
	b.page.MustEvalOnNewDocument(script)
	b.page.MustNavigate(link)
	return b
}

// writtenOut returns a function that does to the browser what a kill does, if localStorage is not written out again: it closes the
// tab, and puts localStorage back as it is now.
func (r rig) writtenOut(b tab) (kill func()) {
	home, then := b.page.MustEval(`() => location.origin`).Str(), b.page.MustEval(`() => ({ ...localStorage })`)
	return func() {
		b.page.MustClose()
		blank := openTab(r.t, r.browser, home+"/healthz")
		blank.page.MustWaitLoad().MustEval(`(then) => { localStorage.clear(); Object.assign(localStorage, then); }`, then)
		blank.page.MustClose()
	}
}

func TestAWaitingBookingOutlastsAKilledBrowser(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/writes": broken})
	crew := r.openPrepared(f.link, `{
		const transaction = IDBDatabase.prototype.transaction;
		IDBDatabase.prototype.transaction = function (...given) {
			const made = transaction.apply(this, given);
			if (made.durability !== 'strict') console.error(new Error('a transaction is not strict'));
			return made;
		};
	}`)
	crew.sees("#banner", "Connected")
	kill, other := r.writtenOut(crew), openTab(t, r.browser, f.link)
	crew.book("T-14", "Engine 41")
	other.book("T-31", "Engine 41")
	crew.sees("#waiting", "T-14[^]*keeps sending it[^]*T-31[^]*keeps sending it")
	other.page.MustClose()
	kill()

	f.meddle(nil)
	crew, _ = openTab(t, r.browser, f.link), openTab(t, r.browser, f.link)
	crew.sees("#mine", "T-14[^]*T-31|T-31[^]*T-14")
	crew.awaitEmptyOutbox()
	r.expectUnits(engine, "T-14", "T-31")
}

func TestADroppedBookingStaysSoInAKilledBrowser(t *testing.T) {
	r := newRig(t, oneOffice)
	inTheWay := r.write(engine, office, booking("Engine 41", "", "T-14", hour(14), hour(18)))[0].ID
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.fillIn("T-14", "Engine 41")
	crew.hang()
	crew.submitAnd("")
	kill := r.writtenOut(crew)
	crew.page.MustEval(`() => resume()`)
	crew.press("Go back")
	crew.awaitEmptyOutbox()
	crew.page.MustEval(`async () => (await import('/page/durable.js')).saved()`)
	kill()

	r.write(engine, office, client.Write{Cancel: &client.Cancel{Booking: inTheWay}})
	crew = openTab(t, r.browser, f.link)
	crew.sees("#mine-note", "You have no bookings")
	crew.awaitEmptyOutbox()
	r.expectUnits(engine)
}

func TestWhatAnEarlierPageLeftOutlastsAKilledBrowser(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/writes": broken})
	crew := openTab(t, r.browser, f.link)
	crew.sees("#banner", "Connected")
	kill, write := r.writtenOut(crew), booking("Engine 41", "", "T-14", hour(14), hour(18))
	write.ID = "web.old.by=" + engine + ":1"
	crew.page.MustEval(`async (text) => {
		const write = JSON.parse(text);
		(await import('/page/user.js')).outboxShelf.set(write.id, { write, about: 'booking T-14', place: 1, made: Date.now(), unanswered: 1 });
	}`, asJSON(write))
	crew.page.MustReload()
	crew.sees("#waiting", "T-14[^]*keeps sending it")
	kill()
	f.meddle(nil)
	openTab(t, r.browser, f.link).sees("#mine .card.final", "T-14")
}

func TestABookingIsNotCalledKeptBeforeItIsOnTheDisk(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/writes": broken})
	crew := openTab(t, r.browser, f.link)
	crew.sees("#banner", "Connected")
	crew.page.MustEval(`() => {
		window.commit = IDBTransaction.prototype.commit;
		IDBTransaction.prototype.commit = IDBTransaction.prototype.abort;
	}`)
	crew.book("T-14", "Engine 41")
	crew.sees("#done", "^Not saved yet.*has not stored it")
	crew.sees("#waiting", "T-14[^]*has not stored it")
	crew.inspect("not-on-disk")
	crew.page.MustEval(`() => { IDBTransaction.prototype.commit = commit; }`)
	crew.sees("#waiting", "T-14[^]*keeps sending it")
}

func TestThePageGoesOnWithoutItsDiskAndRecoversLater(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/writes": broken})
	crew := openTab(t, r.browser, f.link)
	crew.sees("#banner", "Connected")
	kill := r.writtenOut(crew)
	crew.book("T-14", "Engine 41")
	crew.sees("#waiting", "T-14[^]*keeps sending it")
	kill()

	f.meddle(nil)
	crew = r.openPrepared(f.link, `window.opens = IDBFactory.prototype.open; IDBFactory.prototype.open = () => { throw new Error('The disk is full.'); }`)
	crew.book("T-31", "Engine 41")
	crew.sees("#mine .card.final", "T-31")
	crew.page.MustEval(`() => { IDBFactory.prototype.open = opens; }`)
	crew.sees("#mine .card.final", "T-14")
}

func TestAGatewaysAnswerIsNoAnswer(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(engine, office)
	f.meddle(meddling{"/v1/writes": broken})
	crew := openTab(t, r.browser, f.link)
	crew.book("T-14", "Engine 41")
	crew.sees("#done", "^Not saved yet")
	for _, status := range []int{200, 400, 401, 403, 404, 409, 413} {
		gateway := func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(status)
			io.WriteString(w, `{"detail": "no route"}`)
		}
		f.meddle(meddling{"/v1/writes": gateway})
		crew.sees("#faults", asJSON(status)+" came from something other than Emberline")
		if status == http.StatusUnauthorized {
			f.meddle(meddling{"/v1/writes": gateway, "/v1/status": gateway})
			crew.sees("#banner", "Emberline is not answering") // and the crew stays signed in
		}
	}
	f.meddle(nil)
	crew.sees("#mine .card.final", "T-14")
}

func TestThePageGivesUpOnlyOnSilence(t *testing.T) {
	r := newRig(t, oneOffice)
	f := r.newFront(engine, office)
	// The fleet takes 14 s in all, unless it stops after some pieces.
	dripping := func(pieces int) meddling {
		return meddling{"/v1/resources": func(w http.ResponseWriter, request *http.Request, replica http.Handler) {
			reply := httptest.NewRecorder()
			request.Header.Set("Accept-Encoding", "identity")
			replica.ServeHTTP(reply, request)
			w.Header().Set(client.ReleaseHeader, "test")
			w.Header().Set("Content-Type", "application/json")
			for range pieces {
				w.Write(reply.Body.Next(50))
				http.NewResponseController(w).Flush()
				time.Sleep(time.Second)
			}
			if pieces < 14 {
				<-request.Context().Done()
			}
			w.Write(reply.Body.Bytes())
		}}
	}
	f.meddle(dripping(1))
	crew := openTab(t, r.browser, f.link)
	crew.sees("#faults", "The list of units can’t be read.*not answering")
	f.meddle(dripping(14))
	crew.book("T-14", "Engine 41")
	crew.sees("#mine .card.final", "T-14")
}

func TestThePageSaysWhatItNeedsOfABrowser(t *testing.T) {
	r := newRig(t, oneOffice)
	link := r.url(office) + "/#token=" + url.QueryEscape(r.tokens[engine])
	for script, words := range map[string]string{
		`delete Array.prototype.toSorted`: "too old.*Safari 16",
		`delete window.indexedDB`:         "features switched off",
		`Object.defineProperty(window, 'localStorage', { get() { throw new DOMException('', 'SecurityError'); } })`: "allow cookies and site data",
	} {
		b := r.openPrepared(link, script)
		if b.sees("#starting.alarm", words); strings.HasPrefix(words, "allow") {
			b.inspect("blocked")
		}
	}
	crew := r.openPrepared(link, `delete AbortSignal.any; delete AbortSignal.timeout`) // as before iOS 17.4
	crew.book("T-14", "Engine 41")
	crew.sees("#mine .card.final", "T-14")
	crew.seesNo("#starting, #faults p", "")
}

func TestAnEditOutOfReachKeepsItsTimeThroughAReload(t *testing.T) {
	t.Parallel()
	// Each release is made an hour before the replica gets it. In between, the device's clock is set on or back by some hours.
	for name, c := range map[string]struct{ set, want time.Duration }{"steady": {0, -time.Hour}, "set on": {3 * time.Hour, -time.Hour}, "set back": {-3 * time.Hour, 0}} {
		t.Run(name, func(t *testing.T) {
			r, began := newRig(t, oneOffice), time.Now().UTC().Truncate(time.Minute)
			r.write(engine, office, booking("Engine 41", "", "T-14", began.Add(-8*time.Hour), began.Add(6*time.Hour)))
			f := r.newFront(engine, office)
			anHourAgo := meddling{}
			for _, route := range []string{"/v1/status", "/v1/events", "/v1/bookings", "/v1/changes", "/v1/resources"} {
				anHourAgo[route] = func(w http.ResponseWriter, request *http.Request, replica http.Handler) {
					replica.ServeHTTP(backdated{w}, request)
				}
			}
			anHourAgo["/v1/writes"] = func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusBadGateway) }
			f.meddle(anHourAgo)
			crew := r.openPrepared(f.link, `if (location.host) { const now = Date.now, off = Number(sessionStorage.off ?? -3600_000); Date.now = () => now() + off; }`)
			crew.press("Release")
			crew.press("Yes, release it")
			crew.sees("#done", "^Not saved yet")
			crew.page.MustEval(`(ms) => { sessionStorage.off = ms; }`, c.set.Milliseconds())
			crew.page.MustNavigate("about:blank").MustWaitLoad()
			f.meddle(nil)
			crew.page.MustNavigate(f.link)
			crew.sees("#done", "^Saved")
			crew.awaitEmptyOutbox()
			if end := r.bookingsOf(engine)[0].Slots[0].End; end.Before(began.Add(c.want-time.Minute)) || end.After(time.Now().Add(c.want)) {
				t.Errorf("the booking ends at %v, want about %v", end, began.Add(c.want))
			}
		})
	}
}

// A backdated answer is from an hour ago.
type backdated struct{ http.ResponseWriter }

func (w backdated) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w backdated) WriteHeader(status int) {
	w.Header().Set("Date", time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat))
	w.ResponseWriter.WriteHeader(status)
}

func TestEditsGetPastAThiefWhoHasCountedAhead(t *testing.T) {
	r := newRig(t, oneOffice)
	id := r.write(engine, office, booking("Engine 41", "", "T-14", hour(14), hour(18)))[0].ID
	f := r.newFront(engine, office)
	crew := openTab(t, r.browser, f.link)
	crew.sees("#mine .card.final", "T-14")
	own, _, _ := strings.Cut(crew.page.MustEval(`async () => (await import('/page/outbox.js')).newID()`).Str(), ":")
	r.write(engine, office, client.Write{ID: own + ":999999", Amend: &client.Amend{Booking: id, Needs: []client.Need{{Resource: "T-22", Start: hour(14), End: hour(18)}}}})
	crew.sees("#mine .card.final", "T-22")
	change := func(unit string) {
		crew.press("Change")
		crew.sees("#needs select", "any tender")
		crew.enter("#needs [name=resource]", unit)
		crew.send()
	}
	f.meddle(meddling{"/v1/writes": broken})
	change("T-31")
	crew.sees("#waiting", "T-31")
	change("T-41")
	crew.sees("#waiting", "T-41")
	f.meddle(nil)
	crew.sees("#mine .card.final", "T-41")
	crew.awaitEmptyOutbox() // so there is no notice either
}

func asJSON(value any) string { return string(must(json.Marshal(value))) }
