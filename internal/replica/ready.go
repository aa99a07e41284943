package replica

import (
	"time"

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
// reach. It can't always tell that its disk is old, so it always asks first.
func (r *Replica) checkReady() {
	if r.ready {
		return
	}
	informed := r.isVoter() && r.group.Current() && !r.group.Behind()
	vouched := informed // somebody that it has caught up with has a state fit to be served
	r.mark.seekCommits(r.view.Point().Commit)
	r.mark.seekWrite(r.log.Held, false)
	for _, l := range r.links {
		justReached := !l.answered && !r.seated()
		if (justReached || l.answered && !r.caughtUpWith(l)) && r.mayHoldReads(l) {
			return
		}
		upstream := l == r.route.parent || (l.dialed != nil && !l.far && r.cfg.Self.Role == wire.Laptop)
		informed = informed || (!r.seated() && l.answered && l.status.Ready && upstream)
		vouched = vouched || l.answered && l.status.Ready && r.mayFollow(l)
	}
	r.mark.seekWrite(r.log.Held, vouched && r.awake >= aloneAfterServer)
	if r.mark.old() || !informed && !r.givenUpLooking() {
		return
	}
	if !r.view.Look() || !r.savedWhatItFetched() {
		return
	}
	r.cfg.Log.Info("serving reads", "commit", r.head(), "in_touch", informed)
	r.ready, r.effects.Moved = true, true
	r.setInStepAtZero(r.inStepAtZero || r.head() == 0)
}

// oldFolder says what the data folder is known to lack, or is empty.
func (r *Replica) oldFolder() string {
	if !r.loaded {
		return ""
	}
	return r.mark.explain()
}

// notReady is the answer to a read before checkReady has let reads begin.
func (r *Replica) notReady() error {
	if lacks := r.oldFolder(); lacks != "" {
		return &OldFolderError{BehindError{lacks}}
	}
	return errNotReady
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

func (r *Replica) caughtUpWith(l *Link) bool {
	if r.space != Plenty {
		return true // it can take nothing more
	}
	if r.mayFollow(l) && r.view.Point().Commit < min(l.horizon, max(l.status.Commit, l.status.Horizon)) {
		return false
	}
	if l.far || l.member.Role == wire.Voter {
		return true // it won't send its tentative writes this way
	}
	for _, tip := range l.tips {
		if r.log.Held(tip.Stream) < tip.Seq {
			return r.cfg.Now()-l.opened > starveLong // they may be parked there
		}
	}
	return true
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

// hasState is false for an empty replica, or one with an old folder, whose answers would be guesses.
func (r *Replica) hasState() bool {
	return r.loaded && !r.mark.old() && (r.inStepAtZero || r.head() > 0)
}
