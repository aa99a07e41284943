package state

import (
	"fmt"
	"testing"

	"emberline/internal/expect"
)

func TestDictionaryAndItsCloneGoTheirOwnWays(t *testing.T) {
	var d dictionary[uint32]
	for i := range uint32(100) {
		expect.Equal(t, "number", d.intern(fmt.Sprint(i)), i)
	}
	clone := d.clone()
	for range 40 {
		d.removeLast()
	}
	expect.Equal(t, "new numbers", []uint32{d.intern("a"), clone.intern("")}, []uint32{60, 100})
	for i := range uint32(100) {
		_, kept := d.find(fmt.Sprint(i))
		n, _ := clone.find(fmt.Sprint(i))
		expect.Equal(t, "kept, and in the clone", []any{kept, n, clone.text(i)}, []any{i < 60, i, fmt.Sprint(i)})
	}
}
