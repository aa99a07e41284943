package replica

import (
	"maps"
	"slices"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/notes"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// contacts is what replicas tell each other only so that they can tell people.
type contacts struct {
	reportedAt time.Duration
	confirmed  uint64             // how many writes the log had seen at the last confirmation
	sites      map[string]contact // at a voter
	savedAt    time.Duration
}

// A contact is the last that any voter heard from a site.
type contact struct {
	at      time.Duration
	commit  bayou.CSN
	waiting uint32
	// Only a voter's own contacts are passed on. Those of others would look fresher at each hop.
	own   bool
	saved bool
}

// A savedContact goes by the wall clock, since a restart must not make a dark site look unknown.
type savedContact struct {
	At      time.Time
	Commit  bayou.CSN
	Waiting uint32
	Own     bool
}

const (
	reportEvery = 2 * time.Second
	sitesMax    = wire.MembersMax // further ones are shown as never heard from
	// The contacts are saved when a site has been silent for darkAfter, and otherwise every contactsSavedEvery.
	darkAfter          = 10 * time.Second
	contactsSavedEvery = time.Minute
)

func (c *contacts) load(e *env) error {
	var saved map[string]savedContact
	err := notes.Load(e.Tail, notes.Sites, &saved)
	for site, s := range saved {
		c.note(site, contact{at: e.Now() - max(e.Wall().Sub(s.At), 0), commit: s.Commit, waiting: s.Waiting, own: s.Own, saved: true})
	}
	return err
}

func (c *contacts) saveIfDue(e *env, now time.Duration) {
	due := len(c.sites) > 0 && (c.savedAt == 0 || now-c.savedAt >= contactsSavedEvery)
	for _, last := range c.sites {
		due = due || !last.saved && now-last.at >= darkAfter
	}
	if !due {
		return
	}
	saved := map[string]savedContact{}
	for site, last := range c.sites {
		saved[site], last.saved = savedContact{e.Wall().Add(last.at - now), last.commit, last.waiting, last.own}, true
		c.sites[site] = last
	}
	c.savedAt = now
	notes.Save(e.Tail, notes.Sites, saved)
}

func (c *contacts) report(e *env, db *database, ls *links, router *topology.Router) {
	now := e.Now()
	if now-c.reportedAt < reportEvery {
		return
	}
	if c.reportedAt = now; e.isVoter() {
		if c.share(ls, now); db.disk.Space() != flush.Full {
			c.saveIfDue(e, now)
		}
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
		if !l.Peer.Far() {
			l.Session.Send(have)
		}
	}
}

// share tells the other voters which sites this one has heard from.
func (c *contacts) share(ls *links, now time.Duration) {
	for _, l := range ls.open { // a site may have only laptops, whose links are unlisted
		if p := l.Peer; !p.Lone() && l.Session.Answered() {
			c.note(p.Site, contact{at: p.HeardAt(), commit: p.Status().Commit, waiting: p.Status().Waiting, own: true})
		}
	}
	var sites wire.Sites
	for _, name := range slices.Sorted(maps.Keys(c.sites)) {
		if last := c.sites[name]; last.own {
			sites = append(sites, wire.Site{Name: name, Commit: last.commit, Waiting: last.waiting, Ago: now - last.at})
		}
	}
	for _, l := range ls.voters {
		if l.InGroup() && len(sites) > 0 {
			l.Session.Send(sites)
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
	latest.saved = latest.saved || old.saved && latest.at-old.at < time.Second // the same contact, reported again with another delay
	if known && latest.at > old.at || !known && len(c.sites) < sitesMax {
		c.sites[site] = latest
	}
}
