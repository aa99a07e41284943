package bayou_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// backlog accepts n writes, and returns them.
func (s *site) backlog(n int, wall time.Time) (writes []*bayou.Write) {
	rng := rand.New(rand.NewPCG(uint64(n), 1))
	for i := range n {
		writes = append(writes, s.accept(fmt.Sprint("w:", i), randomRequest(rng, n), wall))
	}
	return writes
}

func TestABacklogThatKeepsComingDoesNotHoldUpAFreshWrite(t *testing.T) {
	const message = 2000
	now, primary, camp := time.Unix(2e9, 0), newSite(1, 1), newSite(2, 1)
	draft, link := primary.newDraft(), bayou.NewPeer()
	var fresh *bayou.Write
	var order []string
	for writes := range slices.Chunk(camp.backlog(10*message, now.Add(-36*time.Hour)), message) {
		if _, err := primary.Receive(link, writes); err != nil {
			t.Fatal(err)
		}
		for _, b := range execute(t, draft) { // fewer than came
			for _, e := range b.Entries {
				order = append(order, e.ID)
			}
		}
		if fresh == nil {
			fresh = primary.accept("fresh", booking.Request{Op: booking.Cancel, Booking: "w:0"}, now)
		}
	}
	if place := slices.Index(order, fresh.ID); place < message || place > 2*message {
		t.Errorf("the fresh write has place %d; it should follow the %d that it saw, and one more message at most", place, message)
	}
}

func TestAVoterReplaysOthersWritesOnlyWhileCommitsHaveStopped(t *testing.T) {
	voter := newSite(1, 1)
	voter.view.SetOwnOnly(true)
	writes := newSite(2, 1).backlog(20_000, time.Unix(2e9, 0))
	voter.receive(t, bayou.NewPeer(), writes)
	own, newest := voter.accept("own", putT14, noon), writes[len(writes)-1].Name

	if v := voter.view; !v.Look() || !v.Has(own.Name) || v.Len() != 1 || v.Busy() || !v.Excludes(newest) {
		t.Errorf("a passing backlog was executed, or readers were kept waiting")
	}
	voter.view.SetOwnOnly(false)
	if voter.finishReplay(); !voter.view.Has(newest) {
		t.Errorf("the view still lacks the backlog after commits have stopped")
	}
}

// A deposed primary may be sent its successor's commits before it has heard of the new term.
func TestADraftThatTheLogHasOvertakenDoesNotPanic(t *testing.T) {
	deposed, successor := newSite(1, 1), newSite(2, 1)
	draft := deposed.newDraft()
	successor.backlog(3, noon)
	deposed.commit(t, mustPropose(t, successor))
	deposed.accept("late", getT14, noon)
	execute(t, draft)
}

// slipping are rules that give some writes a result which no state can take.
type slipping struct{ booking.Rules }

func (r *slipping) Decide(reader state.Reader, w *bayou.Write) (string, int) {
	switch result, work := r.Rules.Decide(reader, w); w.ID {
	case "garbled":
		return result[:len(result)-1], work
	case "unfit":
		return (&schema.Result{Outcome: schema.Applied, Effects: []schema.Effect{{Kind: schema.CloseWindow, Of: "nothing"}}}).Encode(), work
	default:
		return result, work
	}
}

func TestAResultThatCannotBeAppliedBecomesARejection(t *testing.T) {
	s := newSite(1, 1)
	s.Log = bayou.NewLog(new(slipping), 1, nil, func() time.Duration { return 0 })
	s.view = s.View()
	ids := []string{"garbled", "unfit", "sound"}
	for _, id := range ids {
		s.accept(id, putT14, noon)
	}
	s.view.Look()
	blocks := execute(t, bayou.NewDraft(s.Log, new(slipping), nil))
	for i, want := range []schema.Cause{schema.CauseFaulty, schema.CauseFaulty, schema.CauseNone} {
		var final schema.Result
		_, tentative := s.view.Execution(i)
		if e := blocks[0].Entries[i]; final.Decode(e.Result) != nil || final.Cause != want || tentative != undated(t, e.Result) {
			t.Errorf("%s commits as %q and is shown as %q, want the cause %q", ids[i], e.Result, tentative, want)
		}
	}
}

func TestBatchesThatFollowAtOnceMakeWholeSegments(t *testing.T) {
	primary := newSite(1, 1)
	draft := primary.newDraft()
	primary.receive(t, bayou.NewPeer(), newSite(2, 1).backlog(5000, noon))
	var batches []*bayou.Batch
	for draft.Untaken() > 0 {
		batches = append(batches, draft.Take(noon))
	}
	for _, batch := range batches {
		for b, err := range batch.Execute() {
			if _, forked := primary.Commit(b); err != nil || forked != nil || !b.Seal.EndsSegment && b.Last() != 5000 {
				t.Fatalf("commits %d to %d are a block: %v, %v", b.First, b.Last(), err, forked)
			}
		}
	}
	if head := primary.Head().Commit; head != 5000 {
		t.Errorf("%d writes have committed", head)
	}
}
