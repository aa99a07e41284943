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
	colPlace // link version 3 has none from here on
	colArea
	colAttributes
	colRequestRow
	colKeptWord
	colLineCount
	colLineRun
	colUsualCrew
	colBeyond
	colLetter
	colShift
	columnCount

	oldColumnCount = colPick
)

// A column may be divided into variants, each with a table of its own.
const (
	columnBits = 7
	variantMax = 63 // those above are for the fields of new terms; see model.rare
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
	message
	v4     bool                      // the link version is 4 or later
	old    *oldColumns               // in place of the tables, for an old carried file
	tables [1 << columnBits][]*table // by column and variant, once that is used
}

type message struct {
	decoding bool
	allowed  int // symbols that may be coded without another look at err and coded
	symbols  interval

	noise    []byte
	noiseAt  uint   // the bits of it that a decoder has read
	pending  uint64 // bits on their way to it
	pendingN uint
	letters  []byte // a decoder has only those that are yet to be read

	err     error
	carried int // bytes of IDs and rows
	kept    int // bytes that keepRow has returned
	coded   int // symbols, with those that are allowed

	crossed *Crossed       // the writes that entries may reply to
	earlier []*bayou.Write // those before the write at hand
}

// reset forgets the message.
func (s *sheet) reset() { s.message = message{} }

func (s *sheet) require(ok bool, problem string) {
	if !ok {
		s.fail(problem)
	}
}

//go:noinline
func (s *sheet) fail(problem string) {
	if s.allowed = 0; s.err == nil {
		s.err = errors.New(problem)
	}
}

func (s *sheet) drained() bool {
	return len(s.symbols.bytes)+len(s.letters) == 0 && int(s.noiseAt+7)/8 == len(s.noise) && s.old.drained()
}

func (s *sheet) table(col column) *table {
	variants, variant := &s.tables[col%(1<<columnBits)], int(col>>columnBits)
	if variant >= len(*variants) {
		*variants = append(*variants, make([]*table, 1+variant-len(*variants))...)
	}
	if (*variants)[variant] == nil {
		(*variants)[variant] = newTable(s.decoding, s.v4)
	}
	return (*variants)[variant]
}

// unusualSymbol codes the first symbol of a message or a table, or one of an old file. It returns zero after a failure.
func (s *sheet) unusualSymbol(col column, v byte) byte {
	if s.allowed++; s.allowed == 0 {
		if s.require(s.coded < symbolsMax, "too many symbols"); s.err != nil {
			return 0
		} else if s.old != nil {
			return s.oldSymbol(col)
		}
		s.allowed, s.coded = symbolsMax-s.coded, symbolsMax
	}
	s.table(col)
	return s.symbol(col, v)
}

func (s *sheet) oldSymbol(col column) byte {
	s.coded++
	if taken := s.take(s.old.of(col), 1); taken != nil {
		return taken[0]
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
func (s *sheet) bits(v uint64, n uint) uint64 {
	if n > 32 {
		return s.bits(v>>32, n-32)<<32 | s.bits(v, 32)
	}
	mask := uint64(1)<<n - 1
	if !s.decoding {
		s.pending |= v & mask << (s.pendingN % 32)
		if s.pendingN += n; s.pendingN >= 32 {
			s.noise = binary.LittleEndian.AppendUint32(s.noise, uint32(s.pending))
			s.pending, s.pendingN = s.pending>>32, s.pendingN-32
		}
		return v & mask
	}
	at := s.noiseAt
	if rest := s.noise[at/8:]; len(rest) >= 8 {
		v = binary.LittleEndian.Uint64(rest)
	} else if at+n <= 8*uint(len(s.noise)) {
		var last [8]byte
		copy(last[:], rest)
		v = binary.LittleEndian.Uint64(last[:])
	} else {
		s.fail("the bits are cut short")
		return 0
	}
	s.noiseAt = at + n
	return v >> (at % 8) & mask
}

// A number is coded like a float: its length and leading bits make a bucket, which goes
// into a column, and the remaining bits are noise.
const (
	leadingBits  = 2                // after the first one
	bucketsOfOne = 2 << leadingBits // these have one number each
	bucketHuge   = 127              // all 64 bits follow
)

func bucketOf(v uint64) byte {
	dropped := uint(bits.Len64(v|1<<leadingBits) - leadingBits - 1)
	return byte(min(dropped<<leadingBits+uint(v>>(dropped%64)), bucketHuge))
}

// inBucket codes which of a bucket's numbers v is, if it has several.
func (s *sheet) inBucket(bucket byte, v uint64) uint64 {
	if bucket >= bucketHuge {
		return s.bits(v, 64)
	}
	dropped := uint(bucket>>leadingBits-1) % 32
	least := uint64(bucket%(1<<leadingBits)|1<<leadingBits) << dropped
	if at := s.noiseAt; s.decoding && at/8+8 <= uint(len(s.noise)) { // as in bits
		s.noiseAt = at + dropped
		return least | binary.LittleEndian.Uint64(s.noise[at/8:at/8+8])>>(at%8)&(1<<dropped-1)
	}
	return least | s.bits(v, dropped)
}

func (s *sheet) number(col column, v uint64) uint64 {
	bucket := byte(v)
	if !s.decoding {
		bucket = bucketOf(v)
	}
	if bucket = s.symbol(col, bucket); bucket < bucketsOfOne {
		return uint64(bucket)
	}
	return s.inBucket(bucket, v)
}

// exactly is number with a symbol for each of the first hundred or so.
func (s *sheet) exactly(col column, v uint64) uint64 {
	const symbols = 96
	if symbol := s.symbol(col, byte(min(v, symbols))); symbol < symbols {
		return uint64(symbol)
	}
	return symbols + s.number(colBeyond, v-symbols)
}

// signed keeps the sign with the bucket, where it is free if it never varies.
func (s *sheet) signed(col column, v int64) int64 {
	var symbol byte
	var size uint64
	if !s.decoding {
		size = uint64(v ^ v>>63)
		symbol = bucketOf(size)<<1 | byte(v>>63&1)
	}
	if symbol = s.symbol(col, symbol); symbol>>1 < bucketsOfOne {
		size = uint64(symbol >> 1)
	} else {
		size = s.inBucket(symbol>>1, size)
	}
	return int64(size) ^ -int64(symbol&1)
}

// near codes v by its distance from a prediction, wrapping around if it must.
func (s *sheet) near(col column, predicted, v uint64) uint64 {
	return predicted + uint64(s.signed(col, int64(v-predicted)))
}

// split codes v as whole units and a rest, at most 255. If values keep to some grid
// within the unit, such as quarters of an hour, the rest's column finds that out.
func (s *sheet) split(wholes, rests column, unit, v int64) int64 {
	var whole, rest int64
	if !s.decoding {
		whole, rest = v/unit, v%unit
		whole, rest = whole+rest>>63, rest+unit&(rest>>63) // rounded down
	}
	return s.signed(wholes, whole)*unit + int64(s.symbol(rests, byte(rest)))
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

// text returns a copy, so that remembering it keeps no larger string alive.
func (s *sheet) text(v string, limit int) string {
	return s.textOf(v, s.count(colTextLength, len(v), limit))
}

// word is text for one that is likely to be short and in some language. It codes each letter by the one before.
func (s *sheet) word(v string) string {
	var word [24]byte
	n := s.count(colTextLength.by(1), len(v), parsedBytesMax)
	if n > len(word) {
		return s.textOf(v, n)
	}
	copy(word[:], v)
	const first, digit, other = 26, 27, 28
	before := first
	for i := range n {
		c := s.symbol(colLetter.by(before), word[i])
		if word[i], before = c, other; isLetter(c) {
			before = int(c%32 - 1)
		} else if isDigit(c) {
			before = digit
		}
	}
	return string(word[:n])
}

func (s *sheet) textOf(v string, n int) string {
	switch {
	case !s.decoding:
		s.letters = append(s.letters, v[:n]...)
		return strings.Clone(v)
	case s.old != nil:
		return string(s.take(s.old.of(colText), n))
	}
	return string(s.take(&s.letters, n))
}
