package pattern

const (
	// The shares of a table's symbols add up to 1 << shareBits.
	shareBits, indexBits = 15, 8
	// Shares are worked out again after this many symbols, and sooner while a table is young.
	reviewMax = 8192
	// Counts are halved past this many symbols, so that tables follow a change of habits.
	countedMax = 1 << 14
)

// A table says how likely each symbol of a column is. Both ends work it out from the symbols so far, so it never travels.
type table struct {
	due   uint16 // symbols until the next review
	index [1 << indexBits]byte
	cells [257]cell // the last has only the end of the shares
}

type cell struct{ start, count uint16 }

// review shares out by the counts. Every symbol keeps a little. The small ones get more, and so do those between the lowest and the highest so far.
func (t *table) review(indexed bool) {
	const countWeight, smallWeight, smallSymbols, betweenWeight = 256, 64, 14, 32
	var counted, lowest, highest uint32
	for symbol, c := range t.cells[:256] {
		if c.count > 0 {
			if highest = uint32(symbol); counted == 0 {
				lowest = highest
			}
			counted += uint32(c.count)
		}
	}
	between := (highest + 1 - lowest) * min(counted, 1)
	scale := (1<<shareBits - 256) << 32 / uint64(counted*countWeight+between*betweenWeight+256+2*(2*smallWeight-1))
	var weights uint64
	halve := uint16(oneIf(counted > countedMax))
	for symbol := range uint32(256) {
		c := &t.cells[symbol]
		c.start = uint16(symbol) + uint16(weights*scale>>32)
		if weights += uint64(c.count)*countWeight + 1; symbol < smallSymbols {
			weights += smallWeight >> (symbol / 2)
		}
		if symbol-lowest < between {
			weights += betweenWeight
		}
		c.count = (c.count + halve) >> halve
	}
	t.cells[256].start, t.due = 1<<shareBits, uint16(min(1+counted/8, reviewMax))
	if indexed {
		t.makeIndex()
	}
}

// makeIndex notes the first symbol in each part of the shares.
func (t *table) makeIndex() {
	const partBits = shareBits - indexBits
	var begun [2 << indexBits]byte // the last symbol that begins in the part before, or at the start of each
	for symbol := range t.cells[:256] {
		begun[(t.cells[symbol].start+1<<partBits-1)>>partBits] = byte(symbol)
	}
	var first uint32
	for part := range t.index {
		first = max(first, uint32(begun[part]))
		t.index[part] = byte(first)
	}
}
