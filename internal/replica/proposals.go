package replica

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/store"
	"emberline/internal/wire"
)

// A proposal is a block on its way through the commit group.
type proposal struct {
	packed []byte                      // with its requests
	block  func() (bayou.Block, error) // may be called alongside Step; nil until it is to be decoded
}

// A proposalForm chooses how the primary's blocks travel to the other voters. Columns take under a third of the bytes of
// rows, but cost the primary 10 to 23 µs a commit. So they are used only while a link to a voter is the limit.
// See journal/rows-between-voters.md.
type proposalForm struct {
	columns   atomic.Bool
	watchedAt time.Duration
	until     time.Duration // of columns
}

const (
	// A link is the limit if its sender was blocked for half of formWatchEvery. Columns relieve it, which
	// hides whether it still would be, so rows are tried again after columnsFor.
	formWatchEvery, columnsFor = 100 * time.Millisecond, 2 * time.Second
	columnsMin                 = 128 // entries; fewer don't pay for a new model
)

func (f *proposalForm) watch(voters []*Link, now time.Duration) {
	passed := now - f.watchedAt
	if passed < formWatchEvery {
		return
	}
	for _, l := range voters {
		blocked := time.Duration(l.Blocked.Load())
		if f.watchedAt != 0 && blocked-l.blockedSeen >= passed/2 {
			f.until = now + columnsFor
		}
		l.blockedSeen = blocked
	}
	f.watchedAt = now
	f.columns.Store(now < f.until)
}

// wantsColumns may be called alongside Step.
func (f *proposalForm) wantsColumns(b bayou.Block) bool {
	return len(b.Entries) >= columnsMin && f.columns.Load()
}

// proposals are those in a voter's part of the group's log that it has yet to apply. Jobs decode, hash and number the first
// few, mostly in the round trip that it takes them to commit, so that Step has only to apply them.
type proposals struct {
	list     []proposal
	decoding int // of the first in the list
	coded    atomic.Uint32
	digest   atomic.Pointer[bayou.Digest] // of the last that was decoded, which the next one probably follows
}

const (
	// proposalsMax is more than the group lets wait. Any others are decoded in Step.
	proposalsMax = 2048
	// decodedMax are decoded ahead, which makes them several times as large.
	decodedMax = 32
)

func (ps *proposals) add(p proposal) {
	ps.drop(max(len(ps.list)+1-proposalsMax, 0))
	ps.list = append(ps.list, p)
}

func (ps *proposals) drop(n int) {
	clear(ps.list[:n])
	ps.list, ps.decoding = ps.list[n:], max(ps.decoding-n, 0)
}

// nextLane shares the work on columns out, since one core would not keep up with a flood.
func (ps *proposals) nextLane() Lane { return Coding + Lane(ps.coded.Add(1)%codingLanes) }

// expect adds another voter's proposal.
func (ps *proposals) expect(packed []byte) { ps.add(proposal{packed: packed}) }

// decodeAhead starts the jobs that are due. An error matters only if its proposal commits.
func (ps *proposals) decodeAhead(out *Output, history *store.History) {
	for ; ps.decoding < min(len(ps.list), decodedMax); ps.decoding++ {
		p := &ps.list[ps.decoding]
		if p.block != nil {
			continue // this voter has made it
		}
		packed := p.packed
		decoded := sync.OnceValues(func() (bayou.Block, error) { return decodeProposal(packed) })
		p.block = sync.OnceValues(func() (bayou.Block, error) {
			b, err := decoded()
			if before := ps.digest.Swap(new(b.Digest)); before != nil && err == nil {
				b = b.Verify(*before)
			}
			if err != nil {
				return b, err
			}
			return history.NumberAhead(b), nil
		})
		start := func(lane Lane, work func() (bayou.Block, error)) {
			out.start(Job{Lane: lane, Run: func(func(Input) bool) error { _, _ = work(); return nil }})
		}
		if wire.IsColumns(packed) {
			start(ps.nextLane(), decoded)
		}
		start(Packing, p.block)
	}
}

// take returns the block of a proposal that has committed, and forgets those before it.
func (ps *proposals) take(packed []byte) (bayou.Block, error) {
	i := slices.IndexFunc(ps.list, func(p proposal) bool { return bytes.Equal(p.packed, packed) })
	if i < 0 {
		return decodeProposal(packed)
	}
	p := ps.list[i]
	if ps.drop(i + 1); p.block == nil {
		return decodeProposal(packed)
	}
	return p.block()
}

// bytesAfter leaves out so many of the first.
func (ps *proposals) bytesAfter(first int) (n int) {
	for _, p := range ps.list[min(first, len(ps.list)):] {
		n += len(p.packed)
	}
	return n
}

func decodeProposal(packed []byte) (bayou.Block, error) {
	b, err := wire.UnpackProposal(packed)
	if err != nil {
		return b, err
	}
	for i := range b.Requests {
		if r := &b.Requests[i]; r.Body != "" {
			r.Hash = booking.HashOf(r.Body)
		}
	}
	return packForStore(b), nil
}

// packForStore keeps that work out of the syncs which the commit group waits for.
func packForStore(b bayou.Block) bayou.Block {
	if b.Packed == nil && !b.Seal.EndsSegment { // or else the history packs the whole segment instead
		b.Packed = wire.PackBlock(b)
	}
	if b.PackedRequests == nil {
		b.PackedRequests = wire.PackRequests(b.Requests)
	}
	return b
}
