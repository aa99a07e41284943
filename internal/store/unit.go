package store

import (
	"cmp"
	"slices"
	"sync"

	"emberline/internal/bayou"
	"emberline/internal/schema/numbered"
	"emberline/internal/wire"
)

const (
	// So many entries stay decoded, for the peers and readers that follow the end of the log.
	// Older ones wait for the disk in their packed form: entries take five times the room, and
	// every collection would follow their pointers.
	recentEntriesMax = bayou.BlockEntriesMax
	recentBytesMax   = 584 << 10
	cachedUnitsMax   = 8 // segments that were decoded again
)

// A unit is what a History stores under one key: a segment, or a block of the open one.
type unit struct {
	first, last bayou.CSN
	packed      func() []byte        // encodes at most once, and under no lock of the History
	dictionary  *numbered.Dictionary // that the packed form refers to, if any
	edition     bayou.CSN            // its name in the History

	// These two are zero unless the unit is recent, and belong to the History's lock.
	block *bayou.Block
	size  int // of its ids and results
}

func newUnit(b bayou.Block) *unit {
	u := &unit{first: b.First, last: b.Last(), dictionary: b.Dictionary}
	if b.Numbered = nil; b.Lent == nil {
		u.block, u.size = &b, bayou.Size{}.Plus(b.Entries...).Bytes
	}
	if packed := b.Packed; packed != nil {
		u.packed = func() []byte { return packed }
	} else {
		u.packed = sync.OnceValue(func() []byte { return wire.PackBlock(b) })
	}
	return u
}

func (u *unit) edit(prefix byte) Edit {
	return put(recordKey(prefix, u.first, u.last), editionMark(u.edition), u.packed())
}

// A window holds consecutive units in memory.
type window struct {
	units         []*unit
	older         int // so many of them are no longer recent
	entries, size int // that are decoded
}

// push always leaves the latest unit decoded, however large.
func (w *window) push(u *unit) {
	if w.units = append(w.units, u); u.block != nil {
		w.entries, w.size = w.entries+len(u.block.Entries), w.size+u.size
	}
	for ; w.older < len(w.units)-1 && (w.entries > recentEntriesMax || w.size > recentBytesMax); w.older++ {
		w.shed(w.units[w.older])
	}
}

func (w *window) shed(u *unit) {
	if u.block != nil {
		w.entries, w.size = w.entries-len(u.block.Entries), w.size-u.size
		u.block, u.size = nil, 0
	}
}

func (w *window) dropWhile(drop func(oldest *unit) bool) {
	for len(w.units) > 0 && drop(w.units[0]) {
		w.shed(w.units[0])
		w.units[0] = nil
		w.units, w.older = w.units[1:], max(w.older-1, 0)
	}
}

// from returns the units that end at or after csn.
func (w *window) from(csn bayou.CSN) []*unit {
	i, _ := slices.BinarySearchFunc(w.units, csn, func(u *unit, c bayou.CSN) int { return cmp.Compare(u.last, c) })
	return w.units[i:]
}

// after returns a copy of the list of units that end after csn.
func (w *window) after(csn bayou.CSN) []*unit { return slices.Clone(w.from(csn + 1)) }

// find returns the unit that holds csn, or nil.
func (w *window) find(csn bayou.CSN) *unit {
	if units := w.from(csn); len(units) > 0 && units[0].first <= csn {
		return units[0]
	}
	return nil
}

// A cache holds the segments last decoded, the most recent first. They are looked up
// by any CSN in them, which rules out a map.
type cache []*unit

func (c cache) find(csn bayou.CSN) *unit {
	for i, u := range c {
		if u.first <= csn && csn <= u.last {
			copy(c[1:], c[:i])
			c[0] = u
			return u
		}
	}
	return nil
}

func (c *cache) add(u *unit) { *c = slices.Insert((*c)[:min(len(*c), cachedUnitsMax-1)], 0, u) }
