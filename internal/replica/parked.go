package replica

import (
	"errors"
	"maps"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A parked write waits for a commit, and holds later writes back meanwhile. But a thief can
// sign any number that follow nothing. So an origin is charged for the time that its writes
// stay parked although no commit is missing. Once it has used up parkedPatience it is a
// defaulter, and its parked writes are given up as they come.
//
// A relay that withholds an honest origin's write makes a gap that looks just the same. That
// one is filled in the end, so an origin with nothing left parked is acquitted.
const (
	// parkedPatience is also how long a replica is in touch before parked writes hold nothing up.
	parkedPatience = 30 * time.Second
	// acquitEvery is how often a thief who fills his own gaps gets a new allowance.
	acquitEvery = 10 * time.Minute
)

// parking is the accounts of the origins of parked writes. Each part holds at most keysMax.
type parking struct {
	charged    map[trust.KeyID]time.Duration
	defaulters []trust.KeyID
	acquitAt   time.Duration // by Replica.awake
}

func originOf(w *bayou.Write) trust.KeyID { return booking.AuthorOf(w.Body).Via.ID }

func (r *Replica) receiveParked(writes wire.Parked) error {
	if r.isVoter() {
		return errors.New("a voter takes no parked writes, which would hold the primary up")
	}
	if err := checkWrites(writes); err != nil {
		return err
	}
	fresh := r.log.Park(writes)
	r.keepReceived(fresh)
	for _, w := range fresh {
		r.giveUpIfInDefault(w)
	}
	return nil
}

// offerInTurn returns the next writes for a peer that has yet to be sent parked ones.
func (r *Replica) offerInTurn(p *bayou.Peer, writesMax, bytesMax int) (messages []wire.Message) {
	for _, turn := range r.log.OfferInTurn(p, writesMax, bytesMax) {
		if turn.Parked {
			messages = append(messages, wire.Parked(turn.Writes))
		} else {
			messages = append(messages, wire.Writes(turn.Writes))
		}
	}
	return messages
}

// waitsForParked reports whether a write sent on this link now could commit before a
// parked write that it depends on.
func (r *Replica) waitsForParked(l *Link) bool {
	return r.log.HasParked() && (r.isVoter() || l.member.Role == wire.Voter) && !r.longCaughtUp()
}

// judgeParked charges origins for the time that has passed.
func (r *Replica) judgeParked(passed time.Duration) {
	r.acquitIfDue()
	if !r.log.HasParked() {
		return
	}
	inVain, origins := r.surelyCaughtUp(), map[trust.KeyID]bool{}
	for run := range r.log.Parked() {
		if origin := originOf(run[0]); inVain && !origins[origin] {
			origins[origin] = true
			r.chargeForParking(origin, passed)
		}
		r.giveUpIfInDefault(run[0])
	}
}

func (r *Replica) chargeForParking(origin trust.KeyID, d time.Duration) {
	p := &r.parking
	if len(p.charged) >= keysMax {
		clear(p.charged)
	}
	p.charged[origin] += d
	// It knows itself to be honest, so after a restart it gives its own writes another chance.
	if p.charged[origin] >= parkedPatience && origin != r.cfg.Key && !slices.Contains(p.defaulters, origin) {
		r.cfg.Log.Warn("giving up on a replica's parked writes, which follow nothing that was committed", "key", origin)
		p.defaulters = append(p.defaulters[max(len(p.defaulters)+1-keysMax, 0):], origin)
		r.saveNote(noteDefaulters, p.defaulters)
		r.effects.FlushTail = true
	}
}

func (r *Replica) acquitIfDue() {
	p := &r.parking
	if r.awake < p.acquitAt {
		return
	}
	p.acquitAt = r.awake + acquitEvery
	hasGap := map[trust.KeyID]bool{}
	for w := range r.log.AfterGaps() {
		hasGap[originOf(w)] = true
	}
	maps.DeleteFunc(p.charged, func(origin trust.KeyID, _ time.Duration) bool { return !hasGap[origin] })
	acquitted := func(origin trust.KeyID) bool { return !hasGap[origin] }
	if slices.ContainsFunc(p.defaulters, acquitted) {
		p.defaulters = slices.DeleteFunc(p.defaulters, acquitted)
		r.saveNote(noteDefaulters, p.defaulters)
	}
}

func (r *Replica) giveUpIfInDefault(w *bayou.Write) {
	if origin := originOf(w); r.parking.charged[origin] >= parkedPatience || slices.Contains(r.parking.defaulters, origin) {
		r.log.GiveUp(w.Stream)
	}
}

// Bogus reports whether the named write is another replica's, and parked in vain.
func (r *Replica) Bogus(n bayou.Name) bool {
	w := r.log.GivenUp(n)
	return w != nil && originOf(w) != r.cfg.Key && r.surelyCaughtUp()
}

func (r *Replica) caughtUp() bool { return !r.route.lost && r.head() >= r.horizon() }

// surelyCaughtUp takes no laptop's word that there are no more commits.
func (r *Replica) surelyCaughtUp() bool {
	return r.caughtUp() && (r.seated() || r.hasServerForParent())
}

// longCaughtUp reports whether the replica has every commit that a parked write could be
// waiting for. One that is still parked then is a broken peer's, and holds nothing up.
func (r *Replica) longCaughtUp() bool {
	return r.caughtUp() && r.awake-r.route.foundAt >= parkedPatience
}

// waitInVain reports whether a file's parked writes follow nothing that was ever committed.
// Those must not spoil every file from their camp.
func (r *Replica) waitInVain(parked wire.Parked) bool {
	follows := func(w *bayou.Write) bool { return w.Seq <= r.log.Held(w.Stream)+1 }
	return r.caughtUp() && !slices.ContainsFunc(parked, follows)
}
