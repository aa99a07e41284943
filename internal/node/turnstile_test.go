package node

import (
	"context"
	"testing"
	"time"
)

func TestABatchWaitsForAPassButNotForEverBehindSlowUploads(t *testing.T) {
	n, _, _ := startLoneVoter(t)
	enter := func(patience time.Duration) (context.Context, error) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		t.Cleanup(cancel)
		ctx, _, err := n.AwaitPass(ctx)
		return ctx, err
	}
	for range batchesInsideMax { // these never arrive
		must(enter(time.Minute))
	}
	var whole context.Context
	for range batchesInsideMax {
		whole = must(enter(time.Minute))
		takePass(whole)
	}
	if _, err := enter(slowUpload + 100*time.Millisecond); err == nil {
		t.Fatal("one batch too many was let in")
	}
	mustDo(t, submit(whole, n, "e41:1"))
	must(enter(time.Minute))
}
