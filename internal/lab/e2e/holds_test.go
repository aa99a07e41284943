package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
)

func (l *lab) awaitHold(name string, inForce bool) {
	l.t.Helper()
	eventually(l.t, func() error {
		holds, err := client.Collect(l.at(name).Holds(l.t.Context(), "camp-1", client.View(client.Committed)))
		if err == nil && (len(holds) != 1 || holds[0].InForce != inForce) {
			err = fmt.Errorf("%s has the holds %+v", name, holds)
		}
		return err
	})
}

func TestAvailabilitySkipsNoUnitBetweenPages(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	office, start := l.at("voter-1"), time.Date(2040, 8, 3, 14, 0, 0, 0, time.UTC)
	search := client.Search{Kind: "tender", Near: client.Point{Lat: 44, Lon: -121.3}, WithinKM: 500, Start: start, End: start.Add(time.Hour)}
	all, err := client.Collect(office.Available(t.Context(), search))
	l.must(err)
	listed := 0
	for unit, err := range office.Available(t.Context(), search, client.PageSize(1)) {
		l.must(err)
		l.submit(office, client.Write{Book: &client.Book{Needs: []client.Need{{Resource: unit.ID, Start: search.Start, End: search.End}}}})
		listed++
	}
	if len(all) < 2 || listed != len(all) {
		t.Errorf("the pages list %d of the %d units that were free", listed, len(all))
	}
}

func TestKeepGivesACrewWhatItWasShown(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	crew, desk := l.user(campServer), l.user("voter-1")
	const today, tomorrow, search = " 2040-08-03T14:00-18:00 ", " 2040-08-04T14:00-18:00 ", "--else tender:50km "
	l.must(l.Cut("camp-1"))
	crew.expect("book T-15"+today+search+"--id e41:1", 0, "TENTATIVE  booked T-14")
	crew.expect("book T-15"+tomorrow+search+"--id e41:2 --no-keep", 0, "TENTATIVE  booked T-14")
	desk.expect("move T-14 44.4,-121.3 --note refuelling --wait", 0, "final  applied")
	l.must(l.Heal("camp-1"))
	crew.expect("show e41:1 --wait", 0, `final  booked T-14 .*T-15 is out of service`)
	crew.expect("show e41:2 --wait", 0, "final  booked T-22")
	desk.expect("audit", 0)
}

// The first copy may decide the id, and it records no answer.
func TestARetryThatAsksToKeepIsPendingAtAReplicaThatLacksItsFirstCopy(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	l.settle()
	l.must(l.Cut("camp-1"))
	l.must(l.Cut("camp-2"))
	hour := func(n int) client.Write {
		start := time.Date(2040, 8, 1, n, 0, 0, 0, time.UTC)
		return client.Write{ID: fmt.Sprint("e41:", n+1), Book: &client.Book{Needs: []client.Need{{Resource: "T-22", Start: start, End: start.Add(time.Hour)}}}}
	}
	expect := func(how string, c *client.Client, w client.Write, want client.Outcome) {
		t.Helper()
		if r := l.submit(c, w); r.Outcome != want {
			t.Errorf("%s, the answer is %+v", how, r)
		}
	}
	crew := l.at("camp-2-server")
	l.submit(crew, hour(0))
	for n := 1; n <= 3; n++ {
		expect("at a camp that is behind the session", crew.At(l.replica(campServer).URL), hour(n), client.Pending)
	}
	other := crew.At(l.replica("camp-2-server").URL)
	expect("to a stale retry", other.AllowStale(func() {}), hour(1), client.Pending)
	expect("to a new stale write", other.AllowStale(func() {}), hour(4), client.Booked)
	l.must(other.ResetSession(t.Context()))
	expect("to a retry after giving up on the first copy", other, hour(2), client.Pending)
	expect("to a new write after that", other, hour(5), client.Booked)

	l.must(l.Heal("camp-1"))
	l.final(l.at("voter-1"), hour(3).ID)
	expect("to a retry once it is final", crew.At(l.replica("voter-1").URL).AllowStale(func() {}), hour(3), client.Booked)
}

// deaf returns a URL at which a replica stores writes, but their answers are lost.
func (l *lab) deaf(replica string) string {
	target, err := url.Parse(l.replica(replica).URL)
	l.must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			proxy.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	l.t.Cleanup(server.Close)
	return server.URL
}

// The first camp answers T-22 and the second would answer T-14, which stays free.
func TestARetryAfterALostAnswerIsNotShownWhatTheFirstCopyWouldPassOver(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	l.settle()
	l.must(l.Cut("camp-1"))
	l.must(l.Cut("camp-2"))
	l.user(campServer).expect("move T-14 44.4,-121.3", 0)
	crew, first := l.user("camp-2-server"), " --url "+l.deaf(campServer)
	book := func(n int) string {
		return fmt.Sprintf("book T-15 2040-08-0%dT14:00-18:00 --else tender:50km --id e41:%[1]d", n)
	}
	crew.expect(book(1)+first+","+l.replica("camp-2-server").URL, 0, "TENTATIVE  pending", "another copy of the write may decide")
	crew.expect(book(2)+first, 7, "repeat the command with --id e41:2")
	crew.expect(book(2), 0, "TENTATIVE  pending")
	crew.expect(book(2), 0, "TENTATIVE  pending")
	crew.expect(book(3)+" --url http://127.0.0.1:1,"+l.replica("camp-2-server").URL, 0, "TENTATIVE  booked T-14")

	l.must(l.Heal("camp-1"))
	l.final(l.at("voter-1"), "e41:2")
	l.must(l.Heal("camp-2"))
	l.settle()
	crew.expect("changes", 0, "e41:1 .*T-22", "e41:2 .*T-22")
	l.user("voter-1").expect("audit", 0)
}

// Both camps would answer T-14. A copy that is pending would get T-22 once T-14 has moved away.
func TestAWriteThatWasAnsweredBookedIsNotDeclaredWhenItIsSentAgain(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	l.settle()
	l.must(l.Cut("camp-1"))
	l.must(l.Cut("camp-2"))
	deaf, second := l.deaf(campServer), l.replica("camp-2-server").URL
	book := func(n int) string {
		return fmt.Sprintf("book T-15 2040-08-0%dT14:00-18:00 --else tender:50km --id e41:%[1]d", n)
	}
	crew := l.user(campServer)
	crew.expect(book(1), 0, "TENTATIVE  booked T-14")
	crew.expect(book(1)+" --stale --url "+deaf+","+second, 0)
	var posts atomic.Int32
	waiting := l.through(campServer, func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if r.Method == http.MethodPost && posts.Add(1) > 1 {
			panic(http.ErrAbortHandler)
		}
		replica.ServeHTTP(w, r)
	})
	crew.expect(book(2)+" --stale --wait --timeout 2s"+waiting+","+second, 4, "TENTATIVE  booked T-14")
	if posts.Load() < 2 {
		t.Fatal("setup: the write was not sent again while it waited")
	}

	program := client.New(client.Config{URLs: []string{l.replica(campServer).URL}, Token: l.Token})
	start := time.Date(2040, 8, 3, 14, 0, 0, 0, time.UTC)
	w := client.Write{ID: "e41:3", Book: &client.Book{Needs: []client.Need{
		{Resource: "T-15", Start: start, End: start.Add(time.Hour), Else: []client.Fallback{{Kind: "tender", WithinKM: 50}}}}}}
	l.submit(program, w)
	l.submit(program.At(deaf, second).AllowStale(func() {}), w)

	l.user("voter-1").expect("move T-14 44.4,-121.3 --wait", 0)
	l.must(l.Heal("camp-2"))
	for _, id := range []string{"e41:1", "e41:2", "e41:3"} {
		if r := l.final(l.at("voter-1"), id); r.Slots[0].Resource != "T-14" {
			t.Errorf("%s was answered T-14, which is free, and has %s", id, r.Slots[0].Resource)
		}
	}
}

// The second home knows nothing of the first, so nothing shows the second camp that there is an earlier copy.
// Each camp must answer, and only one booking may exist.
func TestACrewIsToldIfTwoDarkCampsAnswerOneWriteDifferently(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	const book = "book T-15 2040-08-03T14:00-18:00 --else tender:50km --id e41:1"
	l.settle()
	l.must(l.Cut("camp-1"))
	l.must(l.Cut("camp-2"))
	l.user(campServer).expect("move T-14 44.4,-121.3", 0)
	l.user(campServer).expect(book, 0, "TENTATIVE  booked T-22")
	l.user("camp-2-server").expect(book, 0, "TENTATIVE  booked T-14")
	l.must(l.Heal("camp-1"))
	l.expect(l.final(l.at("voter-1"), "e41:1"), "committed booked T-22/1")
	l.must(l.Heal("camp-2"))
	l.settle()
	for _, name := range l.running() {
		l.awaitChanges(l.at(name), "e41:1 committed moved T-14>T-22 retried")
	}
}

// The later client has only the session token, and declares a retry.
func TestKeepHoldsAnAnswerThatAnEarlierClientHad(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	l.settle()
	l.must(l.Cut("camp-1"))
	l.must(l.Cut("camp-2"))
	earlier, start := l.at(campServer), time.Date(2040, 8, 3, 14, 0, 0, 0, time.UTC)
	w := client.Write{ID: "e41:1", Book: &client.Book{Needs: []client.Need{
		{Resource: "T-15", Start: start, End: start.Add(time.Hour), Else: []client.Fallback{{Kind: "tender", WithinKM: 50}}}}}}
	shown := l.submit(earlier, w).Slots[0].Resource
	later := client.New(client.Config{URLs: []string{l.deaf(campServer), l.replica("camp-2-server").URL}, Token: l.Token, Session: earlier.Session()})
	l.submit(later.AllowStale(func() {}), w)
	l.user("voter-1").expect("move T-14 44.4,-121.3 --wait", 0)
	l.must(l.Heal("camp-2"))
	if got := l.final(l.at("voter-1"), w.ID).Slots[0].Resource; got != shown {
		t.Errorf("the crew was answered %s, which is free, and has %s", shown, got)
	}
}

func TestDispatchersCommandsInCarriedFiles(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	camp, office := l.user(campServer), l.user("voter-1")
	const day, window = " 2040-08-03T00:00+24h ", " 2040-08-03T14:00-18:00 "
	camp.expect("book T-22"+window+"--id e41.by=lab:1 --wait", 0)
	office.expect("hold suggest camp-1", 0, `T-22 +1 +0`)
	office.expect("hold put ridge camp-1"+day+"T-14 --always --wait", 0, "final  applied")
	office.expect("hold put typo camp-9"+day+"T-14 --wait", 3, `no site "camp-9"`, "T-14 is in another site's hold")
	l.settle()
	l.must(l.Cut("camp-1"))

	camp.expect("book T-14 2040-08-03T06:00-08:00 --id e41.by=lab:2", 0, "TENTATIVE  booked T-14 .*, covered by ridge")
	camp.expect("book T-14 2040-08-03T09:00-10:00 --id e41.by=lab:3", 0, "covered by ridge")
	camp.expect("out-of-service T-31"+window+"--note brakes --id shop:1", 0)
	camp.expect("show T-31", 0, "Out of service Fri 2040-08-03 14:00-18:00 UTC  shop:1  TENTATIVE  brakes")
	camp.expect("book T-31 2040-08-03T17:00-19:00 --else +30m..2h --id e41.by=lab:4", 0, "booked T-31 Fri 2040-08-03 18:00-20:00")
	camp.expect("free tender:90km,4x4"+window+"--near T-14", 0, "0 free")
	office.expect("book T-14 2040-08-03T06:00-07:00 --wait", 3, "T-14 is on hold for camp-1, by ridge")
	office.expect("out-of-service T-14 2040-08-03T06:00-07:00 --wait", 0)
	office.expect("book T-14 2040-08-03T09:00-10:00 --divert ridge --wait", 0, "final  booked T-14")
	office.expect("book T-22"+window+"--divert e41.by=lab:1 --id desk:1 --wait", 0, "final  booked T-22")

	l.readCarried("voter-1", l.writeCarried(campServer))
	l.readCarried(campServer, l.writeCarried("voter-1", client.ForSite("camp-1")))
	camp.expect("show e41.by=lab:1", 0, "final  booked T-22", "diverted, final", "Version +desk:1")
	camp.expect("show e41.by=lab:2 --wait", 0, "final  booked T-14", "OUT OF SERVICE")
	camp.expect("show e41.by=lab:3 --wait", 3, "it was covered, but a dispatcher diverted the slot")
	camp.expect("show e41.by=lab:4 --wait", 0, "final  booked T-31 Fri 2040-08-03 18:00-20:00")
	changes, err := client.Collect(l.at(campServer).Changes(t.Context(), client.Filter{}))
	l.must(err)
	var told []string
	for _, c := range changes {
		told = append(told, fmt.Sprint(c.Booking, " ", c.Kind, " ", c.Cause, " ", c.By != ""))
	}
	if want := []string{"e41.by=lab:2 out_of_service out_of_service true", "e41.by=lab:3 lost diverted true", "e41.by=lab:1 diverted edited true"}; !slices.Equal(told, want) {
		t.Errorf("the changes are %q, want %q", told, want)
	}

	office.expect("hold", 0, "ridge +final +camp-1 +always +IN FORCE")
	office.expect("hold end ridge --wait", 0)
	office.expect("cancel shop:1 --wait", 0)
	office.expect("book T-14 T-31 2040-08-03T14:00-15:00 --wait", 0)
	office.expect("audit", 0)
}

func TestHoldComesIntoForceWhileItsSiteIsCutOff(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("waits for more than a minute")
	}
	l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 1})
	// A laptop gives covers once a voter has saved its name, which that does as it tells the others.
	for _, voter := range []string{"voter-1", "voter-2", "voter-3"} {
		l.awaitCensus(voter, 5)
	}
	crew, office := l.user(campLaptop), l.user("voter-1")
	const window = " 2040-08-03T14:00-18:00 "
	office.expect("hold put ridge camp-1 2040-08-03T00:00+48h T-22 --wait", 0)
	office.expect("book T-22 2040-08-03T06:00-08:00 --wait", 0, "booked T-22")
	l.settle()
	l.must(l.Cut("camp-1"))
	l.restartAs(emberline, l.primary())
	l.awaitHold("voter-1", true)
	office.expect("book T-22"+window+"--else T-14 --wait", 0, "booked T-14")

	l.awaitStatus(campServer, "long out of touch", func(s client.Status) bool { return s.OutOfTouchS > 40 })
	crew.expect("book T-31 2040-08-04T14:00-18:00 --else T-22", 0, "booked T-31") // it is too soon to rely on the hold
	l.awaitStatus(campServer, "cut off", func(s client.Status) bool { return s.OutOfTouchS > (75 * time.Second).Seconds() })
	crew.expect("book T-14"+window+"--else T-22 --id e41.by=lab:1", 0, "booked T-22 .*, covered by ridge", "this site is cut off")
	crew.expect("book T-14 2040-08-04T14:00-18:00 --else T-22 --no-hold-first", 0, "booked T-14", "This may still change")

	l.must(l.Heal("camp-1"))
	crew.expect("show e41.by=lab:1 --wait", 0, "final  booked T-22")
	l.awaitHold("voter-1", false)
	office.expect("book T-22 2040-08-03T19:00-20:00 --wait", 0, "booked T-22")
	office.expect("audit", 0)
}

// cutOffWithAHold returns a cluster whose camp has lost its link, and has T-22 on hold all August.
func cutOffWithAHold(t *testing.T) *lab {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.user("voter-1").expect(putRidge, 0)
	l.settle()
	l.must(l.Cut("camp-1"))
	return l
}

// bookCovered books the nth hour of that hold.
func (l *lab) bookCovered(c *client.Client, n int) client.Write {
	l.t.Helper()
	start := time.Date(2040, 8, 1, n, 0, 0, 0, time.UTC)
	w := client.Write{ID: fmt.Sprint("e41.by=lab:", n+1), Book: &client.Book{Needs: []client.Need{{Resource: "T-22", Start: start, End: start.Add(time.Hour)}}}}
	if r := l.submit(c, w); r.CoveredBy != "ridge" {
		l.t.Fatalf("%s is not covered: %+v", w.ID, r)
	}
	return w
}

// retryAtOffice sends a write again in the session of a crew, and returns its result once the camp is back.
func (l *lab) retryAtOffice(crew *client.Client, w client.Write) client.Result {
	office := l.at("voter-1")
	l.submit(crew.At(l.replica("voter-1").URL), w)
	l.final(office, w.ID)
	l.must(l.Heal("camp-1"))
	l.settle()
	return l.final(office, w.ID)
}

func TestACoveredBookingOutlivesItsRetryAtAnotherSite(t *testing.T) {
	l := cutOffWithAHold(t)
	crew := l.at(campServer)
	first := l.bookCovered(crew, 0)
	for n := range 30 {
		l.bookCovered(crew, n+1)
	}
	if r := l.retryAtOffice(crew, first); r.Outcome != client.Booked {
		t.Errorf("after its retry the covered booking is %+v", r)
	}
	l.user("voter-1").expect("audit", 0)
}

// A copy that the camp has not seen decides the id, so the camp must claim no cover if there is any sign of one.
func TestACampGivesNoCoverToWhatItsCrewMayHaveSentElsewhere(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	l.user("voter-1").expect(putRidge, 0)
	l.settle()
	l.must(l.Cut("camp-1"))
	l.must(l.Cut("camp-2"))
	camp, office := l.replica(campServer).URL, l.replica("voter-1").URL
	hour := func(n int) client.Write {
		start := time.Date(2040, 8, 1, n, 0, 0, 0, time.UTC)
		return client.Write{ID: fmt.Sprint("e41.by=lab:", n+1), Book: &client.Book{Needs: []client.Need{{Resource: "T-22", Start: start, End: start.Add(time.Hour)}}}}
	}
	uncovered := func(how string, r client.Result) {
		t.Helper()
		if r.Outcome != client.Booked || r.CoveredBy != "" {
			t.Errorf("%s, the answer is %+v", how, r)
		}
	}
	// With its ticket, a retry would be refused as its first copy was. This session has had too many answers since.
	ticketless := func(w client.Write) *client.Client {
		crew := l.at("camp-2-server")
		l.submit(crew, w)
		l.submitAll(crew, bookFlights("after-"+w.ID[len("e41.by=lab:"):], 100))
		return client.New(withSession(configFor(camp, l.Token), crew.Session()))
	}
	for n, c := range []struct {
		how  string
		send func(w client.Write) client.Result
	}{
		{"after a copy at another camp", func(w client.Write) client.Result {
			return l.submit(ticketless(w).AllowStale(func() {}), w)
		}},
		{"after giving up on such a copy", func(w client.Write) client.Result {
			crew := ticketless(w)
			l.must(crew.ResetSession(t.Context()))
			return l.submit(crew, w)
		}},
		{"with a garbled token", func(w client.Write) client.Result {
			config := configFor(camp, l.Token)
			config.Session = "garbled"
			return l.submit(client.New(config), w)
		}},
		{"in a batch, when the token has only the commit of a copy at the office", func(w client.Write) client.Result {
			crew := l.at("voter-1")
			l.submit(crew, w)
			l.final(crew, w.ID)
			results, err := client.New(withSession(configFor(camp, l.Token), crew.Session())).AllowStale(func() {}).SubmitBatch(t.Context(), []client.Write{w})
			l.must(err)
			return results[0]
		}},
		{"as a declared retry", func(w client.Write) client.Result {
			r, err := l.at(campServer).Submit(t.Context(), w, client.FirstSentWith("0"))
			l.must(err)
			return r
		}},
	} {
		w := hour(n)
		uncovered(c.how, c.send(w))
		uncovered(c.how+" and then in a new session", l.submit(l.at(campServer), w))
	}

	// The covered answer is lost, so the copy at the office has no ticket.
	w, crew := l.bookCovered(l.at(campServer), 10), l.at(campServer)
	l.submit(crew.At(office), w)
	uncovered("between two copies at the camp", l.submit(crew.AllowStale(func() {}), w))

	l.bookCovered(l.at(campServer).AllowStale(func() {}), 11) // the camp is not behind this session
}

// Otherwise the retry would claim a cover that its replica knows to be broken.
func TestATicketIsNotUsedOnceItsWriteIsFinal(t *testing.T) {
	l := cutOffWithAHold(t)
	crew, office := l.at(campServer), l.at("voter-1")
	w := l.bookCovered(crew, 0)
	l.submit(office, w) // by a client without the session
	l.final(office, w.ID)
	l.must(l.Heal("camp-1"))
	l.settle()
	l.submit(crew, w)
	l.settle()
	entries, err := client.Collect(office.Log(t.Context(), 0))
	l.must(err)
	if broken := slices.DeleteFunc(entries, func(e client.Entry) bool { return e.Result.Breach == "" }); len(broken) != 1 {
		t.Errorf("one cover was given, and %d were broken", len(broken))
	}
}

// Its ticket has left the session's token, but the client has kept that.
func TestAnOldCoveredBookingOutlivesItsRetryAtAnotherSite(t *testing.T) {
	l := cutOffWithAHold(t)
	crew := l.at(campServer)
	first := l.bookCovered(crew, 0)
	for n := range 60 {
		l.bookCovered(crew, n+1)
	}
	if r := l.retryAtOffice(crew, first); r.Outcome != client.Booked || r.Breach != "" {
		t.Errorf("after its retry the covered booking is %+v", r)
	}
}

func TestACoveredBookingOutlivesItsRetryWhereItsHoldIsUnknown(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	l.must(l.Cut("camp-2"))
	l.user("voter-1").expect(putRidge, 0)
	l.awaitHold(campServer, true)
	l.must(l.Cut("camp-1"))
	crew := l.at(campServer)
	w := l.bookCovered(crew, 0)
	l.submit(crew.At(l.replica("camp-2-server").URL), w)
	l.must(l.Heal("camp-2"))
	if r := l.final(l.at("camp-2-server"), w.ID); r.Outcome != client.Booked {
		t.Errorf("after its retry the covered booking is %+v", r)
	}
	l.must(l.Heal("camp-1"))
	l.settle()
	l.user("voter-1").expect("audit", 0)
}

// The ticket's code waits on a disk, and is checked by a primary that was elected later.
func TestTicketsThatArePassedOnOutlastARestartAndAFailover(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 3, Camps: 2})
	l.must(l.Cut("camp-2"))
	l.user("voter-1").expect(putRidge, 0)
	l.awaitHold(campServer, true)
	l.must(l.Cut("camp-1"))
	const other = "camp-2-server"
	crew := l.at(campServer)
	writes := []client.Write{l.bookCovered(crew, 0), l.bookCovered(crew, 1), l.bookCovered(crew, 2)}
	moved := crew.At(l.replica(other).URL)
	_, err := moved.SubmitBatch(t.Context(), writes[:2])
	l.must(err)
	_, err = moved.Submit(t.Context(), writes[2], client.Urgent())
	l.must(err)
	deposed := l.primary()
	l.must(l.Kill(other))
	l.must(l.Kill(deposed))
	l.start(other)
	l.must(l.Heal("camp-2"))
	for _, w := range writes {
		if r := l.final(l.at(other), w.ID); r.Outcome != client.Booked {
			t.Errorf("after its retry the covered booking is %+v", r)
		}
	}
	l.start(deposed)
	l.must(l.Heal("camp-1"))
	l.settle()
	// The crew's last word on each was "pending".
	l.awaitChanges(crew, "e41.by=lab:1 committed amended T-22>T-22 was_pending; e41.by=lab:2 committed amended T-22>T-22 was_pending; e41.by=lab:3 committed amended T-22>T-22 was_pending")
	l.user(deposed).expect("audit", 0)
}

const putRidge = "hold put ridge camp-1 2040-08-01T00:00+720h T-22 --always --wait"

func TestACoveredBookingOutlivesItsRetryAfterItsHoldWasEndedAndPutAgain(t *testing.T) {
	l := cutOffWithAHold(t)
	l.user("voter-1").expect("hold end ridge --wait", 0)
	l.user("voter-1").expect(putRidge, 0)
	crew := l.at(campServer)
	if r := l.retryAtOffice(crew, l.bookCovered(crew, 0)); r.Outcome != client.Booked {
		t.Errorf("after its retry the covered booking is %+v", r)
	}
}

func TestTheRetryOfACoveredBookingNamesTheEndOfItsHoldAsItsBreach(t *testing.T) {
	l := cutOffWithAHold(t)
	l.user("voter-1").expect("hold end ridge --wait", 0)
	l.user("voter-1").expect("book T-22 2040-08-01T00:00+720h --wait", 0)
	crew := l.at(campServer)
	if r := l.retryAtOffice(crew, l.bookCovered(crew, 0)); r.Breach != client.BreachReleased {
		t.Errorf("after its retry the covered booking is %+v", r)
	}
	l.user("voter-1").expect("audit", 0)
}

func TestACoveredBookingOutlivesItsRetryWhereItsHoldIsKnownAsItWas(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	l.user("voter-1").expect(putRidge, 0)
	l.settle()
	l.must(l.Cut("camp-2"))
	l.user("voter-1").expect("hold end ridge --wait", 0)
	l.user("voter-1").expect(putRidge, 0)
	l.awaitStatus(campServer, "the new hold", func(s client.Status) bool { return s.Commit >= l.status("voter-1").Commit })
	l.must(l.Cut("camp-1"))
	crew := l.at(campServer)
	w := l.bookCovered(crew, 0)
	l.submit(crew.At(l.replica("camp-2-server").URL), w)
	l.must(l.Heal("camp-2"))
	if r := l.final(l.at("camp-2-server"), w.ID); r.Outcome != client.Booked {
		t.Errorf("after its retry the covered booking is %+v", r)
	}
}

func TestTheArchiveCommandSparesAHoldThatIsInForce(t *testing.T) {
	l := cutOffWithAHold(t)
	w, office := l.bookCovered(l.at(campServer), 0), l.user("voter-1")
	office.expect("archive --before 2040-08-02 --yes", 3, "nothing has been archived", "ridge")
	office.expect("archive --before 2040-08-01 --yes", 0)
	l.must(l.Heal("camp-1"))
	l.settle()
	if r := l.final(l.at("voter-1"), w.ID); r.Outcome != client.Booked {
		t.Errorf("the covered booking is %+v", r)
	}
	office.expect("hold end ridge --wait", 0)
	office.expect("archive --before 2040-08-02 --yes", 0)
	office.expect("audit", 0)
}

func TestAnArchiveByTheAPISparesAHoldThatIsInForce(t *testing.T) {
	l := cutOffWithAHold(t)
	w, office := l.bookCovered(l.at(campServer), 0), l.at("voter-1")
	l.submit(office, client.Write{ID: "admin:1", Archive: &client.Archive{Before: time.Date(2040, 8, 2, 0, 0, 0, 0, time.UTC)}})
	if r := l.final(office, "admin:1"); r.Outcome != client.Rejected || r.Cause != client.OnHold {
		t.Errorf("the archive is %+v", r)
	}
	l.must(l.Heal("camp-1"))
	l.settle()
	if r := l.final(office, w.ID); r.Outcome != client.Booked || r.Breach != "" {
		t.Errorf("the covered booking is %+v", r)
	}
}

// A revoked voter counts until it is removed, but the rules reject its own writes.
func TestAHoldComesIntoForceUnderARevokedPrimary(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("waits for more than half a minute")
	}
	l := up(t, cluster.Spec{Voters: 3, Camps: 1})
	l.user("voter-1").expect("hold put ridge camp-1 2040-08-03T00:00+48h T-22 --wait", 0)
	primary, office := l.primary(), "voter-1"
	if office == primary {
		office = "voter-2"
	}
	id := l.forgeRevocation(l.authority(), l.Token, l.keyOf(primary), l.replica(office).Peer)
	l.awaitWrite(office, id)
	l.expect(l.final(l.at(office), id), "committed applied")
	l.settle()
	l.must(l.Cut("camp-1"))
	l.awaitHold(office, true)
}

// No voter stays up for the 30 s that a hold waits.
func TestRestartsOfVotersDoNotPutAHoldOff(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("waits for more than half a minute")
	}
	l := up(t, cluster.Spec{Voters: 3, Camps: 1})
	l.user("voter-1").expect("hold put ridge camp-1 2040-08-03T00:00+48h T-22 --wait", 0)
	l.settle()
	l.must(l.Cut("camp-1"))
	for i := range 8 {
		time.Sleep(7 * time.Second)
		l.restartAs(emberline, fmt.Sprint("voter-", 1+i%3))
	}
	l.user("voter-1").expect("hold list", 0, "IN FORCE")
}

func TestACoverThatIsLostToItsOwnRetryNamesItsBreachAfterAnEdit(t *testing.T) {
	l := cutOffWithAHold(t)
	office, start := l.at("voter-1"), time.Date(2040, 8, 1, 0, 0, 0, 0, time.UTC)
	need := client.Need{Resource: "T-22", Start: start, End: start.Add(time.Hour), Else: []client.Fallback{{Resource: "T-14"}}}
	w := client.Write{ID: "e41.by=lab:1", Book: &client.Book{Needs: []client.Need{need}}}
	if r := l.submit(l.at(campServer), w); r.CoveredBy != "ridge" {
		t.Fatalf("it is not covered: %+v", r)
	}
	l.submit(office, w) // by a client without the session
	l.submit(office, client.Write{ID: "e41.by=lab:2", Cancel: &client.Cancel{Booking: w.ID}})
	l.final(office, "e41.by=lab:2")
	l.must(l.Heal("camp-1"))
	l.settle()
	entries, err := client.Collect(office.Log(t.Context(), 0))
	l.must(err)
	if !slices.ContainsFunc(entries, func(e client.Entry) bool { return e.Result.Breach == client.BreachRetried }) {
		t.Error("the first copy got T-14, and the covered one names no breach")
	}
	l.user("voter-1").expect("audit", 0)
}

// The command line gives Emberline-First-Session only when it repeats an earlier command.
func TestAnAmendIsCoveredUnlessItMayHaveACopyElsewhere(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	l.user("voter-1").expect(putRidge, 0)
	crew := l.user(campServer)
	for n := 1; n <= 3; n++ {
		crew.expect(fmt.Sprintf("book T-22 2040-08-0%dT06:00-08:00 --id e41.by=lab:%[1]d --wait", n), 0)
	}
	l.settle()
	l.must(l.Cut("camp-1"))
	l.must(l.Cut("camp-2"))
	crew.expect("amend e41.by=lab:1 T-22 2040-08-01T09:00-10:00", 0, "covered by ridge")
	crew.expect("amend e41.by=lab:2 T-22 2040-08-02T09:00-10:00 --stale", 0, "covered by ridge")

	const amend = "amend e41.by=lab:3 T-22 2040-08-03T09:00-10:00 --id e41.by=lab:4"
	away := crew
	away.replica = "camp-2-server"
	away.expect(amend+" --stale", 3, "rejected")
	crew.expect(amend+" --stale", 3, "rejected") // the copy at the other camp may commit first

	crew.expect("reset-session", 0)
	crew.expect("book T-22 2040-08-04T06:00-08:00", 0, "booked T-22", "This may still change")
	l.must(os.Remove(filepath.Join(crew.home, "session")))
	crew.expect("book T-22 2040-08-05T06:00-08:00", 0, "covered by ridge")
}

func TestAnIDThatAnybodyCanTakeGetsTheHeldUnitButNoCover(t *testing.T) {
	l := cutOffWithAHold(t)
	crew, start := l.at(campServer), time.Date(2040, 8, 1, 0, 0, 0, 0, time.UTC)
	w := client.Write{ID: "tablet:1", Book: &client.Book{Needs: []client.Need{{Resource: "T-22", Start: start, End: start.Add(time.Hour)}}}}
	if r := l.submit(crew, w); r.Outcome != client.Booked || r.CoveredBy != "" || !strings.Contains(r.Reason, "CLIENT.by=lab:1") {
		t.Errorf("the answer is %+v", r)
	}
	if r := l.retryAtOffice(crew, w); r.Outcome != client.Booked {
		t.Errorf("after its retry the booking is %+v", r)
	}
}
