package state

import (
	"encoding/binary"
	"math"
	"slices"
)

// Results and requests travel as compact strings, called rows. Numbers are varints, and texts
// and lists follow their length. A value has exactly one row, so rows can be hashed, and can
// be rebuilt from another encoding on the wire.

// TagsMax is the most tags that a resource has.
const TagsMax = 32

// AppendResource appends all the fields of r.
func AppendResource(b []byte, r *Resource) []byte {
	b = AppendText(b, r.ID)
	b = AppendText(b, r.Kind)
	b = AppendPoint(b, r.At)
	return appendFlag(AppendTags(b, r.Tags), r.InService)
}

func appendFlag(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendPoint appends a latitude and a longitude.
func AppendPoint(b []byte, p Point) []byte {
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

// A RowReader takes a row apart. After a failure it yields zeros, so callers check once.
type RowReader struct {
	rest   string
	failed bool
}

// ReadRow returns a reader at the start of row. The strings that it yields are parts of row.
func ReadRow(row string) RowReader { return RowReader{rest: row} }

// Rest returns what is yet to be read.
func (in *RowReader) Rest() string { return in.rest }

// Done reports whether the whole row has been read without a failure.
func (in *RowReader) Done() bool { return !in.failed && in.rest == "" }

// Require makes the reader fail unless ok.
func (in *RowReader) Require(ok bool) {
	if !ok {
		in.rest, in.failed = "", true
	}
}

// Byte reads one byte.
func (in *RowReader) Byte() byte {
	if in.rest == "" {
		in.failed = true
		return 0
	}
	b := in.rest[0]
	in.rest = in.rest[1:]
	return b
}

// Uint64 reads a varint, which must be in its shortest form.
func (in *RowReader) Uint64() (v uint64) {
	if in.rest != "" && in.rest[0] < 0x80 {
		return uint64(in.Byte())
	}
	for i := range min(len(in.rest), binary.MaxVarintLen64) {
		b := in.rest[i]
		v |= uint64(b&0x7f) << (7 * i)
		if b >= 0x80 {
			continue
		}
		if b == 0 && i > 0 || b > 1 && i == binary.MaxVarintLen64-1 {
			break
		}
		in.rest = in.rest[i+1:]
		return v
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
	n := in.Uint64()
	if n > uint64(limit) {
		in.Require(false)
		return 0
	}
	return int(n)
}

// Text reads what AppendText wrote.
func (in *RowReader) Text() string {
	if rest := in.rest; rest != "" && int(rest[0]) < min(len(rest), 0x80) { // the usual, short text
		in.rest = rest[1+int(rest[0]):]
		return rest[1 : 1+int(rest[0])]
	}
	n := in.Uint64()
	if n > uint64(len(in.rest)) {
		in.Require(false)
		return ""
	}
	s := in.rest[:n]
	in.rest = in.rest[n:]
	return s
}

// Point reads what AppendPoint wrote.
func (in *RowReader) Point() Point { return Point{in.Int32(), in.Int32()} }

// Tags reads what AppendTags wrote, into the memory of tags.
func (in *RowReader) Tags(tags []string) []string {
	tags = resize(tags, in.Count(TagsMax))
	for i := range tags {
		tags[i] = in.Text()
	}
	return tags
}

// Resource reads what AppendResource wrote, and reuses r.Tags.
func (in *RowReader) Resource(r *Resource) {
	r.ID, r.Kind, r.At = in.Text(), in.Text(), in.Point()
	r.Tags = in.Tags(r.Tags)
	r.InService = in.Count(1) == 1
}

// Attributes reads the rest of the row, which must be what AppendAttribute wrote.
func (in *RowReader) Attributes() string {
	all := in.rest
	for last := -1; in.rest != ""; {
		tag := int(in.Byte())
		in.Text()
		in.Require(tag > last)
		last = tag
	}
	return all
}

// resize keeps the elements that s had, so that their own slices are reused too.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// word reads four bytes, the lowest first.
func (in *RowReader) word() (w uint32) {
	if in.Require(len(in.rest) >= 4); len(in.rest) >= 4 {
		w, in.rest = uint32(in.rest[0])|uint32(in.rest[1])<<8|uint32(in.rest[2])<<16|uint32(in.rest[3])<<24, in.rest[4:]
	}
	return w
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
	positions = resize(positions, in.Count(limit))
	for i := range positions {
		positions[i] = Position{in.Uint64(), in.Uint64()}
	}
	return positions
}

// AppendSlots appends a count and that many slots.
func AppendSlots(b []byte, slots []Slot) []byte { return appendSlots(b, slots) }

// Slots reads what AppendSlots wrote, into the memory of slots.
func (in *RowReader) Slots(slots []Slot) []Slot { return in.anySlots(slots) }
