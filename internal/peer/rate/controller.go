// Package rate is the congestion control of a link between a site and a voter, where that runs on QUIC.
//
// It has no slow start. Like the IETF's Careful Resume, it sends one round trip's worth at a rate that is
// remembered or guessed, and retreats to what has arrived if the link can't carry that. From then on it is
// like BBR: it keeps to the rate at which packets arrive, tries a higher one every few round trips, and
// drains the queue that this has made. A satellite's random loss doesn't slow it, but loss from a full queue does.
//
// The package has no clock of its own, and no time that it is given may be zero. Sizes are in
// bytes, and rates in bytes a second.
package rate

import (
	"cmp"
	"time"
)

const (
	// A link that delivers less than this share of what it is given, in two samples running, is full.
	lagBelow = 0.88

	probeGain, probeGainMax, drainGain = 1.25, 2, 0.75
	slackGain                          = 1.6 // once a probe has found more, and still no queue
	probeBytes, probeGainMin           = 64 << 10, 1.15
	// A probe goes on for as long as each round trip finds this much more.
	growthMin = 1.12
	// A sender with more under way cruises for more round trips, so that shares of a link grow equal.
	cruiseTripsMin, cruiseTripsMax, bytesPerCruiseTrip = 4, 16, 64 << 10
	drainTrips                                         = 3 // at most, since the queue may be another sender's

	// queueAim is what a drain leaves in the queue, if the round trip is no shorter than four times that.
	queueAim = 100 * time.Millisecond
	// After so long a drain empties the queue, to see whether the path has grown longer.
	roundTripStale = 10 * time.Second
	// openingMax bounds, in time at the opening rate, what is sent before anything has been measured.
	openingMax = 700 * time.Millisecond
	ackDelay   = 50 * time.Millisecond

	// Even the slowest link acknowledges a packet within cutMin, unless it is cut or idle. One that has just been quick does so much sooner.
	cutMin        = 1200 * time.Millisecond
	sampleSpanMin = 80 * time.Millisecond
	// Packets leave in bursts of this long, which saves wake-ups. A late sender may make up for lateMax, or more on a long path.
	burst, lateMax = 20 * time.Millisecond, 40 * time.Millisecond

	// For so many round trips of a longer path, QUIC still gives up packets that are only late.
	newPathTrips = 4

	// Two clocks drift apart by less than one part in so many.
	clockDriftMax = 2000

	rateMin   = 2000
	windowMin = 6000
)

type phase uint8

const (
	opening  phase = iota // at a rate that has not been checked
	cruising              // at the measured rate
	probing
	draining
)

// A Controller decides when one end's next packet may go.
type Controller struct {
	rate        float64
	measured    bool          // the link has been seen to carry no more than rate
	roundTrip   time.Duration // with no queue
	roundTripAt time.Duration
	latestTrip  time.Duration

	newPathUntil time.Duration

	phase        phase
	since, until time.Duration
	probe        probe
	queues       bool // the last drain began with a queue, and not only with loss
	emptying     bool // the last drain was to leave no queue, so the next sample has the path's round trip

	fullTrip   time.Duration // the round trip as the last drain began
	yieldUntil time.Duration // a cruise that has overflowed the queue drains its share of that

	next    time.Duration // when the packets so far have had their time
	blocked bool          // the window has been full since the last packet

	sampler sampler
	last    sample
	heardAt time.Duration
	lastGap time.Duration // between the last two acknowledgements

	unheardSince time.Duration // when the first packet after that left, or zero
	knocks       bool          // one packet may go past the window

	reported   float64 // see Reported
	reportedAt time.Duration
	wayBack    wayBack
}

// wayBack is what the peer's reports show of the other direction.
type wayBack struct {
	least time.Duration // that a report has taken, plus the difference between the two clocks
	queue time.Duration // that the last one met
}

// A probe is a search for a higher rate.
type probe struct {
	gain          float64
	from, reached float64 // the measured rate at its start, if any, and the rate when it last grew
	best          float64 // of its samples
}

// New returns a controller that opens at some rate.
func New(rate float64, roundTrip, now time.Duration) *Controller {
	return &Controller{rate: max(rate, rateMin), roundTrip: roundTrip, roundTripAt: now, latestTrip: roundTrip, next: now}
}

// Expect raises the rate to a better guess, unless it has been measured.
func (c *Controller) Expect(rate float64) {
	if !c.measured && rate > c.rate {
		c.rate, c.phase = rate, opening
	}
}

// Rate returns what the link is taken to carry, and whether that has been measured.
func (c *Controller) Rate() (rate float64, measured bool) { return c.rate, c.measured }

// RoundTrip returns the path's, without queues.
func (c *Controller) RoundTrip() time.Duration { return c.roundTrip }

// Window bounds what may be under way.
func (c *Controller) Window() int64 {
	if c.phase == opening {
		return max(c.carriedIn(min(c.roundTrip, openingMax)+ackDelay), windowMin)
	}
	return max(c.carriedIn(2*(c.roundTrip+ackDelay)), windowMin)
}

// HasRoom reports whether the window allows another packet beside those under way.
func (c *Controller) HasRoom(underWay int64) bool {
	full := underWay >= c.Window() && !c.knocks
	c.blocked = c.blocked || full
	return !full
}

// Knock returns how long an acknowledgement may still take, or false if none is awaited. Once that time is up the link
// may be cut, and one packet may go to ask whether it still is.
func (c *Controller) Knock(now time.Duration) (in time.Duration, awaited bool) {
	in, awaited = c.unheardSince+2*(c.latestTrip+ackDelay)-now, c.unheardSince != 0
	c.knocks = awaited && in <= 0
	return in, awaited
}

// Due reports whether it is time for another packet.
func (c *Controller) Due(now time.Duration) bool { return c.next < now+burst }

// NextBurst returns when to ask again, once no packet is due.
func (c *Controller) NextBurst() time.Duration { return c.next }

// Sent takes note of a packet that will be acknowledged. Numbers must rise.
func (c *Controller) Sent(number, size int64, now time.Duration) {
	p := packet{number: number, size: size, sentAt: now}
	if late := now - c.next; c.blocked {
		c.next = max(c.next, now)
	} else if late > max(lateMax, min(queueAim, c.roundTrip/6)) {
		p.unused, c.next = late, now
	}
	c.next, c.blocked = c.next+time.Duration(float64(size)/c.pace(now)*float64(time.Second)), false
	c.unheardSince, c.knocks = cmp.Or(c.unheardSince, now), false
	c.sampler.add(p)
}

func (c *Controller) pace(now time.Duration) float64 {
	switch {
	case c.phase == probing:
		return c.rate * c.probe.gain
	case c.phase == draining, now < c.yieldUntil:
		return c.rate * drainGain
	}
	return c.rate
}

// Resolved takes note that a packet has arrived, or else is lost. Heard must follow.
func (c *Controller) Resolved(number int64, arrived bool, now time.Duration) {
	took, ok := c.sampler.resolve(number, arrived, now)
	if !ok {
		return
	}
	// No queue grows so much from one packet to the next. So the path is another, or else the next packets will be quicker again.
	if jump := took - c.latestTrip; jump > 2*(c.roundTrip+queueAim) {
		c.roundTrip, c.sampler.open, c.last = c.roundTrip+jump, sample{}, sample{}
		c.measured, c.newPathUntil = false, now+newPathTrips*took
	}
	c.latestTrip, c.roundTrip = took, min(c.roundTrip, took)
}

// Reported takes the peer's word for the rate at which packets have lately arrived, and for the time on its clock. Acknowledgements
// wait in the queue of the other direction, so by themselves they show neither this one's rate nor its queue.
func (c *Controller) Reported(rate float64, clock, now time.Duration) {
	took, back := now-clock, &c.wayBack
	if c.reportedAt == 0 {
		back.least = took
	}
	back.least = min(back.least+(now-c.reportedAt)/clockDriftMax, took)
	back.queue, c.reported, c.reportedAt = min(took-back.least, c.roundTrip), rate, now
}

// queueBack returns how long acknowledgements wait on their way, as far as that is known.
func (c *Controller) queueBack(now time.Duration) time.Duration {
	if now-c.reportedAt > c.latestTrip {
		return 0
	}
	return max(min(c.wayBack.queue, c.latestTrip-c.roundTrip), 0)
}

// Heard acts on all that one acknowledgement has resolved.
func (c *Controller) Heard(now time.Duration) {
	gap := now - c.heardAt
	if gap > min(cutMin, cutMin/4+2*c.lastGap) && c.carriedIn(gap) > windowMin { // a sample across it would say nothing of the rate
		c.sampler.open, c.last = sample{}, sample{}
	}
	c.heardAt, c.lastGap, c.unheardSince = now, gap, 0
	if s, ok := c.sampler.take(max(c.roundTrip/4, sampleSpanMin), now); ok {
		c.follow(s, now)
		c.last = s
	}
	keep := c.roundTrip + c.queueBack(now) + min(queueAim, c.roundTrip/4)
	if c.emptying {
		keep = c.roundTrip*9/10 + c.queueBack(now)
	}
	if c.phase == draining && (c.sampler.underWay <= c.carriedIn(keep) || now >= c.until) {
		trips := min(cruiseTripsMin+c.carriedIn(c.roundTrip)/bytesPerCruiseTrip, cruiseTripsMax)
		c.enter(cruising, time.Duration(trips)*c.roundTrip, now)
	}
}

func (c *Controller) follow(s sample, now time.Duration) {
	light := !s.busy() && !s.lags() && s.offered() < c.rate/2
	if light || c.emptying && c.phase == cruising && s.sentTo >= c.since {
		c.roundTrip, c.roundTripAt, c.emptying = max(s.roundTrip-c.queueBack(now), min(s.roundTrip, c.roundTrip)), now, false
	}
	if c.last.packets == 0 {
		return
	}
	both := s.after(c.last)
	delivered := both.delivered()
	if c.reportedAt >= both.heardFrom {
		delivered = min(c.reported, both.offered())
	}
	// A few lost heartbeats say nothing of the rate. Nor do spurts, unless they leave loss or a queue that outlasts their pauses.
	standing := s.roundTrip-c.queueBack(now) > c.roundTrip+min(queueAim, c.roundTrip/2)
	spurting := c.sampler.underWay > 4*windowMin && now >= c.newPathUntil
	heavy := both.unused == 0 || (both.busy() || spurting) && (standing || both.lossy())
	if heavy && s.lags() && c.last.lags() && delivered < lagBelow*both.offered() {
		c.rate, c.measured = max(delivered, min(s.delivered(), c.rate), rateMin), true
		c.enter(draining, drainTrips*c.latestTrip, now)
		return
	}
	if c.phase == probing && both.busy() && !both.lossy() { // or else a queue has hidden only a part of each spurt
		delivered /= both.active()
	}
	c.rate = max(c.rate, delivered)
	switch {
	case c.phase != draining && !c.emptying && !s.lags() && both.roundTrip > 3*c.roundTrip+2*ackDelay: // the window can't have queued so much
		c.empty(now)
	case c.phase == probing:
		c.probe.best = max(c.probe.best, delivered)
		c.followProbe(both, now)
	case both.busy() && !c.emptying && (c.phase == opening || c.phase == cruising && (now >= c.until || c.hasSlack(both))):
		c.startProbe(now)
	case c.phase == cruising && both.sentFrom >= c.since && c.overflows(both, now):
		c.rate = max(c.rate*float64(both.arrived)/float64(both.sent), rateMin)
		c.since, c.yieldUntil = now, now+c.roundTrip/2
	}
}

// overflows reports whether a steady sender loses packets to a queue that is about as long as it gets. Many senders on one link
// each lose too little to lag, and would do so for ever. A satellite's own loss leaves the queue short.
func (c *Controller) overflows(s sample, now time.Duration) bool {
	return s.unused == 0 && s.lossy() && s.roundTrip-c.queueBack(now)-c.roundTrip > max(burst/2, (c.fullTrip-c.roundTrip)*3/4)
}

// hasSlack reports whether a cruise has left the link with no queue, on a link that has shown that it keeps one.
func (c *Controller) hasSlack(s sample) bool {
	return c.queues && s.sentFrom >= c.since && s.roundTrip < c.roundTrip+burst
}

func (c *Controller) startProbe(now time.Duration) {
	if c.probe = (probe{gain: probeGain, reached: c.rate}); c.measured {
		c.probe.from = c.rate
	}
	if c.measured && !c.queues { // many may share this link, and those that have most should ask for least
		c.probe.gain = min(max(1+probeBytes/float64(c.carriedIn(c.roundTrip)+1), probeGainMin), probeGain)
	}
	c.enter(probing, 0, now)
}

func (c *Controller) followProbe(s sample, now time.Duration) {
	switch {
	case c.rate >= growthMin*c.probe.reached && !c.overflows(s, now): // or else it has only taken from others
		c.probe.reached, c.since, c.measured = c.rate, now, false
		c.probe.gain = min(max(c.rate/(c.probe.from+1), probeGain), probeGainMax) // the more it has found, the more there may be
		if c.queues && s.roundTrip < c.roundTrip+burst {
			c.probe.gain = max(c.probe.gain, slackGain)
		}
	case s.sentFrom < c.since: // it is too early to tell
	case !s.busy():
		c.enter(cruising, 0, now)
	default:
		c.rate, c.measured = max(c.probe.best, rateMin), true
		if now-c.roundTripAt > roundTripStale {
			c.empty(now)
		} else {
			c.enter(draining, (now-c.since)*3/2, now)
		}
	}
}

func (c *Controller) empty(now time.Duration) {
	c.emptying = true
	c.enter(draining, drainTrips*c.latestTrip, now)
}

func (c *Controller) enter(p phase, lasting, now time.Duration) {
	if p == draining {
		c.fullTrip = c.last.roundTrip
		c.queues = c.latestTrip > c.roundTrip+min(queueAim, c.roundTrip/2)
	}
	c.phase, c.since, c.until = p, now, now+lasting
}

func (c *Controller) carriedIn(d time.Duration) int64 { return int64(c.rate * d.Seconds()) }
