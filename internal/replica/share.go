package replica

import (
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/topology"
)

// shareSites has a voter weigh its load against the others'; see topology.Sharer.
func (r *Replica) shareSites(now time.Duration) {
	if !r.isVoter() {
		return
	}
	var others []topology.Colleague
	head := r.db.head()
	claimed := head
	for _, l := range r.links.voters {
		if status := l.Peer.Status(); l.InGroup() && status.Hops <= 1 && now-l.Peer.HeardAt() < topology.ReviewEvery {
			others, claimed = append(others, topology.Colleague{Name: l.Key.Name, Load: status.Load}), max(claimed, status.Commit)
		}
	}
	was := r.sharer.Overloaded()
	if r.sharer.Watch(now, head, claimed, others); r.sharer.Overloaded() && !was {
		r.Log.Info("this voter lags the others, so its sites are asked to turn to them", "lag", r.sharer.Load().Lag)
	}
	if r.sharer.Due(now) {
		r.reviewTurns()
		r.sharer.Review(now, r.voter.voting() && r.voter.fed() && !r.router.Lost(), r.fedSites(), others)
	}
}

// fedSites returns those that get their commits from this voter.
func (r *Replica) fedSites() (sites []topology.Site) {
	head := r.db.head()
	for _, l := range r.links.sites {
		if status := l.Peer.Status(); status.Follow {
			sites = append(sites, topology.Site{
				Share: &l.share, Queues: l.trickles, Sent: l.Sent.Load(), Hungry: l.Session.Commit()+r.ReceiptLag < head,
				Movable: l.queued == 0 && l.Session.Drained(), Current: status.Commit+antientropy.CatchingUpLag > head,
			})
		} else {
			l.share = topology.Share{}
		}
	}
	return sites
}

// Overloaded reports whether this is a voter that has asked its sites to leave, and should do nothing for them that can wait.
func (r *Replica) Overloaded() bool { return r.sharer.Overloaded() }
