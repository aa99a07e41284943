package rate

import (
	"cmp"
	"slices"
	"time"
)

// A sample needs so many packets, so that one or two lost ones don't look like a full link.
const samplePacketsMin = 8

// A packet has been sent, and may be under way.
type packet struct {
	number, size int64
	sentAt       time.Duration
	unused       time.Duration // for so long before it the sender could have sent, and had nothing
	resolved     bool          // it has been acknowledged or given up
}

// A sample describes the packets that were acknowledged or given up in some stretch of time.
type sample struct {
	sentFrom, sentTo, heardFrom, heardTo time.Duration
	packets, sent, arrived               int64
	unused, roundTrip                    time.Duration // the latter is the least
}

// delivered is the rate at which the packets arrived. Acknowledgements that were held up come all at once,
// so it is never more than the rate at which they were sent.
func (s sample) delivered() float64 {
	return float64(s.arrived) / max(s.heardTo-s.heardFrom, s.sentTo-s.sentFrom).Seconds()
}

func (s sample) offered() float64 {
	return float64(s.sent) / max(s.sentTo-s.sentFrom, time.Millisecond).Seconds()
}

// lags reports whether the link lost or queued much of what it was given.
func (s sample) lags() bool { return s.packets > 0 && s.delivered() < lagBelow*s.offered() }

// lossy reports whether more was lost than a satellite loses by chance.
func (s sample) lossy() bool { return s.sent-s.arrived > s.sent/32 }

// active is the share of the time in which the sender had something to send.
func (s sample) active() float64 {
	return 1 - float64(s.unused)/float64(max(s.sentTo-s.sentFrom, s.unused, 1))
}

// busy reports whether the rate held the sender back. One that often waits for its processor wants a higher rate all the more.
func (s sample) busy() bool { return s.packets > 0 && s.active() >= 1.0/3 }

// after returns a sample together with the one before it.
func (s sample) after(o sample) sample {
	s.sentFrom, s.heardFrom, s.roundTrip = o.sentFrom, o.heardFrom, min(s.roundTrip, o.roundTrip)
	s.packets, s.sent, s.arrived, s.unused = s.packets+o.packets, s.sent+o.sent, s.arrived+o.arrived, s.unused+o.unused
	return s
}

// A sampler follows the packets that are under way, and sums up what became of them.
type sampler struct {
	flight   []packet // by number
	underWay int64
	open     sample
	newest   time.Duration // when the latest packet to be acknowledged was sent
}

func (s *sampler) add(p packet) {
	s.flight, s.underWay = append(s.flight, p), s.underWay+p.size
}

// resolve ends a packet's way, and returns how long it took if it arrived.
func (s *sampler) resolve(number int64, arrived bool, now time.Duration) (roundTrip time.Duration, ok bool) {
	i, found := slices.BinarySearchFunc(s.flight, number, func(p packet, n int64) int { return cmp.Compare(p.number, n) })
	if !found || s.flight[i].resolved {
		return 0, false
	}
	p := &s.flight[i]
	s.count(p)
	if roundTrip = now - p.sentAt; arrived {
		s.open.arrived, s.newest = s.open.arrived+p.size, max(s.newest, p.sentAt)
		s.open.roundTrip = min(cmp.Or(s.open.roundTrip, roundTrip), roundTrip)
	}
	// QUIC doesn't say so when it gives a packet up in order to probe with its contents.
	for len(s.flight) > 0 && (s.flight[0].resolved || s.flight[0].sentAt < s.newest-time.Second) {
		s.count(&s.flight[0])
		s.flight = s.flight[1:]
	}
	return roundTrip, arrived
}

func (s *sampler) count(p *packet) {
	if !p.resolved {
		p.resolved, s.underWay = true, s.underWay-p.size
		s.open.packets, s.open.sent, s.open.unused = s.open.packets+1, s.open.sent+p.size, s.open.unused+p.unused
	}
}

// take returns the open sample if it has lasted for span.
func (s *sampler) take(span, now time.Duration) (done sample, ok bool) {
	done = s.open
	done.sentTo, done.heardTo = s.newest, now
	first := done.heardFrom == 0 // which only starts the clock
	if ok = !first && now-done.heardFrom >= span && done.packets >= samplePacketsMin && done.arrived > 0; ok || first && done.arrived > 0 {
		s.open = sample{sentFrom: s.newest, heardFrom: now}
	}
	return done, ok
}
