package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/partner"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A Link is one connection to another replica. Messages on it arrive in order or not at
// all. It opens like this, and then either side sends whatever the other lacks:
//
//	dialer:   Hello, Status, and perhaps early Writes, of which the first may be a prelude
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

	greeted     bool   // its Hello has come
	answered    bool   // its Have has come, so no write that it holds is sent again
	far         bool   // bytes are dear and slow on it
	discredited bool   // see credit.go
	peerKbit    uint32 // the most that reaches it, if it has said
	peer        *bayou.Peer
	status      wire.Status // its latest
	// helloCommit is the commit in the Hello that this replica sent.
	helloCommit bayou.CSN
	// tooEarly is set if the answerer's Hello has fewer commits than the dialer's. Early
	// writes may then not follow on from what it holds, and both ends forget them.
	tooEarly bool
	// greetedAfter is how long its Hello took to come: for a dialer, a round trip or more.
	greetedAfter time.Duration
	// When its last message came, and when it last named another primary.
	heardAt, newPrimaryAt time.Duration
	// What a replica that has just started waits for: what the peer held when the link opened,
	// and the commits that it expected then, or when it last found the primary or learnt of many more.
	horizon bayou.CSN
	tips    []bayou.Name
	// lastWrite is the last that it has sent.
	lastWrite bayou.Name
	// confirmed is its latest Have. Unlike peer, it leaves out what is only on its way.
	confirmed []bayou.Name

	outbox
}

// Peer returns the name of the replica at the other end.
func (l *Link) Peer() string { return l.member.Name }

func (l *Link) isLaptop() bool { return l.member.Role == wire.Laptop }

func (l *Link) voter() commit.Voter { return commit.Voter{Name: l.member.Name, Key: l.key} }

// Key names the key that the replica at the other end has proved to hold.
func (l *Link) Key() trust.KeyID { return l.key }

// Open registers a connection whose peer has proved its name, role and key. dialed is the
// target that led to it, or nil if the peer dialed. The result is nil if the replica
// has no use for the connection.
func (r *Replica) Open(name string, role wire.Role, key trust.KeyID, dialed *partner.Target) *Link {
	now := r.cfg.Now()
	if !r.loaded || r.isSelf(name, role, key) || now < r.shunnedUntil[key] {
		return nil
	}
	l := &Link{
		member: wire.Member{Name: name, Role: role}, key: key, dialed: dialed, opened: now, discredited: r.discredited(key),
		far: dialed == nil || !dialed.Local, peer: bayou.NewPeer(), status: wire.Status{Hops: partner.NoRoute},
	}
	// Of overlapping attempts the dialer picks one, and the answerer counts only a
	// connection that it hears a Hello on. So both ends agree on which is the link.
	if dialed != nil {
		if r.twinOf(l) != nil || r.misled(l) {
			return nil
		}
		r.links = append(r.links, l)
		r.sayHello(l)
		r.takePrelude(l)
	} else {
		r.expectHello(l)
	}
	return l
}

// misled reports whether a dial within the site has reached a voter elsewhere. A thief can
// bring that about, so it must not get as far as a Hello, which would oust the real link.
func (r *Replica) misled(l *Link) bool {
	site := r.dir.SiteOf(l.member.Name)
	return l.dialed.Local && l.member.Role == wire.Voter && !r.isVoter() && site != "" && site != r.cfg.Self.Site
}

// Close forgets a link whose connection has ended.
func (r *Replica) Close(l *Link) {
	if l.closed {
		return
	}
	l.closed = true
	r.links = without(r.links, l)
	r.arriving = without(r.arriving, l)
	r.route.forget(l)
	if r.inGroup(l) {
		r.group.LinkDown(l.voter(), r.cfg.Now())
	}
}

func without(links []*Link, l *Link) []*Link {
	return slices.DeleteFunc(links, func(o *Link) bool { return o == l })
}

func (r *Replica) hangUp(l *Link) {
	r.Close(l)
	r.effects.HangUp = append(r.effects.HangUp, l)
}

// inGroup reports whether the link joins two voters, seated or not.
func (r *Replica) inGroup(l *Link) bool {
	return r.group != nil && l.greeted && l.member.Role == wire.Voter
}

// mayFollow keeps voters from taking commits without the hashes of their bodies,
// except when a lost voter may have taken the only other copy with it.
func (r *Replica) mayFollow(l *Link) bool {
	return !r.isVoter() || l.member.Role == wire.Voter || r.group != nil && r.group.Salvaging()
}

func (r *Replica) linkTo(name string) *Link {
	if i := slices.IndexFunc(r.links, func(l *Link) bool { return l.member.Name == name && !r.superseded(l) }); i >= 0 {
		return r.links[i]
	}
	return nil
}

func (r *Replica) linkToVoter(v commit.Voter) *Link {
	if i := slices.IndexFunc(r.links, func(l *Link) bool { return l.voter() == v }); i >= 0 {
		return r.links[i]
	}
	return nil
}
