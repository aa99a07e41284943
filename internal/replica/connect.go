package replica

import (
	"fmt"
	"slices"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// This file opens and ends links.

func (r *Replica) open(l *Link) error {
	if r.db.revocations.Barred().Replica(l.Key) {
		return r.openHandIn(l)
	}
	r.members.meet(l.Key)
	if !r.db.loaded || r.members.isSelf(l.Key) || r.links.refuses(l.Key.ID) {
		return ErrUnwanted
	}
	l.Peer = topology.NewPeer(wire.Member{Name: l.Key.Name, Role: l.Key.Role}, l.Key.ID, l.dialed, r.Now())
	l.Peer.Silence = l.Silence
	l.Session, l.Kind = antientropy.NewSession(r.db.log, r.feed), antientropy.Far
	if l.dialed != nil && !r.isOwnKey(l) {
		r.succession.forget(l.dialed.Addr)
	}
	// Of overlapping attempts the dialer picks one, and the answerer counts only a
	// connection that it hears a Hello on. So both ends agree on which is the link.
	switch {
	case l.dialed == nil:
		r.hangUp(r.links.expect(l))
	case r.links.dialedAgain(l):
		return ErrUnwanted
	case r.succession.replaced() || r.isOwnKey(l):
		r.setAside(l)
		l.Session.Send(r.hello(l))
	case r.links.twinOf(l, r.members.roster) != nil || r.members.misled(l) || r.router.Surplus(l.Peer, r.Now()):
		return ErrUnwanted
	default:
		r.sayHello(l)
	}
	return nil
}

// sayHello makes a link of a connection.
func (r *Replica) sayHello(l *Link) {
	r.links.add(l)
	r.router.Add(l.Peer, r.Now())
	l.lead.agreed = r.db.head()
	l.comparison.shown = r.db.head()
	l.Session.Send(r.hello(l))
	r.clock.Open(&l.clock)
}

func (r *Replica) hello(l *Link) wire.Hello {
	head := r.db.log.Head()
	return wire.Hello{
		Self: r.members.dir.Self(), Commit: head.Commit, Digest: head.Digest,
		Tips: antientropy.Tips(r.db.log), Sealers: r.members.sealers.Sum(), Build: release.This(),
		Claims: r.succession.claims.Sum(), Generation: r.succession.own.Generation,
		Stream: r.service.signer.Stream(), Cloned: l.cloned, Camps: r.members.dir.CampsSum(), Revoked: r.db.revocations.Sum(),
	}
}

func (r *Replica) kindOf(l *Link, hello wire.Hello) antientropy.Kind {
	switch {
	case r.voter != nil && l.ToVoter():
		return antientropy.Group
	case hello.Self.Site == r.Self.Site:
		return antientropy.Near
	}
	return antientropy.Far
}

// greet takes the peer's Hello, and tells it what it needs to know before any write or commit.
func (r *Replica) greet(l *Link, hello wire.Hello) error {
	if hello.Self.Name != l.Key.Name || hello.Self.Role != l.Key.Role {
		return fmt.Errorf("%s %s calls itself %s %s", l.Key.Role, l.Key.Name, hello.Self.Role, hello.Self.Name)
	}
	if l.generation = hello.Generation; r.isShutOut(l) {
		r.greetAside(l, hello)
		return nil
	}
	if r.db.compare(hello.Commit, hello.Digest) != nil {
		r.greetAside(l, hello)
		r.answerOtherLog(l, hello.Commit)
		if l.ToVoter() { // any other must show a seal
			r.meetOtherLog(l.Key.Name, l.Key.Credential, hello.Commit)
		}
		return nil
	}
	if r.wouldMislead(l, hello.Commit) {
		r.greetAside(l, hello)
		r.members.tell(l, wire.Config{Members: r.members.dir.All()}) // so that it can turn to the voters
		r.relayProof(l)
		return nil
	}
	r.watchForClones(l, hello.Stream, hello.Cloned)
	r.members.anchor([]wire.Member{hello.Self}, l.ToVoter())
	r.members.learn(hello.Self)
	local := hello.Self.Site == r.Self.Site
	if l.dialed != nil && l.dialed.Local && !local {
		r.hangUp(l) // it has moved, and must be reached the long way round
		return nil
	}
	if l.dialed == nil {
		old := r.links.twinOf(l, r.members.roster)
		// When both dial at once, both keep the connection that the first name dialed.
		if old != nil && old.dialed != nil && r.Self.Name < l.Key.Name {
			r.hangUp(l)
			return nil
		}
		r.hangUp(old)
		r.sayHello(l)
	}
	l.Kind, l.Build = r.kindOf(l, hello), hello.Build
	l.Peer.Greet(hello, l.Kind == antientropy.Far, r.Now())
	if r.isVoter() && l.Peer.Far() && r.links.fileAsSite(l) {
		r.router.Overlook(l.Peer)
	}
	if l.distant() {
		l.Peer.SetDistant()
		r.Log.Info("a peer names this site but is far away, so one of the two may need another --site", "peer", l.Key.Name, "round_trip", l.RoundTrip)
	}
	if l.Posing() {
		r.Log.Warn("a camp's server counts for no holds until it is enrolled at its site", "peer", l.Key.Name, "site", hello.Self.Site, "enrolled_at", l.CertifiedSite)
	}
	r.members.welcome(l, hello)
	l.revoked = r.db.revocations.Greet(l.Key.ID, hello.Revoked, l.ToVoter() && !r.isVoter())
	r.tellOfRevocations(l) // ahead of its first Status, on which a peer that has just started may begin to serve
	l.Session.Greet(hello)
	if r.archivist.leavesBehind(l) { // the old program can't know, and so can't say it itself
		r.Log.Warn("a peer needs an upgrade, since the commits that it lacks are archived", "peer", l.Key.Name, "release", l.Build.Name)
	}
	if release.Next {
		l.Session.Send(wire.Optional{}) // for the present release to ignore
	}
	if l.InGroup() {
		r.voter.group.LinkUp(l.Voter(), r.Now())
	}
	r.voter.linkArbiter(l)
	r.showLead(l, hello.Commit)
	return nil
}

func (r *Replica) close(l *Link) {
	if l.closed {
		return
	}
	l.closed = true
	r.leave(l)
}

// leave takes a link away from the parts that use it.
func (r *Replica) leave(l *Link) {
	r.voter.noteVisit(l)
	r.links.remove(l)
	r.router.Remove(l.Peer)
	r.voter.unlinkArbiter(l)
	if l.Kind == antientropy.Near { // a far sender's next link may lead to another voter, and go on with its promises
		r.intake.Release(l.Key.ID)
	}
	if l.InGroup() {
		r.voter.group.LinkDown(l.Voter(), r.Now())
	}
}

// hangUp ends a link, unless it is nil.
func (r *Replica) hangUp(l *Link) {
	if l != nil {
		r.close(l)
		r.out.HangUp = append(r.out.HangUp, l)
	}
}

// spreadRevocations has a voter sign those that have become final, and sends some links what they lack.
func (r *Replica) spreadRevocations(links []*Link) {
	if r.isVoter() {
		r.db.revocations.SignFinal(r.db.log.Tables())
	}
	for _, l := range links {
		r.tellOfRevocations(l)
	}
}

// tellOfRevocations sends tentative ones only while the primary is out of reach. Otherwise they are about to be final.
func (r *Replica) tellOfRevocations(l *Link) {
	for !l.closed && !l.Aside && !l.Session.Crowded() {
		m, due := r.db.revocations.Next(&l.revoked, r.stranded())
		if !due {
			return
		}
		l.Session.Send(m)
	}
}

// dropBarred ends the links to replicas that have been revoked.
func (r *Replica) dropBarred() {
	for _, l := range slices.Concat(r.links.open, r.links.arriving, r.links.aside) {
		if r.db.revocations.Barred().Replica(l.Key) && l.handIn == nil {
			r.Log.Warn("dropping a link to a revoked replica", "peer", l.Key.Name, "key", l.Key.ID)
			r.hangUp(l)
		}
	}
}

// hearOutMax is how long a peer may take to say what it holds.
const hearOutMax = 10 * time.Second

// followPlan dials and drops links. A link to a voter that has been replaced is dropped once there
// is a better way. Until then it is a way, and a source of addresses. It is heard out first, since
// it may be the roster here that is old.
func (r *Replica) followPlan(plan topology.Plan) {
	r.out.Dial = append(r.out.Dial, plan.Dial...)
	for _, name := range plan.Drop {
		r.hangUp(r.links.named(name, r.members.roster))
	}
	for _, l := range slices.Clone(r.links.voters) {
		heardOut := l.Session.Answered() || r.Now()-l.Peer.Opened >= hearOutMax
		inUse := l.Peer == r.router.Parent() || l.Peer == r.router.Source()
		if l.dialed != nil && heardOut && l.supersededIn(r.members.roster) && !r.router.Lost() && !inUse {
			r.hangUp(l)
		}
	}
}

// watchForClones takes a peer's Hello. The answer to one tells a clone what it is, since its user is the one who can act.
func (r *Replica) watchForClones(l *Link, stream bayou.Stream, toldCloned bool) {
	name := r.Self.Name
	if l.cloned = r.clones.Hear(l.Key, stream, r.Now()); l.cloned {
		name = l.Key.Name
	}
	if (l.cloned || toldCloned) && r.clones.Note(name, r.Now()) {
		r.Log.Warn(r.clones.Alarm(r.Now()))
	}
}
