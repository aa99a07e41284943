package column

import (
	"errors"
	"math/bits"
	"strings"
	"sync"

	"github.com/klauspost/compress/fse"
	"github.com/klauspost/compress/huff0"

	"emberline/internal/bayou"
)

// A column gathers symbols that are spread alike, so that one table codes them all.
// Their order is part of the format.
type column uint8

const (
	colNarrow column = iota // all of a short message
	colHead
	colStream
	colSender
	colSeq
	colTick
	colStampCounter
	colSameAfter
	colIDStep
	colRetry
	colUUID
	colUUIDTime
	colTargetClient
	colOwnTarget
	colOtherTarget
	colRecentTarget
	colResource
	colAmendedResource
	colFoundResource
	colStem
	colResourceNumber
	colSeat
	colHour
	colMinute
	colLength
	colAmendedHour
	colAmendedMinute
	colAmendedLength
	colFurtherHour
	colFurtherMinute
	colFurtherLength
	colChoice
	colFallbackCount
	colFallback
	colTag
	colCondition
	colPut
	colDegrees
	colLastDigit
	colCrew
	colIncident
	colWordCount
	colWord
	colRare // whatever is too rare to pay for a column of its own
	colTextLength
	colText
	colPick // old carried files have none from here on
	colShownSeat
	colShownCause
	colRefusal
	colAccepted
	colThrough
	colLine
	colLineNumber
	colEpoch
	colEffect
	colCommitted
	colGiven
	colSameLabels
	colNotice
	colLikeness
	colLikeSeat
	colReference
	colVersion
	colFollows
	colLikeHour
	colLikeMinute
	colLikeLength
	colAnswerStream
	colAnswerSeq
	colAnswered
	colPerson
	colMoment
	colMark
	colCover
	colPositions
	colPositionStep
	colPositionRun
	columnCount
)

// Fewer entries than this share one column, since headers would outweigh any gain.
const columnEntriesMin = 24

// A sheet holds one message: its columns, and the bits that no table would
// shrink. After its first failure it yields zeros, so that callers check only once.
type sheet struct {
	decoding bool
	narrow   bool // everything goes into colNarrow
	err      error
	carried  int // bytes of IDs and rows

	earlier   []*bayou.Write // those before the write at hand
	originals originals

	columns [columnCount]struct {
		symbols []byte
		read    int
	}
	noise     []byte
	noiseRead int
	pending   uint64 // bits on their way to or from noise
	pendingN  int

	fse     fse.Scratch
	huffman huff0.Scratch
}

// Sheets are shared, since a connection needs one only while it codes a message.
var sheets = sync.Pool{New: func() any { return new(sheet) }}

func (m *model) borrowSheet(entries int, decoding bool) {
	s := sheets.Get().(*sheet)
	s.decoding, s.narrow, s.err, s.carried = decoding, entries < columnEntriesMin, nil, 0
	for i := range s.columns {
		c := &s.columns[i]
		c.symbols, c.read = c.symbols[:0], 0
	}
	s.noise, s.noiseRead, s.pending, s.pendingN = s.noise[:0], 0, 0, 0
	m.sheet = s
}

// returnSheet keeps for reuse only a sheet that no failure may have bloated.
func (m *model) returnSheet() {
	if m.earlier = nil; m.err == nil {
		sheets.Put(m.sheet)
	}
	m.sheet = nil
}

func (s *sheet) require(ok bool, problem string) {
	if !ok && s.err == nil {
		s.err = errors.New(problem)
	}
}

func (s *sheet) drained() bool {
	for i := range s.columns {
		if c := &s.columns[i]; c.read != len(c.symbols) {
			return false
		}
	}
	return s.noiseRead == len(s.noise)
}

func (s *sheet) symbol(col column, v byte) byte {
	if s.narrow {
		col = colNarrow
	}
	c := &s.columns[col]
	if !s.decoding {
		c.symbols = append(c.symbols, v)
		return v
	}
	if c.read == len(c.symbols) || s.err != nil {
		s.require(false, "a column is cut short")
		return 0
	}
	c.read++
	return c.symbols[c.read-1]
}

// bits codes the low n bits of v as they are.
func (s *sheet) bits(v uint64, n int) uint64 {
	if n > 32 {
		return s.bits(v>>32, n-32)<<32 | s.bits(v, 32)
	}
	mask := uint64(1)<<n - 1
	if !s.decoding {
		s.pending |= v & mask << s.pendingN
		for s.pendingN += n; s.pendingN >= 8; s.pendingN -= 8 {
			s.noise, s.pending = append(s.noise, byte(s.pending)), s.pending>>8
		}
		return v & mask
	}
	for ; s.pendingN < n; s.pendingN += 8 {
		if s.noiseRead == len(s.noise) {
			s.require(false, "the bits are cut short")
			return 0
		}
		s.pending |= uint64(s.noise[s.noiseRead]) << s.pendingN
		s.noiseRead++
	}
	v, s.pending, s.pendingN = s.pending&mask, s.pending>>n, s.pendingN-n
	return v
}

// A number is coded like a float: its length and leading bits make a bucket, which goes
// into a column, and the remaining bits are noise.
const (
	leadingBits = 2   // after the first one
	bucketHuge  = 127 // all 64 bits follow
)

func bucketOf(v uint64) byte {
	dropped := max(bits.Len64(v)-leadingBits-1, 0)
	return byte(min(dropped<<leadingBits+int(v>>dropped), bucketHuge))
}

// inBucket codes which of a bucket's numbers v is.
func (s *sheet) inBucket(bucket byte, v uint64) uint64 {
	dropped := int(bucket>>leadingBits) - 1
	switch {
	case dropped <= 0:
		return uint64(bucket)
	case bucket >= bucketHuge:
		return s.bits(v, 64)
	}
	return uint64(int(bucket)-dropped<<leadingBits)<<dropped | s.bits(v, dropped)
}

func (s *sheet) number(col column, v uint64) uint64 {
	return s.inBucket(s.symbol(col, bucketOf(v)), v)
}

// signed keeps the sign with the bucket, where it is free if it never varies.
func (s *sheet) signed(col column, v int64) int64 {
	sign := v >> 63
	size := uint64(v ^ sign)
	symbol := s.symbol(col, bucketOf(size)<<1|byte(sign&1))
	return int64(s.inBucket(symbol>>1, size)) ^ -int64(symbol&1)
}

// near codes v by its distance from a prediction, wrapping around if it must.
func (s *sheet) near(col column, predicted, v uint64) uint64 {
	return predicted + uint64(s.signed(col, int64(v-predicted)))
}

// split codes v as whole units and a rest, at most 255. If values keep to some grid
// within the unit, such as quarters of an hour, the rest's column finds that out.
func (s *sheet) split(wholes, rests column, unit, v int64) int64 {
	rest := (v%unit + unit) % unit
	return s.signed(wholes, (v-rest)/unit)*unit + int64(s.symbol(rests, byte(rest)))
}

func (s *sheet) count(col column, n, limit int) int {
	v := s.number(col, uint64(n))
	if v > uint64(limit) {
		s.require(false, "a count is over its limit")
		return 0
	}
	return int(v)
}

func (s *sheet) flag(col column, v bool) bool {
	if v {
		return s.symbol(col, 1) != 0
	}
	return s.symbol(col, 0) != 0
}

// bit codes a flag that is too rare for a table to learn.
func (s *sheet) bit(v bool) bool {
	if v {
		return s.bits(1, 1) != 0
	}
	return s.bits(0, 1) != 0
}

// text returns a copy, so that remembering it keeps no larger string alive.
func (s *sheet) text(v string, limit int) string {
	n := s.count(colTextLength, len(v), limit)
	var b strings.Builder
	b.Grow(n)
	for i := range n {
		var char byte
		if !s.decoding {
			char = v[i]
		}
		b.WriteByte(s.symbol(colText, char))
	}
	return b.String()
}
