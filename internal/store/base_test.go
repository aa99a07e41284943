package store_test

import (
	"errors"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/wire"
)

// partsAt returns a base that keeps the results of commit 7 and of its own.
func partsAt(c bayou.CSN) []wire.Part {
	parts := []wire.Part{{Contents: wire.PackRows(nil)}}
	for _, kept := range []bayou.CSN{7, c} {
		results := wire.Receipts{List: []bayou.Receipt{{Commit: kept, Entry: entries[kept-1]}}}
		parts = append(parts, wire.Part{PartHeader: wire.PartHeader{Through: kept}, Contents: wire.PackReceipts(results)})
	}
	for i := range parts {
		parts[i].Base, parts[i].Index = wire.Base{BaseID: wire.BaseID{Commit: c, Sum: 1}, Digest: digestAt(c), Parts: 3}, uint32(i)
	}
	return parts
}

func TestABaseIsGatheredAcrossStartsAndBecomesTheFloor(t *testing.T) {
	for name, test := range map[string]struct {
		has, at, floor, last bayou.CSN
	}{
		"up to date":                     {2*segmentSize + 9, segmentSize, segmentSize, 2*segmentSize + 9},
		"behind":                         {100, segmentSize, segmentSize, segmentSize},
		"joined across the archive":      {segmentSize + 9, 50, 50, segmentSize + 9},
		"the same in the latest segment": {100, 50, 0, 100},
	} {
		t.Run(name, func(t *testing.T) {
			kv, parts := new(storetest.Memory), partsAt(test.at)
			h := must(store.OpenHistory(kv, 10))
			appendFull(h, 1, test.has, 100)
			for i, p := range parts {
				if i+1 < len(parts) && h.Bases().Add(parts[i+1]) || h.Bases().Held(p.BaseID) != uint32(i) || !h.Bases().Add(p) {
					t.Fatalf("part %d is not the next", i)
				}
				flush(h)
				h = must(store.OpenHistory(kv, 10))
				check(h.Bases().Adopt())
			}

			h = must(store.OpenHistory(kv, 10))
			last := h.Bases().Floor().Commit
			if last != test.floor {
				t.Fatalf("the floor is %d", last)
			}
			for b, err := range h.Replay(last, digestAt(last)) {
				check(err)
				h.Append(b.From(last + 1))
				last = b.Last()
			}
			appendFull(h, last+1, last+1, 1)
			kept, _, err := h.Commit(7)
			if _, _, gone := h.Commit(8); err != nil || kept != entries[6] || last != test.last || errors.Is(gone, store.ErrArchived) != (test.floor != 0) {
				t.Fatalf("the log ends at %d; commit 7 is %+v, %v; commit 8 gives %v", last, kept, err, gone)
			}
		})
	}
}
