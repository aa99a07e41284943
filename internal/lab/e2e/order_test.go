package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
	"emberline/internal/trust"
)

// onDay asks for a resource for the afternoon of some later day.
func onDay(resource string, day int) []client.Need {
	start := afternoon.AddDate(0, 0, day)
	return []client.Need{{Resource: resource, Start: start, End: start.Add(4 * time.Hour)}}
}

func (l *lab) expectRejected(r client.Result, why client.Cause) {
	l.t.Helper()
	if l.expect(r, "committed rejected"); r.Cause != why {
		l.t.Fatalf("%s has the cause %q (%s), want %q", r.ID, r.Cause, r.Reason, why)
	}
}

// A client writes in a cut-off camp, and then drives to an office and goes on there.
func TestASessionsLastWordStands(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	l.submitAll(l.at("voter-1"), []client.Write{
		{ID: "e41:a", Book: &client.Book{Needs: onDay("T-14", 0)}}, {ID: "e41:b", Book: &client.Book{Needs: onDay("T-22", 0)}},
	})
	l.settle()
	move := func(id, booking, resource string, day int) client.Write {
		return client.Write{ID: id, Amend: &client.Amend{Booking: booking, Needs: onDay(resource, day)}}
	}
	service := func(id string, on bool) client.Write {
		return client.Write{ID: id, PutResource: &client.Resource{ID: "T-31", Kind: "tender", InService: on}}
	}

	l.must(l.Cut("camp-1"))
	inCamp := l.at(campLaptop)
	l.submitAll(inCamp, []client.Write{
		move("e41:1", "e41:a", "T-14", 1), service("e41:2", true), cancelOf("e41:3", "e41:b"),
		{ID: "e41:4", Book: &client.Book{Needs: onDay("H-1", 0)}},
	})
	inOffice := inCamp.At(l.replica("voter-1").URL)
	l.submitAll(inOffice, []client.Write{
		move("e41:5", "e41:a", "T-14", 2), service("e41:6", false), move("e41:7", "e41:b", "T-22", 2), move("e41:8", "e41:4", "H-1", 2),
	})
	l.expectRejected(l.final(l.at("voter-1"), "e41:8"), client.NotArrived)
	l.must(l.Heal("camp-1"))
	l.settle()

	for _, name := range []string{"voter-1", campLaptop} {
		c := l.at(name)
		l.expectRejected(l.final(c, "e41:1"), client.Superseded)
		l.expectRejected(l.final(c, "e41:2"), client.Superseded)
		l.expect(l.final(c, "e41:3"), "committed applied")
		b, err := c.Booking(t.Context(), "e41:a")
		if l.must(err); b.Version != "e41:5" || !b.Slots[0].Start.Equal(afternoon.AddDate(0, 0, 2)) {
			t.Errorf("%s has the booking as %+v", name, b)
		}
		r, err := c.Resource(t.Context(), "T-31")
		if l.must(err); r.InService {
			t.Errorf("%s has T-31 in service", name)
		}
	}
	l.user("voter-1").expect("audit", 0)
}

// Each start of the laptop is a stream, and there are more than a write has room to name. The ids give no order away.
func TestALastWordStandsAgainstAnyNumberOfStreams(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	l.submit(l.at("voter-1"), client.Write{ID: "booking", Book: &client.Book{Needs: onDay("T-14", 0)}})
	l.settle()
	move := func(id string, day int) client.Write {
		return client.Write{ID: id, Amend: &client.Amend{Booking: "booking", Needs: onDay("T-14", day)}}
	}

	l.must(l.Cut("camp-1"))
	crew := l.at(campLaptop)
	const starts = booking.AfterMax + 6
	for i := range starts {
		l.submit(crew, move(fmt.Sprint("earlier-", i), 1+i))
		l.must(l.Kill(campLaptop))
		l.start(campLaptop)
	}
	l.submit(l.at(campLaptop), move("another-device", 200))
	l.submit(crew.At(l.replica("voter-1").URL), move("last", 100))
	l.expect(l.final(l.at("voter-1"), "last"), "committed booked T-14/0")
	l.must(l.Kill("voter-1"))
	l.start("voter-1")
	l.must(l.Heal("camp-1"))
	l.settle()

	for i := range starts {
		l.expectRejected(l.final(crew, fmt.Sprint("earlier-", i)), client.Superseded)
	}
	l.expect(l.final(crew, "another-device"), "committed booked T-14/0")
	l.submit(crew, move("next", 101))
	l.expect(l.final(crew, "next"), "committed booked T-14/0")
	l.user("voter-1").expect("audit", 0)
}

// The laptop that was given up for lost turns up after all.
func TestAWriteThatWasGivenUpDoesNotUndoALaterOne(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.submit(l.at("voter-1"), client.Write{ID: "booking", Book: &client.Book{Needs: onDay("T-14", 0)}})
	l.settle()
	l.must(l.Cut("camp-1"))
	crew := l.at(campServer)
	l.submit(crew, client.Write{ID: "earlier", Amend: &client.Amend{Booking: "booking", Needs: onDay("T-14", 1)}})

	crew = crew.At(l.replica("voter-1").URL)
	l.must(crew.ResetSession(t.Context()))
	l.submit(crew, client.Write{ID: "later", Amend: &client.Amend{Booking: "booking", Needs: onDay("T-14", 2)}})
	l.expect(l.final(crew, "later"), "committed booked T-14/0")
	l.must(l.Heal("camp-1"))
	l.settle()
	l.expectRejected(l.final(crew, "earlier"), client.Superseded)
}

// The first copy of an amend is in no session, because its answer was lost.
func TestAnUnansweredCopyDoesNotUndoALaterAmend(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	l.submit(l.at("voter-1"), client.Write{ID: "e41:1", Book: &client.Book{Needs: onDay("T-14", 0)}})
	l.settle()
	earlier := client.Write{ID: "e41:2", Amend: &client.Amend{Booking: "e41:1", Needs: onDay("T-14", 1)}}
	later := client.Write{ID: "e41:3", Amend: &client.Amend{Booking: "e41:1", Needs: onDay("T-14", 2)}}

	l.must(l.Cut("camp-1"))
	l.must(l.Cut("camp-2"))
	l.submit(l.at(campServer), earlier)
	crew := l.at("camp-2-server")
	l.submit(crew, earlier)
	l.submit(crew.At(l.replica("voter-1").URL), later)
	l.expect(l.final(l.at("voter-1"), later.ID), "committed booked T-14/0")
	l.must(l.Kill("voter-1"))
	l.start("voter-1")
	l.must(l.Heal("camp-1"))
	l.expectRejected(l.final(l.at(campServer), earlier.ID), client.Superseded)
	l.must(l.Heal("camp-2"))
	l.settle()

	b, err := crew.Booking(t.Context(), "e41:1")
	if l.must(err); b.Version != later.ID {
		t.Errorf("the booking is %+v", b)
	}
	l.user("voter-1").expect("audit", 0)
}

// The phone's amend is at another machine than the tablet's first copy, and commits before that.
func TestARepeatedCommandDoesNotSupersedeAnotherDevicesLaterAmend(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	const window = " 2027-08-03T14:00-18:00 "
	tablet, phone := l.user("voter-1"), l.user("camp-2-server")
	tablet.expect("book T-14"+window+"--id e41:1 --wait", 0)
	l.settle()
	l.must(l.Cut("camp-1"))
	l.must(l.Cut("camp-2"))

	amend := "amend e41:1 T-22" + window + "--id tablet:2"
	tablet.replica = campServer
	tablet.expect(amend, 0)
	phone.expect("amend e41:1 T-31"+window+"--id phone:1", 0)
	tablet.replica = phone.replica
	tablet.expect("book H-1"+window+"--id tablet:3 --stale", 0)
	tablet.replica = "voter-1"
	tablet.expect(amend+" --wait", 0)

	l.must(l.Heal("camp-2"))
	l.expect(l.final(l.at(phone.replica), "phone:1"), "committed booked T-31/0")
	l.must(l.Heal("camp-1"))
	l.settle()
	if b, err := l.at("voter-1").Booking(t.Context(), "e41:1"); err != nil || b.Version != "phone:1" {
		t.Errorf("the booking is %+v, %v", b, err)
	}
}

func TestTheRetryOfAnEarlierAmendDoesNotUndoALaterOne(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.submit(l.at("voter-1"), client.Write{ID: "e41:1", Book: &client.Book{Needs: onDay("T-14", 0)}})
	l.settle()
	earlier := client.Write{ID: "e41:2", Amend: &client.Amend{Booking: "e41:1", Needs: onDay("T-14", 1)}}
	later := client.Write{ID: "e41:3", Amend: &client.Amend{Booking: "e41:1", Needs: onDay("T-14", 2)}}

	l.must(l.Cut("camp-1"))
	l.submit(l.at(campServer), earlier)
	crew := l.at(campServer)
	l.submit(crew, later)
	l.submit(crew.At(l.replica("voter-1").URL), earlier)
	l.expect(l.final(l.at("voter-1"), earlier.ID), "committed booked T-14/0")
	l.must(l.Heal("camp-1"))
	l.settle()

	b, err := crew.Booking(t.Context(), "e41:1")
	if l.must(err); b.Version != later.ID {
		t.Errorf("the booking is %+v", b)
	}
	l.user("voter-1").expect("audit", 0)
}

// The story of the unanswered copy at the command line, where each change is another run, and the first answer goes astray.
func TestAnUnansweredCopyDoesNotUndoALaterCommand(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	crew := l.user("voter-1")
	crew.expect("book T-14 2040-08-03T14:00-18:00 --id e41:1 --wait", 0)
	l.settle()
	l.must(l.Cut("camp-1"))
	l.must(l.Cut("camp-2"))

	target, err := url.Parse(l.replica(campServer).URL)
	l.must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	lossy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet { // or the command would go elsewhere before it writes
			proxy.ServeHTTP(w, r)
			return
		}
		proxy.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	}))
	defer lossy.Close()
	var earlier client.Result
	out, err := crew.command("amend e41:1 T-22 2040-08-03T14:00-18:00 --json --url " + lossy.URL + " --url " + l.replica("camp-2-server").URL).Output()
	l.must(errors.Join(err, json.Unmarshal(out, &earlier)))
	crew.expect("amend e41:1 T-31 2040-08-03T14:00-18:00", 0)
	l.must(l.Heal("camp-1"))
	l.expectRejected(l.final(l.at(campServer), earlier.ID), client.Superseded)
	l.must(l.Heal("camp-2"))
	l.settle()
	crew.expect("show e41:1", 0, "Holds +T-31")
}

func TestAChangeOfAnOldVersionIsRejected(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	office, engine := l.user("voter-1"), l.user(campServer)
	const window = " 2040-08-03T14:00-18:00 "
	engine.expect("book T-14"+window+"--id e41:1 --wait", 0)
	engine.expect("show e41:1", 0, "Version +e41:1")

	l.must(l.Cut("camp-1"))
	office.expect("amend e41:1 T-22"+window+"--if-version e41:1 --id desk:1 --wait", 0)
	engine.expect("amend e41:1 T-31"+window+"--if-version e41:1 --id e41:2", 0, "TENTATIVE  booked T-31")
	l.must(l.Heal("camp-1"))
	l.expectRejected(l.final(l.at(campServer), "e41:2"), client.Changed)

	engine.expect("show e41:1", 0, "Holds +T-22", "Version +desk:1")
	engine.expect("cancel e41:1 --if-version e41:1 --wait --json", 3, `"cause":"changed"`)
	engine.expect("cancel e41:1 --if-version desk:1 --wait", 0)
	office.expect("audit", 0)
}

func TestSearchesThatFindNothingLeaveTheLastFallback(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1})
	desk, tenders := l.at("voter-1"), make([]client.Write, 4000)
	for i := range tenders {
		tenders[i].PutResource = &client.Resource{
			ID: fmt.Sprint("W-", i), Kind: "tender", Lat: 43 + float64(i%64)/32, Lon: -123 + float64(i/64)/21, InService: true,
			Tags: []string{"type2", "4x4", "foam", "pump", "cafs", "night"},
		}
	}
	l.submitAll(desk, tenders)

	// A type 1 now, or an hour later, or two, and so on. Failing that, T-22 will do.
	needs := onDay("T-15", 0)
	for hours := range int32(15) {
		needs[0].Else = append(needs[0].Else,
			client.Fallback{Kind: "tender", WithinKM: 300, Where: `tags.exists(t, t.startsWith("type1"))`, ShiftMinutes: 60 * hours})
	}
	needs[0].Else = append(needs[0].Else, client.Fallback{Resource: "T-22"})
	l.submit(desk, client.Write{ID: "e41:1", Book: &client.Book{Needs: needs}})
	l.expect(l.final(desk, "e41:1"), "committed booked T-22/16")
}

func TestOnlyTheSameWriteOfTheSameAuthorIsARetry(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	engine, hotshots := l.issue("e41", trust.Crew), l.issue("h7", trust.Crew)
	order := func(resource, note string) client.Write {
		return client.Write{ID: "tablet:1", Book: &client.Book{Needs: onDay(resource, 0), Note: note}}
	}
	// The two bodies had one 32-bit fingerprint, which once was all that told them apart.
	first, colliding := order("T-14", "order 6250"), order("T-22", "order 16366")
	l.submit(engine.at(campServer), first)
	l.settle()

	// A replica that lacks the first body may leave it to the primary, but must never say "booked".
	expectConflict := func(name string, c *client.Client, w client.Write) {
		t.Helper()
		r, err := c.Submit(t.Context(), w, client.WaitCommitted(patience))
		if statusOf(err) != http.StatusConflict && (err != nil || describe(r) != "committed conflict") {
			t.Errorf("%s answers a different write with %q, %v", name, describe(r), err)
		}
	}
	for _, name := range l.running() {
		expectConflict(name, hotshots.at(name), first)
		expectConflict(name, engine.at(name), colliding)
		r, err := engine.at(name).Submit(t.Context(), first, client.WaitCommitted(patience))
		l.must(err)
		l.expect(r, "committed booked T-14/0")
	}

	// Neither crew can know of the other here, so the primary tells them apart.
	l.must(l.Cut("camp-1"))
	l.submit(hotshots.at(campServer), bookFlights("tablet-2", 1)[0])
	l.submit(engine.at("voter-1"), bookFlights("tablet-2", 1)[0])
	l.final(l.at("voter-1"), "tablet-2:1")
	l.must(l.Heal("camp-1"))
	l.settle()
	if r := l.final(l.at(campServer), "tablet-2:1"); len(r.Conflicts) != 1 {
		t.Errorf("the other crew's write is not listed as a conflict: %+v", r)
	}
	l.user("voter-1").expect("audit", 0)
}
