package replica

import (
	"time"

	"emberline/internal/topology"
)

const (
	planEvery = 100 * time.Millisecond
	// planEveryFed is for a replica that blocks keep waking anyway. It ends before flushLull
	// does, so the end of the flow is noticed as soon as ever.
	planEveryFed = 250 * time.Millisecond
	// Whatever lies between two plans beyond planGapMax was this replica's own pause.
	planGapMax = 2 * planEveryFed
)

// TickEvery returns how long after a Tick the shell should call it again.
func (r *Replica) TickEvery() time.Duration {
	switch {
	case r.isVoter():
		return 10 * time.Millisecond
	case !r.route.lost && r.ready && r.cfg.Now()-r.flush.committedAt < rideWait:
		return planEveryFed
	}
	return planEvery
}

// Tick lets time pass.
func (r *Replica) Tick() {
	now := r.cfg.Now()
	if r.voting() {
		r.group.Tick(now)
	}
	if r.loaded && now-r.plannedAt >= planEvery/2 {
		passed := min(now-r.plannedAt, planGapMax)
		r.plannedAt, r.awake = now, r.awake+passed
		r.keepAccounts(now, passed)
		r.judgeParked(passed)
		r.followPlan(r.policy.Plan(now, r.route.outOfTouch(now), r.linksForPolicy()))
		r.report(now)
		r.watchTouch(now)
		r.inquireIfDue(now)
		r.effects.Moved = r.effects.Moved || r.isVoter() && r.stranded() // for those waiting on Admits
	}
}

func (r *Replica) linksForPolicy() []topology.Link {
	links := make([]topology.Link, 0, len(r.links))
	for _, l := range r.links {
		if r.superseded(l) {
			continue // its successor is still to be dialed
		}
		links = append(links, topology.Link{
			Peer: l.member, Dialed: l.dialed != nil, Opened: l.opened, Known: l.answered, Quiet: r.cfg.Now() - max(l.heardAt, l.opened),
			Hops: l.status.Hops, Full: l.status.Full || l.discredited, InUse: l == r.route.parent || l == r.route.source,
			Fed: l.status.HaulNearby && l.status.Hops < hopsMax,
		})
	}
	return links
}

func (r *Replica) followPlan(plan topology.Plan) {
	r.effects.Dial = append(r.effects.Dial, plan.Dial...)
	for _, target := range plan.Dial {
		if r.preludeDue(target) {
			r.effects.Preludes = append(r.effects.Preludes, target)
		}
	}
	for _, name := range plan.Drop {
		r.hangUp(r.linkTo(name))
	}
	r.dropSuperseded()
}
