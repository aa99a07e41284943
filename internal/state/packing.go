package state

import (
	"encoding/binary"
	"math/bits"
)

// The ledger is much of a replica's memory, and the numbers in one chunk lie close together.
// So they are kept in rows that give each number only the
// bits that its column needs. A number that doesn't fit has all the rows laid out again.

// A column says where in a row one number is. Zero is kept as it is, since it often stands
// for nothing; any other value as its distance from base.
type column struct {
	base             uint32
	at, shift, width uint8 // a byte of the row, then bits of the word that starts there
}

// rowBytesMin lets a column be read as one word without leaving its row.
const rowBytesMin = 8

func (c *column) mask() uint64 { return 1<<(c.width&63) - 1 }

func (c *column) fits(v uint32) bool { return v == 0 || v > c.base && uint64(v-c.base) <= c.mask() }

func (c *column) get(row []byte) uint32 {
	v := uint32(binary.LittleEndian.Uint64(row[c.at:int(c.at)+8]) >> (c.shift & 63) & c.mask())
	return v + c.base&allIfAny(v)
}

// allIfAny sets every bit unless v is zero.
func allIfAny(v uint32) uint32 { return uint32(-int64(v) >> 63) }

// writeRow takes values that fit. It only writes, since reading a word back would wait for the last write.
func writeRow(row []byte, columns *[recordColumns]column, values *[recordColumns]uint32) {
	var word uint64
	at := 0
	for j := range columns {
		c, v := &columns[j], values[j]
		word, at = word>>(8*(int(c.at)-at)&63)|uint64(v-c.base&allIfAny(v))<<(c.shift&63), int(c.at)
		binary.LittleEndian.PutUint64(row[at:at+8], word)
	}
}

// An extent has the least and the greatest value of a column, zeros apart.
type extent struct {
	notBelow uint32 // the complement of the least less one, so that the zero extent is empty
	top      uint32
}

func (e extent) with(v uint32) extent { return extent{max(e.notBelow, ^(v - 1)), max(e.top, v)} }

func (e extent) size() uint32 { return e.top - min(^e.notBelow, e.top) }

// layOut makes columns for the extents, and returns the length of a row. Bits that are left
// over are shared out, and each extent lies in the middle of what its column can hold: values
// that creep in one direction then need a new layout only each time that they use up half.
func layOut(columns []column, extents []extent) (rowBytes uint8) {
	total := 0
	for i, e := range extents {
		columns[i].width = uint8(bits.Len32(e.size()))
		total += int(columns[i].width)
	}
	rowBytes = uint8(max((total+7)/8, rowBytesMin))
	for grown := true; grown; {
		grown = false
		for i := range columns {
			if c := &columns[i]; total < 8*int(rowBytes) && 0 < c.width && c.width < 32 {
				c.width, total, grown = c.width+1, total+1, true
			}
		}
	}
	offset := uint8(0)
	for i, e := range extents {
		c, below := &columns[i], e.top-e.size()
		c.base = below - min(below, (uint32(c.mask())-e.size())/2)
		c.at = min(offset/8, rowBytes-rowBytesMin)
		c.shift, offset = offset-8*c.at, offset+c.width
	}
	return rowBytes
}
