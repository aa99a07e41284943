package pattern

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/s2"
)

// A sheet holds one message: its symbols, the bits that no table would shrink, and long texts. Only the tables outlast the message.
//
// Symbols are coded by rANS (Duda, 2013), whose decoder needs no division. Its encoder works from the last symbol to the first, so it collects their shares.
// A packed sheet is the texts as a block of S2 or else nothing, and the symbols, each after its length; and then the noise.
type sheet struct {
	encoding bool
	state    uint64
	symbols  []byte // a decoder has only those that are yet to be read, and likewise of the texts
	texts    []byte
	noise    []byte // a decoder's has noisePadding
	noiseAt  uint   // in bits
	shares   []share
	tables   [columnCount]*table
}

type share struct{ start, size uint16 }

// The state is at least stateMin, once it has taken in any word.
const stateMin, noisePadding = 1 << 31, 8

func (s *sheet) pack(b []byte) []byte {
	var state uint64
	words := s.symbols[:0]
	for _, share := range slices.Backward(s.shares) {
		size := uint64(share.size)
		if state >= size<<(63-shareBits) {
			words, state = binary.BigEndian.AppendUint32(words, uint32(state)), state>>32
		}
		state = state/size<<shareBits + state%size + uint64(share.start)
	}
	words = binary.BigEndian.AppendUint64(words, state)
	slices.Reverse(words)
	var texts []byte
	if len(s.texts) > 0 {
		texts = s2.EncodeBetter(nil, s.texts)
	}
	b = append(binary.AppendUvarint(b, uint64(len(texts))), texts...)
	b = append(append(binary.AppendUvarint(b, uint64(len(words)/4)), words...), s.noise[:(s.noiseAt+7)/8]...)
	s.symbols, s.shares, s.texts, s.noise, s.noiseAt = words, s.shares[:0], s.texts[:0], s.noise[:0], 0
	return b
}

func (s *sheet) unpack(b []byte) {
	cut := func(unit uint64) (part []byte) {
		size, n := binary.Uvarint(b)
		require(n > 0 && size <= uint64(len(b)-n)/unit, "a part is cut short")
		part, b = b[n:][:size*unit], b[n:][size*unit:]
		return part
	}
	if s.texts = cut(1); len(s.texts) > 0 {
		size, err := s2.DecodedLen(s.texts)
		require(err == nil && size <= textsMax, "too long a text")
		s.texts, err = s2.Decode(nil, s.texts)
		require(err == nil, "malformed texts")
	}
	words := cut(4)
	require(len(words) >= 8, "no symbols")
	s.state, s.symbols = binary.LittleEndian.Uint64(words), words[8:]
	s.noise, s.noiseAt = append(append(s.noise[:0], b...), make([]byte, noisePadding)...), 0
}

func (s *sheet) drained() bool {
	return s.state == 0 && len(s.symbols)+len(s.texts) == 0 && int(s.noiseAt+7)/8 == len(s.noise)-noisePadding
}

// symbol codes v. Much of a model's time passes through here.
func (s *sheet) symbol(col column, v byte) byte {
	t := s.tables[col]
	if t == nil || t.due == 0 {
		t = s.review(col)
	}
	if t.due--; s.encoding {
		c := &t.cells[v]
		c.count, t.highest = c.count+1, max(t.highest, v)
		s.shares = append(s.shares, share{c.start, t.cells[int(v)+1].start - c.start})
		return v
	}
	at := uint16(s.state % (1 << shareBits))
	v = t.index[at>>(shareBits-indexBits)]
	for v += byte(oneIf(t.cells[int(v)+1].start <= at)); t.cells[int(v)+1].start <= at; { // the first step takes no branch
		v++
	}
	c := &t.cells[v]
	c.count, t.highest = c.count+1, max(t.highest, v)
	state := uint64(t.cells[int(v)+1].start-c.start)*(s.state>>shareBits) + uint64(at-c.start)
	if state < stateMin && len(s.symbols) >= 4 {
		state, s.symbols = state<<32|uint64(binary.LittleEndian.Uint32(s.symbols)), s.symbols[4:]
	}
	s.state = state
	return v
}

func (s *sheet) review(col column) *table {
	if s.tables[col] == nil {
		s.tables[col] = new(table)
	}
	s.tables[col].review(!s.encoding)
	return s.tables[col]
}

// bits codes the low n bits of v as they are. There are at most 56.
func (s *sheet) bits(v uint64, n uint) uint64 {
	at, mask := s.noiseAt, uint64(1)<<(n%64)-1
	if s.noiseAt += n; at/8+8 > uint(len(s.noise)) {
		require(s.encoding, "the bits are cut short")
		s.noise = append(s.noise, make([]byte, 256)...)
	}
	word := (*[8]byte)(s.noise[at/8:])
	if s.encoding {
		binary.LittleEndian.PutUint64(word[:], uint64(word[0])|v&mask<<(at%8))
		return v & mask
	}
	return binary.LittleEndian.Uint64(word[:]) >> (at % 8) & mask
}

func (s *sheet) bits64(v uint64) uint64 { return s.bits(v>>32, 32)<<32 | s.bits(v, 32) }

// A number is coded like a float: its length and leading bits make a bucket, which goes into a column, and the remaining bits are noise.
const (
	leadingBits = 2   // after the first one
	exactBits   = 4   // a number with no more has a bucket to itself
	bucketHuge  = 127 // all 64 bits follow
)

func bucketOf(v uint64) byte {
	if v < 1<<exactBits {
		return byte(v)
	}
	dropped := bits.Len64(v) - leadingBits - 1
	return byte(min(1<<exactBits+(dropped-exactBits+leadingBits-1)<<leadingBits+int(v>>dropped), bucketHuge))
}

type bucket struct {
	least uint64
	bits  uint
}

var buckets = func() (all [256]bucket) {
	for i, least := 0, uint64(0); i < bucketHuge; i++ {
		all[i] = bucket{least, uint(oneIf(i >= 1<<exactBits) * (bits.Len64(least) - leadingBits - 1))}
		least += 1 << all[i].bits
	}
	return all
}()

// inBucket codes which of a bucket's numbers v is.
func (s *sheet) inBucket(bucket byte, v uint64) uint64 {
	if bucket >= bucketHuge {
		return s.bits64(v)
	}
	b := &buckets[bucket]
	return b.least | s.bits(v, b.bits)
}

func (s *sheet) number(col column, v uint64) uint64 {
	var bucket byte
	if s.encoding {
		bucket = bucketOf(v)
	}
	return s.inBucket(s.symbol(col, bucket), v)
}

// flagged codes a number and a flag in one symbol.
func (s *sheet) flagged(col column, v uint64, flag bool) (uint64, bool) {
	var symbol byte
	if s.encoding {
		symbol = bucketOf(v)<<1 | byte(oneIf(flag))
	}
	symbol = s.symbol(col, symbol)
	return s.inBucket(symbol>>1, v), symbol&1 != 0
}

// near codes v by its distance from a prediction, wrapping around if it must. The sign is free if it never varies.
func (s *sheet) near(col column, predicted, v uint64) uint64 {
	distance := int64(v - predicted)
	size, negative := s.flagged(col, uint64(distance^distance>>63), distance < 0)
	return predicted + (size ^ -uint64(oneIf(negative)))
}

// split codes v as whole units and a rest, at most 255. If values keep to some grid
// within the unit, such as quarters of an hour, the rest's column finds that out.
func (s *sheet) split(wholes, rests column, unit, v int64) int64 {
	var whole, rest int64
	if s.encoding {
		whole, rest = v/unit, v%unit
		whole, rest = whole+rest>>63, rest+unit&(rest>>63) // rounded down
	}
	return int64(s.near(wholes, 0, uint64(whole)))*unit + int64(s.symbol(rests, byte(rest)))
}

// count codes a number from 0 to limit.
func (s *sheet) count(col column, n, limit int) int {
	v := s.number(col, uint64(n))
	require(v <= uint64(limit), "a count is over its limit")
	return int(v)
}

// exactly is count with a symbol for each of the first numbers, whose likelihood may then differ from column to column.
func (s *sheet) exactly(col column, n, limit int) int {
	const beyond = 255
	if symbol := int(s.symbol(col, byte(min(n, beyond)))); symbol < beyond {
		require(symbol <= limit, "a count is over its limit")
		return symbol
	}
	require(limit >= beyond, "a count is over its limit")
	return beyond + s.count(colBeyond, n-beyond, limit-beyond)
}

func (s *sheet) flag(col column, v bool) bool { return s.symbol(col, byte(oneIf(v))) != 0 }

// text codes one that is long or has no pattern, and appends it to b.
func (s *sheet) text(b []byte, v string) []byte {
	n := s.count(colTextLength, len(v), textsMax)
	if s.encoding {
		s.texts = append(s.texts, v...)
		return append(b, v...)
	}
	require(n <= len(s.texts), "a text is cut short")
	b, s.texts = append(b, s.texts[:n]...), s.texts[n:]
	return b
}
