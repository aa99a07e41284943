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
