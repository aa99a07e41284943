package store_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
)

// search returns the commits after one whose ids have the prefix, and how many blocks it read for that.
func search(h *store.History, prefix string, after, end bayou.CSN) (found []bayou.CSN, read int) {
	for s := h.Search(prefix); after < end; read++ {
		b := must(s.Next(after+1, end))
		if b.First <= after || b.First > end {
			panic(fmt.Sprintf("asked for %d to %d, and got %d", after+1, end, b.First))
		}
		for i, e := range b.Entries {
			if c := b.First + bayou.CSN(i); c <= end && strings.HasPrefix(e.ID, prefix) {
				found = append(found, c)
			}
		}
		after = b.Last()
	}
	return found, read
}

func blockWith(first bayou.CSN, ids []string, endsSegment bool) bayou.Block {
	b := bayou.Block{First: first, Seal: bayou.Seal{EndsSegment: endsSegment}}
	for i, id := range ids {
		b.Entries = append(b.Entries, bayou.Entry{Name: nameAt(first + bayou.CSN(i)), ID: id, Result: "r"})
	}
	return b
}

// restartAt opens a history as a replica does whose checkpoint is at the end of a segment.
func restartAt(kv store.KV, checkpoint bayou.CSN) *store.History {
	h := must(store.OpenHistory(kv, 10))
	check(h.Bases().Adopt())
	at := max(checkpoint, h.Bases().Floor().Commit)
	for b, err := range h.Replay(at, bayou.Digest{}) {
		h.Append(must(b, err).From(at + 1))
		at = b.Last()
	}
	return h
}

func loseSummaries(kv store.KV, lose func() bool) {
	for _, p := range allPairs(kv) {
		if p.Key[0] == store.SummaryPrefix && lose() {
			check(kv.Commit([]store.Edit{{Key: p.Key}}))
		}
	}
}

// The history is flushed, restarted, archived and robbed of summaries at random, and a relay joins blocks across segments.
func TestASearchFindsWhatAPlainScanDoes(t *testing.T) {
	for seed := range uint64(8) {
		if !sample(int(seed), 8) {
			continue
		}
		rng, kv := rand.New(rand.NewPCG(seed, 0)), new(storetest.Memory)
		word := func() (w string) {
			for range 1 + rng.IntN(20) {
				w += string("aaabbb1.:"[rng.IntN(9)])
			}
			return w
		}
		h := restartAt(kv, 0)
		var ids []string
		ends := []bayou.CSN{0} // of segments
		for len(ids) < 40_000 {
			last, floor := bayou.CSN(len(ids)), h.Bases().Floor().Commit
			switch n := rng.IntN(40); {
			case n < 12:
				clients := make([]string, 1<<rng.IntN(11))
				for i := range clients {
					clients[i] = word()
				}
				for range 1 + rng.IntN(1<<rng.IntN(12)) {
					ids = append(ids, clients[rng.IntN(len(clients))]+[]string{"", ":7"}[rng.IntN(2)])
				}
				b := blockWith(last+1, ids[last:], rng.IntN(2) == 0)
				if h.Append(b); b.Seal.EndsSegment {
					ends = append(ends, b.Last())
				}
			case n < 16:
				flush(h)
			case n < 18:
				if at := ends[len(ends)/3]; at > 7 && rng.IntN(4) == 0 {
					for _, p := range partsAt(at - bayou.CSN(rng.IntN(2))) {
						h.Bases().Add(p)
					}
					flush(h)
				}
				if n == 17 {
					loseSummaries(kv, func() bool { return rng.IntN(3) == 0 })
				}
				ids = ids[:h.Synced()]
				ends = slices.DeleteFunc(ends, func(c bayou.CSN) bool { return c > h.Synced() })
				h = restartAt(kv, ends[rng.IntN(len(ends))])
			case last > floor:
				prefix := []string{word(), ids[rng.IntN(len(ids))]}[min(rng.IntN(4), 1)]
				prefix = prefix[:min(len(prefix), rng.IntN(30))]
				after := floor + bayou.CSN(rng.IntN(2)*rng.IntN(int(last-floor)))
				end := last - bayou.CSN(rng.IntN(2)*rng.IntN(int(last-after)))
				var want []bayou.CSN
				for c := after + 1; c <= end; c++ {
					if strings.HasPrefix(ids[c-1], prefix) {
						want = append(want, c)
					}
				}
				if got, _ := search(h, prefix, after, end); !slices.Equal(got, want) {
					t.Fatalf("seed %d: %q after %d, up to %d: got %v, want %v", seed, prefix, after, end, got, want)
				}
				if _, err := h.Search(prefix).Next(floor, last); floor > 0 && !errors.Is(err, store.ErrArchived) {
					t.Fatalf("seed %d: a search from the floor gives %v", seed, err)
				}
			}
		}
	}
}

func TestASearchPassesOverTheSegmentsOfOthers(t *testing.T) {
	const segments, size = 120, 500
	const last, own = segments * size, 30*size + 1
	kv := new(storetest.Memory)
	h := restartAt(kv, 0)
	for first := 1; first < last; first += size {
		ids := make([]string, size)
		for i := range ids {
			ids[i] = fmt.Sprintf("crew-%04d.k3x9q2.by=e41:%d", (first+i)%5000, first)
		}
		if first == own {
			ids[0] = "crew-5000.k3x9q2.by=e41:1"
		}
		h.Append(blockWith(bayou.CSN(first), ids, true))
	}
	quick := func(when string) {
		t.Helper()
		for _, prefix := range []string{"crew-5000", "crew-5000.k3x9q2.by=e41:"} {
			// The latest commits are always read, and a summary lets a few strangers through.
			if found, read := search(h, prefix, 0, last); !slices.Equal(found, []bayou.CSN{own}) || read > bayou.BlockEntriesMax/size+6 {
				t.Errorf("%s, a search for %q read %d of %d segments, and found %v", when, prefix, read, segments, found)
			}
		}
	}
	saveAndRestart := func() {
		h.SaveGroup(store.GroupChange{Hard: []byte{1}})
		flush(h)
		h = restartAt(kv, last)
	}
	quick("before a flush")
	saveAndRestart()
	quick("after a start from a checkpoint")

	loseSummaries(kv, func() bool { return true })
	h = restartAt(kv, 0)
	flush(h) // which has nothing to write
	quick("after an upgrade")
	saveAndRestart()
	quick("after an upgrade and another start")

	loseSummaries(kv, func() bool { return true })
	h = restartAt(kv, last)
	search(h, "stranger:", 0, last)
	saveAndRestart()
	quick("after a search that found no summaries")
}

// A release that read old summaries in a new way would pass over commits that they cover.
func TestTheFormOfASummaryStays(t *testing.T) {
	kv := new(storetest.Memory)
	h := restartAt(kv, 0)
	h.Append(blockWith(1, []string{"tablet.k3x9q2.by=e41:7", "a-very-long-name-indeed", "a:b:c"}, true))
	flush(h)
	p := allPairs(kv)[0]
	if got := fmt.Sprintf("%.8x", sha256.Sum256(append([]byte(p.Key), p.Value...))); got != "c61d3cb0d209676b" {
		t.Errorf("its hash is %s", got)
	}
}
