package pattern

import "math/bits"

// A column gathers symbols that are spread alike, so that one table codes them all. Each has variants for circumstances that both ends know.
type column uint16

const variants = 64

const (
	colBeyond column = iota * variants
	colTextLength
	colLetter
	colPatternByte
	colStepSize
	colStepHole
	colStepDetail
	colShapeByte
	colStem
	colNameNumber
	colTerm
	colStream
	colShape
	colSender
	colQuirks
	colCounter
	colUUID
	colIDLetter
	colTarget
	colNamed
	colSlot
	colRowSlot
	colSeat
	colHour
	colMinute
	colLength
	colLabels
	colIncident
	colCrew
	colLine
	colEpoch
	colWord
	colUntil
	colAnswer
	colPlace
	colDegrees
	colSpeaker
	colTail
	colFirstPiece
	_
	colNextPiece
	_
	columnCount
)

// by returns the variant of a column for a circumstance.
func (c column) by(circumstance int) column { return c + column(min(circumstance, variants-1)) }

// byMany is by for the columns that take the room of two.
func (c column) byMany(circumstance int) column { return c + column(min(circumstance, 2*variants-1)) }

// sizeOf sorts lists by their lengths.
func sizeOf(length int) int {
	if length < 8 {
		return length / 2
	}
	return 2*bits.Len(uint(length)) - 6 + length>>(bits.Len(uint(length))-2)
}
