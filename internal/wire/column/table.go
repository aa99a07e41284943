package column

import (
	"math"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/huff0"
)

const (
	// A table is reviewed at its column's first, second and fourth message, and then this often.
	reviewMessages = 8
	// Counts are halved past this many symbols, so that tables follow a change of habits.
	countedMax = 1 << 13
)

// A table is a column's Huffman code, which both ends keep from one message to the next.
// FSE comes closer to the entropy, but has to spell its table out in every message.
type table struct {
	packed []byte // as it travels

	// Only an encoder has the rest.
	unsent   bool
	code     *huff0.Scratch // used for nothing but holding packed's code
	recent   *histogram
	counted  int // symbols in recent
	messages uint
}

// tables has a table for each column.
type tables [columnCount]table

// A histogram counts each symbol.
type histogram = [256]uint32

// compress learns from a message's symbols. If the kept code suits them better than FSE
// and takes fewer bytes than toBeat, it returns them in that, and they must be sent so.
func (t *table) compress(symbols []byte, toBeat int, scratch *huff0.Scratch) (coded []byte, method int) {
	if t.code == nil {
		t.code, t.recent = new(huff0.Scratch), new(histogram)
	}
	var h histogram
	for _, symbol := range symbols {
		h[symbol]++
		t.recent[symbol]++
	}
	t.counted += len(symbols)
	if t.messages++; t.messages%reviewMessages == 0 || bits.OnesCount(t.messages) == 1 {
		t.review(scratch)
	}

	// The size leaves out an unsent code, which later messages will pay off.
	if size := t.code.EstimateSize(&h); size < 0 || size >= min(toBeat, fseEstimate(&h, len(symbols))) {
		return nil, 0
	}
	scratch.TransferCTable(t.code)
	scratch.Reuse = huff0.ReusePolicyMust
	coded, _, err := huff0.Compress1X(symbols, scratch)
	switch {
	case err != nil: // too few symbols, or too many
		return nil, 0
	case t.unsent:
		t.unsent = false
		return slices.Concat(t.packed, coded), methodNewCode
	}
	return coded, methodKeptCode
}

// review takes up a new code if that would have paid for itself on the recent symbols.
func (t *table) review(scratch *huff0.Scratch) {
	if scratch.BuildCTable(t.recent) == nil {
		packed, err := scratch.AppendTable(nil)
		size := t.code.EstimateSize(t.recent) // negative if a symbol has no code
		if err == nil && (size < 0 || scratch.EstimateSize(t.recent)+len(packed) < size) {
			t.packed, t.unsent = packed, true
			t.code.TransferCTable(scratch)
		}
	}
	for ; t.counted > countedMax; t.counted /= 2 {
		for symbol, n := range t.recent {
			t.recent[symbol] = (n + 1) / 2 // a rare one keeps its code
		}
	}
}

// fseEstimate is the entropy, and about a byte for each symbol in the table. The decoder
// is told what was chosen, so rounding may differ between machines.
func fseEstimate(h *histogram, symbols int) int {
	const stateBytes = 4
	size := float64(stateBytes)
	for _, n := range h {
		if n > 0 {
			size += 1 + float64(n)*math.Log2(float64(symbols)/float64(n))/8
		}
	}
	return int(size)
}

// decompress is the inverse of compress. It may use the memory of room.
func (t *table) decompress(room, coded []byte, method int, scratch *huff0.Scratch) ([]byte, error) {
	if method == methodNewCode {
		_, rest, err := huff0.ReadTable(coded, scratch)
		if err != nil {
			return nil, err
		}
		t.packed, coded = slices.Clone(coded[:len(coded)-len(rest)]), rest
	} else if _, _, err := huff0.ReadTable(t.packed, scratch); err != nil {
		return nil, err
	}
	// A symbol takes at least a bit, and the library stops at the capacity.
	return scratch.Decoder().Decompress1X(slices.Grow(room[:0], min(8*len(coded), huff0.BlockSizeMax)), coded)
}
