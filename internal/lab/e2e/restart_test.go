package e2e

import (
	"errors"
	"slices"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
)

// In these tests a replica restarts in a cut-off camp, with only its own disk to go on.

func TestAcknowledgedWritesSurviveACrashOfEverything(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 1})
	desk, crew := l.at("voter-1"), l.at("camp-1-laptop-1")
	l.must(l.Cut("camp-1"))
	l.must(l.Kill("camp-1-server")) // the laptop's disk holds the only copy
	l.submit(desk, bookTender("desk:1"))
	l.expect(l.final(desk, "desk:1"), "committed booked T-14/0")
	flights := bookFlights("helitack", 200)
	l.submitAll(crew, flights)
	l.submit(crew, bookTender("e41:1"))
	for _, name := range slices.Backward(l.running()) {
		l.must(l.Kill(name))
	}

	l.start("camp-1-laptop-1")
	l.expect(l.result(crew, "e41:1"), "tentative booked T-14/0")
	if held := l.status("camp-1-laptop-1").Tentative; held != len(flights)+1 {
		t.Fatalf("the laptop holds %d tentative writes, want %d", held, len(flights)+1)
	}

	l.start("voter-1", "voter-2", "voter-3", "camp-1-server")
	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(append(flights, bookTender("desk:1"), bookTender("e41:1"))...)
	l.expect(l.result(desk, "desk:1"), "committed booked T-14/0")
	l.expect(l.result(crew, "e41:1"), "committed booked T-22/2")
}

func TestCutOffCampAgreesAndCarriesADeadLaptopsWrite(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 2})
	l.awaitSaved("camp-1-laptop-2")
	l.must(l.Cut("camp-1"))

	// The laptops are never up together, so each books T-14 unaware of the other.
	l.must(l.Kill("camp-1-server"))
	l.must(l.Kill("camp-1-laptop-2"))
	l.expect(l.submit(l.at("camp-1-laptop-1"), bookTender("early:1")), "tentative booked T-14/0")
	l.must(l.Kill("camp-1-laptop-1"))
	l.start("camp-1-laptop-2")
	late := l.at("camp-1-laptop-2")
	l.submit(late, bookTender("late:1"))
	l.expect(l.result(late, "late:1"), "tentative booked T-14/0")

	l.start("camp-1-server", "camp-1-laptop-1")
	for _, name := range []string{"camp-1-server", "camp-1-laptop-1", "camp-1-laptop-2"} {
		l.awaitResult(name, "early:1", "tentative booked T-14/0")
		l.awaitResult(name, "late:1", "tentative booked T-22/2")
	}

	l.must(l.Wipe("camp-1-laptop-1"))
	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(bookTender("early:1"), bookTender("late:1"))
	l.expect(l.result(l.at("voter-1"), "early:1"), "committed booked T-14/0")
	l.expect(l.result(late, "late:1"), "committed booked T-22/2")
}

func TestEmptyLaptopTakesWritesBeforeItServesReads(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, KeepLog: keepLog})
	l.submit(l.at("voter-1"), bookTender("desk:1"))
	missed := l.commitAndTruncate("voter-1", "camp-1-server")

	l.must(l.Cut("camp-1"))
	l.must(l.Kill("camp-1-server"))
	laptop, err := l.AddLaptop(t.Context(), "camp-1")
	l.must(err)
	if _, err := l.at(laptop.Name).Resource(t.Context(), "T-14"); !errors.Is(err, client.ErrBehind) {
		t.Errorf("an empty replica answered a read with %v", err)
	}
	crew := l.at(laptop.Name)
	l.expect(l.submit(crew, bookTender("e41:1")), "tentative pending")

	l.start("camp-1-server")
	l.expect(l.result(crew, "e41:1"), "tentative booked T-22/2")
	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(append(missed, bookTender("e41:1"))...)
}

// A paused voter's machine still answers a dial, so the handshake takes as long as on a slow link that loses packets.
func TestATruckDoesNotServeItsOldStateWhileItShakesHands(t *testing.T) {
	long.Only(t)
	l := up(t, cluster.Spec{Voters: 1, Trucks: 1})
	l.awaitSaved("truck-1")
	l.must(l.Kill("truck-1"))
	desk := l.at("voter-1")
	l.submit(desk, bookTender("desk:1"))
	l.expect(l.final(desk, "desk:1"), "committed booked T-14/0")

	l.must(l.Pause("voter-1"))
	l.start("truck-1")
	resumed := make(chan error, 1)
	time.AfterFunc(5*time.Second, func() { resumed <- l.Resume("voter-1") })
	l.awaitStatus("truck-1", "ready", func(s client.Status) bool { return s.Ready })
	first := l.status("truck-1").Commit
	if l.must(<-resumed); first != l.status("voter-1").Commit {
		t.Errorf("its reads began at commit %d, before it had heard the voter out", first)
	}
}
