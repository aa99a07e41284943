package ledger

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"emberline/internal/mem/prefetch"
	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/names"
	"emberline/internal/state/spill"
)

// A SpilledFunc is told which keys of a page have their records in the spill file, whenever those become more.
type SpilledFunc func(page int, keys uint32)

// IsDue reports whether SpillDue has anything to look at.
func (l *Ledger) IsDue() bool { return len(l.due) > 0 }

// SpillDue spills what is dead in the chunks that want it, and reports which keys. It is called between
// writes, since a booking's record is dead for a moment before it gets its slots.
func (l *Ledger) SpillDue(onSpill SpilledFunc) {
	due := l.due
	if l.due = due[:0]; l.putOff {
		return
	}
	for _, n := range due {
		if l.chunks[n].dead > 0 {
			l.spill(n, onSpill)
		}
	}
	l.closeGaps()
}

func (l *Ledger) spill(number int, onSpill SpilledFunc) {
	c, first, batch := &l.chunks[number], number*pagesPerChunk, binary.AppendUvarint(l.scratch[:0], l.chunks[number].lastBatch)
	l.fetchDead(new(prefetch.Batch), number)
	var last spilled
	var e Entry
	for n := first; n < first+pagesPerChunk; n++ {
		moved := l.pages[n]
		for dead := l.keysWith(n, Known|Active, Known) &^ moved.noticed; dead != 0; dead &= dead - 1 {
			k := ids.Key(n*ids.PageSize + bits.TrailingZeros32(dead))
			e.Reset()
			if l.Load(k, &e); !e.isSpillable() {
				continue
			}
			next := spilled{k % chunkSize, e.Record, e.parts[Orders], e.parts[Needs]}
			batch, last = next.appendAfter(batch, &last), next
			l.arena.giveBack(e.annex, e.annexBytes)
			moved.spilled, c.spilled = moved.spilled|1<<(k%ids.PageSize), c.spilled+1
		}
		if moved != l.pages[n] {
			l.moveRows(n, moved.spilled, c.isWide(n))
			onSpill(n, moved.spilled)
		}
	}
	if c.dead, l.scratch = 0, batch; last != (spilled{}) {
		c.lastBatch = l.File.Put(batch) // as putBatch would
	}
}

// wantsSpilling reports whether enough of a chunk is dead to pay for moving its rows.
// The least is also what bounds the batches that a lookup may have to read.
func (c *chunk) wantsSpilling() bool {
	return c.dead >= max(deadMin, (chunkSize-c.spilled)/8)
}

// fromSpillFile returns what is good until the next call.
func (l *Ledger) fromSpillFile(k ids.Key) *spilled {
	if f, c, i := &l.fetched, &l.chunks[k/chunkSize], k%chunkSize; f.batch != c.lastBatch || f.index != i {
		f.spilled, f.batch = findSpilled(l.File, c.lastBatch, i), c.lastBatch
	}
	return &l.fetched.spilled
}

// eagerEvery is how many commits apart an eager policy spills.
const eagerEvery = 8

// A chunk's records are spilled in batches. Each batch starts with the place of the one before,
// so that spilling more never has to read, and forks can share the batches that they have in common.

// putBatch spills records, after the batch at previous.
func putBatch(s spill.File, previous uint64, records []byte) (place uint64) {
	batch := make([]byte, 0, binary.MaxVarintLen64+len(records))
	return s.Put(append(binary.AppendUvarint(batch, previous), records...))
}

func getBatch(s spill.File, place uint64) (previous uint64, records string) {
	in := schema.ReadRow(s.Get(place))
	previous = in.Uint64()
	return previous, in.Rest()
}

// A spilled is one record in a batch. It is written as its differences from the one before.
type spilled struct {
	index ids.Key // in the chunk
	Record
	orders, needs string // only of a cancelled booking
}

// A cancel leaves its booking these parts, which only a later write about that booking or its request will read.
const (
	spilledParts    uint32 = 1<<Orders | 1<<Needs
	spilledBytesMax        = 1 << 10 // so that a batch is at most about 512 KiB
)

// isSpillable reports whether the spill file can take all of an entry that is dead.
func (e *Entry) isSpillable() bool {
	return e.has == 0 || e.Status == schema.StatusCancelled && e.has&^spilledParts|e.apart == 0 && e.annexBytes <= spilledBytesMax
}

func (s *spilled) appendAfter(b []byte, before *spilled) []byte {
	b = binary.AppendUvarint(b, uint64(s.index-before.index))
	b = binary.AppendVarint(b, int64(int32(s.Order-before.Order)))
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.Start)), uint64(s.Bits))
	b = binary.AppendUvarint(b, uint64(s.Owner))
	if b = append(binary.AppendUvarint(b, uint64(s.Version)), byte(s.Status)); s.HasRow() {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.Source)), uint64(s.Seq))
	}
	if s.Status == schema.StatusCancelled {
		b = schema.AppendText(schema.AppendText(b, s.orders), s.needs)
	}
	return b
}

// readAfter is the inverse of appendAfter. It takes the place of the record before.
func (s *spilled) readAfter(in *schema.RowReader) {
	s.index += ids.Key(in.Uint32())
	s.Order += uint32(in.Int32())
	s.Start = schema.Minute(in.Uint32())
	s.Bits, s.Owner, s.Version, s.Status = in.Uint32(), names.Owner(in.Uint32()), in.Uint32(), schema.Status(in.Byte())
	if s.Source, s.Seq = 0, 0; s.HasRow() {
		s.Source, s.Seq = names.SourceNumber(in.Uint32()), in.Uint32()
	}
	if s.orders, s.needs = "", ""; s.Status == schema.StatusCancelled {
		s.orders, s.needs = in.Text(), in.Text()
	}
}

// spilledIn yields all that a chunk has ever spilled, the latest batch first.
func spilledIn(s spill.File, lastBatch uint64) iter.Seq[spilled] {
	return func(yield func(spilled) bool) {
		for place := lastBatch; place != 0; {
			var records string
			place, records = getBatch(s, place)
			var at spilled
			for in := schema.ReadRow(records); in.Rest() != ""; {
				if at.readAfter(&in); !yield(at) {
					return
				}
			}
		}
	}
}

// findSpilled returns the record that was last spilled at an index of a chunk.
func findSpilled(s spill.File, lastBatch uint64, index ids.Key) spilled {
	for place := lastBatch; place != 0; {
		var records string
		place, records = getBatch(s, place)
		var at spilled
		for in := schema.ReadRow(records); in.Rest() != "" && at.index <= index; {
			if at.readAfter(&in); at.index == index {
				return at
			}
		}
	}
	panic("state: a record is missing from the spill file")
}
