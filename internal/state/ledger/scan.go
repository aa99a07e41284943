package ledger

import (
	"iter"
	"math"
	"math/bits"

	"emberline/internal/state/ids"
)

// InMemory yields the records that are not spilled, in the order of their keys. Some are zero.
func (l *Ledger) InMemory(yield func(ids.Key, Record) bool) {
	for n := range l.pages {
		for keys := l.keysWith(n, 0, 0); keys != 0; keys &= keys - 1 {
			if k := ids.Key(n*ids.PageSize + bits.TrailingZeros32(keys)); !yield(k, l.Get(k)) {
				return
			}
		}
	}
}

// All yields the records that are not zero, the spilled ones too, in no order.
func (l *Ledger) All() iter.Seq2[ids.Key, Record] {
	return func(yield func(ids.Key, Record) bool) {
		for k, r := range l.InMemory {
			if r != (Record{}) && !yield(k, r) {
				return
			}
		}
		for n := range l.chunks {
			var seen [chunkSize]bool
			for at := range spilledIn(l.File, l.chunks[n].lastBatch) {
				if k := ids.Key(n*chunkSize) + at.index; !seen[at.index] && l.IsSpilled(k) && !yield(k, at.Record) {
					return
				}
				seen[at.index] = true
			}
		}
	}
}

// Noticed yields the keys that have notices, in order.
func (l *Ledger) Noticed(yield func(ids.Key) bool) {
	for n := range l.pages {
		for keys := l.pages[n].noticed; keys != 0; keys &= keys - 1 {
			if !yield(ids.Key(n*ids.PageSize + bits.TrailingZeros32(keys))) {
				return
			}
		}
	}
}

// Active yields the bookings that hold slots, in the order of their keys. It may leave out those whose commits are outside
// a range, which it asks for again at each page of keys. It calls onPage before it reads a page.
func (l *Ledger) Active(commits func() (from, to uint32), onPage func()) iter.Seq2[ids.Key, Record] {
	return func(yield func(ids.Key, Record) bool) {
		for n := range l.pages {
			from, to := commits()
			if !l.chunks[n/pagesPerChunk].mayHave(from, to) {
				continue
			}
			onPage()
			for keys := l.keysWith(n, Active, Active); keys != 0; keys &= keys - 1 {
				k := ids.Key(n*ids.PageSize + bits.TrailingZeros32(keys))
				if r := l.Get(k); (r.Order-from <= to-from || r.Order == 0) && !yield(k, r) {
					return
				}
			}
		}
	}
}

// mayHave reports whether a chunk can have a holder that is of a commit in some range, or of none.
func (c *chunk) mayHave(from, to uint32) bool { return c.earliest <= to && from <= c.latest }

func (c *chunk) noteOrder(r *Record) {
	switch {
	case r.Order == 0 && r.Is(Active):
		c.earliest, c.latest = 0, math.MaxUint32
	case c.latest == 0:
		c.earliest, c.latest = r.Order, r.Order
	case r.Order != 0:
		c.earliest, c.latest = min(c.earliest, r.Order), max(c.latest, r.Order)
	}
}

// WithPart yields the keys in memory that have a part of some kind, in order. It calls onPage before it reads a page of keys.
func (l *Ledger) WithPart(kind PartKind, onPage func()) iter.Seq2[ids.Key, string] {
	return func(yield func(ids.Key, string) bool) {
		for n := range l.pages {
			onPage()
			for keys := l.keysWith(n, hasAnnex, hasAnnex); keys != 0; keys &= keys - 1 {
				k := ids.Key(n*ids.PageSize + bits.TrailingZeros32(keys))
				if part := l.Part(k, kind); part != "" && !yield(k, part) {
					return
				}
			}
		}
	}
}
