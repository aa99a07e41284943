package schema

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/mem"
)

// A Line is a session's place in a run of edits that may still be waiting. The epoch rises whenever the CLIENT changes.
type Line struct{ ID, Epoch uint64 }

// LinesMax is the most lines of one edit. It has several only after sessions were joined.
const LinesMax = 64

// FollowsAnother reports whether the line has had an earlier write under another CLIENT.
func (l Line) FollowsAnother() bool { return l.Epoch > 1 }

// AppendLines appends a count and that many lines.
func AppendLines(b []byte, lines []Line) []byte {
	b = binary.AppendUvarint(b, uint64(len(lines)))
	for _, l := range lines {
		b = binary.AppendUvarint(binary.AppendUvarint(b, l.ID), l.Epoch)
	}
	return b
}

// LineID names the nth line that the replica with some stream has begun, counted from 1. A random name would
// do as well, but this one costs a far link next to nothing. Line 0 is the stream's own, which old writes have.
func LineID(stream, n uint64) uint64 { return stream ^ bits.Reverse64(n) }

// LineNumber is the inverse of LineID.
func LineNumber(stream, id uint64) uint64 { return bits.Reverse64(stream ^ id) }

// Parts is a set of the parts of a row, which are superseded one by one. Only the rules know what they stand for.
type Parts uint8

// ByPlan is no part. In an Order it says that the write is a step, and has the CLIENT and the counter of its id up to the last dot.
const ByPlan Parts = 1 << 7

// A Target names a row: a booking, a resource, a hold, an incident or a limit.
type Target struct {
	Table Table
	ID    string
}

// A Table is a kind of row that can be edited. The numbers are stored.
type Table uint8

const (
	BookingTable Table = iota
	ResourceTable
	HoldTable
	IncidentTable // by IncidentKey
	LimitTable
)

// An OrderEntry has the highest numbers of one author's edits of some parts of a row, for one CLIENT and one line.
// Those are hashed with the author's name, and are zero for an id without a counter and for no line.
type OrderEntry struct {
	Parts          Parts
	Client, Line   uint32
	Counter, Epoch uint64
}

// Lines reads what AppendLines wrote, into the memory of lines.
func (in *RowReader) Lines(lines []Line) []Line {
	lines = mem.Resize(lines, in.Count(LinesMax))
	for i := range lines {
		lines[i] = Line{in.Uint64(), in.Uint64()}
	}
	return lines
}

// Append appends the row of l.
func (l *OrderEntry) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.LittleEndian.AppendUint32(append(b, byte(l.Parts)), l.Client), l.Counter)
	if b = binary.AppendUvarint(b, l.Epoch); l.Epoch != 0 {
		b = binary.LittleEndian.AppendUint32(b, l.Line)
	}
	return b
}

// OrderEntry reads what OrderEntry.Append wrote.
func (in *RowReader) OrderEntry() OrderEntry {
	l := OrderEntry{Parts: Parts(in.Byte()), Client: in.Fixed32(), Counter: in.Uint64(), Epoch: in.Uint64()}
	if l.Epoch != 0 {
		l.Line = in.Fixed32()
	}
	return l
}

// HashClient returns the Client and the Counter of an OrderEntry for an author's write. Both are zero if its id has no counter.
func HashClient(by, id string) (client uint32, counter uint64) {
	name, counter, counted := SplitID(id)
	if !counted {
		return 0, 0
	}
	return max(uint32(xxhash.Sum64(append(AppendText(make([]byte, 0, 128), by), name...))), 1), counter
}

// HashLine returns the Line of an OrderEntry for an author's line.
func HashLine(by string, line uint64) uint32 {
	return uint32(xxhash.Sum64(binary.LittleEndian.AppendUint64(AppendText(make([]byte, 0, 128), by), line)))
}
