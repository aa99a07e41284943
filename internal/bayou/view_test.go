package bayou_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/state"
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

// A stream may look between two slices of replay, while a write that it has yet to hear of is rolled back.
func TestAChangeIsNotLostWhileItsWriteIsRolledBack(t *testing.T) {
	camp := newPricedPrimary(t)
	view := camp.View()
	cursor := view.Cursor()
	camp.stamp = 100
	news := camp.arrive(2, 1, "camp 1us")[0]
	view.Look()
	camp.stamp = 0
	camp.arrive(3, 50, "camp 1ms")
	if view.Look(); view.Has(bayou.Name{Stream: 2, Seq: 1}) {
		t.Fatal("the write was redone at once, so nothing is tested")
	}
	var told []*bayou.Write
	for busy := true; busy; view.Work() {
		changed, next, _ := view.Changed(cursor, "")
		told, cursor, busy = append(told, changed...), next, view.Busy()
	}
	if !slices.ContainsFunc(told, func(w *bayou.Write) bool { return w.ID == news }) {
		t.Errorf("none of the %d changes is that of %s", len(told), news)
	}
}

// A voter that has found the primary again replays only its own writes, but a batch that is being answered needs the rest.
func TestARollbackLosesNoWriteThatTheViewHad(t *testing.T) {
	voter := newPricedPrimary(t)
	view := voter.View()
	voter.stamp = 1 << 63 // beyond any clock
	voter.arrive(2, 1, "camp 1us")
	view.Look()
	view.SetOwnOnly(true)
	voter.arrive(2, 1, "camp 1us")
	voter.Accept("own", "office 1us", noon)
	if view.Look(); view.Counters().Rollbacks != 1 {
		t.Fatal("the write came last, so nothing is tested")
	}
	if !view.Has(bayou.Name{Stream: 2, Seq: 1}) || view.Len() != 2 {
		t.Errorf("the view has %d writes, and not the one that it had and its own", view.Len())
	}
}

func TestAWriteIsRevealedOnceItFollowsItsReceipt(t *testing.T) {
	camp, name := newPricedPrimary(t), bayou.Name{Stream: 2, Seq: 1}
	view, duplicate := camp.View(), state.Result{Outcome: state.Duplicate}
	conceals := func() bool {
		view.Look()
		view.CatchUp()
		return view.Look() && view.Conceals(name)
	}
	camp.TakeReceipts([]bayou.Receipt{{Commit: 9, Entry: bayou.Entry{Name: name, ID: "w:1", Result: duplicate.Encode()}}})
	if !conceals() {
		t.Fatal("the receipt is shown, so nothing is tested")
	}
	if camp.arrive(2, 1, "camp 1us"); conceals() || view.Stale() {
		t.Error("the view says nothing of a write that is here, or is still stale")
	}
}

func TestARebaseEndsThoughWritesComeFasterThanItsSlices(t *testing.T) {
	camp := newPricedPrimary(t)
	view := camp.View()
	camp.arrive(2, 500, "camp 100us")
	for view.Look(); view.Busy(); {
		view.Work()
	}
	view.Rebase()
	for slice := 0; view.Rebasing(); slice++ {
		if slice == 100 {
			t.Fatal("it has not ended")
		}
		camp.arrive(2, 40, "camp 100us")
		view.Work()
	}
}
