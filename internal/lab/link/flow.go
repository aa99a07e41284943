package link

import (
	"slices"
	"time"
)

const (
	// Linux waits a round trip plus retransmitMin for an acknowledgement, then
	// twice as long after every loss, up to retransmitMax.
	retransmitMin = 200 * time.Millisecond
	retransmitMax = 120 * time.Second

	// Enough to keep a wire busy across a late wake-up. The rest stays in the
	// socket, where small writes merge into full segments as they do in TCP.
	waitingPacketsMax = 16
)

// A packet is what one connection sends in one turn on a wire.
type packet struct {
	data  []byte    // empty: the sender has closed
	sent  time.Time // when it was handed to the uplink
	ready time.Time // when it may leave the queue that it is in
}

// A flow is one direction of a connection: the arithmetic of when each packet
// arrives, with no sockets and no clock of its own.
//
// A flow books its next packet on a wire only when its last has passed. So each
// busy flow has one packet in that wire's queue, and they share it in turns.
type flow struct {
	path path

	waiting  []packet // for the uplink
	crossing []packet // for the downlink
	flying   []packet // for the delay to pass
	held     int      // bytes in the three queues

	upAfter, downAfter time.Time     // no packet enters that wire earlier
	backoff            time.Duration // the last wait for a retransmission; 0 once a packet gets through
	// allowed limits the packets under way since a loss; 0 before the first. TCP then starts
	// again from one, so a peer that has given the connection up costs next to nothing.
	allowed int
}

func (f *flow) throttled() bool { return f.allowed > 0 && len(f.crossing)+len(f.flying) >= f.allowed }

func (f *flow) hasRoom() bool {
	return len(f.waiting) < waitingPacketsMax && f.held < f.path.windowBytes()
}

func (f *flow) push(p packet) {
	f.waiting = append(f.waiting, p)
	f.held += len(p.data)
}

// arrival brings the flow up to now and returns the next packet that has reached the far end.
func (f *flow) arrival(now time.Time) (packet, bool) {
	f.retransmitLost(now)
	for len(f.waiting) > 0 && !f.throttled() && !f.nextUp().After(now) {
		sent := f.nextUp()
		p := pop(&f.waiting)
		f.upAfter = f.path.carryUp(len(p.data), sent)
		f.crossing = append(f.crossing, packet{data: p.data, sent: sent, ready: f.upAfter})
	}
	for len(f.crossing) > 0 && !f.nextDown().After(now) {
		f.downAfter = f.path.carryDown(len(f.crossing[0].data), f.nextDown())
		p := pop(&f.crossing)
		p.ready = f.downAfter.Add(f.path.roundTrip() / 2)
		f.flying = append(f.flying, p)
	}
	if len(f.flying) == 0 || f.flying[0].ready.After(now) {
		return packet{}, false
	}
	if f.throttled() {
		f.upAfter = later(f.upAfter, f.flying[0].ready)
	}
	if f.allowed > 0 {
		f.allowed++
	}
	p := pop(&f.flying)
	f.held -= len(p.data)
	f.backoff = 0
	return p, true
}

// retransmitLost takes everything back to the sender if a cut has hit the
// oldest packet. Nothing tells a sender of a heal: it finds out at its next try.
func (f *flow) retransmitLost(now time.Time) {
	for {
		sent, ok := f.oldestSent()
		if !ok || sent.After(now) || !f.path.cutSince(sent) {
			return
		}
		f.waiting = slices.Concat(f.flying, f.crossing, f.waiting)
		f.flying, f.crossing, f.allowed = nil, nil, 1
		f.backoff = min(max(2*f.backoff, f.path.roundTrip()+retransmitMin), retransmitMax)
		f.upAfter = sent.Add(f.backoff)
		f.waiting[0].ready = f.upAfter
	}
}

// oldestSent returns when the oldest packet was, or will be, handed to the uplink.
func (f *flow) oldestSent() (time.Time, bool) {
	switch {
	case len(f.flying) > 0:
		return f.flying[0].sent, true
	case len(f.crossing) > 0:
		return f.crossing[0].sent, true
	case len(f.waiting) > 0:
		return f.nextUp(), true
	}
	return time.Time{}, false
}

// due returns when arrival next has work to do, unless the flow is empty.
func (f *flow) due() (time.Time, bool) {
	times := make([]time.Time, 0, 3)
	if len(f.waiting) > 0 && !f.throttled() {
		times = append(times, f.nextUp())
	}
	if len(f.crossing) > 0 {
		times = append(times, f.nextDown())
	}
	if len(f.flying) > 0 {
		times = append(times, f.flying[0].ready)
	}
	if len(times) == 0 {
		return time.Time{}, false
	}
	return slices.MinFunc(times, time.Time.Compare), true
}

func (f *flow) nextUp() time.Time   { return later(f.waiting[0].ready, f.upAfter) }
func (f *flow) nextDown() time.Time { return later(f.crossing[0].ready, f.downAfter) }

func pop(queue *[]packet) packet {
	p := (*queue)[0]
	(*queue)[0] = packet{} // let go of its data
	*queue = (*queue)[1:]
	return p
}
