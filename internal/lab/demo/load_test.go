package demo

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

var season = flag.Bool("season", false, "time each view with 2 million reservations, which takes minutes")

// keepBusy has another crew book so many times a second at the office, until the test ends.
func (r rig) keepBusy(perSecond int, unit string, from time.Time) {
	const batchesPerSecond = 10
	ctx, stop := context.WithCancel(context.Background())
	var busy sync.WaitGroup
	busy.Go(func() {
		for next := time.Now(); sleep(ctx, time.Until(next)) == nil; next = next.Add(time.Second / batchesPerSecond) {
			var writes []client.Write
			for range perSecond / batchesPerSecond {
				writes, from = append(writes, booking("Busy", "", unit, from, from.Add(time.Minute))), from.Add(time.Minute)
			}
			if _, err := r.client(hotshots, office).SubmitBatch(ctx, writes); err != nil && ctx.Err() == nil {
				r.t.Error(err)
			}
		}
	})
	r.t.Cleanup(func() { stop(); busy.Wait() })
}

// Under load, the first answer to every write is lost, and the replica is killed behind every other one.
func TestLostAnswersBookOnce(t *testing.T) {
	r := newRig(t, oneCamp)
	r.keepBusy(200, "T-64", hour(1000))
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(r.url(engineLaptop))))
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	var losing atomic.Bool
	lost := make(chan bool, 1)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/writes" || !losing.Load() {
			proxy.ServeHTTP(w, request)
			return
		}
		answer := httptest.NewRecorder()
		proxy.ServeHTTP(answer, request)
		w.WriteHeader(http.StatusBadGateway)
		select {
		case lost <- answer.Code == http.StatusOK:
		default:
		}
	}))
	crew := openTab(t, r.browser, front.URL+"/#token="+url.QueryEscape(r.tokens[engine]))
	t.Cleanup(func() { crew.page.Close(); front.CloseClientConnections(); front.Close() })

	units := []string{"T-31", "T-32", "T-41", "T-42"} // a second copy would find a fallback beside each
	for i, unit := range units {
		losing.Store(true)
		crew.book(unit, "Engine 41")
		for stored := false; !stored; stored = <-lost {
		}
		crew.sees("#waiting li, #mine li", unit)
		if i%2 == 1 {
			r.ok(r.lab.Kill(engineLaptop))
			r.ok(r.lab.Start(t.Context(), engineLaptop))
			crew.page.MustReload()
		}
		losing.Store(false)
		crew.allSent()
		crew.seesNo("#waiting li", "")
		crew.sees("#mine .card.final", unit)
		select {
		case <-lost:
		default:
		}
	}
	var got []string
	for _, b := range r.bookingsOf(engine) {
		got = append(got, b.Slots[0].Resource)
	}
	if slices.Sort(got); !slices.Equal(got, units) {
		t.Errorf("the crew has %v, want %v", got, units)
	}
}

// TestViewsInASeason only reports: the times belong in the journal, and not in an assertion.
func TestViewsInASeason(t *testing.T) {
	if !*season {
		t.Skip("give -season")
	}
	r := newRig(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1, Link: "lan"})
	r.enterSeason()
	for _, load := range []int{0, 1000} {
		if load > 0 {
			r.keepBusy(load, "T-64", hour(5000))
		}
		t.Logf("with %d writes a second:", load)
		for _, view := range []struct{ user, replica, name, setUp, selector, pattern string }{
			{engine, engineLaptop, "bookings", "", "main", "100 lost, 900 moved[^]*Rebook with[^]*Cancel booking"},
			{engine, engineLaptop, "book", "", "#needs select", "any tender"},
			{engine, engineLaptop, "nearby", `'place', 'A-7'`, "#free tr", "km"},
			{dispatcher, office, "board", `'board', {}`, ".bar", "Crew"},
			{dispatcher, office, "board", `'board', {incident: 'Incident 7', place: 'A-7', days: 7}`, ".bar", "Incident 7"},
			{dispatcher, office, "unseen", "", "#unseen-list li", "cancelled"},
			{dispatcher, office, "sheet", `'sheet', 'Incident 7'`, "#paper", "End of the sheet"},
			{dispatcher, office, "sites", "", "#site-table", "3 machines"},
		} {
			// Each is opened from nothing: no files, no fleet and no earlier answers.
			browser := r.browser.MustIncognito()
			page := openTab(t, browser, r.url(view.replica)+"/healthz")
			page.page.MustWaitLoad().MustEval(fmt.Sprintf(`(token, prefix) => {
				localStorage.setItem('token', JSON.stringify(token));
				const [key, value] = [%s];
				if (key) localStorage.setItem(prefix + key, JSON.stringify(value));
			}`, view.setUp), r.tokens[view.user], fmt.Sprintf("settings/%s/%s/", must(r.at[office].Status(t.Context())).Cluster, view.user))
			page.page.MustNavigate(r.url(view.replica) + "/#" + view.name)
			page.sees(view.selector, view.pattern)
			t.Logf("%-8s %-60s %s", view.name, view.setUp, page.page.MustEval(`() => Math.round(performance.now()) + ' ms, ' +
				performance.getEntriesByType('resource').filter((r) => r.name.includes('/v1/'))
					.map((r) => new URL(r.name).pathname.slice(4) + ' ' + Math.round(r.duration)).join(', ')`).Str())
			if *screenshots != "" && load == 0 {
				page.page.MustScreenshot(fmt.Sprintf("%s/season-%s-%d.png", *screenshots, view.name, len(view.setUp)))
			}
			browser.MustClose()
		}
	}

	crew := r.open(engine, engineLaptop)
	timed := func(what string, act, await func()) {
		act()
		began := time.Now()
		await()
		t.Logf("%s: %v", what, time.Since(began).Round(time.Millisecond))
	}
	timed("booking", func() { crew.book("T-14", "Engine 41") }, func() { crew.sees("#done", "Saved") })
	timed("rebooking", func() { crew.pressLike("^Rebook with") }, func() { crew.sees("#summary", "99 lost") })
	crew.press("Acknowledge all")
	timed("acknowledging all", func() { crew.press("Acknowledge them all") }, func() { crew.seesNo("#summary", "") })
}

// enterSeason gives 4,900 units 2 million reservations. Then a dispatcher changes 1,000 of Engine 41's, and 20,000 others.
func (r rig) enterSeason() {
	const units, shifts = 4900, 409
	name := func(unit int) string { return fmt.Sprint("A-", unit%units) }
	send := func(user string, n int, write func(i int) client.Write) {
		for first := 0; first < n; first += 10_000 {
			var writes []client.Write
			for i := first; i < min(n, first+10_000); i++ {
				writes = append(writes, write(i))
			}
			r.write(user, office, writes...)
		}
	}
	send(dispatcher, units, func(i int) client.Write {
		return client.Write{PutResource: &client.Resource{
			ID: name(i), Kind: []string{"tender", "tender", "tender", "tender", "helicopter"}[i%5], InService: true,
			Lat: 42 + float64(i%70)/20, Lon: -123 + float64(i/70)/15, Tags: []string{fmt.Sprint("type", 1+i%3)},
		}}
	})
	send(hotshots, units*shifts, func(i int) client.Write {
		start := hour(6*(i/units-300) + i%3%2)
		w := booking(fmt.Sprint("Crew ", i%595), fmt.Sprint("Incident ", i%35), name(i), start, start.Add(time.Duration(2+i%2)*time.Hour))
		w.ID = fmt.Sprint("h7:", i)
		return w
	})
	own := func(i int) client.Write { // in the gaps between those
		start := hour(6*(i%40) + 4)
		w := booking("Engine 41", "Incident 7", name(3*i), start, start.Add(time.Hour))
		w.ID = fmt.Sprint("e41:", i)
		return w
	}
	send(engine, 1000, own)
	send(dispatcher, 1000, func(i int) client.Write {
		w := own(i)
		if i%10 == 0 {
			w.Book.Divert, w.ID = []string{w.ID}, ""
			return w
		}
		w.Book.Needs[0].Resource = name(3*i + 3)
		return client.Write{Amend: &client.Amend{Booking: w.ID, Needs: w.Book.Needs}}
	})
	send(dispatcher, 20_000, func(i int) client.Write {
		return client.Write{Cancel: &client.Cancel{Booking: fmt.Sprint("h7:", 285*units+13*i)}}
	})
	r.ok(r.settle(r.t.Context(), int(must(r.at[office].Status(r.t.Context())).Commit)))
}
