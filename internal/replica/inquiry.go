package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/topology"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// Voters tell a revoked server nothing, and a stolen one would pass nothing on. So a laptop
// that relies on its neighbours asks a voter itself. The answer also shows up a hub that hides
// commits. An inquiry opens no link and moves no traffic, and only the voter's answer counts,
// so a needless one costs a handshake and no more.
const (
	// A laptop inquires when it has been out of touch for inquireLost, when writes have waited
	// for inquireStalled although it is told that all is well, and in any case after inquireAnyway.
	inquireLost    = 6 * time.Second
	inquireStalled = 20 * time.Second
	inquireAnyway  = 3 * time.Hour

	// Attempts are half to all of inquireEvery apart, but see Unanswered. While the trouble
	// lasts, each answer doubles the wait for the next inquiry, up to inquireBackoffMax.
	inquireEvery      = 20 * time.Second
	inquireBackoffMax = 5 * time.Minute

	inquiryLookEvery = time.Second

	// revokedShunLasts is time enough to fetch the revocation itself by another way.
	revokedShunLasts = 30 * time.Minute
)

// An Inquiry is to be sent to a voter, on a connection of its own.
type Inquiry struct {
	Voter   topology.Target
	Servers wire.Inquiry
}

// inquiries is when a laptop has reason to ask.
type inquiries struct {
	lookAt, nextAt, answeredAt time.Duration
	waiting                    []bayou.Name // tentative writes, of which some have waited since waitingAt
	waitingAt                  time.Duration
	untried                    int  // voters, in this round of attempts
	wanted                     bool // at once, whether or not there is trouble
}

func (r *Replica) inquireIfDue(now time.Duration) {
	q := &r.inquiries
	if r.cfg.Self.Role != wire.Laptop || now < q.lookAt {
		return
	}
	q.lookAt = now + inquiryLookEvery
	if r.route.lost {
		q.waiting = nil // a returning camp has enough to send
	} else if q.waiting = slices.DeleteFunc(q.waiting, r.view.IsCommitted); len(q.waiting) == 0 {
		q.waiting, q.waitingAt = r.log.Tips(), now
	}
	if now < q.nextAt || !r.reliesOnNeighbours() || !r.hasReasonToInquire(now) {
		return
	}
	voter, known := r.policy.NextVoter()
	if known == 0 {
		return
	}
	q.untried = cmp.Or(q.untried, known) - 1
	var servers wire.Inquiry
	for _, l := range r.links {
		if l.member.Role == wire.Camp && len(servers) < wire.InquiryMax {
			servers = append(servers, l.key)
		}
	}
	r.effects.Inquire = &Inquiry{voter, servers}
	q.nextAt = now + inquireEvery/2 + time.Duration(r.cfg.Rand.Int64N(int64(inquireEvery/2)))
}

// reliesOnNeighbours is false of a hub, which dials voters anyway, and of whoever has a link to one.
func (r *Replica) reliesOnNeighbours() bool {
	return slices.ContainsFunc(r.links, func(l *Link) bool { return l.dialed != nil && !l.far }) &&
		!slices.ContainsFunc(r.links, func(l *Link) bool { return l.member.Role == wire.Voter })
}

func (r *Replica) hasReasonToInquire(now time.Duration) bool {
	q := &r.inquiries
	if q.wanted {
		return true
	}
	trouble, patience := r.route.outOfTouch(now), inquireLost
	if len(q.waiting) > 0 {
		trouble, patience = now-q.waitingAt, inquireStalled
	}
	if trouble < patience {
		return now-q.answeredAt >= inquireAnyway
	}
	return now-q.answeredAt >= min(trouble/2, inquireBackoffMax)
}

// Answered takes a voter's answer to an Inquiry.
func (r *Replica) Answered(a wire.Answer) {
	q := &r.inquiries
	q.answeredAt, q.untried, q.wanted = r.cfg.Now(), 0, false
	r.route.toldOf = max(r.route.toldOf, a.Commit)
	for _, l := range slices.Clone(r.links) {
		if l.member.Role == wire.Camp && slices.Contains(a.Revoked, l.key) {
			r.cfg.Log.Warn("a voter says that a server has been revoked", "peer", l.member.Name, "key", l.key)
			r.shun(l, revokedShunLasts)
			r.hangUp(l)
		}
	}
}

// Unanswered reports that an Inquiry has failed: the voter is down, or not to be believed. The
// next is then asked without a wait, until each has had its turn.
func (r *Replica) Unanswered() {
	if q := &r.inquiries; q.untried > 0 {
		q.nextAt = 0
	}
}

// receiveInquiry answers a connection that has sent one in place of a Hello.
func (r *Replica) receiveInquiry(l *Link, servers wire.Inquiry) error {
	if !r.isVoter() || l.greeted || l.dialed != nil {
		return errors.New("only a voter takes inquiries, and none on a link")
	}
	r.enqueue(l, r.Answer(servers), 0)
	return nil
}

// Answer is what a voter says to an Inquiry. It counts only revocations that are final.
func (r *Replica) Answer(servers wire.Inquiry) wire.Answer {
	good := func(key state.KeyID) bool { return !r.Barred().finally(state.Credential{ID: key}) }
	return wire.Answer{Revoked: slices.DeleteFunc(servers, good), Commit: r.head()}
}
