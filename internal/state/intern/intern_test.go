package intern

import (
	"fmt"
	"testing"

	"emberline/internal/expect"
)

func TestATableAndItsCloneGoTheirOwnWays(t *testing.T) {
	var d Table[uint32]
	for i := range uint32(100) {
		expect.Equal(t, "number", d.Intern(fmt.Sprint(i)), i)
	}
	clone := d.Clone()
	for range 40 {
		d.RemoveLast()
	}
	expect.Equal(t, "new numbers", []uint32{d.Intern("a"), clone.Intern("")}, []uint32{60, 100})
	for i := range uint32(100) {
		_, kept := d.Find(fmt.Sprint(i))
		n, _ := clone.Find(fmt.Sprint(i))
		expect.Equal(t, "kept, and in the clone", []any{kept, n, clone.Text(i)}, []any{i < 60, i, fmt.Sprint(i)})
	}
}
