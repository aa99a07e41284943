package bayou_test

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/bayou"
)

// A reader looks after every commit, and each commit makes the whole overlay stale.
func TestReplayingAgainTakesAFixedShareOfTime(t *testing.T) {
	const tail, each, commitGap, commits = 100, 100 * time.Microsecond, 2 * time.Millisecond, 5000
	primary, camp := newPricedPrimary(t), newPricedPrimary(t)
	for i := range tail {
		camp.Accept(fmt.Sprint("own:", i), "camp "+each.String(), noon)
	}
	view, lag := camp.View(), bayou.CSN(0)
	for range commits {
		primary.arrive(2, 1, "office 1us")
		if _, err := camp.Commit(execute(t, primary.draft)[0]); err != nil {
			t.Fatal(err)
		}
		if camp.now += commitGap; !view.Look() || view.Len() != tail {
			t.Fatalf("the reader is shown %d of %d tentative writes", view.Len(), tail)
		}
		lag = max(lag, camp.Head().Commit-view.Point().Commit)
	}
	if spent := time.Duration(view.Counters().Executions) * each; spent > camp.now/4 {
		t.Errorf("replays took %v of %v", spent, camp.now)
	}
	if behind := time.Duration(lag) * commitGap; behind > 100*time.Millisecond {
		t.Errorf("the view was up to %v behind the head", behind)
	}

	// The last commits are shown although no other follows them.
	camp.now += 100 * time.Millisecond
	if view.CatchUp(); view.Point() != camp.Head() {
		t.Errorf("the view stays at commit %d of %d", view.Point().Commit, camp.Head().Commit)
	}
}
