package arbiter

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"emberline/internal/commit/quorum"
	"emberline/internal/trust"
)

const (
	// A reply counts for this long. Older ones would be as safe, but would hide that a camp has gone dark.
	replyLasts = 5 * time.Second
	// Voters tell each other of their camps at this pace, and sooner after a change.
	reportEvery = 2 * time.Second
	reportLasts = 4 * reportEvery // a voter that takes no part keeps its links, but sends no more
	reportGap   = 100 * time.Millisecond

	// An arbiter keeps its seat through twice the longest outage that is planned for, since a failover may have
	// to wait for its return. Another server of its own camp takes the seat much sooner.
	dropAfter    = 72 * time.Hour
	replaceAfter = time.Minute
)

// A Contact is a camp server that some voter has a link to.
type Contact struct {
	_           struct{} `cbor:",toarray"`
	Place       quorum.Place
	Incarnation uint64 // zero until it has replied
	Briefed     bool
	Epoch       uint64
}

type link struct {
	Contact
	owes int // replies; any more are dropped, or a stolen server could flood the links between voters
}

type heardReply struct {
	Reply
	at time.Duration
}

// A Panel is what one voter knows of the camp servers.
type Panel struct {
	send func(camp trust.KeyID, q Question)

	links      []link
	changed    bool
	reportedAt time.Duration

	reports map[uint64][]Contact     // by the voter that has those links
	heardAt map[uint64]time.Duration // each of those
	seenAt  map[trust.KeyID]time.Duration
	replies map[trust.KeyID]heardReply // to this voter's own questions
	last    map[trust.KeyID]Reply      // the same, however old
}

// NewPanel returns a panel that asks its own camps by send.
func NewPanel(send func(camp trust.KeyID, q Question)) *Panel {
	return &Panel{
		send: send, reports: map[uint64][]Contact{}, heardAt: map[uint64]time.Duration{}, seenAt: map[trust.KeyID]time.Duration{},
		replies: map[trust.KeyID]heardReply{}, last: map[trust.KeyID]Reply{},
	}
}

// LinkUp takes a new link to a camp server.
func (p *Panel) LinkUp(camp quorum.Place) {
	p.LinkDown(camp.Key)
	p.links = append(p.links, link{Contact: Contact{Place: camp}})
}

// LinkDown takes its end.
func (p *Panel) LinkDown(camp trust.KeyID) {
	p.links, p.changed = slices.DeleteFunc(p.links, func(l link) bool { return l.Place.Key == camp }), true
}

// Ask puts a question to this voter's own camps.
func (p *Panel) Ask(q Question) {
	p.askThose(q, func(c Contact) bool { return q.Kind != Brief || q.For == c.Incarnation })
}

func (p *Panel) askThose(q Question, those func(Contact) bool) {
	for i := range p.links {
		if l := &p.links[i]; those(l.Contact) {
			l.owes++
			p.send(l.Place.Key, q)
		}
	}
}

// Hear takes a reply from one of them, and reports whether one was due.
func (p *Panel) Hear(camp trust.KeyID, r Reply) bool {
	i := slices.IndexFunc(p.links, func(l link) bool { return l.Place.Key == camp && l.owes > 0 })
	if i < 0 {
		return false
	}
	l := &p.links[i]
	now := Contact{Place: l.Place, Incarnation: r.Incarnation, Briefed: r.Briefed(), Epoch: r.View.Epoch}
	p.changed = p.changed || now != l.Contact
	l.Contact, l.owes = now, l.owes-1
	return true
}

// Note keeps a reply to this voter's own question.
func (p *Panel) Note(camp trust.KeyID, r Reply, now time.Duration) {
	p.replies[camp], p.last[camp] = heardReply{r, now}, r
}

// Forget drops those replies.
func (p *Panel) Forget() {
	clear(p.replies)
	clear(p.last)
}

// Who returns the briefed arbiters whose last reply meets a condition.
func (p *Panel) Who(holds func(Reply) bool) quorum.Set {
	return func(camp trust.KeyID) bool {
		r := p.replies[camp]
		return r.Briefed() && holds(r.Reply)
	}
}

// Any is like Who, but takes in those that have yet to be briefed.
func (p *Panel) Any(holds func(Reply) bool) quorum.Set {
	return func(camp trust.KeyID) bool { return p.Replied(camp) && holds(p.replies[camp].Reply) }
}

// Ever is like Any, but takes in those that have gone dark since their last reply.
func (p *Panel) Ever(holds func(Reply) bool) quorum.Set {
	return func(camp trust.KeyID) bool { r, replied := p.last[camp]; return replied && holds(r) }
}

// Replied reports whether a camp server has, briefed or not.
func (p *Panel) Replied(camp trust.KeyID) bool { return p.replies[camp].Asker != 0 }

// TwoSay reports whether the last replies of two arbiters meet a condition, and so that of an honest one.
func (p *Panel) TwoSay(among []quorum.Place, holds func(Reply) bool) bool {
	says := func(a quorum.Place) bool { return p.Replied(a.Key) && holds(p.replies[a.Key].Reply) }
	first := slices.IndexFunc(among, says)
	return first >= 0 && slices.ContainsFunc(among[first+1:], says)
}

// Highest returns the two highest values in the arbiters' replies. A stolen server can raise only the first.
func (p *Panel) Highest(among []quorum.Place, value func(Reply) uint64) (first, second uint64) {
	for _, a := range among {
		v := value(p.replies[a.Key].Reply)
		first, second = max(first, v), max(second, min(first, v))
	}
	return first, second
}

// Tick lets time pass, and returns this voter's own camps if it is time to tell the other voters of them. If there are
// arbiters at all, it then also asks those camps how they stand that are not known to be briefed.
func (p *Panel) Tick(now time.Duration, inUse bool) (own []Contact, due bool) {
	if since := now - p.reportedAt; since < reportGap || since < reportEvery && !p.changed {
		return nil, false
	}
	maps.DeleteFunc(p.replies, func(_ trust.KeyID, r heardReply) bool { return now-r.at >= replyLasts })
	maps.DeleteFunc(p.reports, func(voter uint64, _ []Contact) bool { return now-p.heardAt[voter] >= reportLasts })
	for _, c := range p.Contacts() {
		p.seenAt[c.Place.Key] = now
	}
	p.askThose(Question{}, func(c Contact) bool { return inUse && !c.Briefed })
	for _, l := range p.links {
		own = append(own, l.Contact)
	}
	due = p.changed || len(own) > 0 || inUse
	p.reportedAt, p.changed = now, false
	return own, due
}

// Report takes the camps that another voter has links to. They are none once that voter is out of reach.
func (p *Panel) Report(voter uint64, camps []Contact, now time.Duration) {
	p.reports[voter], p.heardAt[voter] = camps, now
}

// Contacts lists the camp servers that are in touch, each once for every link, by their keys.
func (p *Panel) Contacts() (all []Contact) {
	for _, l := range p.links {
		all = append(all, l.Contact)
	}
	for _, camps := range p.reports {
		all = append(all, camps...)
	}
	slices.SortFunc(all, func(a, b Contact) int {
		return cmp.Or(slices.Compare(a.Place.Key[:], b.Place.Key[:]), cmp.Compare(a.Place.Site, b.Place.Site), cmp.Compare(a.Incarnation, b.Incarnation))
	})
	return all
}

// Ready returns the camp servers that are in touch and briefed.
func (p *Panel) Ready() quorum.Set { return briefedAmong(p.Contacts()) }

// ReadyAt returns those of them that some voters have links to. self is the voter that has this panel.
func (p *Panel) ReadyAt(voters []quorum.Voter, self quorum.Voter) quorum.Set {
	var all []Contact
	for _, v := range voters {
		all = append(all, p.reports[v.ID()]...)
	}
	for _, l := range p.links {
		if slices.Contains(voters, self) {
			all = append(all, l.Contact)
		}
	}
	return briefedAmong(all)
}

func briefedAmong(all []Contact) quorum.Set {
	return func(camp trust.KeyID) bool {
		return slices.ContainsFunc(all, func(c Contact) bool { return c.Place.Key == camp && c.Briefed })
	}
}

// Unbriefed lists the incarnations that have yet to be briefed.
func (p *Panel) Unbriefed() (incarnations []uint64) {
	for _, c := range p.Contacts() {
		if c.Incarnation != 0 && !c.Briefed {
			incarnations = append(incarnations, c.Incarnation)
		}
	}
	return slices.Compact(incarnations)
}

// Epoch returns that of the newest roster which two camp servers in touch have heard of.
func (p *Panel) Epoch() uint64 {
	var first, second uint64
	for _, c := range slices.CompactFunc(p.Contacts(), func(a, b Contact) bool { return a.Place.Key == b.Place.Key }) {
		first, second = max(first, c.Epoch), max(second, min(first, c.Epoch))
	}
	return second
}

// Choose returns who should be the arbiters, given who they are. A camp has one seat, since a thief
// who takes one of its servers may take all.
func (p *Panel) Choose(seated []quorum.Place, revoked quorum.Set, now time.Duration) []quorum.Place {
	contacts := p.Contacts()
	chosen := slices.DeleteFunc(slices.Clone(seated), func(a quorum.Place) bool {
		unseen := now - p.seenAt[a.Key]
		return revoked(a.Key) || unseen >= dropAfter || slices.ContainsFunc(contacts, func(c Contact) bool {
			return c.Place.Site == a.Site && c.Place.Key != a.Key && unseen >= replaceAfter
		})
	})
	for _, c := range contacts {
		taken := slices.ContainsFunc(chosen, func(a quorum.Place) bool { return a.Key == c.Place.Key || a.Site == c.Place.Site })
		if !taken && !revoked(c.Place.Key) && len(chosen) < quorum.ArbitersMax {
			chosen = append(chosen, c.Place)
		}
	}
	if len(chosen) < quorum.ArbitersMin {
		return nil
	}
	return chosen
}
