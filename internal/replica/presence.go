package replica

import (
	"emberline/internal/bayou"
	"emberline/internal/replica/flush"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A server that is in touch only through others signs each new beacon, and they pass that up to a voter. Otherwise
// it would seem silent, and its holds would come into force again as soon as it had stood them down. A relay can't
// forge that word, and can't keep it for longer than two beacons.

// presencesMax bounds the signatures that one link can have checked or passed on for each beacon.
const presencesMax = 128

// A presenceCount is how many a link has brought since a beacon came.
type presenceCount struct {
	beacon *wire.Beacon
	count  int
}

func (r *Replica) sendPresenceIfDue() {
	b, s := r.router.Beacon(), r.steward
	if b == nil || b == s.signedBeacon || r.Self.Role == wire.Laptop || s.book.Unsure || !s.hasKeepers() || !s.hasHold() && r.disk.Space() == flush.Plenty {
		return
	}
	up := r.parentLink()
	if up == nil || up.ToVoter() || !up.Session.Answered() {
		return
	}
	s.signedBeacon = b
	if credentials, err := s.signer.OwnCredentials(s.author()); err == nil {
		m := wire.Presence{Stream: s.signer.Stream(), Credentials: []byte(credentials.Text), Term: b.Term, Count: b.Count}
		if s.reliesUnheard() {
			m.Relied = r.db.head()
		}
		m.Signature = r.Proofs.Sign(m.Statement())
		up.Session.Send(m)
		r.askForLaptops(up, m)
	}
}

// admitsWord reports whether a server's word about some beacon is fresh, and within the link's allowance.
func (r *Replica) admitsWord(l *Link, term, count uint64) bool {
	b := r.router.Beacon()
	if l.presences.beacon != b {
		l.presences = presenceCount{beacon: b}
	}
	l.presences.count++
	return l.presences.count <= presencesMax && b != nil && term == b.Term && count+1 >= b.Count
}

func (r *Replica) receivePresence(l *Link, m wire.Presence) {
	if !r.admitsWord(l, m.Term, m.Count) {
		return
	}
	if !r.isVoter() {
		if up, _ := r.pathUp(l, nil); up != nil && m.Hops < topology.HopsMax {
			m.Hops++
			up.Session.Send(m)
		}
		return
	}
	signer, err := r.Proofs.Examine(bayou.NewCredentials(m.Stream, string(m.Credentials)))
	if err == nil && r.disk.Space() == flush.Plenty && signer.Signed(m.Statement(), m.Signature) {
		r.steward.hearFrom(signer.Author.Name, signer.Key, m.Relied)
	}
}
