package store_test

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
)

// trickled returns a history of three ranges, whose first is on disk alone, one write to a block.
func trickled() (*store.History, *hookedKV) {
	kv := &hookedKV{KV: new(storetest.Memory)}
	h := must(store.OpenHistory(kv, 3*bayou.RangeSize))
	appendFull(h, 1, bayou.RangeSize, 1)
	appendFull(h, bayou.RangeSize+1, 3*bayou.RangeSize, 1000)
	flush(h)
	return h, kv
}

func TestShortBlocksAreReadTogether(t *testing.T) {
	h, kv := trickled()
	scans, next := 0, bayou.CSN(1)
	kv.onScan = func() { scans++ }
	for b, err := range h.Blocks(1, bayou.RangeSize, true) {
		if err != nil || !sameBlock(b, blockOf(next, next, 0)) {
			t.Fatalf("got commits %d to %d, %v; want %d", b.First, b.Last(), err, next)
		}
		next++
	}
	if next != bayou.RangeSize+1 || scans > bayou.RangeSize/store.ShortBlock {
		t.Errorf("%d blocks took %d scans", next-1, scans)
	}
}

func TestReadingAheadThatTruncationOvertakesGetsTheRange(t *testing.T) {
	h, kv := trickled()
	var got []bayou.Block
	for b, err := range h.Blocks(5, bayou.RangeSize, true) {
		got = append(got, must(b, err))
		kv.onScan = func() {
			kv.onScan = nil
			appendFull(h, 3*bayou.RangeSize+1, 4*bayou.RangeSize, 1000)
			flush(h)
		}
	}
	if len(got) != 2 || !sameBlock(got[1], blockOf(1, bayou.RangeSize, bayou.RangeSize)) {
		t.Fatalf("got %d blocks, not commit 5 and then its range", len(got))
	}
}
