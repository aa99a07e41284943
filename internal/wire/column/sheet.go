package column

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"strings"

	"emberline/internal/bayou"
)

// A column gathers symbols that are spread alike, so that one table codes them all.
// Their order is part of the format.
type column uint16

const (
	colNarrow column = iota // all of an old file's short message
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
	colKept
	colReply
	colReplyHead
	colAskedSlot
	colAskedChoice
	colAskedLabels
	colAskedNote
	colAskedGiven
	colAskedLines
	colAskedResource
	columnCount

	oldColumnCount = colPick
)

// A column may be divided into variants, each with a table of its own.
const (
	columnBits = 7
	variantMax = 63
)

// by returns the variant of a column for a circumstance that both ends know.
func (c column) by(circumstance int) column {
	return c | column(min(circumstance, variantMax))<<columnBits
}

// when returns one of two variants.
func (c column) when(circumstance bool) column { return c.by(oneIf(circumstance)) }

func oneIf(set bool) int {
	if set {
		return 1
	}
	return 0
}

// A sheet holds one message: its symbols, its text, and the bits that no table would shrink. Only the
// tables outlast the message. After its first failure it yields zeros, so that callers check only once.
type sheet struct {
	tables []*table    // by column, once that is used
	old    *oldColumns // in place of the tables, for an old carried file

	decoding bool
	err      error
	carried  int // bytes of IDs and rows
	kept     int // bytes that keepRow has returned
	coded    int // symbols

	symbols  interval
	letters  []byte // a decoder has only those that are yet to be read
	noise    []byte // likewise
	pending  uint64 // bits on their way to or from noise
	pendingN int

	crossed *Crossed       // the writes that entries may reply to
	earlier []*bayou.Write // those before the write at hand
}

// reset forgets the message.
func (s *sheet) reset() { *s = sheet{tables: s.tables, old: s.old} }

func (s *sheet) require(ok bool, problem string) {
	if !ok && s.err == nil {
		s.err = errors.New(problem)
	}
}

func (s *sheet) drained() bool {
	return len(s.symbols.bytes)+len(s.letters)+len(s.noise) == 0 && s.pendingN < 8 && s.old.drained()
}

func (s *sheet) table(col column) *table {
	if int(col) >= len(s.tables) {
		s.tables = append(s.tables, make([]*table, 1+int(col)-len(s.tables))...)
	}
	if s.tables[col] == nil {
		s.tables[col] = new(unlearned)
	}
	return s.tables[col]
}

func (s *sheet) symbol(col column, v byte) byte {
	if s.coded++; s.coded > symbolsMax || s.err != nil || s.old != nil {
		return s.uncodedSymbol(col)
	}
	if int(col) >= len(s.tables) || s.tables[col] == nil {
		s.table(col)
	}
	t := s.tables[col]
	if s.decoding {
		v = s.symbols.decode(t)
	} else {
		s.symbols.encode(t, v)
	}
	t.counts[v]++
	if t.due--; t.due == 0 {
		t.review()
	}
	return v
}

// uncodedSymbol returns a symbol of an old file, or zero after a failure.
func (s *sheet) uncodedSymbol(col column) byte {
	if s.require(s.coded <= symbolsMax, "too many symbols"); s.err == nil {
		if taken := s.take(s.old.of(col), 1); taken != nil {
			return taken[0]
		}
	}
	return 0
}

func (s *sheet) take(from *[]byte, n int) (taken []byte) {
	if s.require(n <= len(*from), "a column is cut short"); s.err == nil {
		taken, *from = (*from)[:n], (*from)[n:]
	}
	return taken
}

// bits codes the low n bits of v as they are.
func (s *sheet) bits(v uint64, n int) uint64 {
	if n > 32 {
		return s.bits(v>>32, n-32)<<32 | s.bits(v, 32)
	}
	mask := uint64(1)<<n - 1
	if !s.decoding {
		s.pending |= v & mask << s.pendingN
		if s.pendingN += n; s.pendingN >= 32 {
			s.noise = binary.LittleEndian.AppendUint32(s.noise, uint32(s.pending))
			s.pending, s.pendingN = s.pending>>32, s.pendingN-32
		}
		return v & mask
	}
	if s.pendingN < n {
		var next [4]byte
		got := copy(next[:], s.noise)
		s.pending |= uint64(binary.LittleEndian.Uint32(next[:])) << s.pendingN
		if s.noise, s.pendingN = s.noise[got:], s.pendingN+8*got; s.pendingN < n {
			s.require(false, "the bits are cut short")
			return 0
		}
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
	return s.symbol(col, byte(oneIf(v))) != 0
}

// bit codes a flag that is too rare for a table to learn.
func (s *sheet) bit(v bool) bool {
	return s.bits(uint64(oneIf(v)), 1) != 0
}

// text returns a copy, so that remembering it keeps no larger string alive.
func (s *sheet) text(v string, limit int) string {
	n := s.count(colTextLength, len(v), limit)
	switch {
	case !s.decoding:
		s.letters = append(s.letters, v[:n]...)
		return strings.Clone(v)
	case s.old != nil:
		return string(s.take(s.old.of(colText), n))
	}
	return string(s.take(&s.letters, n))
}
