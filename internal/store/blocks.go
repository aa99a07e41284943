package store

import (
	"iter"

	"emberline/internal/bayou"
)

// Writes that trickle in are committed, and stored, one to a block. To seek such a block
// costs ten times more than to decode it, so those that follow a short one are read together.
const (
	// ShortBlock is the number of entries below which a block's fixed costs outweigh theirs.
	ShortBlock = 32
	// readAheadMax is in entries, which bounds the bytes that may be read in vain.
	readAheadMax = 256
)

// Blocks yields the units that Read would return for the commits from csn to upTo, each
// once. An error ends it.
func (h *History) Blocks(csn, upTo bayou.CSN, bodies bool) iter.Seq2[bayou.Block, error] {
	return func(yield func(bayou.Block, error) bool) {
		for next := csn; next <= upTo; {
			b, err := h.Read(next, bodies)
			if !yield(b, err) || err != nil {
				return
			}
			if next = b.Last() + 1; next > upTo || len(b.Entries) >= ShortBlock {
				continue
			}
			for b, err := range h.readAhead(next, min(upTo, next+readAheadMax), bodies) {
				if !yield(b, asDamage(err)) || err != nil {
					return
				}
				next = b.Last() + 1
			}
		}
	}
}

// readAhead yields the blocks from first on that end by upTo, if they have to come from the
// log on disk. It stops at a gap, where a Flush may have cut the log: Read can tell.
func (h *History) readAhead(first, upTo bayou.CSN, bodies bool) iter.Seq2[bayou.Block, error] {
	return func(yield func(bayou.Block, error) bool) {
		if u, prefix, err := h.lookUp(first, bodies); u != nil || prefix != logPrefix || err != nil {
			return
		}
		next := first
		for p, err := range scan(h.kv, key(logPrefix, uint64(first)), key(logPrefix, uint64(upTo+1))) {
			var r record
			if err == nil {
				r, err = recordOf(p)
			}
			if err != nil {
				yield(bayou.Block{}, err)
				return
			}
			if r.first != next || !yield(r.decode()) {
				return
			}
			next = r.last + 1
		}
	}
}
