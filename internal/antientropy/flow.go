package antientropy

import (
	"time"

	"emberline/internal/bayou"
)

// quickSegment is the longest that a segment may take to fill, if a site is to wait for its end.
const quickSegment = 270 * time.Millisecond

// A Flow watches how fast the log grows. While segments fill quickly, sites are sent only whole ones. Their replicas then
// check one seal for each, look its names up once, and store it as it came. See journal/steady-state.md.
type Flow struct {
	end     bayou.CSN // of the last whole segment
	endedAt time.Duration
	usual   time.Duration // that a segment has taken lately
	square  float64       // the like mean of the squares of those times, in seconds
}

// Note takes each new block.
func (f *Flow) Note(b bayou.Block, now time.Duration) {
	if b.Seal.EndsSegment {
		took := min(now-f.endedAt, 8*quickSegment)
		if f.end == 0 {
			f.usual = 8 * quickSegment
		}
		f.end, f.endedAt, f.usual = b.Last(), now, f.usual+(took-f.usual)/4
		f.square += (took.Seconds()*took.Seconds() - f.square) / 4
	}
}

// Limit returns the last commit to be sent for now, or zero if all may go.
//
// A backlog's segments end in bursts, and other sites' commits mostly fall in the long gaps between those. The gap
// that a commit meets has the mean square/usual. If that outlasts the wait, the commit would be held back for nothing.
func (f *Flow) Limit(now time.Duration) bayou.CSN {
	wait := 2 * f.usual
	if f.usual <= quickSegment && now-f.endedAt < wait && f.square <= wait.Seconds()*f.usual.Seconds() {
		return f.end
	}
	return 0
}
