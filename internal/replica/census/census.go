// Package census keeps the voters' list of every replica and site, as last heard of. It tells an administrator how the fleet
// is, and who would stop after an upgrade.
//
// Voters don't link to laptops, so each replica with a link to a voter reports on its own site. It reports only changes, and the
// voter takes a linked laptop to be heard whenever the reporter is. Voters pass their lists to each other. Lone replicas may be
// thousands, and are listed apart (lone.go). So are the sites (sites.go), and keys that two machines use (clones.go).
//
//  1. No result rests on the census. It decides only whom a hold waits for, and which sites a force must name.
//  2. A replica that is new to a voter, or has gone back to an older release, is saved at once. The voters have all just been
//     restarted when an upgrade is checked, and a dark camp can't report again.
//  3. A reporter may be stolen. It adds only so many names, and only of its own site. Only a camp's server can name their keys.
//  4. The time that a step takes doesn't grow with the number of lone replicas.
package census

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"emberline/internal/auth"
	"emberline/internal/release"
	"emberline/internal/replica/link"
	"emberline/internal/replica/local"
	"emberline/internal/replica/notes"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A Census is a list of replicas, as last heard of. Except at a voter it has only those that the replica reports on.
type Census struct {
	*local.Env
	links Links
	sites contacts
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

// A Link is what a link was last sent, and what it has brought.
type Link struct {
	*link.Link

	news, moves uint64
	at          time.Duration
	linked      wire.Census // those whom the peer has links to
}

const (
	// Numbers that have moved are reported every EveryNear, and between voters all are.
	// An idle uplink carries a report only every censusEveryFar.
	EveryNear      = 10 * time.Second
	censusEveryFar = 5 * time.Minute

	// At censusMax the longest silent gives way. A thief can invent names, so any replica but a
	// voter adds at most ShareMax.
	censusMax     = wire.MembersMax + ShareMax
	ShareMax      = 256
	censusTextMax = 256 // bytes in one report, so that a full list fits into a message
)

// Links are the connections from which a census learns.
type Links struct {
	Open, Voters link.List[Link]
}

// Load returns the census as it was saved. The replica has met the given keys.
func Load(e *local.Env, ls Links, met auth.Keys, revocations *auth.Watch) (*Census, error) {
	lone, err := loadLoneCensus(e, ls, revocations)
	if err != nil {
		return nil, err
	}
	c := &Census{Env: e, links: ls, lone: lone, entries: map[string]censusEntry{}, shares: map[string]int{}}
	err = notes.Load(e.Tail, notes.Census, &c.entries)
	for _, key := range slices.Backward(met) { // release 0.3.0 saved none
		c.NoteServersKey(key)
	}
	c.noteSaved()
	return c, errors.Join(err, c.sites.load(e))
}

// NoteServersKey gives a server's entry the key that it lacks, without which no revocation would match it.
func (c *Census) NoteServersKey(key auth.Key) {
	if e := c.entries[key.Name]; e.Role == wire.Camp && key.Role == wire.Camp && e.Key == (schema.KeyID{}) {
		e.Key, e.Issuer = key.ID, key.Issuer
		c.entries[key.Name] = e
		c.news++
	}
}

func (c *Census) save() {
	notes.Save(c.Tail, notes.Census, c.entries)
	c.savedAt = c.Now()
	c.noteSaved()
}

func (c *Census) noteSaved() {
	c.saved, c.savedNews, c.misleads = map[string]release.Level{}, c.news, false
	for name, e := range c.entries {
		c.saved[name] = e.Level
	}
}

// Saved reports whether the tail's note has all News.
func (c *Census) Saved() bool { return c.savedNews == c.news }

// News differs whenever it has changed who runs what, or who is linked here.
func (c *Census) News() uint64 { return c.news }

// SaveIfUrgent syncs whatever a voter must not forget in a restart. It reports whether that has made the list Saved.
func (c *Census) SaveIfUrgent() bool {
	urgent := c.misleads && c.IsVoter()
	if urgent {
		c.save()
	}
	if urgent || c.lone.urgent {
		c.lone.urgent = false
		c.Disk.Tail.Sync()
	}
	return urgent
}

// Greet notes at once a peer that has said Hello, if it is news of that kind.
func (c *Census) Greet(l *Link) {
	switch {
	case !c.IsVoter():
	case l.Peer.Lone():
		c.lone.look(l)
	case c.overlooks(l.Peer.Name, l.Build.Level):
		c.look()
	}
	if c.IsVoter() && l.ToVoter() && !l.Aside {
		c.lone.welcome(l)
	}
}

func (c *Census) overlooks(name string, level release.Level) bool {
	saved, known := c.saved[name]
	return !known || level < saved
}

// Tick does what is periodic. The parent is the peer that leads toward the primary, if any.
func (c *Census) Tick(parent *topology.Peer) {
	if c.IsVoter() {
		c.sites.tick(c.Env, c.links)
		c.lone.tick()
	}
	if c.Now()-c.takenAt >= local.ReportEvery {
		c.Take(parent)
	}
}

// Take notes what the links show, and tells the voters in reach, or a camp that is its way to them, if that is due.
func (c *Census) Take(parent *topology.Peer) {
	now := c.Now()
	c.takenAt = now
	c.prune()
	c.look()
	for l := range c.links.Open.All {
		if (l.ToVoter() || l.Peer == parent && parent.Far() && !c.IsVoter()) && l.Session.Answered() {
			c.tell(l, now)
		}
	}
	if c.IsVoter() && !c.misleads && (!c.Saved() || now-c.savedAt >= censusEveryFar) {
		c.save()
	}
}

func (c *Census) tell(l *Link, now time.Duration) {
	all := l.news != c.news || now-l.at >= censusEveryFar
	if !all && (now-l.at < EveryNear || l.moves == c.moves && !l.InGroup()) {
		return
	}
	l.news, l.moves, l.at = c.news, c.moves, now
	reports := c.Reports()
	if !all && !c.IsVoter() {
		reports = slices.DeleteFunc(reports, func(r wire.Report) bool { return !r.Linked })
	}
	if !c.IsVoter() {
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
func (c *Census) look() {
	linked := map[string]bool{}
	for l := range c.links.Open.All {
		p := l.Peer
		if !p.Greeted() || c.IsVoter() && p.Lone() || !c.IsVoter() && (p.Far() || l.ToVoter()) && !c.relays(l) {
			continue
		}
		own := l.report(c.Now())
		linked[p.Name] = true
		c.Note(p.Name, own)
		for _, r := range l.linked {
			r.Ago, linked[r.Name] = own.Ago, true
			c.Note(l.Key.Name, r)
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
func (c *Census) relays(l *Link) bool {
	return c.Self.Role == wire.Camp && !l.ToVoter() && l.Peer.Far() && l.Peer.Status().Relayed
}

// Hear takes a peer's reports. Only a voter's may be about voters. A server's may be about a camp that it relays, but adds
// nobody there and raises no level, or a stolen one could hide who would stop after an upgrade.
func (c *Census) Hear(from *Link, reports wire.Census) {
	if !c.IsVoter() && !c.relays(from) {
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
		reports = slices.DeleteFunc(reports[:min(len(reports), ShareMax)], func(r wire.Report) bool {
			old, known := c.last(r)
			relayed := from.Key.Role == wire.Camp && known && old.Site == r.Site
			if r.Lone() && c.IsVoter() {
				return !relayed || r.Key != old.Key && r.Key != schema.KeyID{} // a false key that is revoked would take it off the list
			}
			moved := old.Role == wire.Camp && old.Key != (schema.KeyID{}) && old.Site != r.Site && from.Key.Role != wire.Camp // a laptop can claim any site
			return r.Site != from.Peer.Site && !relayed || moved || r.Role == wire.Voter || known && old.Role == wire.Voter
		})
	}
	was := from.linked
	from.linked = nil
	for _, r := range reports {
		if r.Linked && !from.ToVoter() {
			from.linked = append(from.linked, r)
		} else if e := c.entries[r.Name]; e.Via == from.Key.Name && slices.ContainsFunc(was, func(w wire.Report) bool { return w.Name == r.Name }) {
			e.Heard = time.Time{} // it was taken to be heard until now, but has gone
			c.entries[r.Name] = e
		}
		c.Note(from.Key.Name, r)
	}
}

// last returns the entry that a report would replace.
func (c *Census) last(r wire.Report) (e censusEntry, known bool) {
	if lone := c.lone.named(r.Name); lone != nil && r.Lone() {
		return lone.censusEntry, true
	}
	e, known = c.entries[r.Name]
	return e, known
}

// NoteFile notes how the writer of a carried file was when it wrote that, unless later news has come. A file of release 0.3.0
// has no date, and counts as no newer than this replica's start.
func (c *Census) NoteFile(h wire.Hello, waiting uint32, oldest int64) {
	ago := c.Now()
	if h.Written != 0 {
		ago = c.Wall().Sub(time.UnixMilli(h.Written))
	}
	if old, known := c.entries[h.Self.Name]; !known || c.Wall().Sub(old.Heard) > ago {
		c.Note(h.Self.Name, wire.Report{
			Name: h.Self.Name, Site: h.Self.Site, Role: h.Self.Role, Release: h.Build.Name, Level: h.Build.Level,
			Commit: h.Commit, Tentative: waiting, Oldest: oldest, Ago: ago,
		})
	}
}

// censusSlack keeps a report that has gone round the voters from passing for a later one.
const censusSlack = time.Second

// Note takes a report on the word of a named replica, which the caller has checked.
func (c *Census) Note(by string, r wire.Report) {
	if r.Lone() && c.IsVoter() {
		c.lone.note(r, false)
		return
	}
	r.Linked = r.Linked && !c.IsVoter() // voters tell each other everything anyway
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
	case len(c.entries) >= censusMax, c.shares[by] >= ShareMax && c.entries[by].Role != wire.Voter:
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
func (c *Census) prune() {
	if len(c.entries) >= censusMax {
		reports := c.Reports()
		slices.SortStableFunc(reports, func(a, b wire.Report) int { return cmp.Compare(b.Ago, a.Ago) })
		for _, r := range reports[:ShareMax] {
			delete(c.entries, r.Name)
		}
	}
	clear(c.shares)
	for _, e := range c.entries {
		c.shares[e.By]++
	}
}

// Reports returns All by name.
func (c *Census) Reports() (reports wire.Census) {
	for _, name := range slices.Sorted(maps.Keys(c.entries)) {
		reports = append(reports, c.entries[name].asOf(c.Wall()))
	}
	return reports
}

func (e censusEntry) asOf(now time.Time) wire.Report {
	e.Ago = max(now.Sub(e.Heard), 0)
	return e.Report
}

// All yields the replicas that are not lone, in no order.
func (c *Census) All(yield func(wire.Report) bool) {
	now := c.Wall()
	for _, e := range c.entries {
		if !yield(e.asOf(now)) {
			return
		}
	}
}

// Of returns one of those. Its Ago is not brought up to date.
func (c *Census) Of(name string) (r wire.Report, known bool) {
	e, known := c.entries[name]
	return e.Report, known
}

// Len counts the replicas, lone ones too.
func (c *Census) Len() int { return len(c.entries) + len(c.lone.entries) }
