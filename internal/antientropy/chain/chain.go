// Package chain codes the log once for all of a replica's far links.
//
// The chain is a row of spans. Each span is coded with a model of its own, so a link must carry a span from its
// first frame on, and its peer drops the commits that it has already. Whichever link is furthest codes the next
// frame. Spans end at the same commits for every link, so links that began anywhere soon read the same frames.
//
// A new link joins a span if that wastes only a few kilobytes, and otherwise begins one where its peer stands.
// It accepts more waste the more spans are being coded, so the work is bounded however many links there are.
//
// A Chain is safe for concurrent use, and has no clock of its own. See journal/coding-the-log-once.md.
package chain

import (
	"math"
	"slices"
	"sync"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/store"
)

const (
	// To join a span, a link may waste wasteStep bytes, which is about what a new model takes to learn. But only wasteMin of
	// them may repeat commits, unless the span has grown within busyFor. Then it may waste wasteStep for each such span.
	wasteMin, wasteStep, busyFor = 8 << 10, 32 << 10, time.Second
	// A span takes up to a few megabytes. The one that was joined longest ago is forgotten when there are
	// more than spansMax, or after spanKeptFor. Links that still read it keep it for themselves.
	spansMax, spanKeptFor = 32, 5 * time.Minute
	// At most ownCodersMax sites may have had a backlog within backlogFor, or else none has a coder of its own.
	ownCodersMax, backlogFor = 2, 3 * time.Second
)

// A Chain holds the spans of one history.
type Chain struct {
	history *store.History
	stretch bayou.CSN // spans end at its multiples

	mu       sync.Mutex
	spans    []*span                   // by when they were last joined
	kept     []*span                   // by a Coder, for as long as they are among the latest
	backlogs [ownCodersMax + 1]backlog // of the latest readers whose peers had one, the latest first
}

type backlog struct {
	reader *Reader
	until  time.Duration
}

// New returns a chain whose spans have up to about stretch commits.
func New(history *store.History, stretch bayou.CSN) *Chain {
	return &Chain{history: history, stretch: stretch}
}

// join returns the span from which a peer is to get the commits after some commit.
func (c *Chain) join(after bayou.CSN, link uint16, now time.Duration) *span {
	c.mu.Lock()
	defer c.mu.Unlock()
	busy := slices.DeleteFunc(slices.Clone(c.spans), func(s *span) bool { return !s.grewSince(now - busyFor) })
	var best *span
	least := math.MaxInt
	for _, s := range slices.Concat(c.kept, c.spans) {
		stale, cuts, ok := s.waste(after)
		waste := stale + cuts
		cheap := stale <= wasteMin && waste <= wasteStep || waste <= wasteStep*len(busy) && slices.Contains(busy, s)
		if ok && cheap && s.link == link && waste <= least {
			best, least = s, waste
		}
	}
	if best == nil {
		best = newSpan(after, after-after%c.stretch+c.stretch, link)
	}
	best.joinedAt = now
	c.spans = append(slices.DeleteFunc(c.spans, func(s *span) bool { return s == best }), best)
	return best
}

// expire forgets the spans that are too many or too old.
func (c *Chain) expire(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.spans) > spansMax || len(c.spans) > 0 && now-c.spans[0].joinedAt > spanKeptFor {
		c.spans = slices.Delete(c.spans, 0, 1)
	}
}

// noteBacklog records that a reader's peer has a backlog, and reports whether only a few others have.
func (c *Chain) noteBacklog(r *Reader, now time.Duration) (few bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.backlogs[:], func(b backlog) bool { return b.reader == r })
	if i < 0 {
		i = ownCodersMax
	}
	copy(c.backlogs[1:], c.backlogs[:i])
	c.backlogs[0] = backlog{r, now + backlogFor}
	return c.backlogs[ownCodersMax].until <= now
}

// Joined returns the commits after some commit as one block: as much of a segment as there is, since a longer
// message compresses better. It may go beyond upTo, to the next seal.
func Joined(history *store.History, after, upTo bayou.CSN) (bayou.Block, error) {
	var blocks []bayou.Block
	var size bayou.Size
	for next, ended := after+1, false; next <= upTo && !ended; {
		b, err := history.Read(next)
		if err != nil {
			return bayou.Block{}, err
		}
		b = b.From(next)
		if size = size.Plus(b.Entries...); !size.FitsBlock() {
			break
		}
		blocks, next, ended = append(blocks, b), b.Last()+1, b.Seal.EndsSegment
	}
	if len(blocks) == 1 {
		b := blocks[0]
		return bayou.Block{First: b.First, Entries: b.Entries, Digest: b.Digest, Seal: b.Seal}, nil
	}
	return bayou.Join(blocks), nil
}
