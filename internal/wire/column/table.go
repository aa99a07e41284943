package column

import (
	"encoding/binary"
	"slices"
)

const (
	// The shares of a table's symbols add up to 1 << shareBits.
	shareBits = 20
	// A table begins with cells for these symbols, and with an index of so many parts. Most never need more.
	fewSymbols, fewIndexBits = 14, 6
	indexBits                = 8
	// Shares are worked out again after this many symbols, and sooner while a table is young.
	reviewSymbolsMax = 1024
	// Counts are halved past this many symbols, so that tables follow a change of habits.
	countedMax = 1 << 14
)

// A table says how likely each symbol of a column is. Both ends work it out from the symbols so far, so it never travels.
// A model has hundreds, and other work empties the processor's cache between messages. So the usual one takes only four lines of that.
type table struct {
	// A symbol that is nearly certain is decoded without a division, and without its cell. If there is none, its share is zero.
	sureStart, sureShare uint32
	sureCount            uint16 // yet to be added to its cell's
	due                  uint16 // symbols until the next review
	sure                 byte
	eager                bool // it learns sooner, as from link version 4 on
	partBits             byte

	cells []cell // up to the highest symbol so far, and one more for the end of that
	index []byte // the first symbol in each part of the shares; only a decoder has it

	rest     uint32 // the share of each symbol that has no cell
	fewCells [fewSymbols + 1]cell
	fewIndex [1 << fewIndexBits]byte
}

type cell struct{ start, count uint32 }

func newTable(indexed, eager bool) *table {
	t := &table{eager: eager}
	t.cells = t.fewCells[:]
	t.review(indexed)
	return t
}

// snapshot returns a value which, assigned to an encoder's *t, undoes what that has learned since.
func (t *table) snapshot() table {
	before := *t
	before.cells = slices.Clone(t.cells)
	return before
}

// widen gives cells to the symbols up to one. It changes no share.
func (t *table) widen(symbol int) {
	t.cells = slices.Grow(t.cells, symbol+2-len(t.cells))
	for len(t.cells) < symbol+2 {
		t.cells = append(t.cells, cell{start: t.cells[len(t.cells)-1].start + t.rest})
	}
	t.closeShares()
}

// closeShares gives the last symbol what rounding has left over.
func (t *table) closeShares() {
	if len(t.cells) > 256 {
		t.cells[256].start = 1 << shareBits
	}
}

// review shares out by the counts. Every symbol keeps a little, and the few small ones somewhat more.
// In an eager table so do those between the lowest and the highest so far.
func (t *table) review(indexed bool) {
	const countWeight, smallWeight, betweenWeight = 256, 64, 56
	const leastWeights = 256 + 2*(2*smallWeight-1) // of all symbols together
	cells := t.cells[:len(t.cells)-1]
	cells[t.sure].count += uint32(t.sureCount)
	var counted, start uint32
	lowest, highest := len(cells), 0
	for symbol, c := range cells {
		if counted += c.count; c.count > 0 {
			lowest, highest = min(lowest, symbol), symbol
		}
	}
	between := uint32(max(highest-lowest+1, 0) * oneIf(t.eager))
	scale := (1<<shareBits - 256) << 32 / uint64(counted*countWeight+between*betweenWeight+leastWeights)
	t.sureCount, t.sureShare, t.rest = 0, 0, 1+uint32(scale>>32)
	for symbol := range cells {
		weight := cells[symbol].count*countWeight + 1
		if symbol < fewSymbols {
			weight += smallWeight >> (symbol / 2)
		}
		if uint32(symbol-lowest) < between {
			weight += betweenWeight
		}
		share := 1 + uint32(uint64(weight)*scale>>32)
		if share > 7<<shareBits/8 && symbol < 255 {
			t.sure, t.sureStart, t.sureShare = byte(symbol), start, share
		}
		cells[symbol].start, start = start, start+share
	}
	t.cells[len(cells)].start = start
	if t.closeShares(); indexed {
		t.makeIndex()
	}
	if t.due = uint16(min(2+counted/2>>(2*oneIf(t.eager)), reviewSymbolsMax)); counted > countedMax {
		for symbol := range cells {
			cells[symbol].count = (cells[symbol].count + 1) / 2
		}
	}
}

// makeIndex counts the symbols that end within each part, and then sums those up eight parts at a time.
func (t *table) makeIndex() {
	if t.index == nil {
		t.index, t.partBits = t.fewIndex[:], shareBits-fewIndexBits
	} else if len(t.cells) > len(t.fewCells) && len(t.index) < 1<<indexBits {
		t.index, t.partBits = make([]byte, 1<<indexBits), shareBits-indexBits
	}
	index, partBits := t.index, t.partBits%32
	clear(index)
	for _, c := range t.cells[1 : len(t.cells)-1] {
		if part := int((c.start-1)>>partBits) + 1; part < len(index) {
			index[part]++
		}
	}
	const ones = 0x0101010101010101
	for sum := uint64(0); len(index) >= 8; index = index[8:] {
		sum = (binary.LittleEndian.Uint64(index) + sum>>56) * ones
		binary.LittleEndian.PutUint64(index, sum)
	}
}
