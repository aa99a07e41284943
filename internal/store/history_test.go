package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/wire"
)

// A model is a History that keeps everything, in the plainest way.
type model struct {
	blocks          []bayou.Block
	last, truncated bayou.CSN
	dropped         bayou.CSN // no body up to here may be served
	group           store.GroupState
}

func (m *model) append(b bayou.Block) {
	m.blocks, m.last = append(slices.Clip(m.blocks), b), b.Last()
	for i := range b.Entries {
		if b.Requests == nil || b.Requests[i].Body == "" {
			m.truncated = b.First + bayou.CSN(i)
		}
	}
}

func (m *model) keep(keepLog int) {
	m.dropped = max(m.dropped, bayou.CSN(max(0, int(m.last)-keepLog)))
	m.truncated = max(m.truncated, m.dropped)
}

// read returns the block that csn came in, and what should be kept of its request.
func (m *model) read(c bayou.CSN) (b bayou.Block, r bayou.Request) {
	b = m.blocks[slices.IndexFunc(m.blocks, func(b bayou.Block) bool { return b.Last() >= c })]
	if b.Requests != nil {
		r = b.Requests[c-b.First]
	}
	if c <= m.dropped {
		r.Body = ""
	}
	return b, r
}

// changeGroup makes and returns a random change.
func (m *model) changeGroup(rng *rand.Rand) store.GroupChange {
	g := &m.group
	c := store.GroupChange{Hard: fmt.Append(nil, rng.Int())}
	g.Hard = c.Hard
	if rng.IntN(4) > 0 {
		c.From = uint64(max(1, int(g.First)+len(g.Entries)+rng.IntN(5)-3))
		for range rng.IntN(6) {
			c.Entries = append(c.Entries, fmt.Append(nil, rng.Int()))
		}
		if kept := int(c.From) - int(g.First); kept >= 0 && kept <= len(g.Entries) {
			g.Entries = slices.Concat(g.Entries[:kept], c.Entries)
		} else {
			g.First, g.Entries = c.From, c.Entries
		}
	}
	if rng.IntN(4) == 0 {
		c.DropBefore, c.Snapshot = g.First+rng.Uint64N(5), fmt.Append(nil, rng.Int())
		g.Snapshot = c.Snapshot
		for ; g.First < c.DropBefore && len(g.Entries) > 0; g.First++ {
			g.Entries = g.Entries[1:]
		}
	}
	if len(g.Entries) == 0 {
		g.First, g.Entries = 0, nil
	}
	return c
}

// nextBlock is small or large, and packed or not. At a voter it has every hash, and now and then
// lacks the first bodies. Elsewhere it has no hashes, and some bodies or none.
func nextBlock(rng *rand.Rand, first bayou.CSN, voter bool) bayou.Block {
	size := []uint64{1, 30, 900, 3 * segmentSize}[rng.IntN(4)]
	b := blockOf(first, min(first+bayou.CSN(rng.Uint64N(size)), segmentEnd(first)))
	b.Requests = slices.Clone(b.Requests)
	bodiless := rng.IntN(5) / 4 * rng.IntN(2*len(b.Entries))
	for i := range b.Requests {
		if i < bodiless || !voter && rng.IntN(2) == 0 {
			b.Requests[i].Body = ""
		}
		if !voter {
			b.Requests[i].Hash = bayou.BodyHash{}
		}
	}
	if !voter && rng.IntN(2) == 0 {
		b.Requests = nil
	}
	if rng.IntN(2) == 0 {
		b.Packed = wire.PackBlock(b)
	}
	return b
}

func sameBlock(a, b bayou.Block) bool {
	return a.First == b.First && a.Digest == b.Digest && slices.Equal(a.Entries, b.Entries)
}

func TestHistoryAgainstModel(t *testing.T) {
	for seed := range uint64(10) {
		if !sample(int(seed), 5) {
			continue
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			var kv store.KV = new(storetest.Memory)
			if seed%2 == 1 {
				real := must(store.OpenHistoryPebble(vfs.NewMem()))
				defer real.Close()
				kv = real
			}
			runHistoryModel(t, rand.New(rand.NewPCG(seed, 0)), kv)
		})
	}
}

func runHistoryModel(t *testing.T, rng *rand.Rand, kv store.KV) {
	keepLogs := []int{10, 3000, 9000, 1 << 30}
	keepLog := keepLogs[rng.IntN(len(keepLogs))]
	h := must(store.OpenHistory(kv, keepLog))
	var now, durable model
	voter := rng.IntN(2) == 0
	for now.last < 10*bayou.BlockEntriesMax {
		switch n := rng.IntN(20); {
		case n < 6:
			b := nextBlock(rng, now.last+1, voter)
			h.Append(b)
			now.append(b)
			now.keep(keepLog)
		case n < 10:
			h.SaveGroup(now.changeGroup(rng))
		case n < 13:
			if !h.Dirty() {
				continue
			}
			checkFlush(t, h, durable.last, now.last)
			durable = now
		case n < 14:
			keepLog, now = keepLogs[rng.IntN(len(keepLogs))], durable
			now.keep(keepLog)
			h = must(store.OpenHistory(kv, keepLog))
			if last := must(replay(t, h)); last != now.last || h.Dirty() {
				t.Fatalf("replayed to %d of %d; dirty: %v", last, now.last, h.Dirty())
			}
			if got := must(h.LoadGroup()); !reflect.DeepEqual(got, now.group) {
				t.Fatalf("the group is %v, want %v", got, now.group)
			}
		case now.last > 0:
			near := []bayou.CSN{now.truncated, now.last, bayou.CSN(rng.Uint64N(uint64(now.last)))}[rng.IntN(3)]
			checkRead(t, h, &now, max(1, min(near+bayou.CSN(rng.IntN(2)), now.last)))
		}
		if h.Truncated() != now.truncated || h.Backlog() != int(now.last-durable.last) {
			t.Fatalf("truncated at %d with a backlog of %d, want %d and %d",
				h.Truncated(), h.Backlog(), now.truncated, now.last-durable.last)
		}
	}
}

func checkFlush(t *testing.T, h *store.History, from, to bayou.CSN) {
	want := bayou.Vector{}
	for c := from + 1; c <= to; c++ {
		want[nameAt(c).Stream] = nameAt(c).Seq
	}
	if point, got, err := h.Flush(); err != nil || point != h.SyncPoint() || !maps.Equal(got, want) {
		t.Fatalf("Flush = %d, %v, %v; want %d, %v", point, got, err, h.SyncPoint(), want)
	}
}

// checkRead accepts the block that a commit came in, or its segment once that is whole.
func checkRead(t *testing.T, h *store.History, m *model, c bayou.CSN) {
	came, want := m.read(c)
	end := segmentEnd(c)
	right := func(b bayou.Block) bool {
		return sameBlock(b, came) || end <= m.last && sameBlock(b, blockOf(end-segmentSize+1, end))
	}
	packed, last, err := h.ReadPacked(c)
	if got := must(wire.NewDecoder().Decode(wire.NewEncoder().Encode(wire.Commits{Block: must(packed, err)}))).(wire.Commits).Block; !right(got) || last != got.Last() {
		t.Fatalf("ReadPacked(%d) = %d to %d, said to end at %d", c, got.First, got.Last(), last)
	}
	if got, err := h.Read(c); err != nil || !right(got) {
		t.Fatalf("Read(%d) = %d to %d, %v", c, got.First, got.Last(), err)
	}
	if e, got, err := h.Commit(c); err != nil || e != entries[c-1] || got != want {
		t.Fatalf("Commit(%d) = %+v, %+v, %v; want the request %+v", c, e, got, err, want)
	}
	if want.Hash != (bayou.BodyHash{}) && must(h.Hash(c)) != want.Hash {
		t.Fatalf("commit %d has another hash", c)
	}
}

func TestASegmentIsStoredOnceAsItCame(t *testing.T) {
	kv := new(storetest.Memory)
	h := must(store.OpenHistory(kv, 1<<30))
	b := blockOf(1, segmentSize)
	b.Packed, b.Requests = []byte("as it came"), nil
	h.Append(b)
	flush(h)
	if pairs := allPairs(kv); len(pairs) != 3 || !bytes.HasPrefix(pairs[1].Value, b.Packed) {
		t.Fatalf("stored %d keys, want only the segment, its summary and the extent", len(pairs))
	}
}

func TestBlocksWaitForTheDiskPackedAndAreStillServed(t *testing.T) {
	h, m := must(store.OpenHistory(new(storetest.Memory), 1<<30)), new(model)
	for last := bayou.CSN(512); last <= csnMax; last += 512 {
		b := blockOf(last-511, last)
		h.Append(b)
		m.append(b)
	}
	if _, decoded := h.InMemory(); decoded > 2*bayou.BlockEntriesMax { // as blocks, and as segments
		t.Errorf("%d entries are decoded", decoded)
	}
	for c := bayou.CSN(1); c <= csnMax; c += 1500 {
		checkRead(t, h, m, c)
	}
	checkFlush(t, h, 0, csnMax)
}

func TestFollowersNeverTouchTheDiskAndNothingPilesUp(t *testing.T) {
	kv := &hookedKV{KV: new(storetest.Memory)}
	h := must(store.OpenHistory(kv, 2*bayou.BlockEntriesMax))
	kv.onScan = func() { t.Fatal("read from disk") }
	for last := bayou.CSN(512); last <= csnMax; last += 512 {
		appendFull(h, last-511, last, 512)
		flush(h)
		behind := max(last, 2001) - 2000
		must(h.Read(behind))
		must(h.Request(behind))
		must(h.Search("stranger:").Next(behind, last))
		if n, _ := h.InMemory(); n > 3*bayou.BlockEntriesMax {
			t.Fatalf("%d entries in memory at commit %d", n, last)
		}
	}
	const segments, hashes, bodies = csnMax / segmentSize, csnMax / 512, 2 * bayou.BlockEntriesMax / 512
	if got := len(allPairs(kv.KV)); got != 2*segments+hashes+bodies+1 {
		t.Errorf("%d keys are left, want %d segments with their summaries, %d of hashes, %d of bodies and the extent", got, segments, hashes, bodies)
	}
}

func TestAReadThatTruncationOvertakesGetsTheHash(t *testing.T) {
	kv := &hookedKV{KV: new(storetest.Memory)}
	h := must(store.OpenHistory(kv, 3*bayou.BlockEntriesMax))
	appendFull(h, 1, 3*bayou.BlockEntriesMax, 1000)
	flush(h)
	kv.onScan = func() {
		kv.onScan = nil
		appendFull(h, 3*bayou.BlockEntriesMax+1, 4*bayou.BlockEntriesMax, 1000)
		flush(h)
	}
	if got := must(h.Request(5)); got != (bayou.Request{Hash: requests[4].Hash}) {
		t.Fatalf("got %+v", got)
	}
}

func TestReadsStayRightDuringAppendsAndFlushes(t *testing.T) {
	kv := must(store.OpenHistoryPebble(vfs.NewMem()))
	defer kv.Close()
	h := must(store.OpenHistory(kv, 6000))
	appendFull(h, 1, 256, 256)
	var last atomic.Uint64
	last.Store(256)
	var wg sync.WaitGroup
	wg.Go(func() {
		for last.Load() < csnMax {
			flush(h)
		}
	})
	for reader := range uint64(3) {
		wg.Go(func() {
			rng := rand.New(rand.NewPCG(reader, 0))
			for end := last.Load(); end < csnMax; end = last.Load() {
				c := bayou.CSN(end - rng.Uint64N(min(end, 9000)))
				e, r, err := h.Commit(c)
				if want := requests[c-1]; err != nil || e != entries[c-1] || r.Hash != want.Hash || r != want && c > h.Truncated() {
					t.Errorf("commit %d is %+v with %+v: %v", c, e, r, err)
				}
			}
		})
	}
	for c := bayou.CSN(256); c < csnMax; c += 256 {
		appendFull(h, c+1, c+256, 64)
		last.Add(256)
		if h.Backlog() > 1000 {
			flush(h)
		}
	}
	wg.Wait()
}

func sampleHistory() *storetest.Memory {
	kv := new(storetest.Memory)
	h := must(store.OpenHistory(kv, bayou.BlockEntriesMax+100))
	appendFull(h, 1, 2*bayou.BlockEntriesMax+100, 2048)
	h.SaveGroup(store.GroupChange{From: 7, Entries: [][]byte{{7}, {8}, {9}}})
	flush(h)
	return kv
}

func TestAnyLostOrChangedKeyIsDamage(t *testing.T) {
	sound := sampleHistory()
	for _, p := range allPairs(sound) {
		changed := bytes.Clone(p.Value)
		changed[len(changed)/2] ^= 1
		for _, value := range [][]byte{nil, {}, changed, store.Put(p.Key, []byte("nonsense")).Value} {
			if p.Key[0] == 'g' && bytes.HasPrefix(value, []byte("nonsense")) {
				continue // the group's entries are opaque
			}
			if p.Key[0] == store.SummaryPrefix && value == nil {
				continue // release 0.1.0 wrote none; see TestASearchFindsWhatAPlainScanDoes
			}
			kv := sound.Clone()
			check(kv.Commit([]store.Edit{{Key: p.Key, Value: value}}))
			if _, _, err := readHistory(t, kv, 1<<30); !errors.Is(err, store.ErrDamaged) {
				t.Errorf("key %q with %d of %d bytes: %v", p.Key, len(value), len(p.Value), err)
			}
		}
	}
}

// FuzzStoredPair plants any pair, with a valid checksum, among sound ones.
func FuzzStoredPair(f *testing.F) {
	sound := new(storetest.Memory)
	h, tail := must(store.OpenHistory(sound, 10)), must(store.OpenTail(sound))
	appendFull(h, 1, 6, 2)
	h.SaveGroup(store.GroupChange{Hard: []byte{1}, From: 1, Entries: [][]byte{{1}}})
	flush(h)
	tail.Add(writesOf(1, 1, 2))
	must(tail.Flush())
	for _, p := range allPairs(sound) {
		f.Add(p.Key, p.Value[:len(p.Value)-4])
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		kv := sound.Clone()
		check(kv.Commit([]store.Edit{store.Put(key, value)}))
		if tail, err := store.OpenTail(kv); err == nil {
			if _, err := tail.Load(); errors.Is(err, store.ErrDamaged) {
				t.Fatalf("the Tail reported %v", err)
			}
		}
		h, err := store.OpenHistory(kv, 10)
		if err != nil {
			return
		}
		_, _ = h.LoadGroup()
		_, _ = h.Read(3)
		_, _ = h.Request(3)
		_, _ = h.Hash(3)
		_, _ = h.Search("stranger:").Next(3, csnMax)
		for b, err := range h.Replay(0, bayou.Digest{}) {
			if err == nil {
				h.Append(b)
			} else if !errors.Is(err, store.ErrDamaged) {
				t.Fatal(err)
			}
		}
	})
}

func TestOnlyTheFirstCommitsWithoutBodiesCountAsDropped(t *testing.T) {
	h := must(store.OpenHistory(new(storetest.Memory), 100))
	for c := bayou.CSN(1); c <= 5; c++ {
		b := blockOf(c, c)
		if c != 3 {
			b.Requests, b.PackedRequests = []bayou.Request{{Hash: bayou.BodyHash{1}}}, nil
		}
		h.Append(b)
	}
	if h.Dropped() != 2 || must(h.Request(3)).Body == "" {
		t.Errorf("the bodies up to commit %d count as dropped, though commit 3 came with its own", h.Dropped())
	}
}
