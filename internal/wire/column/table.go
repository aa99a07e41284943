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
	// A young one forgets sooner, since a model that is still learning changes its own habits.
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
	partBits             byte

	cells []cell // up to the highest symbol so far, and one more for the end of that
	index []byte // the first symbol in each part of the shares; only a decoder has it

	age      uint32 // about the symbols so far, until that no longer matters
	rest     uint32 // the share of each symbol that has no cell
	fewCells [fewSymbols + 1]cell
	fewIndex [1 << fewIndexBits]byte
}

type cell struct{ start, count uint32 }

func newTable(indexed bool) *table {
	t := new(table)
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

// widen gives cells to the symbols up to one. It changes no share, but has them reviewed after this symbol.
func (t *table) widen(symbol int) {
	t.cells = slices.Grow(t.cells, symbol+2-len(t.cells))
	for len(t.cells) < symbol+2 {
		t.cells = append(t.cells, cell{start: t.cells[len(t.cells)-1].start + t.rest})
	}
	t.closeShares()
	t.due = 1
}

// closeShares gives the last symbol what rounding has left over.
func (t *table) closeShares() {
	if len(t.cells) > 256 {
		t.cells[256].start = 1 << shareBits
	}
}

// review shares out by the counts. Every symbol keeps a little. The few small ones keep somewhat more, and so do those beside one that has occurred.
func (t *table) review(indexed bool) {
	const countWeight, smallWeight, besideWeight = 256, 64, 64
	cells := t.cells[:len(t.cells)-1]
	cells[t.sure].count += uint32(t.sureCount)
	var counted, weights, start, before uint32
	for symbol, c := range cells {
		weight := c.count*countWeight + 1 + smallWeight>>(symbol/2)
		if c.count == 0 {
			weight += besideWeight * (min(before, 1) + min(t.cells[symbol+1].count, 1))
		}
		cells[symbol].start, counted, weights, before = weight, counted+c.count, weights+weight, c.count
	}
	scale := (1<<shareBits - 256) << 32 / uint64(weights+256-uint32(len(cells)))
	t.sureCount, t.sureShare, t.rest = 0, 0, 1+uint32(scale>>32)
	for symbol := range cells {
		share := 1 + uint32(uint64(cells[symbol].start)*scale>>32)
		if share > 7<<shareBits/8 && symbol < 255 {
			t.sure, t.sureStart, t.sureShare = byte(symbol), start, share
		}
		cells[symbol].start, start = start, start+share
	}
	t.cells[len(cells)].start = start
	if t.closeShares(); indexed {
		t.makeIndex()
	}
	t.due = uint16(min(2+counted/4, reviewSymbolsMax))
	t.age = min(t.age+uint32(t.due), 8*countedMax)
	if counted > min(16*uint32(len(cells))+t.age/8, countedMax) {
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
