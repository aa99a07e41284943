package replica

import (
	"slices"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica/flush"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A revoked replica may have acknowledged writes that no other has. It hands them in to a voter, so that the log
// has them as rejected. The link is set aside, and the replica learns nothing on it but how far its writes have come:
//
//	revoked: Hello, with its tips
//	voter:   Revoked, Have
//	revoked: Writes
//	voter:   Have, and so on in turns until nothing is left

// A handIn is either end of such a link.
type handIn struct {
	taking bool // this is the voter's
	tips   []bayou.Name
	queue  []wire.Message
}

// The replica may be a thief's, so it has an allowance: handInBurst ordinary writes at once, and then one each handInEvery.
const (
	handInBurst    = 20_000
	handInEvery    = time.Second
	handInBytes    = 512 // of a body count as one more write
	handInLinksMax = 32
)

// handIns has the time at which each revoked key's allowance is whole again.
type handIns map[schema.KeyID]time.Duration

// isVoid reports whether a write can only be rejected, and will leave its id free.
func (db *database) isVoid(w *bayou.Write) bool {
	tables := db.log.Tables()
	return len(tables.Revoked()) > 0 && db.level() >= 4 && tables.ShutsOut(booking.AuthorOf(w.Body).Via)
}

// payerOf returns whose allowance a peer draws on. A stolen server can enrol any number of laptops, so they share its own.
func (r *Replica) payerOf(k auth.Key) schema.KeyID {
	if r.db.revocations.Barred().Signatures(k.Issuer) {
		return k.Issuer
	}
	return k.ID
}

// takesHandIn reports whether a revoked peer's writes are wanted now. They must commit at once, or they would be in others' way in the view.
func (r *Replica) takesHandIn(k auth.Key) bool {
	return r.isVoter() && r.db.loaded && r.db.level() >= 4 && r.db.log.Tables().ShutsOut(k.Credential) &&
		!r.router.Lost() && r.disk.Space() == flush.Plenty && r.handIns[r.payerOf(k)] < r.Now()+handInBurst*handInEvery
}

// openHandIn takes a connection from a peer that is barred.
func (r *Replica) openHandIn(l *Link) error {
	if l.dialed != nil || !r.takesHandIn(l.Key) || len(r.links.aside) >= handInLinksMax {
		return ErrRevoked
	}
	l.Peer = topology.NewPeer(wire.Member{Name: l.Key.Name, Role: l.Key.Role}, l.Key.ID, nil, r.Now())
	l.Session, l.Kind = antientropy.NewSession(r.db.log, r.feed), antientropy.Far
	l.handIn = &handIn{taking: true, queue: []wire.Message{wire.Revoked{}}}
	r.setAside(l)
	return nil
}

// beginHandIn takes a peer's word that this replica is revoked.
func (r *Replica) beginHandIn(l *Link) error {
	if !l.ToVoter() || l.dialed == nil || l.Peer.Greeted() || r.db.log.Uncommitted() == 0 {
		return errTurnedAway
	}
	l.handIn = new(handIn)
	r.setAside(l)
	return nil
}

func (r *Replica) receiveHandIn(l *Link, m wire.Message) error {
	h := l.handIn
	if have, ok := m.(wire.Have); ok && !h.taking {
		err := l.Session.HearHave(have)
		if next := l.Session.Offer(r.db.acceptedHere); len(next) > 0 {
			h.queue, l.asideAt = append(h.queue, next), r.Now()
		}
		return err
	} else if !h.taking {
		return nil
	}
	switch m := m.(type) {
	case wire.Hello:
		if h.tips != nil || len(m.Tips) == 0 {
			return nil
		}
		h.tips = slices.Clone(m.Tips)
	case wire.Writes:
		if err := r.takeHandedIn(l, m); err != nil {
			return err
		}
	default:
		return nil
	}
	have := wire.Have{Names: r.db.log.Answer(bayou.NewPeer(), h.tips)}
	h.queue = append(slices.DeleteFunc(h.queue, func(m wire.Message) bool { _, old := m.(wire.Have); return old }), have)
	return nil
}

func (r *Replica) takeHandedIn(l *Link, writes wire.Writes) error {
	if !r.takesHandIn(l.Key) {
		return ErrRevoked
	}
	if r.handIns == nil {
		r.handIns = handIns{}
	}
	payer, cost := r.payerOf(l.Key), 1
	for _, w := range writes {
		cost += 1 + len(w.Body)/handInBytes
	}
	r.handIns[payer], l.asideAt = max(r.handIns[payer], r.Now())+time.Duration(cost)*handInEvery, r.Now()
	// What it has only relayed could still take effect, so that must come by an honest way.
	return r.receiveWrites(l.Key, l.Session, slices.DeleteFunc(slices.Clone(writes), func(w *bayou.Write) bool { return !r.db.isVoid(w) }))
}

func (r *Replica) sendHandIn(l *Link, out *Sending) {
	out.Messages, l.handIn.queue = l.handIn.queue, nil
	if l.awake = len(out.Messages) > 0; !l.awake {
		out.Idle = asideFor
	}
}
