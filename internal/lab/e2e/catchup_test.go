package e2e

import (
	"errors"
	"slices"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

const (
	keepLog = 10
	// More than two ranges of history, and a remainder.
	missedWrites = 9000
)

// commitAndTruncate commits many writes at voter-1, and waits until the named
// replicas have dropped everything that came before them.
func (l *lab) commitAndTruncate(names ...string) []client.Write {
	l.t.Helper()
	before := l.status("voter-1").Commit
	flights := bookFlights("airbase", missedWrites)
	for batch := range slices.Chunk(flights, 1000) {
		l.submitAll(l.at("voter-1"), batch)
	}
	l.settle(names...)
	for _, name := range names {
		l.awaitStatus(name, "truncated", func(s client.Status) bool { return s.Truncated >= before+missedWrites/2 })
		if _, err := client.Collect(l.at(name).Log(l.t.Context(), before)); !errors.Is(err, client.ErrTruncated) {
			l.t.Fatalf("reading %s's truncated log: %v", name, err)
		}
	}
	return flights
}

func TestCampReturnsBehindTruncation(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 1, KeepLog: keepLog})
	l.must(l.Cut("camp-1"))
	crew := l.at("camp-1-laptop-1")
	l.expect(l.submit(crew, bookTender("e41:1")), "tentative booked T-14/0")
	blind := bookFlights("helitack", 500)
	l.submitAll(crew, blind)
	l.submit(l.at("voter-1"), bookTender("desk:1"))
	missed := l.commitAndTruncate("voter-1", "voter-2", "voter-3")

	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(slices.Concat(missed, blind, []client.Write{bookTender("e41:1")})...)
	l.expect(l.result(crew, "e41:1"), "committed booked T-22/2")
	l.expect(l.result(crew, "helitack:500"), "committed rejected")
	l.expect(l.result(crew, "desk:1"), "committed booked T-14/0")
}

func TestLaptopLearnsOfItsWriteThatCommittedWithoutItAndWasTruncated(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 1, KeepLog: keepLog})
	l.must(l.Cut("camp-1"))
	crew, desk := l.at("camp-1-laptop-1"), l.at("voter-1")
	l.expect(l.submit(crew, bookTender("e41:1")), "tentative booked T-14/0")
	l.awaitResult("camp-1-server", "e41:1", "tentative booked T-14/0")

	// A second write stays on the laptop alone.
	l.submit(l.at("camp-1-server"), bookFlights("server", 1)[0]) // on disk, so the first is too
	l.must(l.Kill("camp-1-server"))
	l.submit(crew, bookTender("e41:2"))
	l.must(l.Kill("camp-1-laptop-1"))
	l.start("camp-1-server")

	l.submit(desk, bookTender("desk:1"))
	l.final(desk, "desk:1")
	l.must(l.Heal("camp-1"))
	l.awaitResult("voter-1", "e41:1", "committed booked T-22/2")
	want := l.result(desk, "e41:1")
	l.commitAndTruncate("voter-1", "camp-1-server")

	l.start("camp-1-laptop-1")
	got := l.final(crew, "e41:1")
	l.expect(got, "committed booked T-22/2")
	if got.Commit != want.Commit {
		t.Errorf("the laptop has it as commit %d, the office as %d", got.Commit, want.Commit)
	}
	l.expect(l.final(crew, "e41:2"), "committed rejected")
	l.expectCommittedOnce(bookTender("e41:1"), bookTender("e41:2"))
}

func TestWipedVoterRejoinsAndCountsAgain(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 3, KeepLog: keepLog})
	missed := l.commitAndTruncate("voter-1", "voter-2", "voter-3")
	l.must(l.Wipe("voter-2"))
	l.start("voter-2")
	desk := l.at("voter-2")
	l.submit(desk, bookTender("desk:1"))
	l.expect(l.final(desk, "desk:1"), "committed booked T-14/0")
	l.expectCommittedOnce(missed...)

	// Only if voter-2 votes again is there a majority without voter-3.
	l.awaitStatus("voter-2", "in service", func(s client.Status) bool { return s.Stalled == "" })
	l.must(l.Kill("voter-3"))
	l.submit(desk, bookTender("desk:2"))
	l.expect(l.final(desk, "desk:2"), "committed booked T-22/2")
}
