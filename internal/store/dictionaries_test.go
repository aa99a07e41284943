package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"emberline/internal/bayou"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/wire"
)

// bookedSegments returns a log of bookings, in which new clients and crews keep turning up.
func bookedSegments(count int) []bayou.Block { return notedSegments(count, 0) }

func notedSegments(count, noteWords int) (segments []bayou.Block) {
	const size = 50
	rng, digest := rand.New(rand.NewPCG(1, 2)), bayou.Digest{}
	for n := range count {
		b := bayou.Block{First: bayou.CSN(1 + n*size), Seal: bayou.Seal{EndsSegment: true}}
		for c := uint64(b.First); len(b.Entries) < size; c++ {
			who, slot := rng.IntN(min(10*n+1, 2000)), schema.Slot{Resource: fmt.Sprint("T-", rng.IntN(99)), Window: schema.Window{Start: schema.Minute(c), End: schema.Minute(c + 1)}}
			r := schema.Result{By: "ana", Effects: []schema.Effect{{Kind: schema.PutBooking, Status: schema.StatusActive, Crew: fmt.Sprint("Crew ", who), Slots: []schema.Slot{slot}}}}
			for range noteWords {
				r.Effects[0].Note += fmt.Sprintf("%x ", rng.Uint64())
			}
			b.Entries = append(b.Entries, bayou.Entry{Name: bayou.Name{Stream: 7, Seq: c}, ID: fmt.Sprintf("phone-%d:%d", who, c), Result: r.Encode()})
		}
		digest = b.DigestAt(b.Last(), digest)
		b.Digest = digest
		segments = append(segments, b)
	}
	return segments
}

func checkSegments(t *testing.T, h *store.History, want []bayou.Block) {
	t.Helper()
	for _, b := range want {
		if got := must(h.Read(b.Last())); !sameBlock(got, b.From(got.First)) {
			t.Fatalf("commits %d to %d have changed", b.First, b.Last())
		}
		if e, _, err := h.Commit(b.First + 7); e != b.Entries[7] {
			t.Fatalf("commit %d is %+v: %v", b.First+7, e, err)
		}
	}
}

// A voter numbers proposals in any order while it appends earlier ones. Some never commit, and some only look like whole segments.
func TestSegmentsThatAreNumberedAheadAreStoredSo(t *testing.T) {
	segments, kv := notedSegments(40, 80), new(storetest.Memory)
	h := must(store.OpenHistory(kv, 0))
	split := func(i int) bool { return i%5 == 4 }
	ahead := make([]chan bayou.Block, len(segments))
	for i, b := range segments {
		if ahead[i] = make(chan bayou.Block, 1); split(i) {
			b = b.From(b.First + 1)
		}
		go func() {
			h.NumberAhead(segments[len(segments)-1-i])
			ahead[i] <- h.NumberAhead(b)
		}()
	}
	for i, whole := range segments {
		b := <-ahead[i]
		if b.Numbered == nil {
			t.Fatalf("segment %d has not been numbered", i)
		} else if split(i) {
			h.Append(h.Number(bayou.Block{First: whole.First, Entries: whole.Entries[:1]}))
		}
		ready := h.Number(b)
		if kept := ready.Numbered == b.Numbered && ready.Dictionary == b.Dictionary; kept == split(i) {
			t.Fatalf("segment %d keeps its numbers: %t", i, kept)
		}
		h.Append(ready)
	}
	checkSegments(t, h, segments)
	flush(h)
	checkSegments(t, must(store.OpenHistory(kv, 0)), segments)
}

// The server restarts, the link breaks, and some segments come in two blocks. So editions come and go, and take turns.
func TestALaptopKeepsItsServersNumbers(t *testing.T) {
	segments, serverKV, laptopKV := bookedSegments(120), new(storetest.Memory), new(storetest.Memory)
	server, laptop := must(store.OpenHistory(serverKV, 0)), must(store.OpenHistory(laptopKV, 0))
	encoder, decoder := wire.NewEncoder(), wire.NewDecoder()
	for i, b := range segments {
		if server.Append(server.Number(b)); i%17 == 16 {
			flush(server)
			server = must(store.OpenHistory(serverKV, 0))
		}
		if i%23 == 0 {
			encoder, decoder = wire.NewEncoder(), wire.NewDecoder()
			flush(laptop)
		}
		if i%5 == 0 {
			laptop.Append(bayou.Block{First: b.First, Entries: b.Entries[:9]})
			laptop.Append(b.From(b.First + 9))
			continue
		}
		sent, _, err := server.ReadPacked(b.First)
		m := must(decoder.Decode(encoder.Encode(wire.Commits{Block: must(sent, err)})))
		laptop.Append(laptop.Number(m.(wire.Commits).Block))
		wire.Release(m)
		if kept, _, _ := laptop.ReadPacked(b.First); sent.Dictionary == nil || !bytes.Equal(kept.Packed, sent.Packed) {
			t.Fatalf("segment %d is not kept as the server has numbered it", i)
		}
	}
	checkSegments(t, laptop, segments)
	flush(laptop)
	flush(server)
	for _, kv := range []store.KV{serverKV, laptopKV} {
		h, before := must(store.OpenHistory(kv, 0)), bayou.Digest{}
		for b, err := range h.Replay(0, before) {
			if !must(b, err).Continues(before) {
				t.Fatalf("commits %d to %d don't match their digest", b.First, b.Last())
			}
			before = b.Digest
		}
		checkSegments(t, h, segments)
	}
}

func TestNeedlessDefinitionsDoNotFillTheDisk(t *testing.T) {
	segments, kv := bookedSegments(20), new(storetest.Memory)
	h, rng := must(store.OpenHistory(kv, 0)), rand.New(rand.NewPCG(3, 4))
	for _, b := range segments {
		var thief numbered.Numberer
		b.Numbered = new(numbered.Commits)
		thief.Number(b.Numbered, 9000, func(int) (schema.Position, string, string) {
			return schema.Position{}, fmt.Sprintf("%x%x%x:1", rng.Uint64(), rng.Uint64(), rng.Uint64()), ""
		})
		thief.Number(b.Numbered, len(b.Entries), b.Entry)
		b.Packed, _ = wire.PackNumbered(b)
		b.Dictionary = b.Numbered.Dictionary()
		h.Append(b)
	}
	flush(h)
	stored := 0
	for _, p := range allPairs(kv) {
		stored += len(p.Value)
	}
	if stored > numbered.DictionaryBytesMax {
		t.Errorf("a thousand commits take %d bytes", stored)
	}
	checkSegments(t, must(store.OpenHistory(kv, 0)), segments)
}

func TestAnyMissingPieceOfADictionaryIsDamage(t *testing.T) {
	segments := bookedSegments(3)
	for lost := range segments {
		kv := new(storetest.Memory)
		h := must(store.OpenHistory(kv, 0))
		for _, b := range segments {
			h.Append(b)
		}
		flush(h)
		pieces := slices.DeleteFunc(allPairs(kv), func(p store.Pair) bool { return !strings.HasPrefix(p.Key, "l") })
		check(kv.Commit([]store.Edit{{Key: pieces[lost].Key}}))
		if _, _, err := must(store.OpenHistory(kv, 0)).ReadPacked(segments[2].First); !errors.Is(err, store.ErrDamaged) {
			t.Errorf("without piece %d: %v", lost, err)
		}
	}
}

func TestAnArchiveDropsOnlyTheEditionsThatAreOutOfUse(t *testing.T) {
	long.Only(t)
	segments, kv := bookedSegments(21_000), new(storetest.Memory)
	h, open := must(store.OpenHistory(kv, 0)), segments[20_990:]
	for _, b := range segments {
		h.Append(b)
	}
	for _, p := range partsAt(7) {
		p.Commit = open[0].First - 1
		h.Bases().Add(p)
	}
	flush(h)
	check(must(store.OpenHistory(kv, 0)).Bases().Adopt())
	checkSegments(t, must(store.OpenHistory(kv, 0)), open)
	if pieces := must(kv.Scan("l", "m", 99)); len(pieces) != 1 {
		t.Errorf("%d pieces of dictionaries are left", len(pieces))
	}
}

// Long flushes are written as tables, and short ones to the write-ahead log. Each start begins an edition.
func TestSegmentsKeepTheirDictionaryThroughAPowerCutAtEverySync(t *testing.T) {
	t.Parallel()
	type crash struct {
		files *vfs.MemFS
		acked int
	}
	var (
		mu      sync.Mutex
		acked   int
		crashes []crash
	)
	segments, files, rng := notedSegments(30, 55), newDisk(), rand.New(rand.NewPCG(5, 6))
	cutPower := errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for _, percent := range []int{0, 50, 100} {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				crashes = append(crashes, crash{files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rng}), acked})
			}
		}
		return nil
	})
	for range 2 {
		kv := must(store.OpenPebble(errorfs.Wrap(apartFromClones{files, &mu}, cutPower), dir))
		kv.TakeFloods()
		h := must(store.OpenHistory(kv, 0))
		for _, count := range []int{1, 12, 2} {
			for _, b := range segments[acked:][:count] {
				h.Append(b)
			}
			flush(h)
			mu.Lock()
			acked += count
			mu.Unlock()
		}
		check(kv.Close())
	}
	for _, c := range crashes {
		kv := must(store.OpenPebble(c.files, dir))
		h := must(store.OpenHistory(kv, 0))
		kept := int(h.Synced()) / len(segments[0].Entries)
		if kept < c.acked {
			t.Fatalf("%d segments were acknowledged, and %d are left", c.acked, kept)
		}
		checkSegments(t, h, segments[:kept])
		check(kv.Close())
	}
}

func FuzzNumberedFrames(f *testing.F) {
	h, encoder := must(store.OpenHistory(new(storetest.Memory), 0)), wire.NewEncoder()
	var frames [][]byte
	for _, b := range bookedSegments(2) {
		b.Entries[3].ID = strings.Repeat("an id that packs well ", 3)
		b = h.Number(b)
		frames = append(frames, encoder.Encode(wire.Commits{Block: b}))
		h.Append(b)
	}
	f.Add(frames[0], frames[1])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		decoder := wire.NewDecoder()
		for _, frame := range [][]byte{first, second} {
			m, err := decoder.Decode(frame)
			if c, ok := m.(wire.Commits); err == nil && ok && !sameBlock(must(wire.UnpackBlock(wire.PackBlock(c.Block))), c.Block) {
				t.Fatal("a block that was taken can't be packed again")
			}
		}
	})
}
