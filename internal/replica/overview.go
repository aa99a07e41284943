package replica

import (
	"errors"
	"maps"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// An Overview is what a replica can tell people about other machines. No decision rests on it.
type Overview struct {
	Uncopied int          // tentative writes that no linked peer has confirmed receiving
	Sites    []SiteStatus // at a voter: the other sites, by name
	Voters   []VoterStatus
}

// SiteStatus is the last that any voter heard from a site.
type SiteStatus struct {
	Name    string
	Heard   bool // since this voter started
	Silent  time.Duration
	Lag     bayou.CSN
	Backlog int
}

// reports is what replicas tell each other only for the sake of the Overview.
type reports struct {
	sentAt    time.Duration
	confirmed uint64 // the log's TentativeSeen at the last confirmation
	contacts  map[string]contact
}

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

func (r *Replica) report(now time.Duration) {
	if now-r.reports.sentAt < reportEvery {
		return
	}
	r.reports.sentAt = now
	if r.isVoter() {
		r.shareContacts(now)
	} else if r.route.lost {
		r.confirmArrivals()
	}
}

// confirmArrivals tells the rest of a camp that is cut off what has arrived here. With a
// way to the primary there is no need: the commit confirms it.
func (r *Replica) confirmArrivals() {
	seen := r.log.Seen()
	if seen == r.reports.confirmed {
		return
	}
	r.reports.confirmed = seen
	have := wire.Have{Names: r.listedTips()}
	for _, l := range r.links {
		if l.greeted && !l.far {
			r.enqueue(l, have, 0)
		}
	}
}

func (r *Replica) shareContacts(now time.Duration) {
	for _, l := range r.links {
		if l.answered {
			r.reports.note(l.member.Site, contact{at: l.heardAt, commit: l.status.Commit, waiting: l.status.Waiting, own: true})
		}
	}
	var sites wire.Sites
	for _, name := range slices.Sorted(maps.Keys(r.reports.contacts)) {
		if c := r.reports.contacts[name]; c.own {
			sites = append(sites, wire.Site{Name: name, Commit: c.commit, Waiting: c.waiting, Ago: now - c.at})
		}
	}
	for _, l := range r.links {
		if r.inGroup(l) && len(sites) > 0 {
			r.enqueue(l, sites, 0)
		}
	}
}

func (r *Replica) receiveSites(l *Link, sites wire.Sites) error {
	if !r.inGroup(l) {
		return errors.New("only voters may report on sites")
	}
	now := r.cfg.Now()
	for _, s := range sites {
		r.reports.note(s.Name, contact{at: now - max(s.Ago, 0), commit: s.Commit, waiting: s.Waiting})
	}
	return nil
}

// note keeps the latest contact with a site.
func (p *reports) note(site string, c contact) {
	if p.contacts == nil {
		p.contacts = map[string]contact{}
	}
	old, known := p.contacts[site]
	if known && c.at > old.at || !known && len(p.contacts) < sitesMax {
		p.contacts[site] = c
	}
}

// Overview costs time for each stream and member, so it is kept apart from Status.
func (r *Replica) Overview() Overview {
	confirmed := bayou.Vector{}
	for _, l := range r.links {
		for _, n := range slices.Concat(l.tips, l.confirmed) {
			confirmed[n.Stream] = max(confirmed[n.Stream], n.Seq)
		}
	}
	o := Overview{Uncopied: r.log.Beyond(confirmed), Voters: r.voterStatuses()}
	if r.isVoter() {
		o.Sites = r.otherSites()
	}
	return o
}

func (r *Replica) otherSites() (sites []SiteStatus) {
	names := slices.Collect(maps.Keys(r.reports.contacts))
	for _, m := range r.dir.All() {
		names = append(names, m.Site)
	}
	slices.Sort(names)
	now, head := r.cfg.Now(), r.head()
	for _, name := range slices.Compact(names) {
		if name == r.cfg.Self.Site {
			continue
		}
		s := SiteStatus{Name: name}
		if c, ok := r.reports.contacts[name]; ok {
			s.Heard, s.Silent, s.Lag, s.Backlog = true, now-c.at, head-min(c.commit, head), int(c.waiting)
		}
		sites = append(sites, s)
	}
	return sites
}
