package e2e

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/antientropy"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/link"
	"emberline/internal/long"
	"emberline/internal/trust"
)

const otherLaptop = "camp-1-laptop-2"

func (l *lab) setLink(profile string) {
	l.t.Helper()
	p, err := link.Named(profile)
	l.must(err)
	l.must(l.SetLink("camp-1", p))
}

// commitMuch commits more than a thin link brings down in two minutes.
func (l *lab) commitMuch() {
	l.t.Helper()
	desk, flights := l.at("voter-1"), bulkyFlights("airbase", 2*antientropy.ReceiptLag)
	for batch := range slices.Chunk(flights, 2000) {
		l.submitAll(desk, batch)
	}
	l.final(desk, flights[len(flights)-1].ID)
}

func (l *lab) returnOnAThinLink() {
	l.t.Helper()
	l.setLink("thin")
	l.must(l.Heal("camp-1"))
}

// expectAhead fails if the log has caught up with a result, since the test would then show nothing.
func (l *lab) expectAhead(name string, r client.Result) {
	l.t.Helper()
	if s := l.status(name); s.Received >= r.Commit {
		l.t.Fatalf("%s has the log up to %d, so commit %d was not ahead of it", name, s.Received, r.Commit)
	}
}

// expectFinalBooking reads a result, its booking and the calendar, and none may be tentative.
func (l *lab) expectFinalBooking(c *client.Client, want client.Result) {
	l.t.Helper()
	ctx, slot := l.t.Context(), want.Slots[0]
	if got := l.result(c, want.ID); describe(got) != describe(want) || got.Commit != want.Commit {
		l.t.Fatalf("got %+v, want %+v", got, want)
	}
	b, err := c.Booking(ctx, want.ID, client.Timeout(patience))
	if l.must(err); b.State != client.Committed || len(b.Slots) != 1 || b.Slots[0].Resource != slot.Resource {
		l.t.Fatalf("the booking is %+v, after %+v", b, want)
	}
	claims, err := client.Collect(c.Claims(ctx, slot.Resource, slot.Start, slot.End, client.Timeout(patience)))
	if l.must(err); len(claims) != 1 || claims[0].ID != want.ID || claims[0].State != client.Committed {
		l.t.Fatalf("the calendar of %s is %+v, after %+v", slot.Resource, claims, want)
	}
}

func (l *lab) expectCommittedViewBehind(c *client.Client, id string) {
	l.t.Helper()
	if b, err := c.Booking(l.t.Context(), id, client.View(client.Committed), client.Timeout(50*time.Millisecond)); !errors.Is(err, client.ErrBehind) {
		l.t.Fatalf("the committed view gives %+v, %v; it should wait for the log", b, err)
	}
}

func TestResultsComeAheadOfTheLog(t *testing.T) {
	long.Only(t)
	l := upAlone(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 2})
	l.must(l.Cut("camp-1"))
	e41 := l.issue("e41", trust.Crew)
	writer := e41.at(campLaptop)
	l.expect(l.submit(writer, bookTender("e41:1")), "tentative booked T-14/0")
	l.expect(l.submit(writer, bookTender("e41:2")), "tentative booked T-22/2")
	l.awaitTentative(otherLaptop, 2)
	whole := l.listen(e41.at(campLaptop), client.Follow{After: "0", Prefix: "e41:"})
	named := l.listen(e41.at(otherLaptop), client.Follow{Writes: []string{"e41:1"}})
	l.expect(whole().Result, "tentative booked T-14/0")
	l.expect(named().Result, "tentative booked T-14/0")

	// The office takes T-14, and adds a tender next to it, of which the camp will not hear for long.
	l.commitMuch()
	desk := l.at("voter-1")
	l.submit(desk, bookTender("desk:1"))
	l.submit(desk, client.Write{ID: "desk:2", PutResource: &client.Resource{ID: "T-NEW", Kind: "tender", Lat: 44.061, Lon: -121.31, InService: true}})
	l.final(desk, "desk:2")
	l.returnOnAThinLink()

	waiter := e41.at(campLaptop)
	first := l.final(waiter, "e41:1")
	l.expect(first, "committed booked T-NEW/2")
	l.expectFinalBooking(waiter, first)
	l.expectCommittedViewBehind(waiter, "e41:1")
	for _, name := range []string{otherLaptop, campServer, "voter-1"} {
		l.expectFinalBooking(client.New(withSession(configFor(l.replica(name).URL, e41.token), waiter.Session())), first)
	}
	l.awaitResult(otherLaptop, "e41:2", "committed booked T-22/2")
	l.awaitChanges(e41.at(otherLaptop), "e41:1 committed moved T-14>T-NEW held")

	// An event's id is a session token too, and resumes the stream.
	for _, next := range []func() client.Event{whole, named} {
		event := next()
		for event.Result.ID != "e41:1" || event.Kind != client.EventCommitted {
			event = next()
		}
		l.expect(event.Result, "committed booked T-NEW/2")
		holder := client.New(withSession(configFor(l.replica(otherLaptop).URL, e41.token), event.Position))
		l.expectCommittedViewBehind(holder, "e41:1")
		l.expectFinalBooking(holder, first)
		l.expect(l.listen(e41.at(campServer), client.Follow{After: event.Position, Writes: []string{"e41:1"}})().Result, "committed booked T-NEW/2")
	}

	// The camp goes on working, on top of what is final.
	l.expect(l.submit(waiter, client.Write{ID: "e41:3", Amend: &client.Amend{Booking: "e41:2", Needs: onDay("T-31", 1)}}), "tentative booked T-31/0")
	l.expect(l.final(waiter, "e41:3"), "committed booked T-31/0")
	if p := l.status(campServer).Progress; p.ToSend != 0 || p.ToFetch < antientropy.ReceiptLag/2 {
		t.Errorf("the progress is %+v", p)
	}

	// The link goes again, and then the power. A write makes sure that all before it is on disk.
	l.must(l.Cut("camp-1"))
	l.submit(l.at(campLaptop), cancelOf("saved:1", "nothing"))
	for _, name := range []string{campServer, campLaptop, otherLaptop} {
		l.must(l.Kill(name))
	}
	l.start(campLaptop)
	l.expectFinalBooking(waiter, first)
	l.start(campServer, otherLaptop)
	l.expectFinalBooking(waiter.At(l.replica(otherLaptop).URL), first)
	l.expectAhead(campLaptop, first)

	l.setLink("leo")
	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(bookTender("e41:1"), bookTender("e41:2"), bookTender("e41:3"))
	l.expectFinalBooking(waiter, first)
	l.awaitChanges(waiter, "e41:1 committed moved T-14>T-NEW held lab")
	for _, name := range l.running() {
		if s := l.status(name); s.Alarm != "" || s.Progress != (client.Progress{}) {
			t.Errorf("%s ends with %+v", name, s)
		}
	}
}

func TestABookingKnownOnlyFromAReceiptIsNotDenied(t *testing.T) {
	long.Only(t)
	l := upAlone(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	l.commitMuch()
	h7 := l.issue("h7", trust.Crew).at("voter-1")
	l.submit(h7, bookTender("h7:1"))
	l.final(h7, "h7:1")
	desk := l.at(campServer)
	l.submit(desk, client.Write{ID: "desk:1", Amend: &client.Amend{Booking: "h7:1", Needs: onDay("T-31", 1), Keep: new(false)}})
	l.returnOnAThinLink()
	amended := l.final(desk, "desk:1")
	l.expect(amended, "committed booked T-31/0")

	b, err := desk.AllowStale(func() {}).Booking(t.Context(), "h7:1", client.Timeout(patience))
	if l.must(err); b.By != "h7" || b.Owner != "h7" || b.Version != "desk:1" {
		t.Errorf("the stale answer is %+v", b)
	}
	if b, err := desk.Booking(t.Context(), "h7:1", client.Timeout(50*time.Millisecond)); !errors.Is(err, client.ErrBehind) {
		t.Errorf("got %+v, %v; it should wait for the log", b, err)
	}
	l.expectAhead(campServer, amended)

	l.setLink("leo")
	b, err = desk.Booking(t.Context(), "h7:1", client.Timeout(patience))
	if l.must(err); b.By != "h7" || b.Version != "desk:1" {
		t.Errorf("with the log it is %+v", b)
	}
}

func TestAFinalBookingDoesNotTakeTheWordsOfARivalsBook(t *testing.T) {
	long.Only(t)
	l := upAlone(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	l.commitMuch()
	h7 := l.issue("h7", trust.Crew)
	office, camp := h7.at("voter-1"), h7.at(campServer)
	l.submit(office, bookTender("h7:1"))
	l.final(office, "h7:1")
	l.submit(camp, client.Write{ID: "h7:2", Amend: &client.Amend{Booking: "h7:1", Needs: onDay("T-31", 1), Keep: new(false)}})
	l.submit(l.issue("e41", trust.Crew).at(campServer), bookTender("h7:1"))
	l.returnOnAThinLink()
	amended := l.final(camp, "h7:2")
	l.expect(amended, "committed booked T-31/0")
	_, err := camp.Result(t.Context(), "h7:2", client.Timeout(patience)) // which waits until the view has it
	l.must(err)

	if b, err := camp.Booking(t.Context(), "h7:1", client.Timeout(50*time.Millisecond)); !errors.Is(err, client.ErrBehind) {
		t.Errorf("got %+v, %v; it should wait for the log", b, err)
	}
	l.expectAhead(campServer, amended)

	l.setLink("leo")
	b, err := camp.Booking(t.Context(), "h7:1", client.Timeout(patience))
	if l.must(err); b.By != "h7" || b.Version != "h7:2" {
		t.Errorf("with the log it is %+v", b)
	}
}

func withSession(c client.Config, token string) client.Config {
	c.Session = token
	return c
}

func TestUrgentWritesPassTheBacklog(t *testing.T) {
	long.Only(t)
	t.Parallel()
	t.Run("on one link", func(t *testing.T) { passTheBacklog(t, 1) })
	t.Run("with a standby link", func(t *testing.T) { passTheBacklog(t, 3) })
}

func passTheBacklog(t *testing.T, voters int) {
	l := up(t, cluster.Spec{Voters: voters, Camps: 1, Laptops: 1})
	l.must(l.Cut("camp-1"))
	crew, backlog := l.at(campLaptop), bulkyFlights("helitack", 8000)
	for batch := range slices.Chunk(backlog, 2000) {
		l.submitAll(crew, batch)
	}
	hurried := client.Write{ID: "e41:1", Book: &client.Book{Needs: onDay("T-31", 1)}}
	l.submit(crew, hurried)
	l.awaitTentative(campServer, len(backlog)+1)
	l.commitMuch()
	l.returnOnAThinLink()

	urgently := func(w client.Write, opts ...client.Option) client.Result {
		t.Helper()
		r, err := crew.Submit(t.Context(), w, append(opts, client.Urgent())...)
		l.must(err)
		return r
	}
	first := urgently(bookTender("e41:2"), client.WaitCommitted(patience))
	l.expect(first, "committed booked T-14/0")
	l.expectFinalBooking(crew, first)
	l.expect(urgently(bookTender("e41:2")), "committed booked T-14/0")
	l.expect(urgently(hurried, client.WaitCommitted(patience)), "committed booked T-31/0")
	l.expect(urgently(cancelOf("e41:3", "e41:2"), client.WaitCommitted(patience)), "committed applied")

	last := backlog[len(backlog)-1].ID
	if r := urgently(cancelOf("e41:4", last)); r.State != client.Tentative || !strings.Contains(r.Queued, last) {
		t.Errorf("a cancel of a waiting booking is %+v", r)
	}
	tablet := l.user(campLaptop)
	tablet.expect("book T-22 2040-08-03T14:00-18:00 --id e41:5 --urgent --wait", 0, "T-22")
	tablet.expect("cancel "+last+" --urgent", 0, "must wait its turn")
	l.awaitStatus(campServer, "able to tell how long it will take", func(s client.Status) bool {
		return s.Progress.ToSend > 0 && s.Progress.ToFetch > 0 && s.Progress.LeftS > 0
	})
	l.expectNoWrite("voter-1", last, "the urgent writes")
	l.expectAhead(campLaptop, first)

	l.setLink("leo")
	l.expectCommittedOnce(append(backlog, hurried, bookTender("e41:2"), bookTender("e41:3"), bookTender("e41:4"), bookTender("e41:5"))...)
}

func TestARevocationThatIsFinalAheadOfTheLogIsListedSo(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	l.commitMuch()
	admin := l.at(campServer)
	l.submit(admin, client.Write{ID: "admin:1", Revoke: &client.Revoke{Token: "00000000000000a1"}})
	l.returnOnAThinLink()
	revoked := l.final(admin, "admin:1")
	list, err := admin.Revocations(t.Context(), client.Timeout(patience))
	if l.must(err); len(list) != 1 || list[0].State != client.Committed {
		t.Errorf("after %s, the list is %+v", describe(revoked), list)
	}
	l.expectAhead(campServer, revoked)
}
