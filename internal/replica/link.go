package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/partner"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A Link is one connection to another replica. Messages on it arrive in order or not at
// all. It opens like this, and then either side sends whatever the other lacks:
//
//	dialer:   Hello, Status, and perhaps early Writes
//	answerer: Hello, Status, a voter's Roster, Have, Sealers, Members
//	dialer:   a voter's Roster, Have, Sealers, Members
type Link struct {
	// Sent and Received count bytes. The shell keeps them.
	Sent, Received atomic.Uint64

	member wire.Member // until greeted, only the name and role that its certificate shows
	key    trust.KeyID
	dialed *partner.Target
	opened time.Duration
	closed bool

	greeted     bool // its Hello has come
	answered    bool // its Have has come, so no write that it holds is sent again
	far         bool // bytes are dear and slow on it
	discredited bool // see credit.go
	peer        *bayou.Peer
	status      wire.Status // its latest
	// helloCommit is the commit in the Hello that this replica sent.
	helloCommit bayou.CSN
	// tooEarly is set if the answerer's Hello has fewer commits than the dialer's. Early
	// writes may then not follow on from what it holds, and both ends forget them.
	tooEarly bool
	// When its last message came, and when it last named another primary.
	heardAt, newPrimaryAt time.Duration
	// What it held when the link opened, which a replica that has just started waits for.
	horizon bayou.CSN
	tips    []bayou.Name
	// receipt is its latest Have. Unlike peer, it leaves out what is only on its way.
	receipt []bayou.Name

	outbox
}

// Peer returns the name of the replica at the other end.
func (l *Link) Peer() string { return l.member.Name }

// Key names the key that the replica at the other end has proved to hold.
func (l *Link) Key() trust.KeyID { return l.key }

// forkShun is how long a peer with another history, real or forged, is left alone.
const forkShun = time.Minute

const (
	// arrivingMax leaves room for one peer's overlapping attempts.
	arrivingMax = 4
	// claimedStreamsMax bounds what a link remembers of its peer's Haves.
	claimedStreamsMax = 4 * wire.ListMax
)

// Open registers a connection whose peer has proved its name, role and key. dialed is the
// target that led to it, or nil if the peer dialed. The result is nil if the replica
// has no use for the connection.
func (r *Replica) Open(name string, role wire.Role, key trust.KeyID, dialed *partner.Target) *Link {
	now := r.cfg.Now()
	forkedAt, forked := r.forks[key]
	if !r.loaded || r.isSelf(name, role, key) || (forked && now-forkedAt < forkShun) {
		return nil
	}
	l := &Link{
		member: wire.Member{Name: name, Role: role}, key: key, dialed: dialed, opened: now, discredited: r.discredited(key),
		far: dialed == nil || !dialed.Local, peer: bayou.NewPeer(), status: wire.Status{Hops: partner.NoRoute},
	}
	// Of overlapping attempts the dialer picks one, and the answerer counts only a
	// connection that it hears a Hello on. So both ends agree on which is the link.
	if dialed != nil {
		if r.twinOf(l) != nil {
			return nil
		}
		r.links = append(r.links, l)
		r.sayHello(l)
	} else {
		r.expectHello(l)
	}
	return l
}

// expectHello bounds the connections that one peer can hold open without a word.
func (r *Replica) expectHello(l *Link) {
	r.arriving = append(r.arriving, l)
	same := slices.DeleteFunc(slices.Clone(r.arriving), func(o *Link) bool { return o.member.Name != l.member.Name })
	if len(same) > arrivingMax {
		r.hangUp(same[0])
	}
}

// Close forgets a link whose connection has ended.
func (r *Replica) Close(l *Link) {
	if l.closed {
		return
	}
	l.closed = true
	r.links = slices.DeleteFunc(r.links, func(o *Link) bool { return o == l })
	r.arriving = slices.DeleteFunc(r.arriving, func(o *Link) bool { return o == l })
	r.route.forget(l)
	if r.inGroup(l) {
		r.group.LinkDown(l.voter(), r.cfg.Now())
	}
}

func (r *Replica) hangUp(l *Link) {
	r.Close(l)
	r.effects.HangUp = append(r.effects.HangUp, l)
}

// Receive handles a message that has passed the link's origin.Checker. After an error the
// shell ends the connection.
func (r *Replica) Receive(l *Link, m wire.Message) error {
	if l.closed {
		return nil
	}
	if _, hello := m.(wire.Hello); hello == l.greeted {
		return errors.New("a link must open with one Hello")
	}
	l.heardAt = r.cfg.Now()
	var err error
	switch m := m.(type) {
	case wire.Hello:
		err = r.greet(l, m)
	case wire.Status:
		if m.Primary != l.status.Primary {
			l.newPrimaryAt = l.heardAt
		}
		l.status = m
		l.peer.Reached(m.Commit)
		l.offering = false // look again: a write may have been waiting for the peer to get that far
		if !l.answered {
			l.horizon = max(m.Commit, m.Horizon)
		}
	case wire.Have:
		if l.peer.Holds(m.Names...); l.peer.Streams() > claimedStreamsMax {
			return fmt.Errorf("the peer claims to hold more than %d streams", claimedStreamsMax)
		}
		l.answered, l.receipt = true, m.Names
		r.wake(l)
	case wire.Members:
		r.receiveMembers(l, m.List)
	case wire.Roster:
		err = r.receiveRoster(l, m)
	case wire.Sites:
		if !r.inGroup(l) {
			return errors.New("only voters may report on sites")
		}
		r.hearOfSites(m)
	case wire.Sealers:
		err = r.learnSealers(l, m)
	case wire.Writes:
		err = r.receiveWrites(l, m)
	case wire.Parked:
		err = r.receiveParked(m)
	case wire.Commits:
		err = r.receiveCommits(l, m.Block)
	case wire.Group:
		if !r.inGroup(l) {
			return errors.New("only voters may speak in the commit group")
		}
		if r.voting() {
			err = r.group.Step(l.voter(), m, r.cfg.Now())
		}
	}
	switch {
	case errors.Is(err, bayou.ErrFork):
		r.forks[l.key] = r.cfg.Now()
		r.raiseAlarm(l.member.Name, err)
	case errors.Is(err, errForged):
		r.forks[l.key] = r.cfg.Now()
		r.cfg.Log.Warn("shunning a peer", "peer", l.member.Name, "err", err)
	}
	return err
}

func (r *Replica) sayHello(l *Link) {
	head := r.log.Head()
	l.helloCommit = head.Commit
	r.enqueue(l, wire.Hello{Self: r.dir.Self(), Commit: head.Commit, Digest: head.Digest, Tips: r.listedTips(), Sealers: r.sealers.sum}, 0)
}

// listedTips is as many of the log's as a message can hold, since a thief can start any number
// of streams. Of the rest a peer may be sent writes that it has, which does no harm.
func (r *Replica) listedTips() []bayou.Name {
	tips := r.log.Tips()
	return tips[:min(len(tips), wire.ListMax)]
}

func (r *Replica) greet(l *Link, hello wire.Hello) error {
	if hello.Self.Name != l.member.Name || hello.Self.Role != l.member.Role {
		return fmt.Errorf("%s %s calls itself %s %s", l.member.Role, l.member.Name, hello.Self.Role, hello.Self.Name)
	}
	// Only a voter's bare word shows a fork. Others will hear this replica's, or show a seal.
	if err := r.compare(hello.Commit, hello.Digest); err != nil && l.member.Role == wire.Voter {
		return err
	}
	r.learn(hello.Self)
	local := hello.Self.Site == r.cfg.Self.Site
	if l.dialed != nil && l.dialed.Local && !local {
		r.hangUp(l) // it has moved, and must be reached the long way round
		return nil
	}
	if l.dialed == nil {
		if old := r.twinOf(l); old != nil {
			// When both dial at once, both keep the connection that the first name dialed.
			if old.dialed != nil && r.cfg.Self.Name < l.member.Name {
				r.hangUp(l)
				return nil
			}
			r.hangUp(old)
		}
		r.arriving = slices.DeleteFunc(r.arriving, func(o *Link) bool { return o == l })
		r.links = append(r.links, l)
		r.sayHello(l)
	}

	l.member, l.greeted, l.tips = hello.Self, true, hello.Tips
	l.far = !local && !r.inGroup(l)
	if l.dialed == nil {
		l.tooEarly = l.helloCommit < hello.Commit
	} else if hello.Commit < l.helloCommit {
		l.peer = bayou.NewPeer()
	}
	l.peer.Reached(hello.Commit)
	l.status.Commit = hello.Commit
	have := r.log.Answer(l.peer, hello.Tips)
	l.progress = sumOfSeqs(have)
	r.tellRoster(l)
	r.enqueue(l, wire.Have{Names: have}, 0)
	if hello.Sealers != r.sealers.sum {
		r.enqueue(l, r.sealers.certificates(), 0)
	}
	r.introduce(l, r.acquaintances())
	if r.inGroup(l) {
		r.group.LinkUp(l.voter(), r.cfg.Now())
	}
	return nil
}

func (r *Replica) receiveWrites(l *Link, writes wire.Writes) error {
	if l.tooEarly && !l.answered {
		return nil
	}
	if err := checkWrites(writes); err != nil {
		return err
	}
	fresh, err := r.log.Receive(l.peer, writes)
	r.keep(fresh)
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

func (r *Replica) keep(fresh []*bayou.Write) {
	if len(fresh) > 0 {
		r.tail.Add(fresh)
		r.revocations.notice(fresh)
		r.log.Unpark()
		r.effects.Moved = true
	}
}

func (r *Replica) raiseAlarm(peer string, err error) {
	r.alarm = fmt.Sprintf("stopped following %s: %v", peer, err)
	r.cfg.Log.Error("stopped following", "peer", peer, "err", err)
}

func (r *Replica) inGroup(l *Link) bool {
	return r.group != nil && l.greeted && l.member.Role == wire.Voter
}

// mayFollow keeps voters from taking entries that have lost their prints on the way.
func (r *Replica) mayFollow(l *Link) bool { return !r.isVoter() || l.member.Role == wire.Voter }

func (r *Replica) linkTo(name string) *Link {
	if i := slices.IndexFunc(r.links, func(l *Link) bool { return l.member.Name == name && !r.superseded(l) }); i >= 0 {
		return r.links[i]
	}
	return nil
}

func (r *Replica) linksForPolicy() []partner.Link {
	links := make([]partner.Link, 0, len(r.links))
	for _, l := range r.links {
		if r.superseded(l) {
			continue // its successor is still to be dialed
		}
		links = append(links, partner.Link{
			Peer: l.member, Dialed: l.dialed != nil, Opened: l.opened, Known: l.answered, Quiet: r.cfg.Now() - max(l.heardAt, l.opened),
			Hops: l.status.Hops, Full: l.status.Full || l.discredited, InUse: l == r.route.parent || l == r.route.source,
			Fed: l.status.HaulNearby && l.status.Hops < hopsMax,
		})
	}
	return links
}

func (r *Replica) followPlan(plan partner.Plan) {
	r.effects.Dial = append(r.effects.Dial, plan.Dial...)
	for _, name := range plan.Drop {
		r.hangUp(r.linkTo(name))
	}
	r.dropSuperseded()
}
