package replica

import (
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// arrivingMax leaves room for one peer's overlapping attempts.
const arrivingMax = 4

// expectHello bounds the connections that one peer can hold open without a word.
func (r *Replica) expectHello(l *Link) {
	r.arriving = append(r.arriving, l)
	same := slices.DeleteFunc(slices.Clone(r.arriving), func(o *Link) bool { return o.member.Name != l.member.Name })
	if len(same) > arrivingMax {
		r.hangUp(same[0])
	}
}

func (r *Replica) sayHello(l *Link) {
	head := r.log.Head()
	l.helloCommit = head.Commit
	hello := wire.Hello{Self: r.dir.Self(), Commit: head.Commit, Digest: head.Digest, Tips: r.listedTips(), Sealers: r.sealers.sum}
	if l.dialed != nil && l.far {
		hello.DownlinkKbit = r.cfg.DownlinkKbit
	}
	r.enqueue(l, hello, 0)
}

// listedTips is as many of the log's as a message can hold, since a thief can start any number
// of streams. Of the rest a peer may be sent writes that it has, which does no harm.
func (r *Replica) listedTips() []bayou.Name {
	tips := r.log.Tips()
	return tips[:min(len(tips), wire.ListMax)]
}

// greet takes the peer's Hello, and tells it what it needs to know before any write or commit.
func (r *Replica) greet(l *Link, hello wire.Hello) error {
	if hello.Self.Name != l.member.Name || hello.Self.Role != l.member.Role {
		return fmt.Errorf("%s %s calls itself %s %s", l.member.Role, l.member.Name, hello.Self.Role, hello.Self.Name)
	}
	// Only a voter's bare word shows a fork. Others will hear this replica's, or show a seal.
	if err := r.compare(hello.Commit, hello.Digest); err != nil && l.member.Role == wire.Voter {
		return err
	}
	r.learn(hello.Self)
	if !l.isLaptop() {
		r.route.toldOf = max(r.route.toldOf, hello.Commit)
	}
	local := hello.Self.Site == r.cfg.Self.Site
	if l.dialed != nil && l.dialed.Local && !local {
		r.hangUp(l) // it has moved, and must be reached the long way round
		return nil
	}
	if l.dialed == nil && !r.takeArrival(l) {
		return nil
	}

	l.member, l.greeted, l.tips = hello.Self, true, hello.Tips
	l.greetedAfter = r.cfg.Now() - l.opened
	l.far = !local && !r.inGroup(l)
	if l.dialed == nil {
		l.tooEarly = l.helloCommit < hello.Commit
		if l.far {
			l.peerKbit = hello.DownlinkKbit
		}
	} else if hello.Commit < l.helloCommit {
		l.peer = bayou.NewPeer()
	}
	l.peer.Reached(hello.Commit)
	l.status.Commit = hello.Commit
	r.answer(l, hello)
	if r.inGroup(l) {
		r.group.LinkUp(l.voter(), r.cfg.Now())
	}
	return nil
}

// takeArrival makes a link of a connection that the peer dialed, and reports whether it did.
func (r *Replica) takeArrival(l *Link) bool {
	if old := r.twinOf(l); old != nil {
		// When both dial at once, both keep the connection that the first name dialed.
		if old.dialed != nil && r.cfg.Self.Name < l.member.Name {
			r.hangUp(l)
			return false
		}
		r.hangUp(old)
	}
	r.arriving = without(r.arriving, l)
	r.links = append(r.links, l)
	r.sayHello(l)
	return true
}

func (r *Replica) answer(l *Link, hello wire.Hello) {
	have := r.log.Answer(l.peer, hello.Tips)
	l.progress = sumOfSeqs(have)
	r.tellRoster(l)
	r.enqueue(l, wire.Have{Names: have}, 0)
	if hello.Sealers != r.sealers.sum {
		r.enqueue(l, r.sealers.certificates(), 0)
	}
	r.introduce(l, r.acquaintances())
}

// twinOf returns the link that l would double. A voter's key counts too: the old
// machine of a replaced one must be able to hand over its writes without ousting the new.
func (r *Replica) twinOf(l *Link) *Link {
	if l.member.Role == wire.Voter {
		return r.linkToVoter(l.voter())
	}
	return r.linkTo(l.member.Name)
}
