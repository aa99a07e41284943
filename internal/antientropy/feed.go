package antientropy

import (
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/wire"
)

const (
	// The longest span has spanFactor squared units. See spanEnd.
	spanFactor = 4
	// When there are more spans or pages than these, the least used are made again if they are needed.
	// A span takes up to a few megabytes, and a page a few kilobytes.
	spansMax, pagesMax = 32, 1024
	// A span that no link has joined for this long is kept only by those that still read it.
	spanKeptFor = 5 * time.Minute
)

// A Feed does once, for all of a replica's far links, what each would otherwise do to the whole log: it codes
// the commits, and finds out whose they are. It is safe for concurrent use. See journal/coding-the-log-once.md.
type Feed struct {
	history *store.History
	unit    bayou.CSN // spans begin just after its multiples
	joining sync.Mutex
	spans   *lru.Cache[spanKey, *span]
	pages   *lru.Cache[bayou.CSN, *page]

	cursors              atomic.Uint64 // counts those that there have been
	lastBehind, lastLive atomic.Uint64 // the cursor of each sort that read last
}

// NewFeed returns the feed of a history. A peer is far behind if it lacks more than lag commits.
func NewFeed(history *store.History, lag bayou.CSN) *Feed {
	f := &Feed{history: history, unit: 2 * lag}
	f.spans, _ = lru.New[spanKey, *span](spansMax) // only a size below one fails
	f.pages, _ = lru.New[bayou.CSN, *page](pagesMax)
	return f
}

// cached returns the value of a key, which is a zero value at first.
func cached[K comparable, V any](c *lru.Cache[K, *V], key K) *V {
	if v, ok := c.Get(key); ok {
		return v
	}
	v := new(V)
	if earlier, ok, _ := c.PeekOrAdd(key, v); ok {
		return earlier
	}
	return v
}

// A span is a stretch of the log that is coded with a model of its own. Whichever link is furthest codes the next frame.
type span struct {
	joinedAt time.Duration // under Feed.joining

	mu     sync.Mutex
	frames []wire.Shared
	ended  bool

	coding     sync.Mutex // guards the rest, and is taken before mu, so that links further back needn't wait
	encoder    wire.SharedEncoder
	shortUntil time.Duration // no other short frame is made before this time
}

// at returns a frame, or the zero value if it has yet to be made, and whether it ends the span.
func (s *span) at(i int) (m wire.Shared, ends bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i == len(s.frames) {
		return m, false
	}
	return s.frames[i], s.ended && i == len(s.frames)-1
}

func (s *span) add(m wire.Shared, ends bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.frames, s.ended = append(s.frames, m), ends
}

// isChoppy reports whether the next frames are mostly parts of segments, as they are once the furthest link has caught up.
func (s *span) isChoppy(from int) bool {
	const many = 16
	s.mu.Lock()
	defer s.mu.Unlock()
	partial := 0
	for _, m := range s.frames[from:min(from+many, len(s.frames))] {
		if !m.EndsSegment {
			partial++
		}
	}
	return partial > many/2
}

// Links that are up to date have spans apart from the others', since their short frames take more bytes.
type spanKey struct {
	after  bayou.CSN
	behind bool
}

func (f *Feed) join(key spanKey, now time.Duration) *span {
	f.joining.Lock()
	defer f.joining.Unlock()
	s := cached(f.spans, key)
	s.joinedAt = now
	return s
}

// expire forgets the span that was joined longest ago, if its time is up.
func (f *Feed) expire(now time.Duration) {
	f.joining.Lock()
	defer f.joining.Unlock()
	if _, s, ok := f.spans.GetOldest(); ok && now-s.joinedAt > spanKeptFor {
		f.spans.RemoveOldest()
	}
}

// spanEnd returns the commit after which a span ends, as soon as another can begin. Each new model costs bytes, so spans
// grow longer, and links that began at different commits soon read the same ones.
func (f *Feed) spanEnd(after bayou.CSN) bayou.CSN {
	length := spanFactor * f.unit
	if after%length < f.unit {
		length *= spanFactor
	}
	return nextMultiple(after, length)
}

func nextMultiple(after, of bayou.CSN) bayou.CSN { return after - after%of + of }

// mayBeginAfter reports whether a span may follow a block. All links have the ends of segments in common.
func (f *Feed) mayBeginAfter(b bayou.Block) bool {
	return b.Seal.EndsSegment || f.unit < bayou.BlockEntriesMax
}

// A page counts the commits of each stream in a fixed part of the log.
type page struct {
	mu     sync.Mutex
	counts map[bayou.Stream]uint32
}

func (f *Feed) pageSize() bayou.CSN { return max(f.unit/4, 2) }

// count returns how many commits some streams have in the page after a multiple of pageSize. The log must have all of that.
func (f *Feed) count(after bayou.CSN, streams []bayou.Stream) (n int, err error) {
	p := cached(f.pages, after)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.counts == nil {
		if p.counts, err = f.countAll(after, after+f.pageSize()); err != nil {
			return 0, err
		}
	}
	for _, s := range streams {
		n += int(p.counts[s])
	}
	return n, nil
}

func (f *Feed) countAll(after, upTo bayou.CSN) (map[bayou.Stream]uint32, error) {
	counts := map[bayou.Stream]uint32{}
	for after < upTo {
		b, err := f.history.Read(after + 1)
		if err != nil {
			return nil, err
		}
		for ; after < min(b.Last(), upTo); after++ {
			counts[b.Entries[after+1-b.First].Stream]++
		}
	}
	return counts, nil
}
