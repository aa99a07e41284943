package state

import (
	"iter"
	"math/bits"
	"slices"
)

const chunkSize = 512

// The columns of a packed chunk.
const (
	recordOrder = iota
	recordVersion
	recordStart
	recordSlot // the bits above the flags
	recordOwner
	recordStatus // above the flags, which mostly go with it
	recordSource
	recordSeq
	recordColumns
)

func (r *record) values() [recordColumns]uint32 {
	return [...]uint32{
		recordOrder: r.order, recordVersion: r.version, recordStart: uint32(r.start), recordSlot: r.bits >> flagBits, recordOwner: uint32(r.owner),
		recordStatus: uint32(r.status)<<flagBits | r.bits&allFlags, recordSource: uint32(r.source), recordSeq: r.seq,
	}
}

// A chunk holds the records of chunkSize consecutive keys, and what doesn't fit in them.
// While it fills, they are plain. Later they are packed in rows (packing.go), and those
// that are dead give up their rows and go to the shelf (shelf.go).
type chunk struct {
	plain    *[chunkSize]record
	owned    bool // otherwise a fork may see what the chunk points to
	rowBytes uint8
	dead     uint16 // records in rows
	rows     []byte // for the keys that are not shelved
	columns  [recordColumns]column

	lastBatch uint64 // its place on the shelf, or zero
	shelved   keySet

	slots     sideList[slotRef] // beyond the first
	conflicts sideList[uint64]
}

// A keySet has a bit for each key of a chunk.
type keySet [chunkSize / 64]uint64

func (s *keySet) has(i key) bool { return s[i/64]>>(i%64)&1 != 0 }
func (s *keySet) add(i key)      { s[i/64] |= 1 << (i % 64) }
func (s *keySet) remove(i key)   { s[i/64] &^= 1 << (i % 64) }

// below counts the members that are less than i.
func (s *keySet) below(i key) int {
	n := bits.OnesCount64(s[i/64] & (1<<(i%64) - 1))
	for _, word := range s[:i/64] {
		n += bits.OnesCount64(word)
	}
	return n
}

// others yields the keys that are not in the set, in order.
func (s *keySet) others() iter.Seq[key] {
	return func(yield func(key) bool) {
		for n, word := range s {
			for word = ^word; word != 0; word &= word - 1 {
				if !yield(key(64*n+bits.TrailingZeros64(word)) % chunkSize) {
					return
				}
			}
		}
	}
}

func (s *keySet) count() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// row needs a key that is not shelved.
func (c *chunk) row(i key) []byte { return c.rows[(int(i)-c.shelved.below(i))*int(c.rowBytes):] }

// get needs a key that is not shelved.
func (c *chunk) get(i key) record {
	switch {
	case c.plain != nil:
		return c.plain[i]
	case c.rowBytes == 0:
		return record{}
	}
	return c.read(c.row(i))
}

func (c *chunk) read(row []byte) record {
	status := c.columns[recordStatus].get(row)
	return record{
		order:   c.columns[recordOrder].get(row),
		version: c.columns[recordVersion].get(row),
		start:   Minute(c.columns[recordStart].get(row)),
		bits:    c.columns[recordSlot].get(row)<<flagBits | status&allFlags,
		owner:   owner(c.columns[recordOwner].get(row)),
		status:  Status(status >> flagBits),
		source:  sourceNumber(c.columns[recordSource].get(row)),
		seq:     c.columns[recordSeq].get(row),
	}
}

func (c *chunk) isShelved(i key) bool { return c.plain == nil && c.shelved.has(i) }

// set needs a chunk that is owned. A key that was shelved gets a row again.
func (c *chunk) set(i key, r record) {
	if c.plain != nil {
		c.plain[i] = r
		return
	}
	if r.isDead() {
		c.dead++
	}
	if !c.shelved.has(i) {
		row := c.row(i)
		if (record{bits: c.columns[recordStatus].get(row)}).isDead() {
			c.dead--
		}
		if c.write(row, &r) {
			return
		}
	}
	c.packWith(i, r)
}

func (c *chunk) packWith(i key, r record) {
	var records [chunkSize]record
	c.unpack(&records)
	records[i] = r
	c.shelved.remove(i)
	c.pack(&records)
}

// write reports whether r fits in a row.
func (c *chunk) write(row []byte, r *record) bool {
	values := r.values()
	for j, v := range &values {
		if !c.columns[j].fits(v) {
			return false
		}
	}
	writeRow(row, &c.columns, &values)
	return true
}

// all gives the zero record for a key that is shelved.
func (c *chunk) all() (records [chunkSize]record) {
	if c.plain != nil {
		return *c.plain
	}
	c.unpack(&records)
	return records
}

// unpack is all for a packed chunk, and records that are zero.
func (c *chunk) unpack(records *[chunkSize]record) {
	if rows := c.rows; len(rows) > 0 {
		for i := range c.shelved.others() {
			records[i], rows = c.read(rows), rows[c.rowBytes:]
		}
	}
}

// wantsShelving reports whether enough of a packed chunk is dead to pay for packing it again.
// The least is also what bounds the batches that a lookup may have to read.
func (c *chunk) wantsShelving() bool {
	const deadMin = 16
	return c.dead >= deadMin && int(c.dead) >= (chunkSize-c.shelved.count())/8
}

// shelve moves the dead records to the shelf, and packs the others in new rows.
func (c *chunk) shelve(shelf Shelf) {
	records := c.plain
	if records == nil {
		records = new([chunkSize]record)
		c.unpack(records)
	}
	batch := make([]byte, 0, 8*chunkSize)
	var last shelved
	for i := range c.shelved.others() {
		if records[i].isDead() {
			next := shelved{i, records[i]}
			batch, last = next.appendAfter(batch, &last), next
			c.shelved.add(i)
		}
	}
	if c.dead = 0; len(batch) > 0 {
		c.lastBatch = putBatch(shelf, c.lastBatch, batch)
	}
	c.pack(records)
}

// pack puts records in the place of the chunk's, in new rows. It passes over those of shelved keys.
func (c *chunk) pack(records *[chunkSize]record) {
	kept := make([][recordColumns]uint32, 0, chunkSize)
	for i := range c.shelved.others() {
		kept = append(kept, records[i].values())
	}
	var extents [recordColumns]extent
	for j := range extents {
		var e extent
		for i := range kept {
			e = e.with(kept[i][j])
		}
		extents[j] = e
	}
	if extents[recordVersion].top > 0 { // these bookings are being edited, from any stream and under ever higher keys
		extents[recordStatus] = extents[recordStatus].with(uint32(StatusCancelled)<<flagBits | known | cancelled)
		for _, j := range [...]int{recordVersion, recordSource} {
			if top := extents[j].top; top > 0 {
				extents[j] = extents[j].with(1).with(uint32(min(2*uint64(top), uint64(noKey))))
			}
		}
	}
	c.rowBytes = layOut(c.columns[:], extents[:])
	c.plain, c.rows = nil, make([]byte, len(kept)*int(c.rowBytes))
	for i := range kept {
		writeRow(c.rows[i*int(c.rowBytes):], &c.columns, &kept[i])
	}
}

// own copies what a fork may see. A new chunk takes the spare records, if there are any.
func (c *chunk) own(spare **[chunkSize]record) {
	switch {
	case c.plain != nil:
		c.plain = new(*c.plain)
	case c.rowBytes != 0:
		c.rows = slices.Clone(c.rows)
	case *spare != nil:
		c.plain, *spare = *spare, nil
		clear(c.plain[:])
	default:
		c.plain = new([chunkSize]record)
	}
	c.slots, c.conflicts, c.owned = slices.Clone(c.slots), slices.Clone(c.conflicts), true
}
