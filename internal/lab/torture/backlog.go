package torture

import (
	"cmp"
	"fmt"
	"time"

	"emberline/internal/lab/history"
	"emberline/internal/lab/link"
)

// What an entry of a run's load may take on a link, on average, each way. We measured 46 and 28 bytes.
// Bytes beyond that were wasted, and must not buy the replicas time.
const (
	upBytesMax   = 48
	downBytesMax = 32
)

// A haul is what one camp's link has carried while the replicas settled.
type haul struct {
	up, down uint64 // bytes
	lacked   uint64 // commits that none of the camp's replicas had
}

// linkFloor returns the time that the busiest link needed for a backlog of so many writes that no voter held.
// A write need go up only one camp's link, so any excess of all the links counts against each.
func linkFloor(hauls []haul, writes uint64, upBits, downBits int64) (floor time.Duration) {
	var up uint64
	for _, h := range hauls {
		up += h.up
	}
	wasted := beyond(up, writes*upBytesMax)
	at := func(bytes uint64, bits int64) time.Duration {
		return time.Duration(float64(8*bytes) / float64(bits) * float64(time.Second))
	}
	for _, h := range hauls {
		floor = max(floor, at(beyond(h.up, wasted), upBits), at(min(h.down, h.lacked*downBytesMax), downBits))
	}
	return floor
}

func beyond(n, limit uint64) uint64 { return max(n, limit) - limit }

// A linkMeter returns the linkFloor of what has been carried since the meter was made. It is given the
// statuses in which the replicas agree.
type linkMeter func(settled []history.Status) time.Duration

// meterLinks returns nil if the links are not the lab's own, or have no limit. It asks no replica,
// since a slow answer would put off the start of P7's time.
func (t *trial) meterLinks(o *lookout) linkMeter {
	usual, err := link.Named(cmp.Or(t.Lab.Link, "geo"))
	if t.lab == nil || err != nil || usual.UpBits == 0 {
		return nil
	}
	carried := func(site string) (h haul) {
		h.up, h.down, _ = t.lab.Traffic(site) // only a lab that is down fails
		return h
	}
	before := map[string]haul{}
	for _, r := range t.replicas {
		if r.Role == "camp" {
			before[r.Site] = carried(r.Site)
		}
	}
	atVoters, held := o.atVoters(), o.progress()
	return func(settled []history.Status) time.Duration {
		var hauls []haul
		for site, then := range before {
			now := carried(site)
			hauls = append(hauls, haul{now.up - then.up, now.down - then.down, beyond(settled[0].Commit, held[site])})
		}
		writes := beyond(settled[0].Commit, atVoters)
		t.Log.Info("the links have carried the backlog", "writes_from_camps", writes, "hauls", fmt.Sprintf("%+v", hauls))
		return linkFloor(hauls, writes, usual.UpBits, usual.DownBits)
	}
}
