package census

import (
	"maps"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/local"
	"emberline/internal/replica/notes"
	"emberline/internal/wire"
)

// contacts are the sites as any voter has last heard from them, but for those of lone replicas.
type contacts struct {
	reportedAt time.Duration
	sites      map[string]contact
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
	sitesMax = wire.MembersMax // further ones are shown as never heard from
	// The contacts are saved when a site has been silent for darkAfter, and otherwise every contactsSavedEvery.
	darkAfter          = 10 * time.Second
	contactsSavedEvery = time.Minute
)

func (c *contacts) load(e *local.Env) error {
	var saved map[string]savedContact
	err := notes.Load(e.Tail, notes.Sites, &saved)
	for site, s := range saved {
		c.note(site, contact{at: e.Now() - max(e.Wall().Sub(s.At), 0), commit: s.Commit, waiting: s.Waiting, own: s.Own, saved: true})
	}
	return err
}

func (c *contacts) saveIfDue(e *local.Env, now time.Duration) {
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

func (c *contacts) tick(e *local.Env, ls Links) {
	now := e.Now()
	if now-c.reportedAt < local.ReportEvery {
		return
	}
	c.reportedAt = now
	if c.share(ls, now); e.Disk.Space() != flush.Full {
		c.saveIfDue(e, now)
	}
}

// share tells the other voters which sites this one has heard from.
func (c *contacts) share(ls Links, now time.Duration) {
	for l := range ls.Open.All { // a site may have only laptops, whose links are unlisted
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
	for l := range ls.Voters.All {
		if l.InGroup() && len(sites) > 0 {
			l.Session.Send(sites)
		}
	}
}

// HearSites takes another voter's contacts.
func (c *Census) HearSites(sites wire.Sites) {
	now := c.Now()
	for _, s := range sites {
		if !s.Server {
			c.sites.note(s.Name, contact{at: now - max(s.Ago, 0), commit: s.Commit, waiting: s.Waiting})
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

// Sites yields the names of the sites that have been heard from, in no order.
func (c *Census) Sites(yield func(string) bool) { maps.Keys(c.sites.sites)(yield) }

// A SiteStatus is the last that any voter heard from a site.
type SiteStatus struct {
	Name    string
	Heard   bool
	Silent  time.Duration
	Lag     bayou.CSN
	Backlog int
}

// Site returns a site's status. Its lag counts from the given commit.
func (c *Census) Site(name string, head bayou.CSN) SiteStatus {
	last, heard := c.sites.sites[name]
	if !heard {
		return SiteStatus{Name: name}
	}
	return SiteStatus{Name: name, Heard: true, Silent: c.Now() - last.at, Lag: head - min(last.commit, head), Backlog: int(last.waiting)}
}
