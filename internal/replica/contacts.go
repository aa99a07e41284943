package replica

import (
	"maps"
	"slices"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// contacts is what replicas tell each other only so that they can tell people.
type contacts struct {
	reportedAt time.Duration
	confirmed  uint64             // how many writes the log had seen at the last confirmation
	sites      map[string]contact // at a voter
}

// A contact is the last that any voter heard from a site.
type contact struct {
	at      time.Duration
	commit  bayou.CSN
	waiting uint32
	// Only a voter's own contacts are passed on. Hearsay would look fresher at each hop.
	own bool
}

const (
	reportEvery = 2 * time.Second
	sitesMax    = 1024 // further ones are shown as never heard from
)

func (c *contacts) report(e *env, db *database, ls *links, router *topology.Router) {
	now := e.Now()
	if now-c.reportedAt < reportEvery {
		return
	}
	if c.reportedAt = now; e.isVoter() {
		c.share(ls, now)
	} else if router.Lost() {
		c.confirmArrivals(db.log, ls)
	}
}

// confirmArrivals tells the rest of a camp that is cut off what has arrived here. With a
// way to the primary there is no need: the commit confirms it.
func (c *contacts) confirmArrivals(log *bayou.Log, ls *links) {
	if log.Seen() == c.confirmed {
		return
	}
	c.confirmed = log.Seen()
	have := wire.Have{Names: antientropy.Tips(log)}
	for _, l := range ls.greeted() {
		if !l.peer.Far() {
			l.session.Send(have)
		}
	}
}

// share tells the other voters which sites this one has heard from.
func (c *contacts) share(ls *links, now time.Duration) {
	for _, l := range ls.open {
		if p := l.peer; l.session.Answered() {
			c.note(p.Site, contact{at: p.HeardAt(), commit: p.Status().Commit, waiting: p.Status().Waiting, own: true})
		}
	}
	var sites wire.Sites
	for _, name := range slices.Sorted(maps.Keys(c.sites)) {
		if last := c.sites[name]; last.own {
			sites = append(sites, wire.Site{Name: name, Commit: last.commit, Waiting: last.waiting, Ago: now - last.at})
		}
	}
	for _, l := range ls.open {
		if l.inGroup() && len(sites) > 0 {
			l.session.Send(sites)
		}
	}
}

func (c *contacts) hear(sites wire.Sites, now time.Duration) {
	for _, s := range sites {
		if !s.Server {
			c.note(s.Name, contact{at: now - max(s.Ago, 0), commit: s.Commit, waiting: s.Waiting})
		}
	}
}

// note keeps the latest contact with a site.
func (c *contacts) note(site string, latest contact) {
	if c.sites == nil {
		c.sites = map[string]contact{}
	}
	old, known := c.sites[site]
	if known && latest.at > old.at || !known && len(c.sites) < sitesMax {
		c.sites[site] = latest
	}
}
