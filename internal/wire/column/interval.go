package column

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// An interval is a range coder: each symbol narrows it to that symbol's share, and the bytes name a number inside what is
// left. The libraries' coders either send their tables with each message, or go bit by bit; see journal/tables-that-never-travel.md.
type interval struct {
	low   uint64 // in a decoder, how far the number lies above the low end
	width uint64
	carry uint64 // out of an encoder's low end
	bytes []byte // those written, or those yet to be read
}

// widthMin is the width below which the next four bytes are shifted out, or in.
const widthMin = 1 << 32

func newEncoding(room int) interval {
	return interval{width: math.MaxUint64, bytes: make([]byte, 0, room)}
}

// symbol codes v. Most of a model's time passes through here, so it calls nothing on its usual ways.
// A decoder returns some symbol whatever the bytes are.
func (s *sheet) symbol(col column, v byte) byte {
	variants, variant := s.tables[col%(1<<columnBits)], int(col>>columnBits)
	if s.allowed--; s.allowed < 0 || variant >= len(variants) || variants[variant] == nil {
		return s.unusualSymbol(col, v)
	}
	t, iv := variants[variant], &s.symbols
	unit := iv.width >> shareBits
	if !s.decoding {
		if int(v)+1 >= len(t.cells) {
			t.widen(int(v))
		}
		c := &t.cells[v]
		c.count++
		iv.width = unit * uint64(t.cells[int(v)+1].start-c.start)
		iv.raise(unit * uint64(c.start))
	} else if above, width := iv.low-unit*uint64(t.sureStart), unit*uint64(t.sureShare); above < width {
		v, iv.low, iv.width = t.sure, above, width
		t.sureCount++
	} else {
		at := uint32(min(iv.low/unit, 1<<shareBits-1))
		if last := len(t.cells) - 1; at >= t.cells[last].start {
			t.widen(min(last+int((at-t.cells[last].start)/t.rest), math.MaxUint8))
		}
		cells, symbol := t.cells, int(t.index[at>>(t.partBits%32)])
		for cells[symbol+1].start <= at {
			symbol++
		}
		c := &cells[symbol]
		c.count++
		v, iv.low, iv.width = byte(symbol), iv.low-unit*uint64(c.start), unit*uint64(cells[symbol+1].start-c.start)
	}
	if t.due--; t.due == 0 || iv.width < widthMin {
		return s.afterSymbol(t, v)
	}
	return v
}

// afterSymbol does what is due only now and then, and returns v.
func (s *sheet) afterSymbol(t *table, v byte) byte {
	if iv := &s.symbols; iv.width < widthMin && s.decoding {
		iv.shiftIn()
	} else if iv.width < widthMin {
		iv.shiftOut()
	}
	if t.due == 0 {
		t.review(s.decoding)
	}
	return v
}

func (iv *interval) raise(by uint64) {
	low, carry := bits.Add64(iv.low, by, 0)
	iv.low, iv.carry = low, iv.carry+carry
}

// settle takes the carry into the bytes.
func (iv *interval) settle() {
	for i := len(iv.bytes) - 4; i >= 0; i -= 4 {
		sum := uint64(binary.BigEndian.Uint32(iv.bytes[i:])) + iv.carry
		binary.BigEndian.PutUint32(iv.bytes[i:], uint32(sum))
		if iv.carry = sum >> 32; iv.carry == 0 {
			return
		}
	}
}

func (iv *interval) shiftOut() {
	iv.settle()
	iv.bytes = binary.BigEndian.AppendUint32(iv.bytes, uint32(iv.low>>32))
	iv.low, iv.width = iv.low<<32, iv.width<<32
}

// end returns the fewest bytes that name a number in the interval when zeros follow them.
func (iv *interval) end() []byte {
	for n := 0; ; n++ {
		if gap := -iv.low & (math.MaxUint64 >> (8 * n)); gap < iv.width {
			iv.raise(gap)
			iv.settle()
			return binary.BigEndian.AppendUint64(iv.bytes, iv.low)[:len(iv.bytes)+n]
		}
	}
}

func newDecoding(bytes []byte) interval {
	iv := interval{bytes: bytes}
	iv.shiftIn()
	iv.shiftIn()
	iv.width = math.MaxUint64
	return iv
}

func (iv *interval) shiftIn() {
	var next [4]byte
	if len(iv.bytes) >= len(next) {
		next, iv.bytes = [4]byte(iv.bytes), iv.bytes[len(next):]
	} else {
		iv.bytes = iv.bytes[copy(next[:], iv.bytes):]
	}
	iv.low, iv.width = iv.low<<32|uint64(binary.BigEndian.Uint32(next[:])), iv.width<<32
}
