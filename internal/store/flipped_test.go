package store

import (
	"testing"
)

// A history has a table for every few megabytes, and a voter that has set it aside links to nobody until it has read them all.
func TestASearchForFlippedBitsCostsLittleInASmallTable(t *testing.T) {
	table := make([]byte, 100)
	search := func() {
		for range mendedBlocks(table) {
		}
	}
	if allocations := testing.AllocsPerRun(3, search); allocations > 100 {
		t.Errorf("it makes %v allocations", allocations)
	}
}
