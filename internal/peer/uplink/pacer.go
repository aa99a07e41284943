package uplink

import (
	"cmp"
	"slices"
	"time"
)

const (
	// queueAim is how long a chunk should wait in sockets and modems. It must cover the gaps between
	// reports, and it is the room that the rate has to show that it has grown.
	queueAim, upwardQueueAim = 200 * time.Millisecond, 150 * time.Millisecond
	growthMax                = 2
	// With so many round trips' worth unreported, the link may be gone.
	tripsMax = 3

	// windowMin is the least that a link opens with, and that counts as a backlog.
	windowMin = 32 << 10
	// An unmeasured link is taken for a VSAT's uplink, up to openingMax: that much holds the
	// thinnest link for two seconds.
	openingRate, openingMax = 250_000, 112 << 10
	// A site opens a new link with more, since a standby link will take its urgent writes. A voter does
	// so only once the site has shown that the link is not thin, since the first receipts come next.
	uplinkOpeningMax, downlinkRate = 176 << 10, 1_250_000

	// A rate is measured over sampleSpan if the reports go back so far, and never over less than sampleSpanMin.
	sampleSpanMin, sampleSpan = 60 * time.Millisecond, 300 * time.Millisecond
	memoryFor                 = 4 * time.Second

	// What has been measured is forgotten after a lull, and also after stale, since the path may change.
	lull, stale = 2 * time.Second, 30 * time.Second

	never = time.Duration(1<<63 - 1)
)

// A pacer decides when the next chunk may go. It learns the link's rate from the reader's reports, works out
// from the latest when the link will have carried all that it was given, and keeps only queueAim ahead of that.
// The reports bear the reader's clock, so it doesn't matter how long they queue on their way back.
//
// It has no clock of its own. Sizes are in bytes, and rates in bytes a second.
type pacer struct {
	upward        bool          // it is the site's
	roundTrip     time.Duration // the least of this spell, or in a lull the latest
	sent, arrived int64
	flight        []departure // the chunks that have not been reported
	busyAt        time.Duration
	reportedAt    time.Duration
	waiting       bool
	spell
}

type departure struct {
	size, end int64 // end is the total with this chunk
	at        time.Duration
	// alone says that the pacer had all but stopped. If such a chunk is late too, the path has grown longer.
	alone bool
}

// A spell is what has been learnt since the link last had a lull.
type spell struct {
	opening int64         // may be under way until the link is seen to lag, if it is more than the usual
	began   time.Duration // zero in a lull
	samples []sample      // of the last while
	offset  time.Duration // the least time from a departure by this clock to its arrival by the reader's
	queued  bool          // the link has been seen to lag
	rate    float64       // what to expect next; zero if there is no telling yet
	free    time.Duration // when the link will have carried what it was given
}

type sample struct {
	arrived                  int64
	sentAt, arrivedAt, heard time.Duration
	rate                     float64
}

// wait returns how long the next chunk must wait, unless a report comes first.
func (p *pacer) wait(now time.Duration) (wait time.Duration) {
	usual := max(windowMin, min(carried(openingRate, p.roundTrip), openingMax))
	if !p.waiting && p.underWay() < usual && now-p.busyAt > lull {
		p.spell = spell{}
	}
	window := max(usual, p.opening)
	if p.queued {
		window = 2 * reportAfter
	}
	switch {
	case p.underWay() < window:
	case p.underWay() >= window+carried(p.rate, tripsMax*p.roundTrip+p.aim()):
		wait = never
	default:
		wait = max(p.free-p.aim()-now, 0)
	}
	if p.waiting || wait > 0 || p.underWay() >= usual {
		p.busyAt, p.began = now, cmp.Or(p.began, now)
	}
	p.waiting = wait > 0
	return wait
}

// waitIfCut takes the place of wait for a connection that paces itself. QUIC goes on taking bytes all through
// a cut, and an urgent write would come behind them all.
func (p *pacer) waitIfCut(now time.Duration) time.Duration {
	i := slices.IndexFunc(p.flight, func(d departure) bool { return d.end-p.arrived >= windowMin }) // these earn a report
	if p.upward && i >= 0 && now-max(p.flight[i].at, p.reportedAt) > tripsMax*p.roundTrip+2*selfPacedReportEvery {
		return never
	}
	return 0
}

// beginsBacklog reports whether so many bytes are the first of a site's backlog, on a link that has been quiet and may have been cut
// meanwhile. A cut link takes a whole message, and the writer would then make the next, which no urgent write could pass.
func (p *pacer) beginsBacklog(size int, now time.Duration) bool {
	return p.upward && size >= windowMin && p.underWay() < windowMin && now-p.reportedAt > lull
}

// aim is shorter upward, where the download's acknowledgements share the queue.
func (p *pacer) aim() time.Duration {
	if p.upward {
		return upwardQueueAim
	}
	return queueAim
}

func (p *pacer) underWay() int64 { return p.sent - p.arrived }

// open lets a new link be filled at a guessed rate until the first reports can have measured it.
func (p *pacer) open(rate float64, most int64, now time.Duration) {
	p.opening, p.busyAt = min(carried(rate, p.roundTrip+2*sampleSpanMin), most), now
}

// chunkSize keeps a chunk's headers cheap on a fast link, and its crossing short on a slow one.
func (p *pacer) chunkSize() int {
	return int(min(max(carried(p.rate, reportEvery/2), chunkMin), chunkMax))
}

// reportGap keeps this end's own reports to a twentieth of a starved link.
func (p *pacer) reportGap() time.Duration {
	const reportBytes = 100
	if p.rate == 0 {
		return reportEvery
	}
	return min(max(timeFor(20*reportBytes, p.rate), reportEvery), time.Second)
}

func (p *pacer) send(size int64, now time.Duration) {
	p.flight = append(p.flight, departure{size, p.sent + size, now, p.queued && p.underWay() < windowMin})
	p.sent += size
	p.book(size, now)
}

func (p *pacer) book(size int64, at time.Duration) {
	if p.rate > 0 {
		p.free = max(p.free, at) + timeFor(size, p.rate)
	}
}

// hear takes the reader's word that so much in all had arrived by then, on its own clock.
func (p *pacer) hear(arrived int64, then, now time.Duration) {
	n := 0
	for n < len(p.flight) && p.flight[n].end <= arrived {
		n++
	}
	if p.arrived, p.reportedAt = arrived, now; n == 0 {
		return
	}
	s, alone := sample{arrived: arrived, sentAt: p.flight[n-1].at, arrivedAt: then, heard: now}, p.flight[n-1].alone
	if p.flight = p.flight[n:]; p.began == 0 {
		p.roundTrip = now - s.sentAt
	}
	if p.began == 0 || s.sentAt < p.began-p.roundTrip/2 {
		return
	}
	if p.queued && now-p.began > stale { // a link that has not lagged has no queue to drain
		p.spell = spell{began: now, queued: true}
		return
	}
	afresh := len(p.samples) == 0 || alone
	if afresh || now-s.sentAt < p.roundTrip {
		p.roundTrip = now - s.sentAt
	}
	if delay := s.arrivedAt - s.sentAt; afresh || delay < p.offset {
		p.offset = delay
	} else if delay > p.offset+p.aim() {
		p.queued = true
	}
	p.measure(s)
	p.free = s.arrivedAt - p.offset
	for _, d := range p.flight {
		p.book(d.size, d.at)
	}
}

// measure expects the highest recent rate, since a lost packet hides what has arrived behind it. If that
// has grown in the last round trip, a voter expects as much again, or else TCP's slow start would be held back.
func (p *pacer) measure(s sample) {
	for _, from := range slices.Backward(p.samples) {
		// What a stall has held up arrives all at once, but it was not sent so.
		span := max(s.arrivedAt-from.arrivedAt, s.sentAt-from.sentAt)
		if span >= sampleSpanMin {
			s.rate = float64(s.arrived-from.arrived) / span.Seconds()
		}
		if span >= sampleSpan {
			break
		}
	}
	p.samples = append(slices.DeleteFunc(p.samples, func(o sample) bool { return s.heard-o.heard > memoryFor }), s)
	var best, before float64
	for _, o := range p.samples {
		if best = max(best, o.rate); s.heard-o.heard >= p.roundTrip {
			before = best
		}
	}
	switch p.rate = best; {
	case p.upward: // an overshoot would queue ahead of the download's acknowledgements, in its slow start
	case !p.queued: // so far the writer has been the limit, and not the link
		p.rate *= growthMax
	case before > 0:
		p.rate *= min(best/before, growthMax)
	}
}

func timeFor(size int64, rate float64) time.Duration {
	return time.Duration(float64(size) / rate * float64(time.Second))
}

func carried(rate float64, in time.Duration) int64 { return int64(rate * in.Seconds()) }
