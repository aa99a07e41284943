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

var entries, requests = func() (entries []bayou.Entry, requests []bayou.Request) {
	for c := bayou.CSN(1); c <= csnMax; c++ {
		w := writeNamed(nameAt(c))
		entries = append(entries, bayou.Entry{Name: w.Name, ID: w.ID, Result: w.Body[5:10]})
		requests = append(requests, bayou.Request{Hash: bayou.BodyHash([]byte(w.Body[5:])), Body: w.Body})
	}
	return entries, requests
}()

// The primary of these tests ends a segment at each multiple of segmentSize.
const segmentSize = 2048

func segmentEnd(c bayou.CSN) bayou.CSN { return (c + segmentSize - 1) / segmentSize * segmentSize }

func digestAt(c bayou.CSN) bayou.Digest { return bayou.Digest{byte(c), byte(c >> 8), byte(c >> 16)} }

// blockOf returns the commits from first to last as a voter has them.
func blockOf(first, last bayou.CSN) bayou.Block {
	return bayou.Block{
		First: first, Entries: entries[first-1 : last], Requests: requests[first-1 : last],
		Digest: digestAt(last), Seal: bayou.Seal{EndsSegment: last == segmentEnd(last)},
	}
}

// appendFull appends the commits from first to last in blocks of up to size.
func appendFull(h *store.History, first, last, size bayou.CSN) {
	for first <= last {
		end := min(first+size-1, segmentEnd(first), last)
		h.Append(blockOf(first, end))
		first = end + 1
	}
}

func checkBlock(t testing.TB, b bayou.Block) {
	t.Helper()
	for i, e := range b.Entries {
		if at := int(b.First) + i - 1; e != entries[at] {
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
		h.Append(b)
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
	for c := bayou.CSN(1); c <= last; c++ {
		e, request, err := h.Commit(c)
		if err != nil {
			return 0, store.GroupState{}, err
		}
		if want := requests[c-1]; e != entries[c-1] || request.Hash != want.Hash || c > h.Truncated() && request != want {
			t.Fatalf("commit %d is %+v, with %+v", c, e, request)
		}
	}
	if last > 0 { // from the second commit, since the replay has made the first summary anew
		if _, err := h.Search("stranger:").Next(min(2, last), last); err != nil {
			return 0, store.GroupState{}, err
		}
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
