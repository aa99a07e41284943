package column

import (
	"encoding/binary"
	"math"
)

// An interval is a range coder: each symbol narrows it to that symbol's share, and the bytes name a number inside what is
// left. The libraries' coders either send their tables with each message, or go bit by bit; see journal/tables-that-never-travel.md.
type interval struct {
	low   uint64 // in a decoder, how far the number lies above the low end
	width uint64
	bytes []byte // those written, or those yet to be read
}

// widthMin is the width below which the next four bytes are shifted out, or in.
const widthMin = 1 << 32

func newEncoding(room int) interval {
	return interval{width: math.MaxUint64, bytes: make([]byte, 0, room)}
}

func (iv *interval) encode(t *table, symbol byte) {
	unit, start := iv.width>>shareBits, t.starts[symbol]
	iv.raise(unit * uint64(start))
	if iv.width = unit * uint64(t.starts[int(symbol)+1]-start); iv.width < widthMin {
		iv.bytes = binary.BigEndian.AppendUint32(iv.bytes, uint32(iv.low>>32))
		iv.low, iv.width = iv.low<<32, iv.width<<32
	}
}

// raise adds to the low end, and carries into the bytes.
func (iv *interval) raise(by uint64) {
	if iv.low += by; iv.low < by {
		i := len(iv.bytes) - 1
		for ; iv.bytes[i] == math.MaxUint8; i-- {
			iv.bytes[i] = 0
		}
		iv.bytes[i]++
	}
}

// end returns the fewest bytes that name a number in the interval when zeros follow them.
func (iv *interval) end() []byte {
	for n := 0; ; n++ {
		if gap := -iv.low & (math.MaxUint64 >> (8 * n)); gap < iv.width {
			iv.raise(gap)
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

// decode returns some symbol whatever the bytes are.
func (iv *interval) decode(t *table) byte {
	unit, symbol, start, share := iv.width>>shareBits, int(t.sure), t.sureStart, t.sureShare
	if iv.low-unit*uint64(start) >= unit*uint64(share) {
		at := uint32(min(iv.low/unit, 1<<shareBits-1))
		for symbol = int(t.index[at>>(shareBits-indexBits)]); t.starts[symbol+1] <= at; {
			symbol++
		}
		start, share = t.starts[symbol], t.starts[symbol+1]-t.starts[symbol]
	}
	if iv.low, iv.width = iv.low-unit*uint64(start), unit*uint64(share); iv.width < widthMin {
		iv.shiftIn()
	}
	return byte(symbol)
}

func (iv *interval) shiftIn() {
	var next [4]byte
	iv.bytes = iv.bytes[copy(next[:], iv.bytes):]
	iv.low, iv.width = iv.low<<32|uint64(binary.BigEndian.Uint32(next[:])), iv.width<<32
}
