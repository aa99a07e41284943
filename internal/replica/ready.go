package replica

import (
	"cmp"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// How long a replica looks for peers after a start, before it serves what it has. A
// laptop's peers are close by; a server's may be a satellite handshake away. It dials nobody
// while it loads, so at least half of the time must come after that.
const (
	aloneAfterLaptop = 2 * time.Second
	aloneAfterServer = 4 * time.Second
)

// checkReady lets reads begin once the replica has caught up with the peers that it can
// reach. It can't tell whether its disk is old, so it always asks first.
func (r *Replica) checkReady() {
	if r.ready {
		return
	}
	due := r.commitDue()
	if r.log.Shown().Commit < due && due <= r.head() {
		r.log.Repin() // no reader needs the older view meanwhile
	}
	if r.log.Shown().Commit < due {
		return
	}
	informed := r.isVoter() && r.group.Current() && !r.group.Behind()
	for _, l := range r.links {
		if r.awaits(l) && r.lacksWritesOf(l) {
			return
		}
		upstream := l == r.route.parent || (l.dialed != nil && !l.far)
		informed = informed || (!r.seated() && l.answered && l.status.Ready && upstream)
	}
	if !informed && !r.givenUpLooking() {
		return
	}
	if _, ok := r.log.Tentative(); !ok || !r.savedWhatItFetched() {
		return
	}
	r.cfg.Log.Info("serving reads", "commit", r.head(), "in_touch", informed)
	r.ready, r.effects.Moved = true, true
	r.setInStepAtZero(r.inStepAtZero || r.head() == 0)
}

// savedWhatItFetched syncs, once, the writes that peers supplied since the start. A machine
// that has crashed may well do so again, and then be alone.
func (r *Replica) savedWhatItFetched() bool {
	if !r.flush.fetched {
		r.flush.fetched, r.flush.fetchedUpTo = true, r.tail.Mark()
		r.effects.FlushTail = r.effects.FlushTail || r.flush.tailSaved < r.flush.fetchedUpTo
	}
	return r.flush.tailSaved >= r.flush.fetchedUpTo
}

func (r *Replica) setInStepAtZero(inStep bool) {
	if inStep != r.inStepAtZero {
		r.inStepAtZero = inStep
		r.saveNote(noteInStep, inStep)
	}
}

// awaits reports whether reads wait for what the peer has. A full disk can take nothing more.
func (r *Replica) awaits(l *Link) bool { return l.answered && r.space == Plenty && r.mayHoldReads(l) }

// commitDue returns the commit that the first read must see: all that any peer had, or had
// on its way, when its link opened.
//
// A camp that returns with a backlog is the exception. It serves an old view until the return
// is over, which on a thin link takes minutes, and one that starts in its midst need show no more.
func (r *Replica) commitDue() (due bayou.CSN) {
	inBacklog := !r.isVoter() && r.log.Pinned() && !r.log.HasParked() && slices.ContainsFunc(r.links, (*Link).servesBacklog)
	for _, l := range r.links {
		switch s := &l.status; {
		case !r.awaits(l) || !r.mayFollow(l):
		case !inBacklog:
			due = max(due, min(l.horizon, max(s.Commit, s.Horizon)))
		case !l.far:
			due = max(due, min(l.horizon, cmp.Or(s.RebasedAt, s.Commit)))
		}
	}
	return due
}

// servesBacklog reports whether the peer is a neighbour that answers reads from a pinned view.
func (l *Link) servesBacklog() bool {
	return l.answered && !l.far && !l.discredited && l.status.Ready && l.status.RebasedAt != 0
}

func (r *Replica) lacksWritesOf(l *Link) bool {
	if l.far || l.member.Role == wire.Voter {
		return false // it won't send its tentative writes this way
	}
	return slices.ContainsFunc(l.tips, r.lacks) && r.cfg.Now()-l.opened <= starveLong // they may be parked there
}

// givenUpLooking reports whether the replica has a state of its own to serve, and has
// waited long enough for a better one.
func (r *Replica) givenUpLooking() bool {
	wait := aloneAfterServer
	if r.cfg.Self.Role == wire.Laptop {
		wait = aloneAfterLaptop
	}
	for _, l := range r.links {
		if !l.answered && r.mayHoldReads(l) {
			return false
		}
	}
	return r.hasState() && r.cfg.Now()-r.started >= wait && r.awake >= wait/2
}

// hasState is false for an empty replica, whose answers would be guesses.
func (r *Replica) hasState() bool { return r.loaded && (r.inStepAtZero || r.head() > 0) }
