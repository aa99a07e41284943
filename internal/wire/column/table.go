package column

const (
	// The shares of a table's symbols add up to 1 << shareBits.
	shareBits = 20
	indexBits = 8
	// Shares are worked out again after this many symbols, and sooner while a table is young.
	reviewSymbolsMax = 1024
	// Counts are halved past this many symbols, so that tables follow a change of habits.
	countedMax = 1 << 14
)

// A table says how likely each symbol of a column is. Both ends work it out from the symbols so far, so it never travels.
type table struct {
	due int // symbols until the next review

	// A symbol that is nearly certain is decoded without a division. If there is none, its share is zero.
	sure                 byte
	sureStart, sureShare uint32

	starts [257]uint32 // of each symbol's share
	counts [256]uint16
	index  [1 << indexBits]byte // the first symbol in each part of the shares
}

// unlearned is the table that a column begins with.
var unlearned = func() (t table) {
	t.review()
	return t
}()

// review shares out by the counts. Every symbol keeps a little, and the small ones somewhat more.
func (t *table) review() {
	const countWeight, smallWeight = 256, 64
	var weights [256]uint64
	var counted, total uint64
	for symbol, n := range &t.counts {
		weights[symbol] = uint64(n)*countWeight + 1 + smallWeight>>(symbol/2)
		counted, total = counted+uint64(n), total+weights[symbol]
	}
	scale := (1<<shareBits - uint64(len(weights))) << 32 / total
	start, part := uint32(0), 0
	t.sureShare = 0
	for symbol, weight := range &weights {
		share := 1 + uint32(weight*scale>>32)
		if symbol == len(weights)-1 {
			share = 1<<shareBits - start
		}
		if share > 7<<shareBits/8 {
			t.sure, t.sureStart, t.sureShare = byte(symbol), start, share
		}
		start += share
		for t.starts[symbol+1] = start; uint32(part)<<(shareBits-indexBits) < start; part++ {
			t.index[part] = byte(symbol)
		}
	}
	if t.due = min(2+int(counted/2), reviewSymbolsMax); counted > countedMax {
		for symbol, n := range &t.counts {
			t.counts[symbol] = (n + 1) / 2
		}
	}
}
