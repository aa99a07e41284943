package bayou_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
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
	draft, link := primary.NewDraft(new(rules)), bayou.NewPeer()
	var fresh *bayou.Write
	var order []*bayou.Write
	for writes := range slices.Chunk(camp.backlog(10*message, now.Add(-36*time.Hour)), message) {
		if _, err := primary.Receive(link, writes); err != nil {
			t.Fatal(err)
		}
		order = append(order, primary.Take(draft, 1<<20)...) // fewer than came
		if fresh == nil {
			fresh = primary.accept("fresh", booking.Request{Op: booking.Cancel, Booking: "w:0"}, now)
		}
	}
	if place := slices.Index(order, fresh); place < message || place > 2*message {
		t.Errorf("the fresh write has place %d; it should follow the %d that it saw, and one more message at most", place, message)
	}
}

func TestPinnedLogAppliesARangeInSlices(t *testing.T) {
	primary, camp := newSite(1, 1), newSite(2, 1)
	primary.backlog(bayou.BlockEntriesMax, time.Unix(2e9, 0))
	whole := bayou.Block{First: 1}
	for primary.Uncommitted() > 0 {
		b := mustPropose(t, primary)
		whole.Entries, whole.Digest = append(whole.Entries, b.Entries...), b.Digest
	}
	camp.backlog(20_000, time.Unix(2e9, 0))
	camp.finishReplay()

	if camp.commit(t, whole); !camp.Applying() || camp.Shown().Commit != 0 {
		t.Fatalf("a pinned log applied a range at once, or showed commit %d", camp.Shown().Commit)
	}
	camp.Work()
	for camp.Rebase(); camp.Busy(); { // with most of the range still to apply
		camp.Work()
	}
	if camp.Shown() != primary.Head() {
		t.Errorf("shows %+v, want %+v", camp.Shown(), primary.Head())
	}
}

func TestOwnBacklogIsPutOffOnlyWhileItPasses(t *testing.T) {
	primary := newSite(1, 1)
	primary.SetOutlook(bayou.Outlook{Passing: true})
	writes := primary.backlog(20_000, time.Unix(2e9, 0))
	mustPropose(t, primary)
	newest := writes[len(writes)-1].Name

	if view, ok := primary.Tentative(); !ok || view.Has(newest) || primary.Pinned() || primary.ReplayDue() || !primary.Busy() {
		t.Errorf("a passing backlog was executed, or readers were pinned or kept waiting")
	}
	primary.SetOutlook(bayou.Outlook{})
	primary.finishReplay()
	if view, ok := primary.Tentative(); !ok || !view.Has(newest) {
		t.Errorf("the view still lacks the backlog after commits have stopped")
	}
}
