package replica

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/wire"
)

// A proposal is a block on its way through the commit group.
type proposal struct {
	packed []byte                      // with its requests
	block  func() (bayou.Block, error) // may be called alongside Step
}

// proposals are those in a voter's part of the group's log that have yet to commit. That takes a round trip,
// in which a job decodes and hashes them, so that Step has only to apply them.
type proposals struct {
	list   []proposal
	digest atomic.Pointer[bayou.Digest] // of the last that was decoded, which the next one probably follows
}

// proposalsMax is more than a primary has in flight. A voter that catches up may have more, and decodes those late.
const proposalsMax = 64

func (ps *proposals) add(p proposal) {
	ps.list = append(slices.Delete(ps.list, 0, max(len(ps.list)+1-proposalsMax, 0)), p)
}

// expect adds another voter's proposal, and returns the job that decodes it.
func (ps *proposals) expect(packed []byte) Job {
	p := proposal{packed, sync.OnceValues(func() (bayou.Block, error) { return ps.decode(packed) })}
	ps.add(p)
	return Job{Lane: Packing, Run: func(func(Input) bool) error {
		_, _ = p.block() // an error matters only if it commits
		return nil
	}}
}

// take returns the block of a proposal that has committed, and forgets those before it.
func (ps *proposals) take(packed []byte) (bayou.Block, error) {
	i := slices.IndexFunc(ps.list, func(p proposal) bool { return bytes.Equal(p.packed, packed) })
	if i < 0 {
		return ps.decode(packed)
	}
	p := ps.list[i]
	ps.list = slices.Delete(ps.list, 0, i+1)
	return p.block()
}

func (ps *proposals) bytes() (n int) {
	for _, p := range ps.list {
		n += len(p.packed)
	}
	return n
}

func (ps *proposals) decode(packed []byte) (bayou.Block, error) {
	b, err := wire.UnpackWithRequests(packed)
	if err != nil {
		return b, err
	}
	for i := range b.Requests {
		if r := &b.Requests[i]; r.Body != "" {
			r.Hash = booking.HashOf(r.Body)
		}
	}
	if before := ps.digest.Swap(new(b.Digest)); before != nil {
		b = b.Verify(*before)
	}
	return b, nil
}
