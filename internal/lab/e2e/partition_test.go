package e2e

import (
	"errors"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

func TestBlindClashMovesOneBookingToItsFallback(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 3, Camps: 2, Laptops: 1})
	engine, hotshots := l.at("camp-1-laptop-1"), l.at("camp-2-laptop-1")

	l.must(l.Cut("camp-1"))
	l.expect(l.submit(engine, bookTender("e41:1")), "tentative booked T-14/0")
	l.submit(hotshots, bookTender("h7:1"))
	l.expect(l.final(hotshots, "h7:1"), "committed booked T-14/0")
	l.expect(l.result(engine, "e41:1"), "tentative booked T-14/0")

	l.must(l.Heal("camp-1"))
	moved := l.final(engine, "e41:1")
	l.expect(moved, "committed booked T-22/2")
	if !strings.Contains(moved.Reason, "h7:1") {
		t.Errorf("the reason %q doesn't name the holder", moved.Reason)
	}
	l.expectCommittedOnce(bookTender("e41:1"), bookTender("h7:1"))
	holds, err := client.Collect(engine.Claims(t.Context(), "T-14", afternoon, afternoon.Add(time.Hour)))
	l.must(err)
	if len(holds) != 1 || holds[0].ID != "h7:1" {
		t.Errorf("T-14 is held by %+v", holds)
	}
}

func TestLaptopsCarryOnWithoutTheirCampServer(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 2})
	l.must(l.Cut("camp-1"))
	l.must(l.Kill("camp-1-server"))
	l.submit(l.at("camp-1-laptop-1"), bookTender("e41:1"))
	l.awaitResult("camp-1-laptop-2", "e41:1", "tentative booked T-14/0")

	l.must(l.Wipe("camp-1-laptop-1"))
	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(bookTender("e41:1"))
}

func TestLaptopDrivesItsCampsWritesOut(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2, Laptops: 1})
	l.must(l.Cut("camp-1"))
	l.submit(l.at("camp-1-server"), bookTender("e41:1"))
	l.awaitResult("camp-1-laptop-1", "e41:1", "tentative booked T-14/0")
	l.submit(l.at("camp-1-laptop-1"), bookTender("driver:1")) // on disk, so what came before it is too

	l.must(l.Move(t.Context(), "camp-1-laptop-1", "camp-2"))
	l.awaitResult("voter-1", "e41:1", "committed booked T-14/0")
	l.expect(l.result(l.at("camp-1-server"), "e41:1"), "tentative booked T-14/0")

	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(bookTender("e41:1"), bookTender("driver:1"))
}

func TestSessionHoldsAtAnotherReplica(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	camp, office := l.replica("camp-1-server").URL, l.replica("voter-1").URL
	briefly := client.Timeout(100 * time.Millisecond)
	expectBehind := func(_ any, err error) {
		t.Helper()
		if !errors.Is(err, client.ErrBehind) {
			t.Fatalf("a replica behind the session answered %v", err)
		}
	}
	l.must(l.Cut("camp-1"))

	// The office lacks this crew's own write.
	crew := l.at("camp-1-server")
	l.submit(crew, bookTender("e41:1"))
	expectBehind(crew.At(office).Resource(t.Context(), "T-14", briefly))
	_, err := crew.At(office).Resource(t.Context(), "T-14", client.View(client.Committed))
	l.must(err)

	// The camp lacks a commit that this dispatcher has seen, and takes a write all the same.
	dispatcher := l.at("voter-1")
	l.submit(dispatcher, bookTender("desk:1"))
	l.expect(l.final(dispatcher, "desk:1"), "committed booked T-14/0")
	expectBehind(dispatcher.At(camp).Resource(t.Context(), "T-14", briefly))
	expectBehind(dispatcher.At(camp).Resource(t.Context(), "T-14", briefly, client.View(client.Committed)))
	l.expect(l.submit(dispatcher.At(camp), bookTender("desk:2")), "tentative pending")

	l.must(l.Heal("camp-1"))
	l.expect(l.final(crew.At(office), "e41:1"), "committed booked T-22/2")
	l.expect(l.result(dispatcher.At(camp), "desk:1"), "committed booked T-14/0")
	l.expect(l.final(dispatcher, "desk:2"), "committed rejected")
}
