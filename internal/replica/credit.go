package replica

import (
	"maps"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/trust"
)

// No signature could show that a peer will pass on what it says it has, or that it has a
// way to the primary. Servers are believed. A laptop may be stolen, so its word is taken on
// credit, and one that doesn't deliver is discredited: it keeps its link, but is a source or
// a parent only for want of any other. That does an honest laptop little harm.
const (
	// A source has sourceCredit to deliver what is on offer, or catchingUpLag commits of it.
	sourceCredit = 5 * time.Second
	// A parent has parentCredit to get the waiting writes committed. While commits pour in
	// there may be a backlog ahead of them, and it has up to creditMax.
	parentCredit = 20 * time.Second
	// A laptop's claims hold a new start's reads back for readsCredit. With no server to go
	// by, they do so for up to creditMax, unless no commit has come for flowGap.
	readsCredit = 10 * time.Second
	flowGap     = 30 * time.Second
	creditMax   = 10 * time.Minute

	discreditLasts = 30 * time.Minute
	discreditHops  = 4 // added to its distance
)

// An account is kept by key, so that a new link doesn't wipe it clean.
type account struct {
	usedAt, discreditedUntil time.Duration
	heldReadsAt              time.Duration // by Replica.awake

	owesCommit bayou.CSN
	asSource   time.Duration // since it has owed that

	owesWrites []bayou.Name
	asParent   time.Duration // likewise
	dry        time.Duration // as parent, since the head was at dryFrom
	dryFrom    bayou.CSN

	asHub time.Duration // see hubDefaults
}

func (r *Replica) accountOf(l *Link) *account {
	a := r.accounts[l.key]
	if a == nil {
		a = &account{heldReadsAt: r.awake}
		r.accounts[l.key] = a
	}
	a.usedAt = r.cfg.Now()
	return a
}

func (r *Replica) discredited(key trust.KeyID) bool {
	a := r.accounts[key]
	return a != nil && r.cfg.Now() < a.discreditedUntil
}

func (r *Replica) discredit(l *Link, why string) {
	if !l.isLaptop() || l.discredited {
		return
	}
	r.cfg.Log.Warn("no longer taking a laptop at its word", "peer", l.member.Name, "why", why)
	a := r.accountOf(l)
	*a = account{usedAt: a.usedAt, heldReadsAt: a.heldReadsAt, discreditedUntil: a.usedAt + discreditLasts}
	l.discredited = true
}

// keepAccounts charges the source and the parent for the time that has passed.
func (r *Replica) keepAccounts(now, passed time.Duration) {
	maps.DeleteFunc(r.accounts, func(_ trust.KeyID, a *account) bool { return now-a.usedAt > discreditLasts })
	for _, l := range r.links {
		l.discredited = l.discredited && r.discredited(l.key)
	}
	if r.space != Plenty {
		return // it takes no commits
	}
	onCredit := func(l *Link) bool { return l != nil && l.isLaptop() && l.greeted && !l.discredited }
	if l := r.route.source; onCredit(l) && r.sourceDefaults(l, passed) {
		r.discredit(l, "it doesn't deliver the commits that there are")
	}
	for _, l := range r.links {
		if onCredit(l) && l.dialed != nil && !l.far && r.hubDefaults(l, passed) {
			// A stolen server's boast must not cost hub after hub, so a voter is asked what the next
			// one owes. If that defaults too, the uplink is probably slow, and each new hub would slow it more.
			first := !slices.ContainsFunc(r.links, func(o *Link) bool { return o.discredited })
			r.route.toldOf, r.inquiries.wanted = 0, first
			r.discredit(l, "it brings none of the commits that a server has told of")
		}
	}
	if l := r.route.parent; onCredit(l) && r.parentDefaults(l, passed) {
		r.discredit(l, "writes don't commit by way of it")
	}
}

// sourceDefaults reports whether the source has used up its credit.
func (r *Replica) sourceDefaults(source *Link, passed time.Duration) bool {
	a, head := r.accountOf(source), r.head()
	if head < a.owesCommit {
		a.asSource += passed
		return a.asSource >= sourceCredit
	}
	onOffer := source.status.Commit
	for _, l := range r.links {
		if !l.isLaptop() && !r.heldBack(l) {
			onOffer = max(onOffer, l.status.Commit)
		}
	}
	a.owesCommit, a.asSource = min(onOffer, head+catchingUpLag), 0
	return false
}

// hubDefaults reports whether a neighbour claims a way to the primary, and has long failed to
// bring commits that are known to exist. A server's word outlasts the link that it came on.
func (r *Replica) hubDefaults(hub *Link, passed time.Duration) bool {
	a := r.accountOf(hub)
	excused := hub.status.Hops >= hopsMax || hub.status.Full
	if a.asHub += passed; excused || r.head() >= r.route.toldOf || r.commitsFlow() {
		a.asHub = 0
	}
	return a.asHub >= parentCredit
}

// parentDefaults reports whether the parent has used up its credit.
func (r *Replica) parentDefaults(parent *Link, passed time.Duration) bool {
	a, head := r.accountOf(parent), r.head()
	if a.owesWrites = slices.DeleteFunc(a.owesWrites, r.view.IsCommitted); len(a.owesWrites) == 0 {
		a.owesWrites, a.asParent, a.dry, a.dryFrom = r.log.Tips(), 0, 0, head
		return false
	}
	if a.asParent, a.dry = a.asParent+passed, a.dry+passed; head >= a.dryFrom+backlogCommits {
		a.dry, a.dryFrom = 0, head
	}
	return a.dry >= parentCredit || a.asParent >= creditMax
}

// insteadOf returns the link to ask for commits, given one that claims to be the best.
func (r *Replica) insteadOf(choice *Link) *Link {
	if choice == nil || !choice.isLaptop() {
		return choice
	}
	parent, head := r.route.parent, r.head()
	if !choice.discredited {
		sparesUplink := parent != nil && parent.far && !choice.far && choice.status.Commit > head+backlogCommits
		if r.hasServerForParent() && parent.status.Commit > head && !sparesUplink {
			return parent
		}
		return choice
	}
	if ahead := r.bestAhead(); ahead != nil && !ahead.discredited {
		return ahead
	}
	if parent != nil && !parent.discredited {
		return parent
	}
	return choice
}

func (r *Replica) hasServerForParent() bool {
	return r.route.parent != nil && !r.route.parent.isLaptop()
}

// mayHoldReads reports whether a replica that has just started still waits for what this
// peer claims to have, or for its answer.
func (r *Replica) mayHoldReads(l *Link) bool {
	if !l.isLaptop() || l.discredited {
		return !l.discredited
	}
	held := r.awake - r.accountOf(l).heldReadsAt
	return held < readsCredit || held < creditMax && r.commitsFlow() && !r.isVoter() && !r.hasServerForParent()
}

func (r *Replica) commitsFlow() bool { return r.cfg.Now()-r.flush.committedAt < flowGap }
