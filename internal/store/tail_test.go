package store_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/wire"
)

// The model is three vectors: what was added, what was flushed, and what is committed.
func TestTailAgainstModel(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		kv := new(storetest.Memory)
		tail := must(store.OpenTail(kv))
		added, flushed, committed := bayou.Vector{}, bayou.Vector{}, bayou.Vector{}
		for range 200 {
			s := bayou.Stream(rng.IntN(streams))
			switch n := rng.IntN(10); {
			case n < 4:
				first := max(added[s], committed[s]) + 1
				added[s] = first + rng.Uint64N(5)
				tail.Add(writesOf(s, first, added[s]))
			case n < 6:
				committed[s] += rng.Uint64N(8)
				tail.Forget(bayou.Vector{s: committed[s]})
			case n < 9:
				if want := tail.SyncPoint(); must(tail.Flush()) != want || tail.Dirty() {
					t.Fatalf("seed %d: Flush did not reach sync point %d", seed, want)
				}
				flushed = maps.Clone(added)
			default:
				tail, added = must(store.OpenTail(kv)), maps.Clone(flushed)
				checkTail(t, seed, must(readTail(t, kv)), flushed, committed)
			}
		}
		tail.Forget(added)
		must(tail.Flush())
		if left := allPairs(kv); len(left) > 0 {
			t.Fatalf("seed %d: %d pieces outlived their commits", seed, len(left))
		}
	}
}

func checkTail(t *testing.T, seed uint64, ws []*bayou.Write, flushed, committed bayou.Vector) {
	var got, want []bayou.Name
	for _, w := range ws {
		if w.Seq > committed[w.Stream] {
			got = append(got, w.Name)
		}
	}
	for s := range bayou.Stream(streams) {
		for seq := committed[s] + 1; seq <= flushed[s]; seq++ {
			want = append(want, bayou.Name{Stream: s, Seq: seq})
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("seed %d: loaded %v, want %v", seed, got, want)
	}
}

func TestWritesCommittedBeforeAFlushCostNoSync(t *testing.T) {
	tail := must(store.OpenTail(&hookedKV{KV: new(storetest.Memory), onCommit: func() { t.Error("wrote a batch") }}))
	tail.Forget(bayou.Vector{1: 5})
	if tail.Dirty() {
		t.Error("dirty after forgetting nothing")
	}
	tail.Add(writesOf(1, 6, 9))
	tail.Forget(bayou.Vector{1: 9})
	must(tail.Flush())
}

func TestChangesDuringAFlushWaitForTheNext(t *testing.T) {
	kv := &hookedKV{KV: new(storetest.Memory)}
	tail := must(store.OpenTail(kv))
	tail.Add(writesOf(1, 1, 3))
	kv.onCommit = func() {
		kv.onCommit = nil
		tail.Forget(bayou.Vector{1: 3})
		tail.Add(writesOf(1, 4, 4))
	}
	if want := tail.SyncPoint(); must(tail.Flush()) != want || !tail.Dirty() {
		t.Fatal("the Flush claimed what was buffered after it began")
	}
	must(tail.Flush())
	if ws := must(tail.Load()); len(ws) != 1 || ws[0].Seq != 4 {
		t.Fatalf("loaded %v", ws)
	}
}

func TestABacklogIsDeletedUpToItsLastCommit(t *testing.T) {
	kv := new(storetest.Memory)
	tail := must(store.OpenTail(kv))
	for seq := uint64(1); seq < 200; seq += 2 {
		for s := range bayou.Stream(streams) {
			tail.Add(writesOf(s, seq, seq+1))
		}
		must(tail.Flush())
	}
	committed, flushed := bayou.Vector{1: 101, 2: 200}, bayou.Vector{}
	for s := range bayou.Stream(streams) {
		flushed[s] = 200
	}
	tail.Forget(committed)
	must(tail.Flush())
	ws := must(readTail(t, kv))
	if checkTail(t, 0, ws, flushed, committed); len(ws) != 200*streams-100-200 {
		t.Errorf("%d writes are left", len(ws))
	}
}

func TestLargeAndRepeatedAddsLoadOnce(t *testing.T) {
	tail := must(store.OpenTail(new(storetest.Memory)))
	ws := writesOf(1, 1, 3*bayou.BlockEntriesMax)
	for _, w := range ws[:8] {
		w.Body = strings.Repeat("x", wire.BatchBytesMax/3)
	}
	tail.Add(ws)
	must(tail.Flush())
	tail.Add(ws[len(ws)-1:])
	tail.Add(ws[20:30])
	must(tail.Flush())
	if !slices.EqualFunc(must(tail.Load()), ws, func(a, b *bayou.Write) bool { return *a == *b }) {
		t.Fatal("the writes came back changed")
	}
}

func TestNotesAreDurableOnceFlushed(t *testing.T) {
	kv := new(storetest.Memory)
	tail := must(store.OpenTail(kv))
	tail.SetNote("kept", []byte("yes"))
	must(tail.Flush())
	tail.SetNote("lost", []byte("no"))
	if got := tail.Note("lost"); string(got) != "no" {
		t.Errorf("a buffered note reads %q", got)
	}
	tail = must(store.OpenTail(kv))
	if kept, lost := tail.Note("kept"), tail.Note("lost"); string(kept) != "yes" || lost != nil {
		t.Errorf("after a restart the notes are %q and %q", kept, lost)
	}
}

func TestAFailedFlushFailsForEver(t *testing.T) {
	kv, full := new(storetest.Memory), errors.New("disk full")
	tail, history := must(store.OpenTail(kv)), must(store.OpenHistory(kv, 10))
	tail.Add(writesOf(1, 1, 1))
	appendFull(history, 1, 1, 1)
	for _, failure := range []error{full, nil} {
		kv.Fail(failure)
		if _, err := tail.Flush(); !errors.Is(err, full) {
			t.Errorf("Tail.Flush: %v", err)
		}
		if _, _, err := history.Flush(); !errors.Is(err, full) || errors.Is(err, store.ErrDamaged) {
			t.Errorf("History.Flush: %v", err)
		}
	}
}
