package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"emberline/internal/release"
	"emberline/internal/wire"
)

// A census is a voter's list of every replica and its release, as last heard of. It tells an
// administrator who would stop after an upgrade, and no decision rests on it.
//
// Voters don't link to laptops, so each replica with a link to a voter reports on its own site.
// Voters pass their lists to each other. They also save them, because they have all just been
// restarted when the question is asked, and a dark camp can't report again.
type census struct {
	*env
	links *links

	entries map[string]censusEntry // by name
	shares  map[string]int         // how many of them each peer has added
	news    uint64                 // counts the changes in who runs what
	takenAt time.Duration

	savedNews uint64
	savedAt   time.Duration
}

type censusEntry struct {
	wire.Report
	Heard time.Time // by the wall clock, which survives a restart
	By    string    // the peer that first reported it
}

// censusTold is what a link was last sent.
type censusTold struct {
	news uint64
	at   time.Duration
}

const (
	// Without news, a report is repeated so often between voters, and so often over an uplink.
	censusEveryNear = 10 * time.Second
	censusEveryFar  = 5 * time.Minute

	// At censusMax the longest silent gives way. A thief can invent names, so any replica but a
	// voter adds at most censusShareMax.
	censusMax      = 4096
	censusShareMax = 256
	censusTextMax  = 256 // bytes in one report, so that a full list fits into a message
)

func loadCensus(e *env, ls *links) (*census, error) {
	c := &census{env: e, links: ls, entries: map[string]censusEntry{}, shares: map[string]int{}}
	return c, loadNote(e.Tail, noteCensus, &c.entries)
}

// tick notes what the links show, and tells the voters in reach if that is due.
func (c *census) tick() {
	now := c.Now()
	if now-c.takenAt < reportEvery {
		return
	}
	c.takenAt = now
	c.prune()
	c.look()
	for _, l := range c.links.open {
		every := censusEveryFar
		if l.inGroup() {
			every = censusEveryNear
		}
		if l.toVoter() && l.session.Answered() && (l.told.news != c.news || now-l.told.at >= every) {
			l.told = censusTold{c.news, now}
			if reports := c.reports(); len(reports) > 0 {
				l.session.Send(reports)
			}
		}
	}
	if c.isVoter() && (c.savedNews != c.news || now-c.savedAt >= censusEveryFar) {
		c.savedNews, c.savedAt = c.news, now
		saveNote(c.Tail, noteCensus, c.entries)
	}
}

// look notes the peers at the other end of the links.
func (c *census) look() {
	for _, l := range c.links.open {
		if p := l.peer; p.Greeted() && (c.isVoter() || !p.Far() && !l.toVoter()) {
			c.note(p.Name, wire.Report{
				Name: p.Name, Site: p.Site, Role: p.Role, Release: l.build.Name, Level: l.build.Level,
				Commit: p.Status().Commit, Tentative: p.Status().Waiting, Ago: c.Now() - p.HeardAt(),
			})
		}
	}
}

// hear takes a peer's reports. Only a voter's may be about voters, or about other sites.
func (c *census) hear(from *Link, reports wire.Census) {
	if !c.isVoter() {
		return
	}
	if !from.toVoter() {
		reports = slices.DeleteFunc(reports[:min(len(reports), censusShareMax)], func(r wire.Report) bool {
			old, known := c.entries[r.Name]
			return r.Site != from.peer.Site || r.Role == wire.Voter || known && old.Role == wire.Voter
		})
	}
	for _, r := range reports {
		c.note(from.key.Name, r)
	}
}

// censusSlack keeps a report that has gone round the voters from passing for a later one.
const censusSlack = time.Second

func (c *census) note(by string, r wire.Report) {
	latest := censusEntry{r, c.Wall().Add(-max(r.Ago, 0)), by}
	old, known := c.entries[r.Name]
	switch {
	case r.Name == c.Self.Name, len(r.Name)+len(r.Site)+len(r.Release) > censusTextMax:
		return
	case known && by != r.Name && latest.Heard.Sub(old.Heard) < censusSlack && !old.Heard.After(c.Wall()):
		return
	case known:
		latest.By = old.By
	case len(c.entries) >= censusMax, c.shares[by] >= censusShareMax && c.entries[by].Role != wire.Voter:
		return
	default:
		c.shares[by]++
	}
	if !known || old.Site != r.Site || old.Release != r.Release || old.Level != r.Level {
		c.news++
	}
	c.entries[r.Name] = latest
}

// prune drops the longest silent from a full list, and counts the shares.
func (c *census) prune() {
	if len(c.entries) >= censusMax {
		reports := c.reports()
		slices.SortStableFunc(reports, func(a, b wire.Report) int { return cmp.Compare(b.Ago, a.Ago) })
		for _, r := range reports[:censusShareMax] {
			delete(c.entries, r.Name)
		}
	}
	clear(c.shares)
	for _, e := range c.entries {
		c.shares[e.By]++
	}
}

// reports returns the entries by name.
func (c *census) reports() (reports wire.Census) {
	for _, name := range slices.Sorted(maps.Keys(c.entries)) {
		e := c.entries[name]
		e.Ago = max(c.Wall().Sub(e.Heard), 0)
		reports = append(reports, e.Report)
	}
	return reports
}

// Replicas lists by name this replica and all that it has heard of. One that is known only as an
// address has no Release, and its Ago is negative.
func (r Reporter) Replicas() []wire.Report {
	list := append(r.census.reports(), wire.Report{
		Name: r.Self.Name, Site: r.Self.Site, Role: r.Self.Role, Release: release.Name, Level: release.LevelMax,
		Commit: r.db.head(), Tentative: uint32(r.db.log.Uncommitted()),
	})
	for _, m := range r.members.dir.All() {
		if _, known := r.census.entries[m.Name]; !known && m.Name != r.Self.Name {
			list = append(list, wire.Report{Name: m.Name, Site: m.Site, Role: m.Role, Ago: -1})
		}
	}
	slices.SortFunc(list, func(a, b wire.Report) int { return cmp.Compare(a.Name, b.Name) })
	return list
}
