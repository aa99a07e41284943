package e2e

import (
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

func TestPrimaryKilledMidStream(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 1})
	crew := l.at("camp-1-laptop-1")
	l.submit(crew, bookTender("e41:1"))
	before := l.final(crew, "e41:1")
	primary := l.status("voter-1").Primary

	flights := bookFlights("helitack", 300)
	for i, w := range flights {
		if i == len(flights)/2 {
			l.must(l.Kill(primary))
		}
		l.submit(crew, w)
	}
	l.expectCommittedOnce(flights...)
	if now := l.status(l.running()[0]).Primary; now == primary || now == "" {
		t.Errorf("%s is dead, and the primary is %q", primary, now)
	}

	l.start(primary)
	l.expectCommittedOnce(flights...)
	if after := l.result(l.at(primary), "e41:1"); after.Commit != before.Commit || describe(after) != describe(before) {
		t.Errorf("a final result changed from %+v to %+v", before, after)
	}
}

func TestPausedPrimaryIsReplacedAndFallsInLine(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 3, Camps: 1})
	primary := l.status("voter-1").Primary
	l.must(l.Pause(primary))
	crew := l.at("camp-1-server")
	l.submit(crew, bookTender("e41:1"))
	l.expect(l.final(crew, "e41:1"), "committed booked T-14/0")

	l.must(l.Resume(primary))
	desk := l.at(primary)
	l.submit(desk, bookTender("desk:1"))
	l.expect(l.final(desk, "desk:1"), "committed booked T-22/2")
	l.expectCommittedOnce(bookTender("e41:1"), bookTender("desk:1"))
}

func TestRetryAtAnotherReplicaBooksOnce(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 2})
	l.must(l.Cut("camp-1"))
	l.submit(l.at("camp-1-server"), bookTender("e41:1"))
	retry := l.at("camp-2-server")
	l.submit(retry, bookTender("e41:1"))
	l.expect(l.final(retry, "e41:1"), "committed booked T-14/0")

	l.must(l.Heal("camp-1"))
	l.expectCommittedOnce(bookTender("e41:1"))
	l.expect(l.result(l.at("camp-1-server"), "e41:1"), "committed booked T-14/0")
	holds, err := client.Collect(retry.Claims(t.Context(), "T-22", afternoon, afternoon.AddDate(0, 0, 1)))
	l.must(err)
	if len(holds) > 0 {
		t.Errorf("the second copy took its fallback: %+v", holds)
	}
}
