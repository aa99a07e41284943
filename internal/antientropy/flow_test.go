package antientropy

import (
	"testing"
	"time"

	"emberline/internal/bayou"
)

func TestSitesWaitForTheEndOfASegmentOnlyWhileThoseFillQuickly(t *testing.T) {
	var f Flow
	var now time.Duration
	var head bayou.CSN
	commit := func(blocks int, gap time.Duration, endSegments bool) {
		for range blocks {
			now, head = now+gap, head+1
			f.Note(bayou.Block{First: head, Entries: make([]bayou.Entry, 1), Seal: bayou.Seal{EndsSegment: endSegments}}, now)
		}
	}
	expect := func(when string, want bayou.CSN) {
		t.Helper()
		if got := f.Limit(now); got != want {
			t.Errorf("%s, the limit is commit %d, and not %d", when, got, want)
		}
	}
	commit(1, time.Millisecond, true)
	expect("after one quick segment", 0)
	commit(20, 200*time.Millisecond, true)
	commit(3, 100*time.Millisecond, false)
	expect("in a quick flow", head-3)
	commit(1, quickSegment, false)
	expect("once that has ended", 0)
	commit(20, 400*time.Millisecond, true)
	expect("in a slow flow", 0)
	for range 10 {
		commit(1, 300*time.Millisecond, true)
		commit(3, 10*time.Millisecond, true)
		expect("after a burst", 0)
	}
	for range 10 {
		commit(1, 300*time.Millisecond, true)
		commit(1, 100*time.Millisecond, true)
	}
	expect("in a quick flow that is uneven", head)
}
