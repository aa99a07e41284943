package replica

import (
	"slices"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/replica/flush"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A link is set aside if either end is a machine that has been replaced (succession.go), or if the two
// have different logs (dispute.go). No other part sees it, and no commit, vote or beacon is sent on it.
// It lasts so that the peer can be told why, and a replaced machine can hand over its tentative writes.

const (
	// asideFor is how long such a link lasts, unless writes are handed over on it.
	asideFor = 10 * time.Second
	// asideMax bounds such links for one key.
	asideMax = 4
)

// isShutOut reports whether either end is a replaced machine. If both have one key, then one of them is.
func (r *Replica) isShutOut(l *Link) bool {
	return r.succession.replaced() || r.isOwnKey(l) || r.isReplaced(l)
}

func (r *Replica) isOwnKey(l *Link) bool { return r.isVoter() && l.Key.ID == r.Credential.ID }

func (r *Replica) isReplaced(l *Link) bool {
	return l.ToVoter() && r.succession.outranked(l.Key.ID, l.generation)
}

// handsOver reports whether a link joins two voters of which just one has been replaced.
func (r *Replica) handsOver(l *Link) bool {
	return r.isVoter() && l.ToVoter() && l.Peer.Greeted() && r.succession.replaced() != r.isReplaced(l)
}

func (r *Replica) setAside(l *Link) {
	if l.Aside {
		return
	}
	r.leave(l)
	l.Aside, l.asideAt = true, r.Now()
	same := slices.DeleteFunc(slices.Clone(r.links.aside), func(o *Link) bool { return o.Key.ID != l.Key.ID })
	if len(same) >= asideMax {
		r.hangUp(same[0])
	}
	r.links.aside = append(r.links.aside, l)
}

// dialedAgain reports whether a link that has been set aside already leads to the address of a new one.
func (ls *links) dialedAgain(l *Link) bool {
	return slices.ContainsFunc(ls.aside, func(o *Link) bool { return o.dialed != nil && o.dialed.Addr == l.dialed.Addr })
}

// greetAside takes the Hello of a peer that gets no ordinary link.
func (r *Replica) greetAside(l *Link, hello wire.Hello) {
	if r.setAside(l); l.dialed == nil {
		l.Session.Send(r.hello(l))
	}
	l.Kind, l.Build, l.wasCurrent = r.kindOf(l, hello), hello.Build, r.voter.fed()
	l.Peer.Greet(hello, l.Kind == antientropy.Far, r.Now())
	l.Session.Send(wire.Config{Sealers: r.members.sealers.Certificates(), Claims: r.succession.claims.All()})
	if r.succession.replaced() == r.isReplaced(l) && r.isOwnKey(l) && hello.Self.Addr == r.Self.Addr && l.dialed != nil {
		r.succession.forget(l.dialed.Addr) // it is this machine's own, under another name
		r.hangUp(l)
	}
	if !r.succession.replaced() && r.handsOver(l) {
		r.Log.Warn("shutting out a machine that has been replaced", "voter", l.Key.Name, "addr", hello.Self.Addr)
	}
	if r.succession.replaced() && !l.ToVoter() || !r.succession.replaced() && r.handsOver(l) {
		r.members.tell(l, wire.Config{Members: r.members.dir.All()}) // it may know of no other address that still holds
	}
	l.Session.Greet(hello)
}

func (r *Replica) dispatchAside(l *Link, m wire.Message) error {
	switch m := m.(type) {
	case wire.Status:
		l.Session.HearStatus(m)
		r.hearOfOtherPrimary(l, m)
	case wire.Have:
		return l.Session.HearHave(m)
	case wire.Config:
		if len(m.Members) > 0 && (r.succession.replaced() && r.handsOver(l) || !r.isVoter() && r.isReplaced(l)) {
			r.members.hearMembers(l.Peer.Member, m.Members)
		}
		return r.members.learnSealers(m.Sealers, l)
	case wire.Writes:
		if !r.succession.replaced() && r.handsOver(l) {
			return r.receiveWrites(l.Key, l.Session, m)
		}
	case wire.Commits:
		if !r.isShutOut(l) && !r.isVoter() { // a seal that continues the log is good whatever its bearer has said
			return r.receiveCommits(l.Key.Role, m.Block)
		}
	case wire.Evidence:
		return r.weigh(l, m)
	}
	return nil
}

func (r *Replica) termsAside(l *Link) antientropy.Terms {
	var primary string // see hearOfOtherPrimary
	if l.ToVoter() && l.comparison.answered && r.voter.fed() {
		primary, _ = r.router.Primary()
	}
	return antientropy.Terms{
		Kind: l.Kind, ToVoter: l.ToVoter(), NoCommits: true,
		Status: wire.Status{Hops: topology.NoRoute, Full: r.disk.Space() != flush.Plenty, Ready: l.wasCurrent && r.handsOver(l), Primary: primary},
		Writes: r.succession.replaced() && r.handsOver(l) && !l.Peer.Status().Full && !r.db.holdsStranded && r.resender.mayHandOver(l),
	}
}

func (r *Replica) tickAside(now time.Duration) {
	for _, l := range slices.Clone(r.links.aside) {
		switch {
		case !r.handsOver(l):
			if now-l.asideAt >= asideFor {
				r.hangUp(l)
			}
		case r.succession.replaced() && r.resender.mustAskAgain(l):
			r.hangUp(l)
		case r.succession.replaced():
			r.resender.recallFor(l)
		case !l.wasCurrent && r.voter.fed():
			r.hangUp(l) // on the next link, the old machine can tell which of its commits are lost
		}
	}
}

// asideForPolicy keeps those peers from being dialed again and again, unless their names are other machines' now.
func (r *Replica) asideForPolicy() (list []topology.Link) {
	for _, l := range r.links.aside {
		if !r.isReplaced(l) && (l.handIn == nil || !l.handIn.taking) {
			list = append(list, topology.Link{Peer: l.Peer.Member, Opened: l.Peer.Opened, Known: true, Hops: topology.NoRoute, Full: true})
		}
	}
	return list
}
