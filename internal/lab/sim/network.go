package sim

import (
	"slices"
	"time"

	"emberline/internal/lab/link"
	"emberline/internal/topology"
)

// A site is a LAN with one link to the rest of the world, which its machines share.
type site struct {
	link.Profile
	name     string
	server   *machine // of a camp
	up, down pipe

	starvedUntil time.Duration // see starve
}

// A pipe is one direction of a site's link.
type pipe struct {
	freeAt   time.Duration
	cutUntil time.Duration
	carried  int // bytes, with their packets' headers
}

// carry queues bytes, and returns when the last of them is through.
func (p *pipe) carry(now time.Duration, bytes int, bitsPerSecond int64) time.Duration {
	p.carried += bytes
	if bitsPerSecond == 0 {
		return now
	}
	p.freeAt = max(p.freeAt, now) + time.Duration(int64(bytes)*8*int64(time.Second)/bitsPerSecond)
	return p.freeAt
}

func (s *site) cut(until time.Duration) { s.up.cutUntil, s.down.cutUntil = until, until }

const lanDelay = ms / 2

// delay is the time that a packet takes one way, with some jitter.
func (w *world) delay(from, to *machine) time.Duration {
	d := lanDelay
	if from.site != to.site {
		d = max(from.site.RoundTrip, to.site.RoundTrip) / 2
	}
	return w.between(d, d+d/8)
}

func (w *world) reaches(from, to *machine) bool {
	if from.site != to.site && w.now < max(from.site.up.cutUntil, to.site.down.cutUntil) {
		return false
	}
	return w.now >= w.cuts[[2]*machine{from, to}] && !from.dead() && !to.dead()
}

// These follow package peer and TCP.
const (
	connectMax         = 3500 * ms
	firstSynRetry      = time.Second
	handshakeHeadStart = 2 * time.Second
)

func (p *process) dial(target topology.Target) {
	w := p.world
	for _, machines := range [...][]*machine{w.machines, w.replaced} {
		if i := slices.IndexFunc(machines, func(m *machine) bool { return m.addr == target.Addr }); i >= 0 {
			p.connect(machines[i], target, 0)
		}
	}
}

// connect is TCP's handshake, of which waited has gone by.
func (p *process) connect(to *machine, target topology.Target, waited time.Duration) {
	w, from := p.world, p.machine
	if !w.reaches(from, to) || !w.reaches(to, from) {
		if retry := waited + firstSynRetry; waited+retry < connectMax {
			p.after(retry, func() { p.connect(to, target, waited+retry) })
		}
		return
	}
	if answerer := to.process; answerer != nil {
		p.after(2*w.delay(from, to), func() { p.shakeHands(answerer, target) })
	}
}

func (p *process) shakesHands() bool {
	for _, until := range p.shaking {
		if p.world.now < until {
			return true
		}
	}
	return false
}

// shakeHands is TLS's handshake, which the dialer finishes half a round trip before the
// answerer does.
func (p *process) shakeHands(answerer *process, target topology.Target) {
	w, from, to := p.world, p.machine, answerer.machine
	if w.now < p.shaking[target.Addr] || answerer.dead {
		return
	}
	p.shaking[target.Addr] = w.now + handshakeHeadStart
	delay := w.delay(from, to)
	var finish func()
	finish = func() {
		if answerer.dead {
			delete(p.shaking, target.Addr)
			return
		}
		if !answerer.loaded || answerer.paused || !w.reaches(from, to) || !w.reaches(to, from) {
			if w.now < p.shaking[target.Addr] {
				p.after(retransmit, finish)
			}
			return
		}
		delete(p.shaking, target.Addr)
		near, far := newEnd(p), newEnd(answerer)
		near.peer, far.peer = far, near
		near.open(&target)
		answerer.after(delay, func() { far.open(nil) })
	}
	p.after(2*delay, finish)
}
