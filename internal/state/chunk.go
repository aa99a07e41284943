package state

import "slices"

const chunkSize = 256

// The columns of a packed chunk.
const (
	recordOrder = iota
	recordVersion
	recordStart
	recordBits
	recordOwner
	recordColumns
)

func (r record) values() [recordColumns]uint32 {
	return [...]uint32{
		recordOrder: r.order, recordVersion: r.version, recordStart: uint32(r.start), recordBits: r.bits, recordOwner: uint32(r.owner),
	}
}

// A chunk holds the records of chunkSize consecutive keys, and what doesn't fit in them.
// While it fills, they are plain. Later they are packed in rows; see packing.go.
type chunk struct {
	plain    *[chunkSize]record
	rows     []byte
	columns  [recordColumns]column
	rowBytes uint8
	owned    bool // otherwise a fork may see what the chunk points to

	slots     sideList[slotRef] // beyond the first
	conflicts sideList[uint64]
}

func (c *chunk) row(i key) []byte { return c.rows[int(i)*int(c.rowBytes):] }

func (c *chunk) get(i key) record {
	switch {
	case c.plain != nil:
		return c.plain[i]
	case c.rows == nil:
		return record{}
	}
	row := c.row(i)
	return record{
		order:   c.columns[recordOrder].get(row),
		version: c.columns[recordVersion].get(row),
		start:   Minute(c.columns[recordStart].get(row)),
		bits:    c.columns[recordBits].get(row),
		owner:   owner(c.columns[recordOwner].get(row)),
	}
}

// touch reads a record's memory, and waits for nothing that it reads; see prefetch.go.
func (c *chunk) touch(i key) uint64 {
	switch {
	case c.plain != nil:
		return uint64(c.plain[i].bits)
	case c.rows != nil:
		return uint64(c.row(i)[0])
	}
	return 0
}

// set needs a chunk that is owned.
func (c *chunk) set(i key, r record) {
	if c.plain != nil {
		c.plain[i] = r
		return
	}
	row := c.row(i)
	for j, v := range r.values() {
		if !c.columns[j].fits(v) {
			records := c.all()
			records[i] = r
			c.pack(&records)
			return
		}
		c.columns[j].set(row, v)
	}
}

func (c *chunk) all() (records [chunkSize]record) {
	for i := range records {
		records[i] = c.get(key(i))
	}
	return records
}

// pack puts records in the place of the chunk's, in new rows.
func (c *chunk) pack(records *[chunkSize]record) {
	var extents [recordColumns]extent
	var values [chunkSize][recordColumns]uint32
	for i := range records {
		values[i] = records[i].values()
		for j, v := range &values[i] {
			extents[j].take(v)
		}
	}
	if top := extents[recordVersion].top; top > 0 { // later versions will have higher keys
		extents[recordVersion].take(uint32(min(4*uint64(top), uint64(noKey))))
	}
	c.rowBytes = layOut(c.columns[:], extents[:])
	c.plain, c.rows = nil, make([]byte, chunkSize*int(c.rowBytes))
	for j, column := range c.columns {
		for i := range records {
			column.set(c.row(key(i)), values[i][j])
		}
	}
}

// own copies what a fork may see.
func (c *chunk) own() {
	switch {
	case c.rows != nil:
		c.rows = slices.Clone(c.rows)
	case c.plain != nil:
		c.plain = new(*c.plain)
	default:
		c.plain = new([chunkSize]record)
	}
	c.slots, c.conflicts, c.owned = slices.Clone(c.slots), slices.Clone(c.conflicts), true
}
