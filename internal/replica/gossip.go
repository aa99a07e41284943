package replica

import (
	"slices"
	"time"

	"emberline/internal/partner"
	"emberline/internal/wire"
)

// Gossip replaces the choice of partners with Bayou's own: every so often, a session with
// a peer drawn uniformly, in which each gets the commits and writes that the other holds.
// Voters keep their links to each other as well.
type Gossip struct {
	Every time.Duration
	Peers []wire.Member // given, so that membership costs it no bytes
}

const (
	// sessionsMax keeps a replica from piling sessions on a link that is already full.
	sessionsMax    = 4
	sessionLongest = time.Minute
)

// A meeting is a link's part in gossip.
type meeting struct {
	offeredAll bool
	offeredBy  time.Duration
}

func (r *Replica) gossipsOn(l *Link) bool { return r.cfg.Gossip != nil && !r.inGroup(l) }

func (r *Replica) gossip(now time.Duration) {
	g, open := r.cfg.Gossip, 0
	for _, l := range slices.Clone(r.links) {
		if l.dialed == nil || !r.gossipsOn(l) {
			continue
		}
		if open++; r.sessionOver(l, now) {
			r.hangUp(l)
		}
	}
	if r.gossipAt == 0 {
		r.gossipAt = now + time.Duration(r.cfg.Rand.Int64N(int64(g.Every)))
	}
	if now < r.gossipAt || open >= sessionsMax {
		return
	}
	r.gossipAt = max(r.gossipAt+g.Every, now)
	if m := g.Peers[r.cfg.Rand.IntN(len(g.Peers))]; m.Name != r.cfg.Self.Name && r.linkTo(m.Name) == nil {
		r.effects.Dial = append(r.effects.Dial, partner.Target{Addr: m.Addr, Local: m.Site == r.cfg.Self.Site})
	}
}

// sessionOver reports whether each end has what the other held when they met.
func (r *Replica) sessionOver(l *Link, now time.Duration) bool {
	const inFlight = 700 * time.Millisecond
	if now-l.opened >= sessionLongest {
		return true
	}
	served := l.status.Commit >= l.helloCommit || l.member.Role == wire.Voter
	fed := r.isVoter() || r.head() >= l.horizon
	return l.offeredAll && now-l.offeredBy >= inFlight && served && fed && !slices.ContainsFunc(l.tips, r.lacks)
}

// gossipSource asks one peer at a time for commits, so that sessions which overlap don't
// bring the same ones.
func (r *Replica) gossipSource() (best *Link) {
	if s := r.route.source; s != nil && s.horizon > r.head() {
		return s
	}
	for _, l := range r.links {
		if l.answered && l.horizon > r.head() && (best == nil || l.horizon > best.horizon) {
			best = l
		}
	}
	return best
}

// gossipOffers makes one offer in a session. Writes that come later wait for the next, whose
// vectors show who needs them. The offer waits until the peer has this replica's commits.
func (r *Replica) gossipOffers(l *Link) bool {
	return l.answered && !l.offeredAll && (l.peer.Commit() >= l.helloCommit || l.member.Role == wire.Voter)
}
