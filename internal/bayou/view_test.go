package bayou_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// readingAll are priced rules whose every result rests on the whole state.
type readingAll struct{ priced }

func (rules readingAll) Decide(r state.Reader, w *bayou.Write) (string, int) {
	r.Resources("", 1)
	return rules.priced.Decide(r, w)
}

// A reader looks after every commit, and each commit clashes with the whole tail.
func TestCommitsPayForReplaysAndTimeDoesNot(t *testing.T) {
	const tail, each, blocks = 100, 100 * time.Microsecond, 1000
	executions := map[uint64]bool{}
	for _, commitGap := range []time.Duration{0, 2 * time.Millisecond, time.Second} {
		var now time.Duration
		primary, camp := newPricedPrimary(t), bayou.NewLog(readingAll{}, 1, nil, func() time.Duration { return now })
		for i := range tail {
			camp.Accept(fmt.Sprint("own:", i), "camp "+each.String(), noon)
		}
		view, lag := camp.View(), bayou.CSN(0)
		for range blocks {
			primary.arrive(2, 100, "office 1us")
			for _, b := range execute(t, primary.draft) {
				mustCommit(camp, b)
			}
			if now += commitGap; !view.Look() || view.Len() != tail {
				t.Fatalf("the reader is shown %d of %d tentative writes", view.Len(), tail)
			}
			lag = max(lag, camp.Head().Commit-view.Point().Commit)
		}
		executions[view.Counters().Executions] = true
		if spent := time.Duration(view.Counters().Executions) * each; spent > blocks*250*time.Microsecond {
			t.Errorf("replays took %v for %d blocks", spent, blocks)
		}
		if lag > 51*100 {
			t.Errorf("the view was up to %d commits behind the head", lag)
		}
	}
	if len(executions) != 1 {
		t.Errorf("the executions follow the clock: %v", executions)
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
		changed, next, _ := view.Changed(cursor, "", 1024)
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
	view, duplicate := camp.View(), schema.Result{Outcome: schema.Duplicate}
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

func TestARebaseEndsThoughNewWritesCostMoreThanAReaderMayWait(t *testing.T) {
	camp := newPricedPrimary(t)
	view := camp.View()
	camp.arrive(2, 500, "camp 1ms")
	for view.Look(); view.Busy(); {
		view.Work()
	}
	view.Rebase()
	for slice := 0; view.Rebasing(); slice++ {
		if slice == 100 {
			t.Fatal("it has not ended")
		}
		camp.arrive(2, 40, "camp 1ms")
		view.Look()
		view.Work()
	}
}

func TestReadersGetAViewThoughWritesComeFasterThanItsFirstReplay(t *testing.T) {
	camp := newPricedPrimary(t)
	view := camp.View()
	camp.arrive(2, 50, "camp 1ms")
	for slice := 0; !view.Look(); slice++ {
		if slice == 100 {
			t.Fatal("they are still waiting")
		}
		camp.arrive(2, 10, "camp 1ms")
		view.Work()
	}
	if view.Len() < 50 {
		t.Errorf("it has %d of the 50 writes that it began with", view.Len())
	}
}
