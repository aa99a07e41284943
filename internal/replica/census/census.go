// Package census keeps the voters' list of every replica and site, as last heard of. It tells an administrator how the fleet
// is, and who would stop after an upgrade.
//
// Each key has one entry (entries.go). Voters don't link to laptops, so each replica with a link to a voter reports on its own site.
// It reports only changes, and the voter takes a linked laptop to be heard whenever the reporter is. Voters pass their lists to each
// other. Lone replicas may be thousands, and are saved and passed on a few at a time (lone.go). The sites (sites.go), and keys that two
// machines use (clones.go), are listed apart.
//
//  1. No result rests on the census. It decides only whom a hold waits for, and which sites a force must name.
//  2. A replica that is new to a voter, or has gone back to an older release, is saved at once. The voters have all just been
//     restarted when an upgrade is checked, and a dark camp can't report again.
//  3. A reporter may be stolen. It adds only so many names, and only of its own site. Only a camp's server can name their keys.
//  4. The time that a step takes doesn't grow with the number of lone replicas.
//  5. Only a final revocation counts, since a tentative one may yet be rejected.
package census

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"emberline/internal/auth"
	"emberline/internal/release"
	"emberline/internal/replica/link"
	"emberline/internal/replica/local"
	"emberline/internal/replica/notes"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A Census is a list of replicas, as last heard of. Except at a voter it has only those that the replica reports on.
type Census struct {
	*local.Env
	links       Links
	revocations *auth.Watch
	sites       contacts

	names  map[string]*namesakes
	sited  map[string]*namesakes // those with an entry that is part of a site; except at a voter, all
	trucks []*namesakes          // those with a Truck, by name

	unheard wire.Census // the servers that have been enrolled here, until they have an entry

	shares     map[string]int // how many of the sited entries each peer has added
	sitedCount int            // and all together
	news       uint64         // counts their changes in who runs what, and who is linked here
	moves      uint64         // counts their changes in commits and tentative writes
	takenAt    time.Duration

	misleads  bool // the note lacks one of them or its retirement, or has it at too high a level
	savedNews uint64
	savedAt   time.Duration

	rounds rounds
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
	c := &Census{Env: e, links: ls, revocations: revocations, names: map[string]*namesakes{}, sited: map[string]*namesakes{}, shares: map[string]int{}}
	var sited map[string]savedName
	err := errors.Join(c.loadTrucks(), notes.Load(e.Tail, notes.Census, &sited), notes.Load(e.Tail, notes.Unheard, &c.unheard), c.sites.load(e))
	for _, saved := range sited {
		c.restore(saved)
	}
	for _, key := range slices.Backward(met) { // release 0.3.0 saved none, and no revocation would match a server without one
		if e := c.find(wire.Report{Name: key.Name}); e != nil && e.Role == wire.Camp && key.Role == wire.Camp && e.Key == noKey {
			e.Key, e.Issuer = key.ID, key.Issuer
		}
	}
	return c, err
}

func (c *Census) save() {
	sited := map[string]savedName{}
	for name, n := range c.sited {
		sited[name] = c.toSave(n)
	}
	notes.Save(c.Tail, notes.Census, sited)
	c.savedAt, c.savedNews, c.misleads = c.Now(), c.news, false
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
	if urgent || c.rounds.urgent {
		c.rounds.urgent = false
		c.Disk.Tail.Sync()
	}
	return urgent
}

// Greet notes at once a peer that has said Hello, if it is news of that kind.
func (c *Census) Greet(l *Link) {
	switch {
	case !c.IsVoter():
	case l.Peer.Lone():
		c.lookAtTruck(l)
	case l.Peer.Greeted() && !l.Aside:
		c.note(l.Key.Name, l.report(c.Now()), ownWord)
	}
	if c.IsVoter() && l.ToVoter() && !l.Aside {
		c.welcome(l)
	}
}

// Tick does what is periodic. The parent is the peer that leads toward the primary, if any.
func (c *Census) Tick(parent *topology.Peer) {
	if c.IsVoter() {
		c.sites.tick(c.Env, c.links)
		c.tickTrucks()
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
	// A server must be able to name its laptops after a restart, to voters whose backup is older than those.
	if c.IsVoter() && !c.misleads && (!c.Saved() || now-c.savedAt >= censusEveryFar) || c.Self.Role == wire.Camp && c.misleads {
		c.save()
	}
}

// Enrolled has a voter keep a camp's server that has just been certified. A snapshot may be from before its first link.
func (c *Census) Enrolled(k auth.Key, site string) {
	others := slices.DeleteFunc(c.Unheard(), func(r wire.Report) bool { return r.Name == k.Name }) // as when a join is done again
	c.unheard = append(others, wire.Report{Name: k.Name, Site: site, Role: k.Role, Key: k.ID, Issuer: k.Issuer})
	notes.Save(c.Tail, notes.Unheard, c.unheard)
}

// Unheard returns those of them that have no entry yet.
func (c *Census) Unheard() wire.Census {
	return slices.DeleteFunc(slices.Clone(c.unheard), func(r wire.Report) bool { e := c.find(r); return e != nil && e.Key == r.Key })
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
	for i, r := range reports {
		if c.IsVoter() {
			reports[i] = c.find(r).forVoters(c.Wall())
		} else if abridge(&reports[i], c.Self.Site); !all {
			reports[i].Key, reports[i].Issuer = noKey, noKey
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
	linked := map[*entry]bool{}
	for l := range c.links.Open.All {
		p := l.Peer
		if !p.Greeted() || c.IsVoter() && p.Lone() || !c.IsVoter() && (p.Far() || l.ToVoter()) && !c.relays(l) {
			continue
		}
		own := l.report(c.Now())
		linked[c.note(p.Name, own, ownWord)] = true
		for _, r := range l.linked {
			r.Ago = own.Ago
			linked[c.note(l.Key.Name, r, hearsay)] = true
		}
	}
	for e := range c.allSited {
		if e.Linked && !linked[e] {
			e.Linked = false
			c.news++
		}
	}
}

// Linked yields the replicas that the peer says it has links to.
func (l *Link) Linked(yield func(wire.Report) bool) { slices.Values(l.linked)(yield) }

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

// Hear takes a peer's reports.
func (c *Census) Hear(from *Link, reports wire.Census) {
	if !c.IsVoter() && !c.relays(from) {
		return
	}
	if from.ToVoter() {
		for _, r := range reports {
			c.note(from.Key.Name, r, votersWord)
		}
		return
	}
	was, taken := map[*entry]bool{}, map[*entry]bool{}
	for _, r := range from.linked {
		was[c.find(r)] = true
	}
	from.linked = nil
	for _, r := range reports {
		if !c.vet(from, &r) {
			continue
		}
		word := hearsay
		if e := c.find(r); e != nil && was[e] && !r.Linked && e.Via == from.Key.Name {
			word = farewell
		}
		if e := c.note(from.Key.Name, r, word); e != nil && r.Linked && !taken[e] {
			from.linked, taken[e] = append(from.linked, r), true
		}
	}
}

// vet completes the report of a peer that is no voter, takes out what it can't vouch for, and reports whether anything is left. Only a voter's
// may be about voters. A server's may be about a site that it relays, but adds nobody there and raises no level, or a stolen one could hide
// who would stop after an upgrade.
func (c *Census) vet(from *Link, r *wire.Report) bool {
	server := from.Key.Role == wire.Camp
	r.Site, r.Release = cmp.Or(r.Site, from.Peer.Site), cmp.Or(r.Release, from.Build.Name)
	if !server { // or a thief could have a hold wait for laptops that he has made up
		r.Key, r.Issuer = noKey, noKey
	}
	if !server || r.Site != from.Peer.Site { // or he could keep it from waiting for one
		r.Retired = noKey
	}
	old, last := c.find(*r), c.find(wire.Report{Name: r.Name})
	switch {
	case r.Role == wire.Voter, last != nil && (last.Role == wire.Voter || last.Truck && !server):
		return false
	case r.Site == from.Peer.Site: // but a laptop can claim any site, and must not move a server there
		return server || old == nil || old.Role != wire.Camp || old.Key == noKey || old.Site == r.Site
	case !server || old == nil || old.Site != r.Site:
		return false
	case old.Level < r.Level:
		r.Release, r.Level = old.Release, old.Level
	}
	return true
}

// NoteFile notes how the writer of a carried file was when it wrote that, unless later news has come. A file of release 0.3.0
// has no date, and counts as no newer than this replica's start.
func (c *Census) NoteFile(signer auth.Key, h wire.Hello, waiting uint32, oldest int64) {
	ago := c.Now()
	if h.Written != 0 {
		ago = c.Wall().Sub(time.UnixMilli(h.Written))
	}
	c.note(h.Self.Name, wire.Report{
		Name: h.Self.Name, Site: h.Self.Site, Role: h.Self.Role, Release: h.Build.Name, Level: h.Build.Level,
		Commit: h.Commit, Tentative: waiting, Oldest: oldest, Ago: ago, Key: signer.ID, Issuer: signer.Issuer,
	}, filesWord)
}

// Note takes a report on the word of a camp's server, which the caller has checked.
func (c *Census) Note(by string, r wire.Report) { c.note(by, r, hearsay) }

// prune drops the longest silent from a full list, and counts the shares.
func (c *Census) prune() {
	if c.sitedCount >= censusMax {
		reports := c.Reports()
		slices.SortStableFunc(reports, func(a, b wire.Report) int { return cmp.Compare(b.Ago, a.Ago) })
		for _, r := range reports[:ShareMax] {
			gone := c.find(r)
			c.drop(c.names[r.Name], func(e *entry) bool { return e == gone && !e.Truck })
		}
	}
	clear(c.shares)
	c.sitedCount = 0
	for e := range c.allSited {
		c.shares[e.By]++
		c.sitedCount++
	}
}
