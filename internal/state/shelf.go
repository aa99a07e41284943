package state

import (
	"encoding/binary"
	"iter"
	"sync"

	"emberline/internal/schema"
)

// Most writes leave nothing live: an amend, a cancel, a rejection, a booking that has been
// cancelled. Their ids stay taken for ever, but are seldom asked about. So their records, and
// the text of such ids, leave memory for a shelf. Memory still says which ids are there, so
// that a new id is known to be new without a look at the shelf.

// A Shelf keeps bytes outside the heap for as long as the tables last. It is shared by tables
// and all their forks, detached or not, so it must be safe for concurrent use.
type Shelf interface {
	// Put copies data, and returns its place, which is never zero. It doesn't wait for a disk.
	Put(data []byte) (place uint64)
	// Get returns exactly what was put. If it can't, it panics, and the tables are of no
	// further use. That spares every read of the state an error that its caller could only pass up.
	Get(place uint64) string
}

// Shelving says where tables put what is seldom needed. The zero value keeps it in memory.
type Shelving struct {
	Shelf Shelf
	// Eager shelves after every few dead writes. That is slow, and is for tests, which would
	// otherwise need a hundred thousand writes to get so far.
	Eager bool
}

const eagerEvery = 8

// A memoryShelf is the shelf of tables that have been given none.
type memoryShelf struct {
	mu    sync.Mutex
	items []string
}

func (s *memoryShelf) Put(data []byte) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.items = append(s.items, string(data))
	return uint64(len(s.items))
}

func (s *memoryShelf) Get(place uint64) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.items[place-1]
}

// A chunk's records are shelved in batches. Each batch starts with the place of the one before,
// so that shelving more never has to read, and forks can share the batches that they have in common.

// putBatch shelves records, after the batch at previous.
func putBatch(s Shelf, previous uint64, records []byte) (place uint64) {
	batch := make([]byte, 0, binary.MaxVarintLen64+len(records))
	return s.Put(append(binary.AppendUvarint(batch, previous), records...))
}

func getBatch(s Shelf, place uint64) (previous uint64, records string) {
	in := schema.ReadRow(s.Get(place))
	previous = in.Uint64()
	return previous, in.Rest()
}

// A shelved is one record in a batch. It is written as its differences from the one before.
type shelved struct {
	index key // in the chunk
	record
	orders, needs string // only of a cancelled booking
}

// A cancel leaves its booking these parts, which only a later write about that booking or its request will read.
const (
	shelvedParts    uint32 = 1<<(firstExtra+partKind(orders)) | 1<<(firstExtra+partKind(needs))
	shelvedBytesMax        = 1 << 10 // so that a batch is at most about 512 KiB
)

// isShelvable reports whether the shelf can take all of an entry that is dead.
func (e *entry) isShelvable() bool {
	return e.has == 0 || e.status == schema.StatusCancelled && e.has&^shelvedParts|e.apart == 0 && e.annexBytes <= shelvedBytesMax
}

func (s *shelved) appendAfter(b []byte, before *shelved) []byte {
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
func (s *shelved) readAfter(in *schema.RowReader) {
	s.index += key(in.Uint32())
	s.order += uint32(in.Int32())
	s.start = schema.Minute(in.Uint32())
	s.bits, s.owner, s.version, s.status = in.Uint32(), owner(in.Uint32()), in.Uint32(), schema.Status(in.Byte())
	if s.source, s.seq = 0, 0; s.hasRow() {
		s.source, s.seq = sourceNumber(in.Uint32()), in.Uint32()
	}
	if s.orders, s.needs = "", ""; s.status == schema.StatusCancelled {
		s.orders, s.needs = in.Text(), in.Text()
	}
}

// shelvedIn yields all that a chunk has ever shelved, the latest batch first.
func shelvedIn(s Shelf, lastBatch uint64) iter.Seq[shelved] {
	return func(yield func(shelved) bool) {
		for place := lastBatch; place != 0; {
			var records string
			place, records = getBatch(s, place)
			var at shelved
			for in := schema.ReadRow(records); in.Rest() != ""; {
				if at.readAfter(&in); !yield(at) {
					return
				}
			}
		}
	}
}

// findShelved returns the record that was last shelved at an index of a chunk.
func findShelved(s Shelf, lastBatch uint64, index key) shelved {
	for place := lastBatch; place != 0; {
		var records string
		place, records = getBatch(s, place)
		var at shelved
		for in := schema.ReadRow(records); in.Rest() != "" && at.index <= index; {
			if at.readAfter(&in); at.index == index {
				return at
			}
		}
	}
	panic("state: a record is missing from the shelf")
}
