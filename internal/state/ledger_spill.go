package state

import (
	"encoding/binary"
	"iter"

	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/names"
	"emberline/internal/state/spill"
)

// Most writes leave nothing live: an amend, a cancel, a rejection, a booking that has been
// cancelled. Their ids stay taken for ever, but are seldom asked about. So their records, and
// the text of such ids, leave memory for a spill file. Memory still says which ids are there, so
// that a new id is known to be new without a look at the spill file.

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
	record
	orders, needs string // only of a cancelled booking
}

// A cancel leaves its booking these parts, which only a later write about that booking or its request will read.
const (
	spilledParts    uint32 = 1<<(firstExtra+partKind(orders)) | 1<<(firstExtra+partKind(needs))
	spilledBytesMax        = 1 << 10 // so that a batch is at most about 512 KiB
)

// isSpillable reports whether the spill file can take all of an entry that is dead.
func (e *entry) isSpillable() bool {
	return e.has == 0 || e.status == schema.StatusCancelled && e.has&^spilledParts|e.apart == 0 && e.annexBytes <= spilledBytesMax
}

func (s *spilled) appendAfter(b []byte, before *spilled) []byte {
	b = binary.AppendUvarint(b, uint64(s.index-before.index))
	b = binary.AppendVarint(b, int64(int32(s.order-before.order)))
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.start)), uint64(s.bits))
	b = binary.AppendUvarint(b, uint64(s.owner))
	if b = append(binary.AppendUvarint(b, uint64(s.version)), byte(s.status)); s.hasRow() {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.source)), uint64(s.seq))
	}
	if s.status == schema.StatusCancelled {
		b = schema.AppendText(schema.AppendText(b, s.orders), s.needs)
	}
	return b
}

// readAfter is the inverse of appendAfter. It takes the place of the record before.
func (s *spilled) readAfter(in *schema.RowReader) {
	s.index += ids.Key(in.Uint32())
	s.order += uint32(in.Int32())
	s.start = schema.Minute(in.Uint32())
	s.bits, s.owner, s.version, s.status = in.Uint32(), names.Owner(in.Uint32()), in.Uint32(), schema.Status(in.Byte())
	if s.source, s.seq = 0, 0; s.hasRow() {
		s.source, s.seq = names.SourceNumber(in.Uint32()), in.Uint32()
	}
	if s.orders, s.needs = "", ""; s.status == schema.StatusCancelled {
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
