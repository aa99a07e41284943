package e2e

import (
	"fmt"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

// until skips events up to the first that reads as wanted.
func until(next func() client.Event, want string) {
	for describeEvent(next()) != want {
	}
}

func describeEvent(e client.Event) string {
	if e.Kind != client.EventBooking {
		return e.Result.ID + " " + describe(e.Result)
	}
	b := e.Booking
	words := fmt.Sprintf("booking %s %s %s", b.ID, b.State, b.Status)
	for _, slot := range b.Slots {
		words += " " + slot.Resource
	}
	if b.OutOfService {
		words += " broken"
	}
	if b.ServiceTentative {
		words += "?"
	}
	return words
}

func TestResumedStreamTellsOfAChangeThatNoReplicaSawHappen(t *testing.T) {
	const one, two = campLaptop, "camp-1-laptop-2"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 2})
	for _, name := range []string{campServer, two} {
		l.awaitSaved(name)
	}
	l.must(l.Cut("camp-1"))

	// The two laptops are never on together, so each books the same tender.
	l.must(l.Kill(campServer))
	l.must(l.Kill(two))
	l.submit(l.at(one), bookTender("h7:1"))
	l.must(l.Kill(one))
	l.start(two)
	l.awaitStatus(two, "ready", func(s client.Status) bool { return s.Ready })
	crew := l.at(two)
	l.expect(l.submit(crew, bookTender("e41:1")), "tentative booked T-14/0")
	position := fmt.Sprint(l.status(two).Commit)
	l.must(l.Kill(two))

	l.start(campServer, one)
	l.awaitResult(campServer, "h7:1", "tentative booked T-14/0")
	l.start(two)
	for _, name := range []string{two, campServer, one} {
		there := crew.At(l.replica(name).URL)
		until(l.listen(there, client.Follow{After: position, Prefix: "e41"}), "e41:1 tentative booked T-22/2")
	}
}

func TestStreamOpenedAfterAWriteMissesNothingOfIt(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	crew, other := l.at(campServer), l.at(campServer)
	l.expect(l.submit(crew, bookTender("e41:1")), "tentative booked T-14/0")
	l.submit(other, bookTender("h7:1"))
	until(l.listen(other, client.Follow{Prefix: "h7"}), "h7:1 tentative booked T-22/2")

	l.must(l.Heal("camp-1"))
	l.settle()
	until(l.listen(crew, client.Follow{Prefix: "e41"}), "e41:1 committed booked T-14/0")
}

func TestStreamTellsWhatOthersDoToABooking(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1})
	crew, dispatcher := l.at(campLaptop), l.at(campServer)
	tender := bookTender("e41:1")
	tender.Book.Needs[0].End = afternoon.AddDate(100, 0, 0) // an outage counts only for time that is still to come
	l.submit(crew, tender)
	l.settle()
	l.must(l.Cut("camp-1"))
	follow := client.Follow{Writes: []string{"e41:1"}, Bookings: []string{"e41:1"}}
	next := l.listen(crew, follow)
	until(next, "e41:1 committed booked T-14/0")
	until(next, "booking e41:1 committed active T-14")

	broken := fleet()[0]
	broken.PutResource.InService = false
	l.submit(dispatcher, broken)
	until(next, "booking e41:1 committed active T-14 broken?")
	l.submit(dispatcher, client.Write{Amend: &client.Amend{Booking: "e41:1", Needs: bookFlights("", 1)[0].Book.Needs}})
	until(next, "booking e41:1 tentative active H-1")

	// The stream breaks, and resumes by itself.
	l.must(l.Kill(campLaptop))
	l.submit(dispatcher, cancelOf("", "e41:1"))
	l.start(campLaptop)
	until(next, "booking e41:1 tentative cancelled")
	l.must(l.Heal("camp-1"))
	until(next, "booking e41:1 committed cancelled")
}

func TestStaleStreamTellsUntilTheReplicaHasCaughtUp(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	l.must(l.Cut("camp-1"))
	atOffice := l.at("voter-1")
	l.submit(atOffice, bookTender("desk:1"))
	position := fmt.Sprint(l.final(atOffice, "desk:1").Commit)
	crew := atOffice.At(l.replica(campServer).URL).AllowStale(func() {})
	l.submit(crew, bookTender("e41:1"))

	streams := []func() client.Event{
		l.listen(crew, client.Follow{After: position, Prefix: "e41"}),
		l.listen(crew, client.Follow{After: position, Writes: []string{"e41:1"}}),
	}
	for _, next := range streams {
		if e := next(); !e.Stale || describeEvent(e) != "e41:1 tentative booked T-14/0" {
			t.Fatalf("in the cut-off camp: %+v", e)
		}
	}
	l.must(l.Heal("camp-1"))
	for _, next := range streams {
		for e := next(); e.Stale || describeEvent(e) != "e41:1 committed booked T-22/2"; {
			e = next()
		}
	}
}
