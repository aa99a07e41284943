package state

import (
	"fmt"
	"testing"
)

func TestX(t *testing.T) {
	for _, w := range []int{200000, 1000000} {
		c := newChurn(t, 5, nil)
		c.run(t, w, 200000)
		l := &c.tables.ledger
		free := map[int]int{}
		for g, at := range l.arena.free {
			for ; at != 0; at = address(little.Uint32(l.arena.read(at))) {
				free[min(g, 6)+g/32*100] += g * 4
			}
		}
		rows, dead, zero, ann := 0, 0, 0, 0
		for k, r := range l.inMemory {
			rows++
			if r.isDead() {
				dead++
			}
			if r == (record{}) {
				zero++
			}
			var e entry
			l.load(k, &e)
			ann += e.annexBytes
		}
		cal := 0
		for _, x := range c.tables.calendars {
			cal += cap(x.leaves) * 256
		}
		g := c.tables.names.follower.numberer.glossary
		fmt.Println("arena", len(l.arena.slabs)*slabBytes, "free", free, "rows", rows, dead, zero, "annex", ann, "cal", cal, "gloss", len(g.definitions), "owners", c.tables.names.owners.names.len())
		c.tables.names.follower = nil
		fmt.Println(c.heap())
	}
}
