package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/store"
)

// Every write and entry is a function of its place, so that anything read back can be
// checked without a record of what was written.

const streams = 5

func nameAt(c bayou.CSN) bayou.Name {
	return bayou.Name{Stream: bayou.Stream((c - 1) % streams), Seq: uint64((c-1)/streams + 1)}
}

func writeNamed(n bayou.Name) *bayou.Write {
	noise := rand.NewPCG(uint64(n.Stream), n.Seq).Uint64()
	return &bayou.Write{Name: n, Stamp: bayou.Stamp(n.Seq), ID: fmt.Sprint(n), Body: fmt.Sprintf("book %016x", noise)}
}

func writesOf(stream bayou.Stream, first, last uint64) []*bayou.Write {
	var ws []*bayou.Write
	for seq := first; seq <= last; seq++ {
		ws = append(ws, writeNamed(bayou.Name{Stream: stream, Seq: seq}))
	}
	return ws
}

// The entries are made once, since that would otherwise be most of the tests' work.
const csnMax = 16 * bayou.BlockEntriesMax

var fullEntries, trimmedEntries = func() (full, trimmed []bayou.Entry) {
	for c := bayou.CSN(1); c <= csnMax; c++ {
		w := writeNamed(nameAt(c))
		full = append(full, bayou.Entry{Name: w.Name, ID: w.ID, Body: w.Body, Verdict: "booked"})
		trimmed = append(trimmed, bayou.Entry{Name: w.Name, Form: bayou.Trimmed, Print: uint32(c), ID: w.ID, Body: w.Body[:8]})
	}
	return full, trimmed
}()

func digestAt(c bayou.CSN) bayou.Digest { return bayou.Digest{byte(c), byte(c >> 8), byte(c >> 16)} }

// blockOf returns the commits from first to last, Trimmed as far as trimmedTo.
func blockOf(first, last, trimmedTo bayou.CSN) bayou.Block {
	split := min(max(trimmedTo, first-1), last)
	b := bayou.Block{First: first, Digest: digestAt(last)}
	b.Entries = append(append(b.Entries, trimmedEntries[first-1:split]...), fullEntries[split:last]...)
	return b
}

func appendBlock(h *store.History, b bayou.Block) { h.Append(b, trimmedEntries[b.First-1:b.Last()]) }

// appendFull appends the commits from first to last in blocks of up to size.
func appendFull(h *store.History, first, last, size bayou.CSN) {
	for first <= last {
		end := min(first+size-1, first.RangeEnd(), last)
		appendBlock(h, blockOf(first, end, 0))
		first = end + 1
	}
}

func checkBlock(t testing.TB, b bayou.Block) {
	t.Helper()
	for i, e := range b.Entries {
		if at := int(b.First) + i - 1; e != fullEntries[at] && e != trimmedEntries[at] {
			t.Fatalf("commit %d is %+v", at+1, e)
		}
	}
	if b.Digest != digestAt(b.Last()) {
		t.Fatalf("commits %d to %d have the digest %v", b.First, b.Last(), b.Digest)
	}
}

// replay does what a replica does at its start, and returns the last commit.
func replay(t testing.TB, h *store.History) (last bayou.CSN, err error) {
	t.Helper()
	for b, err := range h.Replay(0, bayou.Digest{}) {
		if err != nil {
			return last, err
		}
		if b.First != last+1 {
			t.Fatalf("replayed commit %d after %d", b.First, last)
		}
		checkBlock(t, b)
		appendBlock(h, b)
		last = b.Last()
	}
	return last, nil
}

// readHistory reads all there is in kv, in every way, and returns the last commit.
func readHistory(t testing.TB, kv store.KV, keepLog int) (bayou.CSN, store.GroupState, error) {
	t.Helper()
	h, err := store.OpenHistory(kv, keepLog)
	if err != nil {
		return 0, store.GroupState{}, err
	}
	last, err := replay(t, h)
	if err != nil {
		return 0, store.GroupState{}, err
	}
	for c := h.Truncated() + 1; c <= last; {
		b, err := h.Read(c, true)
		if err != nil {
			return 0, store.GroupState{}, err
		}
		checkBlock(t, b)
		c = b.Last() + 1
	}
	group, err := h.LoadGroup()
	return last, group, err
}

// readTail returns the writes in kv, having checked their contents.
func readTail(t testing.TB, kv store.KV) ([]*bayou.Write, error) {
	t.Helper()
	tail, err := store.OpenTail(kv)
	if err != nil {
		return nil, err
	}
	ws, err := tail.Load()
	for _, w := range ws {
		if *w != *writeNamed(w.Name) {
			t.Fatalf("loaded %+v", *w)
		}
	}
	return ws, err
}

// must and check stop a test by panicking, which also names the line.
func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func flush(h *store.History) {
	_, _, err := h.Flush()
	check(err)
}

// hookedKV calls its hooks just before a Scan or a Commit.
type hookedKV struct {
	store.KV
	onScan, onCommit func()
}

func (kv *hookedKV) Scan(from, to string, limit int) ([]store.Pair, error) {
	if kv.onScan != nil {
		kv.onScan()
	}
	return kv.KV.Scan(from, to, limit)
}

func (kv *hookedKV) Commit(edits []store.Edit) error {
	if kv.onCommit != nil {
		kv.onCommit()
	}
	return kv.KV.Commit(edits)
}

func allPairs(kv store.KV) []store.Pair { return must(kv.Scan("", "\xff", 1<<30)) }
