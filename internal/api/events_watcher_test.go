package api

import (
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/trust"
)

func TestAStreamIsWokenOnlyByItsOwnersBookings(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	ana, ben, dee := c.as(office, "ana", trust.Crew), c.as(office, "ben", trust.Crew), c.as(office, "dee", trust.Dispatcher)
	next := follow(t, ana, client.Follow{Changes: &client.Filter{}, Owned: true, Status: true})
	// awaits reads events until it has had these kinds, and a status with a commit. Any other kind is a fault.
	awaits := func(commit uint64, kinds ...client.EventKind) {
		t.Helper()
		due := map[client.EventKind]bool{client.EventStatus: true}
		for _, kind := range kinds {
			due[kind] = true
		}
		for left := len(due); left > 0; {
			event := next()
			if wanted, allowed := due[event.Kind]; !allowed {
				t.Fatalf("an event %s came before commit %d", event.Kind, commit)
			} else if wanted && (event.Status == nil || event.Status.Commit >= commit && left == 1) {
				due[event.Kind], left = false, left-1
			}
		}
	}
	awaits(0, client.EventChanges, client.EventOwned)
	awaits(must(ben.Submit(ctx, book("b:1", "T-2", 1, 2), final)).Commit)
	awaits(0)
	awaits(must(ana.Submit(ctx, book("a:1", "T-1", 1, 2), final)).Commit, client.EventOwned)
	awaits(must(dee.Submit(ctx, client.Write{Cancel: &client.Cancel{Booking: "a:1"}}, final)).Commit, client.EventOwned, client.EventChanges)
}

func TestAStallDuringALookHoldsNoStreamBack(t *testing.T) {
	var meter costMeter
	for i, took := range []time.Duration{time.Millisecond, time.Minute, time.Millisecond} {
		if cost := meter.charge(took); cost > time.Millisecond {
			t.Errorf("look %d is charged %v", i, cost)
		}
	}
	if meter.charge(time.Second); meter.charge(time.Second) != time.Second {
		t.Error("looks that stay costly are not charged")
	}
}
