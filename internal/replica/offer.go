package replica

import (
	"time"

	"emberline/internal/wire"
)

const (
	offerWritesMax = 2048
	// offerBytesMax is about one run of the longest notes. A message counts only when all of it
	// has arrived, so a longer one might never fit into a short spell of uplink.
	offerBytesMax = 256 << 10
	// relayWritesMax is for a far peer that is no voter, and so needs every signature. That many
	// hold an uplink about as long as offerWritesMax toward a voter.
	relayWritesMax = offerWritesMax / 8
	// earlyWritesMax is about one round trip of a satellite uplink. A returning camp sends
	// that much before the voter has said what it holds, since the link would stand idle.
	earlyWritesMax = 6 * offerWritesMax

	// After uploadForgotten without a link, what was offered on the last one most likely went
	// into the cut, and early writes are worth sending again. But a replica that has not caught
	// up has yet to hear of all that did arrive.
	uploadForgotten = 15 * time.Second

	// spreadAfter is how long the primary is out of reach before tentative writes are
	// offered to anybody in the same plight.
	spreadAfter = 2 * time.Second
	// voterPatience is the same for a voter, and also how long it goes on holding backlogs
	// off. It must outlast an election under load, or the flood would cause the next one.
	voterPatience = 10 * time.Second
)

// offersTo reports whether tentative writes should go to this peer: toward the primary,
// around a camp, and further only while the primary is out of reach.
func (r *Replica) offersTo(l *Link) bool {
	switch {
	case r.waitsForParked(l), r.heldBack(l):
		return false
	case !l.greeted:
		return r.offersEarly(l)
	case !l.answered, l.status.Full, l.far && r.earlyOfferPending():
		return false
	}
	inCamp := !r.isVoter() && !l.far
	return l == r.route.parent || inCamp || r.stranded()
}

// stranded reports whether the replica has given up waiting for the primary.
func (r *Replica) stranded() bool {
	if r.isVoter() {
		return r.route.outOfTouch(r.cfg.Now()) >= voterPatience
	}
	return r.route.outOfTouch(r.cfg.Now()) >= spreadAfter
}

// offersEarly reports whether writes should go to a peer that has not said Hello yet.
func (r *Replica) offersEarly(l *Link) bool {
	return l == r.route.source && l.far && l.member.Role == wire.Voter && l.offered < earlyWritesMax && !r.route.uploading
}

// earlyOfferPending reports whether writes went early on a link that is about to answer.
func (r *Replica) earlyOfferPending() bool {
	s := r.route.source
	return s != nil && !s.answered && (s.offered > 0 || s.preluded) && r.cfg.Now()-s.opened < spreadAfter
}

// offer returns the next tentative writes for a link, or nil if none is to go now.
func (r *Replica) offer(l *Link, now time.Duration) []wire.Message {
	if now < l.offerAt {
		return nil
	}
	riding := l.riding
	l.offerAt, l.riding = 0, false
	if l.offering = r.offersTo(l); !l.offering {
		return nil
	}
	writesMax := offerWritesMax
	if l.far && l.member.Role != wire.Voter {
		writesMax = relayWritesMax
	}
	if l.member.Role != wire.Voter { // which would end the link
		if turns := r.offerInTurn(l.peer, writesMax, offerBytesMax); turns != nil {
			return turns
		}
	}
	if !l.greeted {
		l.peer.Reached(l.helloCommit) // a guess, which its Hello may undo
	}
	writes := r.log.Offer(l.peer, writesMax, offerBytesMax)
	backlog := len(writes) >= writesMax || isBulk(writes)
	l.offered += len(writes)
	if l.answered && l.member.Role == wire.Voter && len(writes) > 0 {
		r.route.uploading = backlog || r.log.Uncommitted() >= earlyWritesMax
	}
	l.seenAtOffer = r.log.Version()
	switch gap := r.timing(l).offerGap; {
	case backlog: // it goes on without a pause
	case riding:
		l.offerAt = now + rideWait
	case len(writes) > 0 && now-l.offeredAt < 2*gap: // a lone offer needs no timer to end a pause
		l.offerAt = now + gap
	}
	if len(writes) == 0 {
		return nil
	}
	l.offeredAt = now
	return []wire.Message{wire.Writes(writes)}
}
