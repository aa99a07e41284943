package schema

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"emberline/internal/mem"
	"emberline/internal/schema/geo"
)

// Results and requests travel as compact strings, called rows. Numbers are varints, and texts and lists follow their length.

// AppendFlag appends a byte that Count(1) reads.
func AppendFlag(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendPoint appends a latitude and a longitude.
func AppendPoint(b []byte, p geo.Point) []byte {
	b = binary.AppendVarint(b, int64(p.Lat))
	return binary.AppendVarint(b, int64(p.Lon))
}

// AppendTags appends a count and that many texts.
func AppendTags(b []byte, tags []string) []byte {
	b = binary.AppendUvarint(b, uint64(len(tags)))
	for _, tag := range tags {
		b = AppendText(b, tag)
	}
	return b
}

// AppendText appends a length and that many bytes.
func AppendText(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// BeginText starts a text whose length is not yet known. The caller appends its bytes, and
// then passes start to EndText.
func BeginText(b []byte) (row []byte, start int) { return append(b, 0), len(b) + 1 }

// EndText writes the length of the text that runs from start to the end of b.
func EndText(b []byte, start int) []byte {
	size := len(b) - start
	if size < 0x80 {
		b[start-1] = byte(size)
		return b
	}
	var length [binary.MaxVarintLen64]byte
	return slices.Replace(b, start-1, start, binary.AppendUvarint(length[:0], uint64(size))...)
}

// AppendAttribute appends a field that an older release can keep without understanding it.
// The attributes of a row come at its end, in rising order of tag.
func AppendAttribute(b []byte, tag uint8, value string) []byte {
	return AppendText(append(b, tag), value)
}

// WithAttribute sets one attribute among others, which stay in the order of their tags.
func WithAttribute(attributes string, tag uint8, value string) string {
	var below, above []byte
	for in := ReadRow(attributes); in.Rest() != ""; {
		if other, text := in.Byte(), in.Text(); other < tag {
			below = AppendAttribute(below, other, text)
		} else if other > tag {
			above = AppendAttribute(above, other, text)
		}
	}
	return string(AppendAttribute(below, tag, value)) + string(above)
}

// A RowReader takes a row apart. After a failure it yields zeros, so callers check once.
type RowReader struct {
	row    string
	at     int // a place, and not a shorter string, since storing a pointer costs more
	failed bool
}

// ReadRow returns a reader at the start of row. The strings that it yields are parts of row.
func ReadRow(row string) RowReader { return RowReader{row: row} }

// Rest returns what is yet to be read.
func (in *RowReader) Rest() string { return in.row[in.at:] }

// Done reports whether the whole row has been read without a failure.
func (in *RowReader) Done() bool { return !in.failed && in.at == len(in.row) }

// Failed reports whether a read has failed.
func (in *RowReader) Failed() bool { return in.failed }

// Offset returns how many bytes have been read.
func (in *RowReader) Offset() int { return in.at }

// Seek goes on from an offset within the row.
func (in *RowReader) Seek(offset int) { in.at = offset }

// Span returns the bytes between two offsets.
func (in *RowReader) Span(from, to int) string { return in.row[from:to] }

// Require makes the reader fail unless ok.
func (in *RowReader) Require(ok bool) {
	if !ok {
		in.at, in.failed = len(in.row), true
	}
}

// Byte reads one byte.
func (in *RowReader) Byte() byte {
	if at := in.at; uint(at) < uint(len(in.row)) {
		in.at++
		return in.row[at]
	}
	in.failed = true
	return 0
}

// Uint64 reads a varint, which must be in its shortest form.
func (in *RowReader) Uint64() (v uint64) {
	if at := in.at; at >= 0 && at <= len(in.row)-8 { // a loop would guess wrong at its end
		const more = 0x8080808080808080
		word := binary.LittleEndian.Uint64([]byte(in.row[at : at+8]))
		top := uint(bits.TrailingZeros64(^word & more)) // the top bit of its last byte
		if word &= 1<<(top&63) - 1; top < 64 && word>>((top-7)&63)|uint64(top>>3-1)>>31 != 0 {
			word = word&0x007f007f007f007f | word>>1&0x3f803f803f803f80
			word = word&0x00003fff00003fff | word>>2&0x0fffc0000fffc000
			in.at = at + int(top>>3) + 1
			return word&0x0fffffff | word>>4&0x00fffffff0000000
		}
	}
	for row, at, shift := in.row, in.at, 0; uint(at) < uint(len(row)) && shift < 64; at, shift = at+1, shift+7 {
		b := uint64(row[at])
		if v |= b & 0x7f << (shift & 63); b < 0x80 {
			if shift > 0 && (b == 0 || v>>(shift&63) != b) {
				break
			}
			in.at = at + 1
			return v
		}
	}
	in.Require(false)
	return 0
}

// Uint32 reads a varint that must fit in 32 bits.
func (in *RowReader) Uint32() uint32 {
	v := in.Uint64()
	in.Require(v <= math.MaxUint32)
	return uint32(v)
}

// Int32 reads a signed varint.
func (in *RowReader) Int32() int32 {
	zigzag := in.Uint32()
	return int32(zigzag>>1) ^ -int32(zigzag&1)
}

// Count reads a number from 0 to limit.
func (in *RowReader) Count(limit int) int {
	if at := in.at; uint(at) < uint(len(in.row)) && int(in.row[at]) <= min(limit, 0x7f) { // the usual, small number
		in.at++
		return int(in.row[at])
	}
	n := in.Uint64()
	if n > uint64(limit) {
		in.Require(false)
		return 0
	}
	return int(n)
}

// Text reads what AppendText wrote.
func (in *RowReader) Text() string {
	if row, at := in.row, in.at; uint(at) < uint(len(row)) { // the usual, short text
		if end := at + 1 + int(row[at]); row[at] < 0x80 && end <= len(row) {
			in.at = end
			return row[at+1 : end]
		}
	}
	return in.Take(in.Uint64())
}

// Take reads the next n bytes.
func (in *RowReader) Take(n uint64) string {
	if n > uint64(len(in.row)-in.at) {
		in.Require(false)
		return ""
	}
	in.at += int(n)
	return in.row[in.at-int(n) : in.at]
}

// Point reads what AppendPoint wrote.
func (in *RowReader) Point() geo.Point { return geo.Point{Lat: in.Int32(), Lon: in.Int32()} }

// Tags reads what AppendTags wrote, into the memory of tags.
func (in *RowReader) Tags(tags []string) []string {
	tags = mem.Resize(tags, in.Count(TagsMax))
	for i := range tags {
		tags[i] = in.Text()
	}
	return tags
}

// Attributes reads the rest of the row, which must be what AppendAttribute wrote.
func (in *RowReader) Attributes() string {
	all := in.Rest()
	for last := -1; in.Rest() != ""; {
		tag := int(in.Byte())
		in.Text()
		in.Require(tag > last)
		last = tag
	}
	return all
}

// BigEndian64 reads eight bytes, the highest first.
func (in *RowReader) BigEndian64() uint64 {
	return bits.ReverseBytes64(uint64(in.Fixed32()) | uint64(in.Fixed32())<<32)
}

// Fixed32 reads four bytes, the lowest first.
func (in *RowReader) Fixed32() uint32 {
	if b := in.Take(4); len(b) == 4 {
		return uint32(b[0]) | uint32(b[1])<<8 | uint32(b[2])<<16 | uint32(b[3])<<24
	}
	return 0
}

// AppendPositions appends a count and that many positions.
func AppendPositions(b []byte, positions []Position) []byte {
	b = binary.AppendUvarint(b, uint64(len(positions)))
	for _, p := range positions {
		b = binary.AppendUvarint(binary.AppendUvarint(b, p.Stream), p.Seq)
	}
	return b
}

// Positions reads what AppendPositions wrote, into the memory of positions.
func (in *RowReader) Positions(positions []Position, limit int) []Position {
	positions = mem.Resize(positions, in.Count(limit))
	for i := range positions {
		positions[i] = Position{in.Uint64(), in.Uint64()}
	}
	return positions
}

// AppendUint32 is binary.AppendUvarint without a loop. It may write beyond what it returns.
func AppendUint32(b []byte, word uint32) []byte {
	v, last := uint64(word), (bits.Len32(word|1)-1)*37>>8
	v = v&0x7f | v<<1&(0x7f<<8) | v<<2&(0x7f<<16) | v<<3&(0x7f<<24) | v<<4&(0x7f<<32)
	return binary.LittleEndian.AppendUint64(b, v|0x80808080&(1<<(8*last&63)-1))[:len(b)+last+1]
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}
