package column

import (
	"math/rand/v2"
	"testing"
)

// Runs of the highest symbol make long carries, and a surprise after a long run has the least share.
func TestSymbolsOfAnySpreadArriveUnchanged(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var out, in sheet
	for message := range 3000 {
		col, usual, oneIn := column(r.IntN(4)), byte(255*r.IntN(2)), 1<<r.IntN(12)
		symbols := make([]byte, r.IntN(1<<r.IntN(14)))
		out.symbols = newEncoding(0)
		for i := range symbols {
			if symbols[i] = usual * byte(col%2); r.IntN(oneIn) == 0 {
				symbols[i] = byte(r.IntN(256))
			}
			out.symbol(col, symbols[i])
		}
		in.decoding, in.symbols = true, newDecoding(out.symbols.end())
		for i, want := range symbols {
			if got := in.symbol(col, 0); got != want {
				t.Fatalf("symbol %d of message %d is %d, want %d", i, message, got, want)
			}
		}
		if !in.drained() {
			t.Fatalf("message %d has spare bytes", message)
		}
		out.reset()
		in.reset()
	}
}
