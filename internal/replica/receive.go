package replica

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// claimedStreamsMax bounds what a link remembers of its peer's Haves.
const claimedStreamsMax = 4 * wire.ListMax

// Receive handles a message that has passed the link's origin.Checker. After an error the
// shell ends the connection.
func (r *Replica) Receive(l *Link, m wire.Message) error {
	if l.closed {
		return nil
	}
	if servers, ok := m.(wire.Inquiry); ok {
		return r.receiveInquiry(l, servers)
	}
	if _, hello := m.(wire.Hello); hello == l.greeted {
		return errors.New("a link must open with one Hello")
	}
	l.heardAt = r.cfg.Now()
	err := r.dispatch(l, m)
	switch {
	case errors.Is(err, bayou.ErrFork):
		r.shun(l, shunLasts)
		r.raiseAlarm(l.member.Name, err)
	case errors.Is(err, errForged):
		r.shun(l, shunLasts)
		r.cfg.Log.Warn("shunning a peer", "peer", l.member.Name, "err", err)
	}
	return err
}

func (r *Replica) dispatch(l *Link, m wire.Message) error {
	switch m := m.(type) {
	case wire.Hello:
		return r.greet(l, m)
	case wire.Status:
		l.noteStatus(m)
		r.log.Prune(l.peer)
	case wire.Have:
		return r.receiveHave(l, m)
	case wire.Members:
		r.receiveMembers(l, m.List)
	case wire.Roster:
		return r.receiveRoster(l, m)
	case wire.Sites:
		return r.receiveSites(l, m)
	case wire.Sealers:
		return r.learnSealers(l, m)
	case wire.Writes:
		return r.receiveWrites(l, m)
	case wire.Parked:
		return r.receiveParked(m)
	case wire.Commits:
		return r.receiveCommits(l, m.Block)
	case wire.Group:
		return r.receiveGroup(l, m)
	}
	return nil
}

func (l *Link) noteStatus(s wire.Status) {
	if s.Primary != l.status.Primary {
		l.newPrimaryAt = l.heardAt
	}
	expected, before := max(s.Commit, s.Horizon), max(l.status.Commit, l.status.Horizon)
	foundPrimary := l.status.Hops >= hopsMax && s.Hops < hopsMax
	if !l.answered || foundPrimary || expected > before+catchingUpLag {
		l.horizon = expected
	}
	l.status = s
	l.peer.Reached(s.Commit)
	l.offering = false // look again: a write may have been waiting for the peer to get that far
}

func (r *Replica) receiveHave(l *Link, have wire.Have) error {
	if l.peer.Holds(have.Names...); l.peer.Streams() > claimedStreamsMax {
		return fmt.Errorf("the peer claims to hold more than %d streams", claimedStreamsMax)
	}
	l.answered, l.confirmed = true, have.Names
	r.wake(l)
	return nil
}

func (r *Replica) receiveGroup(l *Link, m wire.Group) error {
	if !r.inGroup(l) {
		return errors.New("only voters may speak in the commit group")
	}
	if !r.voting() {
		return nil
	}
	return r.group.Step(l.voter(), m, r.cfg.Now())
}

func (r *Replica) receiveWrites(l *Link, writes wire.Writes) error {
	if l.tooEarly && !l.answered {
		return nil
	}
	if err := checkWrites(writes); err != nil {
		return err
	}
	fresh, err := r.log.Receive(l.peer, writes)
	if len(writes) > 0 {
		l.lastWrite = writes[len(writes)-1].Name
	}
	r.keepReceived(fresh)
	return err
}

func checkWrites(writes []*bayou.Write) error {
	for _, w := range writes {
		if err := errors.Join(booking.ValidateID(w.ID), booking.Check(w.Body)); err != nil {
			return fmt.Errorf("write %q: %w", w.ID, err)
		}
	}
	return nil
}

func (r *Replica) keepReceived(fresh []*bayou.Write) {
	if len(fresh) > 0 {
		r.keep(fresh)
		r.log.Unpark()
	}
}

// shunLasts is how long a peer with another history, real or forged, gets no link.
const shunLasts = time.Minute

func (r *Replica) shun(l *Link, lasts time.Duration) {
	now := r.cfg.Now()
	maps.DeleteFunc(r.shunnedUntil, func(_ trust.KeyID, until time.Duration) bool { return until <= now })
	r.shunnedUntil[l.key] = now + lasts
}

func (r *Replica) raiseAlarm(peer string, err error) {
	r.alarm = fmt.Sprintf("stopped following %s: %v", peer, err)
	r.cfg.Log.Error("stopped following", "peer", peer, "err", err)
}
