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

// seasons is a workload in which each segment ends with an archive. The next three steps bring the
// parts of its base, and the one after those begins with a new start, which adopts it.
var seasons = workload{"seasons", startSeasons, seasonsSteps}

const seasonSteps = segmentSize / stepEntries

func startSeasons(t *testing.T, kv store.KV) (func(int) error, error) {
	h, _, err := adoptAndReplay(t, kv)
	return func(n int) error {
		archive, index := bayou.CSN((n-1)/seasonSteps*segmentSize), (n-1)%seasonSteps
		if err == nil && archive > 0 && index == 3 {
			h, _, err = adoptAndReplay(t, kv)
		}
		if err != nil { // the replica would not have started
			return err
		}
		appendFull(h, bayou.CSN((n-1)*stepEntries+1), bayou.CSN(n*stepEntries), stepEntries)
		if archive > 0 && index < 3 && !h.Bases().Add(partsAt(archive)[index]) {
			t.Fatalf("the part of step %d is not the next", n)
		}
		h.SaveGroup(store.GroupChange{Hard: groupEntry(n)}) // fills memtables
		_, _, err := h.Flush()
		return err
	}, err
}

// adoptAndReplay does what a camp's replica does at its start, and returns the last commit.
func adoptAndReplay(t *testing.T, kv store.KV) (h *store.History, last bayou.CSN, err error) {
	if h, err = store.OpenHistory(kv, faultKeepLog); err == nil {
		err = h.Bases().Adopt()
	}
	if err != nil {
		return nil, 0, err
	}
	floor := h.Bases().Floor()
	last = floor.Commit
	for b, err := range h.Replay(last, floor.Digest) {
		if err != nil {
			return nil, 0, err
		}
		if checkBlock(t, b); b.First != last+1 {
			t.Fatalf("replayed commit %d after %d", b.First, last)
		}
		h.Append(b)
		last = b.Last()
	}
	return h, last, h.Bases().Reclaim()
}

func seasonsSteps(t *testing.T, kv store.KV) (int, error) {
	h, last, err := adoptAndReplay(t, kv)
	if err != nil || last == 0 {
		return 0, err
	}
	n := int(last / stepEntries)
	floor := h.Bases().Floor()
	if want := bayou.CSN(max(n-3, 0) / seasonSteps * segmentSize); last%stepEntries != 0 || floor.Commit != want {
		t.Fatalf("commit %d goes with the floor %d, not %d", last, floor.Commit, want)
	}
	for index := range floor.Parts {
		if _, ok, err := h.Bases().Part(floor.BaseID, index); err != nil {
			return 0, err
		} else if !ok {
			t.Fatalf("the floor lacks part %d", index)
		}
	}
	kept, _, err := h.Commit(7)
	if err == nil && kept != entries[6] {
		t.Fatalf("commit 7 is %+v", kept)
	}
	return n, err
}
