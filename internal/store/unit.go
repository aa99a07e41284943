package store

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

const (
	// Durable blocks stay in memory up to these sizes, for the peers and readers that
	// follow the end of the log.
	recentEntriesMax = bayou.RangeSize
	recentBytesMax   = 2 << 20

	cachedUnitsMax = 4 // read back from disk and decoded
)

// A unit is what a History stores under one key: a range, or a block of the log.
type unit struct {
	block  bayou.Block
	size   int           // of its IDs, bodies and verdicts
	packed func() []byte // encodes at most once, and under no lock of the History
}

func newUnit(b bayou.Block) *unit {
	return &unit{block: b, size: textSize(b.Entries), packed: sync.OnceValue(func() []byte {
		if b.Packed != nil {
			return b.Packed
		}
		return wire.PackBlock(b)
	})}
}

// edit keys the unit by its last CSN first, so that a seek from any CSN in it finds it.
func (u *unit) edit(prefix byte) Edit {
	return put(key(prefix, uint64(u.block.Last()), uint64(u.block.First)), u.packed())
}

func textSize(entries []bayou.Entry) (size int) {
	for i := range entries {
		size += len(entries[i].ID) + len(entries[i].Body) + len(entries[i].Verdict)
	}
	return size
}

// appendDetached appends copies of entries that share one new buffer. The originals are
// cut from whole batches of untrimmed writes, which they would keep alive.
func appendDetached(dst, entries []bayou.Entry) []bayou.Entry {
	var text strings.Builder
	text.Grow(textSize(entries))
	detach := func(s string) string {
		text.WriteString(s)
		return text.String()[text.Len()-len(s):]
	}
	for _, e := range entries {
		e.ID, e.Body, e.Verdict = detach(e.ID), detach(e.Body), detach(e.Verdict)
		dst = append(dst, e)
	}
	return dst
}

// A window holds consecutive units in memory.
type window struct {
	units         []*unit
	entries, size int
}

func (w *window) push(b bayou.Block) {
	u := newUnit(b)
	w.units = append(w.units, u)
	w.entries += len(b.Entries)
	w.size += u.size
}

// overBudget always allows for the latest unit, however large.
func (w *window) overBudget() bool {
	return len(w.units) > 1 && (w.entries > recentEntriesMax || w.size > recentBytesMax)
}

func (w *window) dropWhile(drop func(oldest *unit) bool) {
	for len(w.units) > 0 && drop(w.units[0]) {
		w.entries -= len(w.units[0].block.Entries)
		w.size -= w.units[0].size
		w.units[0] = nil
		w.units = w.units[1:]
	}
}

// from returns the units that end at or after csn.
func (w *window) from(csn bayou.CSN) []*unit {
	i, _ := slices.BinarySearchFunc(w.units, csn, func(u *unit, c bayou.CSN) int {
		return cmp.Compare(u.block.Last(), c)
	})
	return w.units[i:]
}

// after returns a copy of the list of units that end after csn.
func (w *window) after(csn bayou.CSN) []*unit { return slices.Clone(w.from(csn + 1)) }

// find returns the unit that holds csn, or nil.
func (w *window) find(csn bayou.CSN) *unit {
	if units := w.from(csn); len(units) > 0 && units[0].block.First <= csn {
		return units[0]
	}
	return nil
}

// A cache holds the units last read from disk, the most recent first. They are looked up
// by any CSN in them, which rules out a map.
type cache []cached

type cached struct {
	prefix byte
	*unit
}

func (c cache) find(prefix byte, csn bayou.CSN) *unit {
	for i, e := range c {
		if e.prefix == prefix && e.block.First <= csn && csn <= e.block.Last() {
			copy(c[1:], c[:i])
			c[0] = e
			return e.unit
		}
	}
	return nil
}

func (c *cache) add(prefix byte, u *unit) {
	*c = slices.Insert((*c)[:min(len(*c), cachedUnitsMax-1)], 0, cached{prefix, u})
}
