package state

import (
	"maps"
	"slices"

	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

// A version is a record and its slots as an overlay has them. It hides the record in the tables, and any
// claims that the booking has there.
type version struct {
	ledger.Record
	key      ids.Key
	from, to int32  // its slots in granted
	over     uint32 // for a tentative edit, the record.version that its booking had in the overlay
	deed     deed
}

// A versionTable has an overlay's one version of each key. A client's keys are consecutive, and so are its writes
// and their receipts. An index by pages of keys therefore stays in the cache, where a map of keys would not.
type versionTable struct {
	chunks []*[versionsPerChunk]version // in the order in which keys first got one
	shared []bool                       // for each, whether a snapshot may have it
	len    int32

	pages    [][versionsPerPage]versionRef
	pageOf   map[ids.Key]int32 // counted from 1
	lastKey  ids.Key           // that was looked up in pageOf
	lastPage int32
}

const versionsPerChunk, versionsPerPage = 128, 16

type versionRef struct {
	number   int32  // counted from 1
	statedAt uint32 // the commit of the last row that has come ahead of the log
}

// ref returns the entry of k, or nil if its page has none.
func (t *versionTable) ref(k ids.Key) *versionRef {
	if k/versionsPerPage != t.lastKey {
		t.lastKey, t.lastPage = k/versionsPerPage, t.pageOf[k/versionsPerPage]
	}
	if t.lastPage == 0 {
		return nil
	}
	return &t.pages[t.lastPage-1][k%versionsPerPage]
}

// makeRef is ref that adds a page if need be.
func (t *versionTable) makeRef(k ids.Key) *versionRef {
	if t.ref(k) == nil {
		if t.pageOf == nil {
			t.pageOf = map[ids.Key]int32{}
		}
		t.pages = append(t.pages, [versionsPerPage]versionRef{})
		t.lastPage = int32(len(t.pages))
		t.pageOf[t.lastKey] = t.lastPage
	}
	return t.ref(k)
}

func (t *versionTable) at(number int32) *version {
	return &t.chunks[uint32(number-1)/versionsPerChunk][uint32(number-1)%versionsPerChunk]
}

func (t *versionTable) find(k ids.Key) *version {
	if ref := t.ref(k); ref != nil && ref.number != 0 {
		return t.at(ref.number)
	}
	return nil
}

// own is at for a version that is about to change.
func (t *versionTable) own(number int32) *version {
	if n := uint32(number-1) / versionsPerChunk; t.shared[n] {
		t.chunks[n], t.shared[n] = new(*t.chunks[n]), false
	}
	return t.at(number)
}

// change is the same for find.
func (t *versionTable) change(k ids.Key) *version {
	if ref := t.ref(k); ref != nil && ref.number != 0 {
		return t.own(ref.number)
	}
	return nil
}

// add returns the number of a new, empty version of k.
func (t *versionTable) add(k ids.Key) int32 {
	if int(t.len) == len(t.chunks)*versionsPerChunk {
		t.chunks, t.shared = append(t.chunks, new([versionsPerChunk]version)), append(t.shared, false)
	}
	t.len++
	*t.own(t.len) = version{key: k}
	return t.len
}

func (t *versionTable) all(yield func(*version) bool) {
	for n := int32(1); n <= t.len && yield(t.at(n)); n++ {
	}
}

func (t *versionTable) fork() versionTable {
	c, used := *t, (t.len+versionsPerChunk-1)/versionsPerChunk
	for n := range used {
		t.shared[n] = true
	}
	c.pages, c.pageOf, c.chunks, c.shared = slices.Clone(t.pages), maps.Clone(t.pageOf), slices.Clone(t.chunks[:used]), slices.Clone(t.shared[:used])
	return c
}

func (t *versionTable) clear() {
	clear(t.pageOf)
	t.len, t.pages, t.lastPage = 0, t.pages[:0], 0
}
