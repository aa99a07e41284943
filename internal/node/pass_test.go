package node

import (
	"context"
	"testing"
	"time"
)

func TestABatchDoesNotWaitForEverBehindSlowUploads(t *testing.T) {
	n, _, _ := startLoneVoter(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for i := range 4 { // each takes all the room, and never arrives
		if pass, _, err := n.AwaitPass(ctx, "ops", 10_000); pass == nil || err != nil {
			t.Fatalf("batch %d gets the pass %v: %v", i, pass, err)
		}
	}
}

// A busy machine can only make the wait longer.
func TestABatchWaitsWhileAnotherHasTheRoom(t *testing.T) {
	n, _, _ := startLoneVoter(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	began := time.Now()
	for range 2 {
		_, _, err := n.AwaitPass(ctx, "ops", 10_000)
		mustDo(t, err)
	}
	if waited := time.Since(began); waited < 200*time.Millisecond {
		t.Errorf("one batch too many was let in after %v", waited)
	}
}
