package client

import (
	"slices"
	"testing"
)

func TestTheMarksOfARefilledChangeAreSentOneByOne(t *testing.T) {
	writes := SeenWrites([]Change{{Mark: "lost.gained"}, {Mark: "moved"}})
	if len(writes) != 1 || !slices.Equal(writes[0].Seen.Marks, []string{"lost", "gained", "moved"}) {
		t.Errorf("they are sent in %d writes, of which the first has %q", len(writes), writes[0].Seen.Marks)
	}
}
