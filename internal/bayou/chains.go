package bayou

import (
	"emberline/internal/mem/prefetch"
	"emberline/internal/schema"
	"emberline/internal/state/footprint"
)

// chains divide the writes of a round among lanes. Those with one subject make a chain, since each builds on the one before.
// A lot is what a lane takes at a time: whole chains, one after another. Writes go by their places in the round.
type chains struct {
	links [roundMax]link
	lots  [][]uint16
	order []uint16 // the memory of the lots
}

// A link is a write's place in its chain. Only the first has last, and the last has no next.
type link struct{ first, before, next, last, lot uint16 }

// lotMin is about how many writes a lot has.
const lotMin = 14

// divide goes by a hash of each subject. Two with one hash only share a chain for nothing.
func (c *chains) divide(writes []*Write, subject func(*Write) string) {
	var firsts [2 * roundMax]struct{ hash, first uint32 }
	for _, w := range writes {
		prefetch.Texts(w.ID, w.Body)
	}
	for i, w := range writes {
		hash := schema.NameHash(subject(w)) | 1
		at := hash >> 1
		for firsts[at%(2*roundMax)].hash != 0 && firsts[at%(2*roundMax)].hash != hash {
			at++
		}
		if f, n := &firsts[at%(2*roundMax)], uint16(i); f.hash == 0 {
			f.hash, f.first, c.links[i] = hash, uint32(i), link{first: n, last: n}
		} else {
			head := &c.links[f.first]
			c.links[i] = link{first: head.first, before: head.last}
			c.links[head.last].next, head.last = n, n
		}
	}
	c.lots, c.order = c.lots[:0], c.order[:0]
	from := 0
	for i := range uint16(len(writes)) {
		for n, more := i, c.links[i].first == i; more; n, more = c.links[n].next, c.links[n].next != 0 {
			c.links[n].lot, c.order = uint16(len(c.lots)), append(c.order, n)
		}
		if size := len(c.order) - from; size >= lotMin || size > 0 && len(c.order) == len(writes) {
			c.lots, from = append(c.lots, c.order[from:]), len(c.order)
		}
	}
}

// before returns the write that the ith builds on, if there is one.
func (c *chains) before(i int) (int, bool) { return int(c.links[i].before), int(c.links[i].first) != i }

// of returns the chain of the ith write, or zero if that is alone in it.
func (c *chains) of(i int) footprint.Chain {
	if first := c.links[i].first; c.links[first].last != first {
		return footprint.Chain(first + 1)
	}
	return 0
}
