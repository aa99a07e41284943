package chain

import (
	"sort"
	"sync"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

const (
	// ShortMax is half a segment. A peer that lacks no more commits is sent them once in a beat, in a short frame.
	ShortMax = 512
	// A frame that ends within a segment costs frameBytes for its own head, digest and seal.
	frameBytes = 130
	// commitBytes is the usual cost of a commit that has yet to be coded.
	commitBytes = 12
	// cutsMax such frames end a span early. In a quiet log it would grow for hours, and nobody could join it.
	cutsMax = 1024
)

// A span is a stretch of the log that is coded with a model of its own.
type span struct {
	after, until bayou.CSN // it ends with the first segment that reaches until
	link         uint16    // the link version of its frames
	joinedAt     time.Duration

	mu     sync.Mutex
	frames []frame
	grewAt time.Duration

	coding     sync.Mutex // guards the rest, and is taken before mu, so that links further back needn't wait
	encoder    *wire.SharedEncoder
	shortUntil time.Duration // no other short frame is made before this time
}

type frame struct {
	wire.Shared
	ends bool // the span
	// The totals of the span up to and including this frame. A cut is a frame that ends within a segment.
	bytes, cuts int
}

func newSpan(after, until bayou.CSN, link uint16) *span {
	return &span{after: after, until: until, link: link, encoder: wire.NewSharedEncoder(link)}
}

// upTo returns the last of the first n frames, or a stand-in for none. The caller holds mu.
func (s *span) upTo(n int) frame {
	if n == 0 {
		return frame{Shared: wire.Shared{Last: s.after}}
	}
	return s.frames[n-1]
}

// waste returns the bytes that a peer would be sent in vain, if it took the commits after some commit from this span:
// those of commits that it has, and those of the cuts after them.
func (s *span) waste(after bayou.CSN) (stale, cuts int, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.upTo(len(s.frames))
	if after < s.after || after >= s.until || last.ends && after >= last.Last {
		return 0, 0, false
	}
	had := s.upTo(sort.Search(len(s.frames), func(i int) bool { return s.frames[i].Last > after }))
	return had.bytes + int(after-had.Last)*commitBytes, (last.cuts - had.cuts) * frameBytes, true
}

func (s *span) grewSince(t time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.frames) > 0 && s.grewAt > t
}

// at returns a frame and true, or the one before it and false if it has yet to be coded.
func (s *span) at(i int) (frame, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.upTo(min(i+1, len(s.frames))), i < len(s.frames)
}

// frame returns a frame, and codes it if no link has. It reports false if the frame must wait for the
// next beat: a span grows by only one short frame in each, or else every link would cut one of its own.
func (c *Chain) frame(s *span, i int, due Due) (f frame, ok bool, err error) {
	if f, ok = s.at(i); ok {
		return f, true, nil
	}
	s.coding.Lock()
	defer s.coding.Unlock()
	f, ok = s.at(i)
	short := due.UpTo <= f.Last+ShortMax
	if ok || short && due.NextBeat <= s.shortUntil {
		return f, ok, nil
	}
	b, err := Joined(c.history, f.Last, due.UpTo)
	if err != nil {
		return f, false, err
	}
	if short && b.Last() >= due.UpTo { // the end of a segment may have cut it shorter still
		s.shortUntil = due.NextBeat
	}
	f.Shared = s.encoder.Encode(b)
	if f.bytes += f.Size(); !b.Seal.EndsSegment {
		f.cuts++
	}
	// All spans have the ends of segments in common. A simulation's spans are too short to wait for one.
	if f.ends = f.Last >= s.until && (b.Seal.EndsSegment || c.stretch < bayou.BlockEntriesMax) || f.cuts >= cutsMax; f.ends {
		s.encoder = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.frames, s.grewAt = append(s.frames, f), due.NextBeat
	return f, true, nil
}
