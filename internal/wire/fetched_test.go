package wire

import "testing"

func TestFetchedMayHaveTheLongestRequests(t *testing.T) {
	longest := Fetched{Path: make(Path, PathMax), Block: make([]byte, blockRowsMax+requestRowsMax+63)}
	m, err := NewDecoder().Decode(NewEncoder().Encode(longest))
	if got, _ := m.(Fetched); err != nil || len(got.Block) != len(longest.Block) {
		t.Errorf("%d of %d bytes have arrived: %v", len(got.Block), len(longest.Block), err)
	}
}
