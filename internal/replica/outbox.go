package replica

import (
	"slices"
	"time"

	"emberline/internal/wire"
)

// linkTiming is how a kind of link is paced.
type linkTiming struct {
	heartbeat time.Duration
	silence   time.Duration // after this long without a byte, the link is dead
	// Small batches are spaced out, so that they gather. Each block that crosses to a camp
	// wakes all its laptops.
	offerGap, commitGap time.Duration
}

var (
	groupTiming = linkTiming{heartbeat: 100 * time.Millisecond, silence: 2500 * time.Millisecond, offerGap: 2 * time.Millisecond}
	nearTiming  = linkTiming{heartbeat: 700 * time.Millisecond, silence: 2500 * time.Millisecond, offerGap: 10 * time.Millisecond}
	farTiming   = linkTiming{heartbeat: 3 * time.Second, silence: 8 * time.Second, offerGap: 20 * time.Millisecond, commitGap: 60 * time.Millisecond}
)

const (
	// rideWait is the longest that tentative writes wait for a block to ride with, while
	// blocks flow to a neighbour. Sent by themselves they would wake it three times as often.
	rideWait = 150 * time.Millisecond

	// gatheredCommitsMax is about a segment. A peer that lacks more is sent them without a pause.
	gatheredCommitsMax = 512
	// A peer that lets this much pile up is not reading, and loses its link.
	queueMessagesMax = 8192
	queueBytesMax    = 64 << 20
)

// outbox is the sending side of a link. Writes and commits are never queued: they are
// read from the log when the connection has room, so a slow peer costs nothing.
type outbox struct {
	queue      []wire.Message
	queueBytes int
	overflowed bool
	awake      bool // the shell will call Outbox without another Wake

	// The last Status that was sent.
	told     wire.Status
	toldAt   time.Duration
	toldOnce bool

	// No small block, and no small offer, goes before these times. Zero means no pause.
	commitsAt, offerAt time.Duration
	// When a block and an offer last went.
	fedAt, offeredAt time.Duration
	riding           bool // the next offer follows a block, and more blocks are likely

	offering    bool   // whether writes were meant to go this way at the last Outbox
	offered     int    // writes so far
	seenAtOffer uint64 // the log's Version at the last offer

	// A link that has taken a prelude cues it before any other writes or commits.
	preluded, cued bool

	progress uint64 // the sum of the last Have that told a standby how its backlog is doing
}

// Outgoing is the next thing to send on a link.
type Outgoing struct {
	Messages []wire.Message
	// Cue is set if the last Prelude belongs after Messages, which then hold no writes.
	Cue bool
	// Commits, if not nil, is sent after Messages.
	Commits *CommitsDue
	// Idle is set when there is nothing to send: call again after this long, or on a Wake.
	Idle time.Duration
	// Silence is how long the peer may send nothing before the link counts as dead.
	Silence time.Duration
	// Far is set on a link between sites, where bytes are scarcer than time to encode.
	Far bool
	// PeerKbit is the rate of the peer's downlink, or zero.
	PeerKbit uint32
}

// SilenceAtFirst is Outgoing.Silence before Outbox has said otherwise.
func SilenceAtFirst() time.Duration { return farTiming.silence }

func (r *Replica) timing(l *Link) linkTiming {
	switch {
	case r.inGroup(l):
		return groupTiming
	case !l.greeted:
		return farTiming
	case l.far:
		timing := farTiming
		timing.silence = r.uplinkSilence(l)
		return timing
	}
	return nearTiming
}

func (r *Replica) enqueue(l *Link, m wire.Message, size int) {
	if len(l.queue) >= queueMessagesMax || l.queueBytes >= queueBytesMax {
		l.overflowed = true
		return
	}
	l.queue, l.queueBytes = append(l.queue, m), l.queueBytes+size
	r.wake(l)
}

func (r *Replica) wake(l *Link) {
	if !l.awake {
		l.awake = true
		r.effects.Wake = append(r.effects.Wake, l)
	}
}

// owes reports whether Outbox might have something new for the link.
func (r *Replica) owes(l *Link) bool {
	if l.awake {
		return false
	}
	return r.commitsDue(l) || statusChanged(l, r.statusFor(l)) || r.offerDue(l) || r.newsDue(l)
}

// statusChanged leaves out the numbers that move all the time. Heartbeats carry those.
func statusChanged(l *Link, s wire.Status) bool {
	wasCatchingUp := l.told.Horizon > l.told.Commit+catchingUpLag
	if !l.toldOnce || wasCatchingUp != (s.Horizon > s.Commit+catchingUpLag) {
		return true
	}
	s.Commit, s.Horizon, s.Waiting = l.told.Commit, l.told.Horizon, l.told.Waiting
	return s != l.told
}

func (r *Replica) commitsDue(l *Link) bool {
	return l.commitsAt == 0 && l.greeted && l.status.Follow && l.peer.Commit() < r.head()
}

func (r *Replica) offerDue(l *Link) bool {
	news := !l.offering || l.seenAtOffer != r.log.Version()
	return l.offerAt == 0 && news && r.offersTo(l)
}

// Outbox returns what to send next. Commits go before tentative writes, which may
// depend on them.
func (r *Replica) Outbox(l *Link) Outgoing {
	now, timing := r.cfg.Now(), r.timing(l)
	out := Outgoing{Silence: timing.silence, Far: l.far, PeerKbit: l.peerKbit}
	if l.overflowed && !l.closed {
		r.hangUp(l)
	}
	if l.closed {
		l.awake, out.Idle = false, timing.heartbeat
		return out
	}
	out.Messages, l.queue, l.queueBytes = l.queue, nil, 0
	if l.dialed == nil && !l.greeted { // it is sent nothing but the answer to an Inquiry
		l.awake, out.Idle = len(out.Messages) > 0, timing.heartbeat
		return out
	}
	if r.lagging(l) {
		timing.heartbeat = min(timing.heartbeat, laggingHeartbeat)
	}
	if s := r.statusFor(l); statusChanged(l, s) || now-l.toldAt >= timing.heartbeat {
		out.Messages = r.addProgress(l, r.addStatus(l, out.Messages, s, now))
	}
	if now >= l.commitsAt {
		l.commitsAt = 0
	}
	if l.preluded && !l.cued {
		out.Cue, l.cued = true, true
	} else if r.commitsDue(l) {
		out.Commits = r.nextCommits(l)
		if l.riding = !l.far && l != r.route.parent && now-l.fedAt < rideWait; l.riding {
			l.offerAt = 0
		}
		l.fedAt = now
		if timing.commitGap > 0 && r.head() <= l.peer.Commit()+gatheredCommitsMax {
			l.commitsAt = now + timing.commitGap
		}
	} else {
		out.Messages = append(out.Messages, r.offer(l, now)...)
	}

	if l.awake = len(out.Messages) > 0 || out.Commits != nil; !l.awake {
		out.Idle = l.nextDue(timing.heartbeat) - now
	}
	return out
}

func (r *Replica) addStatus(l *Link, messages []wire.Message, s wire.Status, now time.Duration) []wire.Message {
	if l.member.Role == wire.Voter {
		s.Waiting = uint32(r.log.Uncommitted()) // too dear for statusFor, which runs after every call
	}
	at := len(messages)
	if !l.toldOnce {
		at = 1 // right after the Hello, so that the peer has it before it acts on the rest
	}
	l.told, l.toldAt, l.toldOnce = s, now, true
	return slices.Insert(messages, at, wire.Message(s))
}

// nextDue returns the time of the next heartbeat, or of the end of a pause if that is sooner.
func (o *outbox) nextDue(heartbeat time.Duration) time.Duration {
	due := o.toldAt + heartbeat
	for _, at := range [...]time.Duration{o.offerAt, o.commitsAt} {
		if at != 0 {
			due = min(due, at)
		}
	}
	return due
}
