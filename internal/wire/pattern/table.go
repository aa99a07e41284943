package pattern

import "slices"

const (
	// The shares of a table's symbols add up to 1 << shareBits.
	shareBits, indexBits = 15, 8
	// Counts are halved past this many symbols, so that tables follow a change of habits.
	countedMax = 1 << 14
)

// A table says how likely each symbol of a column is. Both ends work it out from the symbols so far, so it never travels.
type table struct {
	due     uint16 // symbols until the next review
	highest byte   // so far
	index   [1<<indexBits + indexRoom]byte
	cells   [257]cell // the last has only the end of the shares
}

type cell struct{ start, count uint16 }

const indexRoom = 8 // for makeIndex to write beyond the end

// review shares out by the counts. Every symbol keeps a little. The small ones get more, and so do those between the lowest and the highest so far.
// Those far above that have the least share, which stays where it is, so most reviews are short.
func (t *table) review(indexed bool) {
	const countWeight, smallWeight, smallSymbols, betweenWeight = 256, 64, 14, 32
	var counted, lowest uint32
	for symbol, c := range slices.Backward(t.cells[:int(t.highest)+1]) {
		if counted += uint32(c.count); c.count > 0 {
			lowest = uint32(symbol)
		}
	}
	between, near := (uint32(t.highest)+1-lowest)*min(counted, 1), min(2*uint32(t.highest)+smallSymbols, 256)
	if counted < 4 {
		near = 256
	}
	scale := (1<<shareBits - 256) << 32 / uint64(counted*countWeight+between*betweenWeight+near+2*(2*smallWeight-1))
	var weights uint64
	halve := uint16(oneIf(counted > countedMax))
	for symbol := range near {
		c := &t.cells[symbol]
		c.start = uint16(symbol) + uint16(weights*scale>>32)
		weights += uint64(c.count)*countWeight + 1 + smallWeight>>(symbol/2) + betweenWeight*uint64(oneIf(symbol-lowest < between))
		c.count = (c.count + halve) >> halve
	}
	for symbol := near; symbol <= 256 && t.cells[symbol].start != uint16(1<<shareBits-256+symbol); symbol++ {
		t.cells[symbol].start = uint16(1<<shareBits - 256 + symbol)
	}
	if t.due = uint16(1 + counted/8); indexed {
		t.makeIndex(near)
	}
}

// makeIndex notes for each part of the shares its first symbol, or for those of the least shares some symbol before.
func (t *table) makeIndex(near uint32) {
	const partBits, ones = shareBits - indexBits, 0x0101010101010101
	for symbol, part := uint32(0), 0; part < 1<<indexBits; symbol++ {
		end := 1 << indexBits
		if symbol+1 < near {
			end = (int(t.cells[symbol+1].start) + 1<<partBits - 1) >> partBits
		}
		little.PutUint64(t.index[part:], uint64(symbol)*ones)
		for part += 8; part < end; part += 8 {
			little.PutUint64(t.index[part:], uint64(symbol)*ones)
		}
		part = end
	}
}
