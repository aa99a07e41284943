package torture

import (
	"cmp"
	"context"
	"math"
	"time"

	"emberline/internal/lab/history"
	"emberline/internal/lab/link"
)

// entryBytesMax is twice what the largest ordinary writes of a run take on a link. Bytes beyond that were
// sent again, and must not buy the replicas time.
const entryBytesMax = 128

// A linkMeter returns the time that the busiest link needed, at its rate, for the backlog that it has
// carried since the meter was made. It is given the statuses in which the replicas agree.
type linkMeter func(settled []history.Status) time.Duration

// meterLinks returns nil if the links are not the lab's own, or have no limit.
func (t *trial) meterLinks(ctx context.Context, l *line) linkMeter {
	usual, err := link.Named(cmp.Or(t.Lab.Link, "geo"))
	if t.lab == nil || err != nil || usual.UpBits == 0 {
		return nil
	}
	lowest, highest := uint64(math.MaxUint64), uint64(0)
	for _, s := range l.statuses(ctx, t.replicas) {
		lowest, highest = min(lowest, s.Commit), max(highest, s.Commit)
	}
	type bytes struct{ up, down uint64 }
	carried := func(site string) (b bytes) {
		b.up, b.down, _ = t.lab.Traffic(site) // only a lab that is down fails
		return b
	}
	before := map[string]bytes{}
	for _, r := range t.replicas {
		if r.Role == "camp" {
			before[r.Site] = carried(r.Site)
		}
	}
	return func(settled []history.Status) (floor time.Duration) {
		needed := func(bytes, after uint64, bits int64) time.Duration {
			entries := max(settled[0].Commit, after) - after
			return time.Duration(float64(8*min(bytes, entries*entryBytesMax)) / float64(bits) * float64(time.Second))
		}
		for site, then := range before {
			now := carried(site)
			floor = max(floor, needed(now.up-then.up, highest, usual.UpBits), needed(now.down-then.down, lowest, usual.DownBits))
		}
		return floor
	}
}
