package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/replica/notes"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A census is a voter's list of every replica, as last heard of; lone.go has the lone ones. It tells an administrator how the
// fleet is, and who would stop after an upgrade. No result rests on it, only how long an urgent write waits,
// whom a hold waits for, and which sites a force must name.
//
// Voters don't link to laptops, so each replica with a link to a voter reports on its own site. It
// reports only changes, and the voter takes a linked laptop to be heard whenever the reporter is.
// Voters pass their lists to each other. They also save them, because they have all just been
// restarted when the question is asked, and a dark camp can't report again.
type census struct {
	*env
	links *links
	lone  *loneCensus // empty except at a voter

	entries map[string]censusEntry // by name
	shares  map[string]int         // how many of them each peer has added
	news    uint64                 // counts the changes in who runs what, and who is linked here
	moves   uint64                 // counts the changes in commits and tentative writes
	takenAt time.Duration

	saved     map[string]release.Level // by name, as the note has them
	misleads  bool                     // the note lacks a replica, or has it at too high a level
	savedNews uint64
	savedAt   time.Duration
}

type censusEntry struct {
	wire.Report
	Heard time.Time // by the wall clock, which survives a restart
	By    string    // the peer that first reported it
	Via   string    // and the one that did so last
}

// A censusLink is what a link was last sent, and what it has brought.
type censusLink struct {
	news, moves uint64
	at          time.Duration
	linked      wire.Census // those whom the peer has links to
}

const (
	// Numbers that have moved are reported every censusEveryNear, and between voters all are.
	// An idle uplink carries a report only every censusEveryFar.
	censusEveryNear = 10 * time.Second
	censusEveryFar  = 5 * time.Minute

	// At censusMax the longest silent gives way. A thief can invent names, so any replica but a
	// voter adds at most censusShareMax.
	censusMax      = wire.MembersMax + censusShareMax
	censusShareMax = 256
	censusTextMax  = 256 // bytes in one report, so that a full list fits into a message
)

func loadCensus(e *env, ls *links, met auth.Keys, revocations *auth.Watch) (*census, error) {
	lone, err := loadLoneCensus(e, ls, revocations)
	if err != nil {
		return nil, err
	}
	c := &census{env: e, links: ls, lone: lone, entries: map[string]censusEntry{}, shares: map[string]int{}}
	err = notes.Load(e.Tail, notes.Census, &c.entries)
	for _, key := range slices.Backward(met) { // release 0.3.0 saved none
		c.noteServersKey(key)
	}
	c.noteSaved()
	return c, err
}

// noteServersKey gives a server's entry the key that it lacks, without which no revocation would match it.
func (c *census) noteServersKey(key auth.Key) {
	if e := c.entries[key.Name]; e.Role == wire.Camp && key.Role == wire.Camp && e.Key == (schema.KeyID{}) {
		e.Key, e.Issuer = key.ID, key.Issuer
		c.entries[key.Name] = e
		c.news++
	}
}

func (c *census) save() {
	notes.Save(c.Tail, notes.Census, c.entries)
	c.savedAt = c.Now()
	c.noteSaved()
}

func (c *census) noteSaved() {
	c.saved, c.savedNews, c.misleads = map[string]release.Level{}, c.news, false
	for name, e := range c.entries {
		c.saved[name] = e.Level
	}
}

func (c *census) isSaved() bool { return c.savedNews == c.news }

// saveIfUrgent saves a voter's list, and reports true, if after a restart it would overlook a replica that an upgrade stops.
func (c *census) saveIfUrgent() bool {
	urgent := c.misleads && c.isVoter()
	if urgent {
		c.save()
	}
	return urgent
}

// greet notes at once a peer that is news of that kind.
func (c *census) greet(l *Link) {
	switch {
	case !c.isVoter():
	case l.Peer.Lone():
		c.lone.look(l)
	case c.overlooks(l.Peer.Name, l.Build.Level):
		c.look()
	}
	if c.isVoter() && l.ToVoter() && !l.Aside {
		c.lone.welcome(l)
	}
}

func (c *census) overlooks(name string, level release.Level) bool {
	saved, known := c.saved[name]
	return !known || level < saved
}

func (c *census) tick(parent *topology.Peer) {
	if c.isVoter() {
		c.lone.tick()
	}
	if c.Now()-c.takenAt >= reportEvery {
		c.take(parent)
	}
}

// take notes what the links show, and tells the voters in reach, or a camp that is its way to them, if that is due.
func (c *census) take(parent *topology.Peer) {
	now := c.Now()
	c.takenAt = now
	c.prune()
	c.look()
	for _, l := range c.links.open {
		if (l.ToVoter() || l.Peer == parent && parent.Far() && !c.isVoter()) && l.Session.Answered() {
			c.tell(l, now)
		}
	}
	if c.isVoter() && !c.misleads && (!c.isSaved() || now-c.savedAt >= censusEveryFar) {
		c.save()
	}
}

func (c *census) tell(l *Link, now time.Duration) {
	told := &l.census
	all := told.news != c.news || now-told.at >= censusEveryFar
	if !all && (now-told.at < censusEveryNear || told.moves == c.moves && !l.InGroup()) {
		return
	}
	told.news, told.moves, told.at = c.news, c.moves, now
	reports := c.reports()
	if !all && !c.isVoter() {
		reports = slices.DeleteFunc(reports, func(r wire.Report) bool { return !r.Linked })
	}
	if !c.isVoter() {
		for i := range reports {
			if abridge(&reports[i], c.Self.Site); !all {
				reports[i].Key, reports[i].Issuer = schema.KeyID{}, schema.KeyID{}
			}
		}
	}
	if len(reports) > 0 {
		l.Session.Send(reports)
	}
}

// abridge leaves out of a report what is the same as its sender's, since it crosses a satellite link.
func abridge(r *wire.Report, site string) {
	if r.Site == site {
		r.Site = ""
	}
	if r.Release == release.Name {
		r.Release = ""
	}
}

// look notes the peers at the other end of the links, and those whom they have links to.
func (c *census) look() {
	linked := map[string]bool{}
	for _, l := range c.links.open {
		p := l.Peer
		if !p.Greeted() || c.isVoter() && p.Lone() || !c.isVoter() && (p.Far() || l.ToVoter()) && !c.relays(l) {
			continue
		}
		own := l.report(c.Now())
		linked[p.Name] = true
		c.note(p.Name, own)
		for _, r := range l.census.linked {
			r.Ago, linked[r.Name] = own.Ago, true
			c.note(l.Key.Name, r)
		}
	}
	for name, e := range c.entries {
		if e.Linked && !linked[name] {
			e.Linked = false
			c.entries[name] = e
			c.news++
		}
	}
}

// report says how a link's peer is.
func (l *Link) report(now time.Duration) wire.Report {
	p, s := l.Peer, l.Peer.Status()
	r := wire.Report{
		Name: p.Name, Site: p.Site, Role: p.Role, Release: l.Build.Name, Level: l.Build.Level,
		Commit: s.Commit, Tentative: s.Waiting, Oldest: s.Oldest, Ago: now - p.HeardAt(), Linked: true, Key: l.Key.ID, Issuer: l.Key.Issuer,
		Troubles: s.Troubles, BackedUp: s.BackedUp,
	}
	if s.Retired {
		r.Retired = l.Key.ID
	}
	return r
}

// relays reports whether this camp's server is the way to the primary for the peer's camp.
func (c *census) relays(l *Link) bool {
	return c.Self.Role == wire.Camp && !l.ToVoter() && l.Peer.Far() && l.Peer.Status().Relayed
}

// hear takes a peer's reports. Only a voter's may be about voters. A server's may be about a camp that it relays, but adds
// nobody there and raises no level, or a stolen one could hide who would stop after an upgrade.
func (c *census) hear(from *Link, reports wire.Census) {
	if !c.isVoter() && !c.relays(from) {
		return
	}
	if !from.ToVoter() {
		for i := range reports {
			r := &reports[i]
			r.Site, r.Release = cmp.Or(r.Site, from.Peer.Site), cmp.Or(r.Release, from.Build.Name)
			if from.Key.Role != wire.Camp { // or a thief could have a hold wait for laptops that he has made up
				r.Key, r.Issuer = schema.KeyID{}, schema.KeyID{}
			}
			if from.Key.Role != wire.Camp || r.Site != from.Peer.Site { // or he could keep it from waiting for one
				r.Retired = schema.KeyID{}
			}
			if old, _ := c.last(*r); r.Site != from.Peer.Site && old.Level < r.Level {
				r.Release, r.Level = old.Release, old.Level
			}
		}
		reports = slices.DeleteFunc(reports[:min(len(reports), censusShareMax)], func(r wire.Report) bool {
			old, known := c.last(r)
			relayed := from.Key.Role == wire.Camp && known && old.Site == r.Site
			if r.Lone() && c.isVoter() {
				return !relayed || r.Key != old.Key && r.Key != schema.KeyID{} // a false key that is revoked would take it off the list
			}
			moved := old.Role == wire.Camp && old.Key != (schema.KeyID{}) && old.Site != r.Site && from.Key.Role != wire.Camp // a laptop can claim any site
			return r.Site != from.Peer.Site && !relayed || moved || r.Role == wire.Voter || known && old.Role == wire.Voter
		})
	}
	was := from.census.linked
	from.census.linked = nil
	for _, r := range reports {
		if r.Linked && !from.ToVoter() {
			from.census.linked = append(from.census.linked, r)
		} else if e := c.entries[r.Name]; e.Via == from.Key.Name && slices.ContainsFunc(was, func(w wire.Report) bool { return w.Name == r.Name }) {
			e.Heard = time.Time{} // it was taken to be heard until now, but has gone
			c.entries[r.Name] = e
		}
		c.note(from.Key.Name, r)
	}
}

// last returns the entry that a report would replace.
func (c *census) last(r wire.Report) (e censusEntry, known bool) {
	if lone := c.lone.named(r.Name); lone != nil && r.Lone() {
		return lone.censusEntry, true
	}
	e, known = c.entries[r.Name]
	return e, known
}

// noteFile notes how the writer of a carried file was when it wrote that, unless later news has come. A file of release 0.3.0
// has no date, and counts as no newer than this replica's start.
func (c *census) noteFile(h wire.Hello, waiting uint32, oldest int64) {
	ago := c.Now()
	if h.Written != 0 {
		ago = c.Wall().Sub(time.UnixMilli(h.Written))
	}
	if old, known := c.entries[h.Self.Name]; !known || c.Wall().Sub(old.Heard) > ago {
		c.note(h.Self.Name, wire.Report{
			Name: h.Self.Name, Site: h.Self.Site, Role: h.Self.Role, Release: h.Build.Name, Level: h.Build.Level,
			Commit: h.Commit, Tentative: waiting, Oldest: oldest, Ago: ago,
		})
	}
}

// censusSlack keeps a report that has gone round the voters from passing for a later one.
const censusSlack = time.Second

func (c *census) note(by string, r wire.Report) {
	if r.Lone() && c.isVoter() {
		c.lone.note(r, false)
		return
	}
	r.Linked = r.Linked && !c.isVoter() // voters tell each other everything anyway
	old, known := c.entries[r.Name]
	if r.Key == (schema.KeyID{}) {
		r.Key, r.Issuer = old.Key, old.Issuer
	} else if known && old.Key == (schema.KeyID{}) { // even an older report may have that
		old.Key, old.Issuer = r.Key, r.Issuer
		c.entries[r.Name] = old
		c.news++
	}
	if known && r.Retired == old.Key && r.Retired != old.Retired { // and that
		old.Retired = r.Retired
		c.entries[r.Name] = old
		c.news++
	}
	r.Retired = cmp.Or(old.Retired, r.Retired)
	latest := censusEntry{r, c.Wall().Add(-max(r.Ago, 0)), by, by}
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
	if !known || old.Site != r.Site || old.Release != r.Release || old.Level != r.Level || old.Linked != r.Linked || old.Key != r.Key {
		c.news++
	}
	if old.Commit != r.Commit || old.Tentative != r.Tentative || old.Oldest != r.Oldest || old.Troubles != r.Troubles {
		c.moves++
	}
	c.entries[r.Name], c.misleads = latest, c.misleads || c.overlooks(r.Name, r.Level)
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

func credentialIn(r wire.Report) schema.Credential {
	return schema.Credential{ID: r.Key, Issuer: r.Issuer}
}

// reports returns the entries by name.
func (c *census) reports() (reports wire.Census) {
	for _, name := range slices.Sorted(maps.Keys(c.entries)) {
		reports = append(reports, c.entries[name].asOf(c.Wall()))
	}
	return reports
}

func (e censusEntry) asOf(now time.Time) wire.Report {
	e.Ago = max(now.Sub(e.Heard), 0)
	return e.Report
}

// A FleetEntry is a replica as last heard of.
type FleetEntry struct {
	wire.Report
	Lag    bayou.CSN     // how far it then was behind the commits that are here now
	Gone   bool          // it is retired or revoked, or a voter that has been removed
	Waited time.Duration // the age of its oldest tentative write then, by the wall clocks
}

// Replicas lists this replica and all that it has heard of. One that is known only as an
// address has no Release, and has been silent for as long as this replica has run.
func (r Reporter) Replicas() (list []FleetEntry) {
	head := r.db.head()
	self := wire.Report{Name: r.Self.Name, Site: r.Self.Site, Role: r.Self.Role, Release: release.Name, Level: release.LevelMax, Commit: head}
	self.Troubles, self.BackedUp = r.health.troubles, r.health.backedUp
	self.Tentative, self.Oldest = antientropy.Backlog(r.db.log)
	now, list := r.Wall(), make([]FleetEntry, 0, len(r.census.entries)+len(r.census.lone.entries)+1)
	add := func(report wire.Report) {
		e := FleetEntry{Report: report, Lag: head - min(report.Commit, head)}
		e.Gone = e.HasRetired() || !e.Lone() && (r.census.lone.isRevoked(report) || r.members.roster.HasRemoved(e.Key))
		if e.Oldest != 0 {
			e.Waited = max(now.Add(-e.Ago).Sub(time.Unix(e.Oldest, 0)), 0)
		}
		list = append(list, e)
	}
	add(self)
	for _, e := range r.census.entries {
		add(e.asOf(now))
	}
	for e := range r.census.lone.live {
		add(e.asOf(now))
	}
	for _, m := range r.members.dir.All() {
		if _, known := r.census.entries[m.Name]; !known && m.Name != r.Self.Name && !m.Lone() {
			list = append(list, FleetEntry{Report: wire.Report{Name: m.Name, Site: m.Site, Role: m.Role, Ago: r.Now()}})
		}
	}
	return list
}

// ByName sorts what Replicas has returned, which needs no lock. Of a laptop that has been both in a camp and alone, it keeps the later word.
func ByName(list []FleetEntry) []FleetEntry {
	slices.SortFunc(list, func(a, b FleetEntry) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Ago, b.Ago)) })
	return slices.CompactFunc(list, func(a, b FleetEntry) bool { return a.Name == b.Name })
}
