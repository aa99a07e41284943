package e2e

import (
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/trust"
)

// A camp has only the result of a write that was made elsewhere.
func TestReplicaWithOnlyTheResultNeverTakesAnotherWriteForARetry(t *testing.T) {
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	original := bookTender("e41:1")
	l.submit(l.at("voter-1"), original)
	first := l.final(l.at(campServer), original.ID)
	l.settle()

	// The result shows some writes to be different.
	otherCrew := bookTender(original.ID)
	otherCrew.Book.Crew = "Engine 7"
	_, err := l.at(campServer).Submit(t.Context(), otherCrew)
	l.expectConflict(err, "a different write")
	_, err = l.issue("h7", trust.Crew).at(campServer).Submit(t.Context(), original)
	l.expectConflict(err, "a different write")

	// It says nothing of fallbacks that were not needed, so only the primary can tell these two apart.
	noFallbacks := bookTender(original.ID)
	noFallbacks.Book.Needs[0].Else = nil
	retry, err := l.at(campServer).Submit(t.Context(), original, client.WaitCommitted(patience))
	l.must(err)
	if l.expect(retry, "committed booked T-14/0"); retry.Commit != first.Commit {
		t.Errorf("the retry of commit %d is told of commit %d", first.Commit, retry.Commit)
	}
	rival, err := l.at(campServer).Submit(t.Context(), noFallbacks, client.WaitCommitted(patience))
	l.must(err)
	l.expect(rival, "committed conflict")

	l.must(l.Cut("camp-1"))
	for _, w := range []client.Write{original, noFallbacks} {
		l.expect(l.submit(l.at(campServer), w), "tentative pending")
	}
	l.must(l.Heal("camp-1"))
	l.settle()
	l.expect(l.result(l.at(campServer), original.ID), "committed booked T-14/0")
}
