package sim

import (
	"slices"
	"strings"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/origin"
	"emberline/internal/replica"
	"emberline/internal/replica/clock"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

const (
	// burstBytes is how much one connection sends before others on its link get a turn.
	burstBytes    = 8 << 10
	burstHeader   = 80 // of IP, TCP and TLS
	receiveWindow = 1 << 20
	retransmit    = 200 * ms
)

// An end is one process's side of a connection. Frames arrive in order, or from some point
// on not at all.
type end struct {
	process *process
	name    string // on its certificate
	peer    *end
	link    *replica.Link // nil until the handshake is done
	closed  bool

	sender    *origin.Sender
	encoder   *wire.Encoder
	writer    timer        // due while the writer is idle
	sent      bayou.CSN    // the last commit written
	said      *wire.Status // the last that a thief's replica gave him to send
	blocked   bool         // the writer waits for room in the send buffer
	blockedAt time.Duration

	unsent       [][]byte
	unsentBytes  int
	sentOfFirst  int
	transmitting bool
	stalledUntil time.Duration
	lastArrival  time.Duration

	decoder     *wire.Decoder
	checker     *origin.Checker
	reader      timer
	held        wire.Message // for which the replica has had no room
	unread      [][]byte
	unreadBytes int
	arrivedAt   time.Duration // of the last burst
	peerClosed  bool
	silence     time.Duration
	deadline    timer
}

func newEnd(p *process) *end {
	e := &end{process: p, name: p.machine.name, encoder: wire.NewEncoder(), decoder: wire.NewDecoder()}
	wire.Pair(e.encoder, e.decoder)
	e.writer = timer{owner: p, fire: e.write}
	e.reader = timer{owner: p, fire: e.read}
	e.deadline = timer{owner: p, fire: func() {
		if e.held == nil { // only a reader notices silence
			e.close()
		}
	}}
	p.ends = append(p.ends, e)
	return e
}

func (e *end) open(dialed *topology.Target) {
	p := e.process
	peer := e.peer.process.machine
	link := replica.NewLink(auth.Key{Name: e.peer.name, Role: peer.role, Credential: schema.Credential{ID: peer.key}}, dialed)
	link.Silence = func() time.Duration { return p.world.now - e.arrivedAt }
	if p.step(replica.Opened{Link: link}).Err != nil {
		e.close()
		return
	}
	e.link = link
	p.world.trace.detailf(p.machine.label, "opens a link to %s", e.peer.name)
	e.startProofs()
	e.setSilence(replica.SilenceAtFirst())
	e.writer.reset(p.lag())
	e.reader.reset(p.lag())
}

// close ends the connection here. What is unsent may yet arrive, or be lost to a reset.
func (e *end) close() {
	p := e.process
	if e.closed {
		return
	}
	e.closed = true
	p.ends = slices.DeleteFunc(p.ends, func(o *end) bool { return o == e })
	if p.world.oneIn(2) {
		e.unsent, e.unsentBytes = nil, 0
	}
	e.startTransmitting()
	if e.link != nil {
		p.world.trace.detailf(p.machine.label, "closes its link to %s", e.peer.name)
		p.after(p.lag(), func() { p.step(replica.Closed{Link: e.link}) })
	}
}

func (e *end) setSilence(d time.Duration) {
	if d != e.silence {
		e.silence = d
		e.deadline.reset(d)
	}
}

// wake does nothing to a writer that is busy, since that will look again anyway.
func (e *end) wake() {
	if e.writer.due != 0 {
		e.writer.soon(e.process.lag())
	}
}

func (e *end) write() {
	p := e.process
	if e.closed {
		return
	}
	e.writer.reset(time.Hour) // so that a Wake from this very step is not lost
	out := p.step(replica.Writable{Link: e.link, Sent: e.sent}).Send
	if out.Idle > 0 {
		e.writer.soon(out.Idle)
	} else {
		e.writer.stop()
	}
	e.setSilence(out.Silence)
	e.encoder.Far, e.sender.Unthinned = out.Far, out.Unthinned
	if out.Commits != nil && e.starved(out.Commits) {
		out.Commits = nil
		e.writer.soon(starvedRetry)
	}
	if !out.FromDisk() {
		e.send(out.Messages)
		return
	}
	// Commits are read outside the lock, so the history can move on first.
	p.after(p.lag(), func() {
		messages, last, err := out.Read()
		if err != nil {
			p.violate("P3", "can't read commits for %s: %v", e.peer.name, err)
			return
		}
		if e.sent = max(e.sent, last); len(messages) == 0 {
			e.writer.soon(0)
		}
		e.send(messages)
	})
}

func (e *end) send(messages []wire.Message) {
	if e.closed || len(messages) == 0 {
		return
	}
	if m := e.process.machine; m.stolen() {
		messages = m.world.thief.tamper(e, messages)
		for i, m := range messages {
			messages[i] = e.sender.Prove(m)
		}
	} else {
		messages = e.sender.ProveAll(messages...)
	}
	for _, m := range messages {
		frame := e.encoder.Encode(m)
		e.process.world.trace.bytes(frame)
		e.link.Sent.Add(uint64(len(frame)))
		e.unsent, e.unsentBytes = append(e.unsent, frame), e.unsentBytes+len(frame)
	}
	e.blocked, e.blockedAt = true, e.process.world.now
	e.startTransmitting()
	e.unblock()
}

func (e *end) unblock() {
	if e.blocked && e.unsentBytes <= e.process.world.SendBuffer {
		e.blocked = false
		e.link.Blocked.Add(int64(e.process.world.now - e.blockedAt))
		e.writer.reset(0)
	}
}

func (e *end) startTransmitting() {
	if !e.transmitting {
		e.transmit()
	}
}

// transmit is the kernel's part, which goes on when the process is paused or killed.
func (e *end) transmit() {
	w, from, to := e.process.world, e.process.machine, e.peer.process.machine
	e.transmitting = true
	if e.peer.closed {
		return // the peer's own close tells this end, or else its silence does
	}
	if w.now < e.stalledUntil || !w.reaches(from, to) || e.peer.unreadBytes > receiveWindow {
		w.after(w.between(retransmit, 2*retransmit), e.transmit)
		return
	}

	frames, size := e.takeBurst()
	last := e.closed && len(e.unsent) == 0
	departure := w.now
	if from.site != to.site {
		departure = max(from.site.up.carry(w.now, size+burstHeader, from.site.UpBits),
			to.site.down.carry(w.now, size+burstHeader, to.site.DownBits))
	}
	e.lastArrival = max(e.lastArrival, departure+w.delay(from, to))
	w.push(e.lastArrival, nil, func() { e.peer.arrive(frames, last) })
	e.unblock()

	// A writer never has more than one burst waiting for the link.
	if e.transmitting = len(e.unsent) > 0 || departure > w.now+ms; e.transmitting {
		w.push(departure, nil, func() {
			if e.transmitting = false; len(e.unsent) > 0 || e.closed && !last {
				e.transmit()
			}
		})
	}
}

// takeBurst returns the size of the next burst and the frames that end in it.
func (e *end) takeBurst() (frames [][]byte, size int) {
	size = min(e.unsentBytes, burstBytes)
	e.unsentBytes -= size
	e.sentOfFirst += size
	n := 0
	for ; n < len(e.unsent) && len(e.unsent[n]) <= e.sentOfFirst; n++ {
		e.sentOfFirst -= len(e.unsent[n])
	}
	frames, e.unsent = e.unsent[:n], e.unsent[n:]
	return frames, size
}

func (e *end) arrive(frames [][]byte, last bool) {
	if e.closed {
		return
	}
	for _, frame := range frames {
		e.unread, e.unreadBytes = append(e.unread, frame), e.unreadBytes+len(frame)
	}
	e.peerClosed, e.arrivedAt = last, e.process.world.now
	if e.link == nil {
		return
	}
	if !e.process.paused {
		e.deadline.reset(e.silence)
	}
	e.reader.soon(0)
}

// read hands the replica one message, and lets other things happen before the next.
func (e *end) read() {
	p := e.process
	if e.closed {
		return
	}
	if e.held == nil && len(e.unread) == 0 {
		if e.peerClosed {
			e.close()
		}
		return
	}
	m, err := e.next()
	if e.held = m; err == nil {
		err = p.step(replica.Received{Link: e.link, Message: m}).Err
	}
	if err == replica.ErrLater {
		p.world.tally["messages held for want of room"]++
		return
	}
	if e.peer.process.machine.stolen() {
		p.world.thief.notePlanted(p, m)
	}
	if e.held = nil; err != nil {
		e.refuse(err)
		return
	}
	e.deadline.reset(e.silence)
	switch m := m.(type) {
	case wire.Commits:
		p.tookCommits(m.Kept())
		wire.Release(m)
	case wire.Receipts:
		p.tookReceipts(m)
	}
	if len(e.unread) > 0 || e.peerClosed {
		e.reader.reset(p.lag() / 8)
	}
}

// next returns the message that is held, or else decodes and checks the next frame.
func (e *end) next() (wire.Message, error) {
	if e.held != nil {
		return e.held, nil
	}
	p, frame := e.process, e.unread[0]
	e.unread, e.unreadBytes = e.unread[1:], e.unreadBytes-len(frame)
	e.link.Received.Add(uint64(len(frame)))
	m, err := e.decoder.Decode(frame)
	if err == nil {
		m, err = e.checker.Check(m)
	}
	if err != nil {
		return nil, err
	}
	p.world.trace.received(p.machine.label, e.peer.name, m)
	if overhear := p.world.overhear; overhear != nil {
		overhear(e.peer.process.machine, p.machine, m)
	}
	if p.machine.stolen() {
		p.world.thief.hear(m)
	}
	return m, nil
}

// refuse ends the link, as production does. But only a lie should lead to that.
func (e *end) refuse(err error) {
	p := e.process
	alarm := p.alarmIn(p.reporter().Status())
	hung := p.machine.slowUntil > 0 && strings.Contains(alarm, "disk has stopped answering") // which no message can cause
	replaced := slices.Contains(p.world.replaced, p.machine) && strings.Contains(alarm, "has been restored or moved")
	twins := slices.ContainsFunc(p.world.replaced, func(m *machine) bool { return strings.HasPrefix(alarm, "two running machines are both "+m.name+",") })
	// A thief is believed about his clock, so a replica that has no other to go by can't tell which of the two is wrong.
	lone := strings.HasPrefix(alarm, clock.AlarmText) && strings.Contains(alarm, "another machine's") && len(p.world.skewed) > 0
	alarmed := alarm != "" && !hung && !replaced && !twins && !lone
	if !e.touchesThief() || alarmed {
		p.violate("protocol", "refuses a message from %s: %v; its alarm is %q", e.peer.name, err, alarm)
	}
	p.world.trace.detailf(p.machine.label, "refuses a message from %s: %v", e.peer.name, err)
	p.world.tally["messages refused"]++
	e.close()
}

func (p *process) tookCommits(b bayou.Block) {
	if b.Seal.EndsSegment {
		p.world.tally["ends of segments sent"]++
	}
	if slices.ContainsFunc(b.Requests, func(r bayou.Request) bool { return r.Body == "" }) {
		p.world.tally["hashes sent in place of bodies"]++
	}
	p.machine.passing(inCatchUp, p.world.Sync)
}
