package replica

import (
	"time"

	"emberline/internal/bayou"
	"emberline/internal/store"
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
	// laggingHeartbeat keeps a peer told of commits that it is not getting yet, because it
	// is catching up or has another source, which may have failed. An idle link doesn't pay.
	laggingHeartbeat = 400 * time.Millisecond

	offerWritesMax = 2048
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

	told      wire.Status
	toldAt    time.Duration
	toldOnce  bool
	commitsAt time.Duration // no small block before this
	offerAt   time.Duration // no small offer before this
	offeredAt uint64        // the log's TentativeSeen at the last offer that left nothing over
	offered   int           // writes so far
	offering  bool          // whether writes were meant to go this way at the last Outbox
	awake     bool          // the shell will call Outbox without another Wake
}

// Outgoing is the next thing to send on a link.
type Outgoing struct {
	Messages []wire.Message
	// Commits, if not nil, is sent after Messages.
	Commits *CommitsDue
	// Idle is set when there is nothing to send: call again after this long, or on a Wake.
	Idle time.Duration
	// Silence is how long the peer may send nothing before the link counts as dead.
	Silence time.Duration
	// Far is set on a link between sites, where bytes are scarcer than time to encode.
	Far bool
}

// SilenceAtFirst is Outgoing.Silence before Outbox has said otherwise.
func SilenceAtFirst() time.Duration { return farTiming.silence }

func (r *Replica) timing(l *Link) linkTiming {
	switch {
	case r.inGroup(l):
		return groupTiming
	case l.far || !l.greeted:
		return farTiming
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
	offers := r.offersTo(l)
	return r.commitsDue(l) && l.commitsAt == 0 || statusChanged(l, r.statusFor(l)) ||
		offers && (!l.offering || l.offeredAt != r.log.Counters().TentativeSeen) && l.offerAt == 0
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
	return l.greeted && l.status.Follow && l.peer.Commit() < r.head()
}

// Outbox returns what to send next. Commits go before tentative writes, which may
// depend on them.
func (r *Replica) Outbox(l *Link) Outgoing {
	now, timing := r.cfg.Now(), r.timing(l)
	out := Outgoing{Silence: timing.silence, Far: l.far}
	if l.overflowed && !l.closed {
		r.hangUp(l)
	}
	if l.closed || (l.dialed == nil && !l.greeted) {
		l.awake, out.Idle = false, timing.heartbeat
		return out
	}

	out.Messages, l.queue, l.queueBytes = l.queue, nil, 0
	if l.told.Commit != r.head() && (!l.status.Follow || l.peer.Commit()+bayou.RangeSize < r.head()) {
		timing.heartbeat = min(timing.heartbeat, laggingHeartbeat)
	}
	if s := r.statusFor(l); statusChanged(l, s) || now-l.toldAt >= timing.heartbeat {
		if l.member.Role == wire.Voter {
			s.Waiting = uint32(r.log.Uncommitted()) // too dear for statusFor, which runs after every call
		}
		at := len(out.Messages)
		if !l.toldOnce {
			at = 1 // right after the Hello, so that the peer has it before it acts on the rest
		}
		out.Messages = append(out.Messages[:at:at], append([]wire.Message{s}, out.Messages[at:]...)...)
		l.told, l.toldAt, l.toldOnce = s, now, true
	}
	if now >= l.commitsAt {
		l.commitsAt = 0
	}
	if r.commitsDue(l) && l.commitsAt == 0 {
		out.Commits = r.nextCommits(l)
		if timing.commitGap > 0 && r.head() <= (l.peer.Commit()+1).RangeEnd() {
			l.commitsAt = now + timing.commitGap
		}
	} else if writes := r.offer(l, now); writes != nil {
		out.Messages = append(out.Messages, writes)
	}

	if l.awake = len(out.Messages) > 0 || out.Commits != nil; !l.awake {
		out.Idle = l.toldAt + timing.heartbeat - now
		for _, at := range [...]time.Duration{l.offerAt, l.commitsAt} {
			if at != 0 {
				out.Idle = min(out.Idle, at-now)
			}
		}
	}
	return out
}

func (r *Replica) offer(l *Link, now time.Duration) wire.Message {
	if now < l.offerAt {
		return nil
	}
	l.offerAt = 0
	if l.offering = r.offersTo(l); !l.offering {
		return nil
	}
	if parked := r.log.OfferParked(l.peer, offerWritesMax, wire.BatchBytesMax); len(parked) > 0 {
		return wire.Parked(parked)
	}
	if !l.greeted {
		l.peer.Reached(l.helloCommit) // a guess, which its Hello may undo
	}
	writes := r.log.Offer(l.peer, offerWritesMax, wire.BatchBytesMax)
	l.offered += len(writes)
	if l.answered && l.member.Role == wire.Voter && len(writes) > 0 {
		r.route.uploading = len(writes) == offerWritesMax || r.log.Uncommitted() >= earlyWritesMax
	}
	l.offeredAt = r.log.Counters().TentativeSeen
	if len(writes) == 0 {
		return nil
	}
	if len(writes) < offerWritesMax {
		l.offerAt = now + r.timing(l).offerGap
	}
	return wire.Writes(writes)
}

// CommitsDue is commits that a peer is to be sent. They may have to come from the disk,
// so the shell calls Message outside the replica, and then Sent.
type CommitsDue struct {
	history *store.History
	after   bayou.CSN
	upTo    bayou.CSN
	bodies  bool
	far     bool
	held    bayou.Vector
}

func (r *Replica) nextCommits(l *Link) *CommitsDue {
	due := &CommitsDue{history: r.history, after: l.peer.Commit(), upTo: r.head(), far: l.far}
	// A peer that has already lost its log to truncation has no use for old bodies.
	due.bodies = !l.status.Trimmed || due.upTo-due.after <= 2*bayou.RangeSize
	if l.far {
		due.held = r.log.HeldBy(l.peer)
	}
	return due
}

// Message reads the commits and returns them with the last CSN among them. It is safe to
// call alongside the replica's methods.
func (d *CommitsDue) Message() (wire.Commits, bayou.CSN, error) {
	if !d.far {
		packed, last, err := d.history.ReadPacked(d.after+1, d.bodies)
		return wire.Commits{Block: bayou.Block{Packed: packed}}, last, err
	}
	// On a far link, send no entry twice, no body that the peer holds, and as much in one
	// message as possible, since longer runs compress better.
	joined := bayou.Block{First: d.after + 1}
	for size := 0; joined.Last() < min(d.upTo, joined.First.RangeEnd()) && size < wire.BatchBytesMax; {
		b, err := d.history.Read(joined.Last()+1, d.bodies)
		if err != nil {
			return wire.Commits{}, 0, err
		}
		entries := b.Entries[joined.Last()+1-b.First:]
		for i := range entries {
			size += len(entries[i].ID) + len(entries[i].Body)
		}
		joined.Entries, joined.Digest = append(joined.Entries, entries...), b.Digest
	}
	joined = joined.WithNotices(d.held)
	if d.upTo-d.after > printsLagMax {
		for i := range joined.Entries {
			joined.Entries[i].Print = 0
		}
	}
	return wire.Commits{Block: joined}, joined.Last(), nil
}

// printsLagMax is how far behind a peer may be and still be sent prints. They don't
// compress, and only the commit group can't do without them.
const printsLagMax = 2 * bayou.RangeSize

// Sent records that the commits up to last are on their way.
func (r *Replica) Sent(l *Link, last bayou.CSN) { l.peer.Reached(last) }
