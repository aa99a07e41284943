package census

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"emberline/internal/auth"
	"emberline/internal/replica/local"
	"emberline/internal/replica/notes"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// A loneCensus is the part of a voter's census that has the lone replicas. There may be thousands, so no step takes them all.
// Each has a note of its own, and each tick looks at a few links and a few entries, and tells the other voters of those.
//
// Only a lone replica's own word, or a voter's, adds it. It then stays until it is revoked, since a force must name it.
type loneCensus struct {
	*local.Env
	links       Links
	revocations *auth.Watch

	entries []*loneEntry // by name
	urgent  bool         // a note must reach the disk, or a restart would overlook a replica or its release
	untold  wire.Census
	toldAt  time.Duration
	tickAt  time.Duration
}

type loneEntry struct {
	censusEntry
	unsaved bool
}

const (
	// All links are looked at in each loneLinksRound. In each censusEveryFar, all entries are saved and told, silent ones too.
	loneLinksRound = 5 * time.Second
	loneToldMax    = 512 // in one message
	// LoneSilentAfter is longer than word of a linked replica takes to reach every voter.
	LoneSilentAfter = 20 * time.Second
)

func loadLoneCensus(e *local.Env, ls Links, revocations *auth.Watch) (*loneCensus, error) {
	c := &loneCensus{Env: e, links: ls, revocations: revocations}
	for _, note := range e.Tail.NotesFrom(notes.Lone) {
		entry := new(loneEntry)
		if err := notes.Load(e.Tail, note, &entry.censusEntry); err != nil {
			return nil, err
		}
		c.entries = append(c.entries, entry)
	}
	return c, nil
}

func (c *loneCensus) search(name string) (int, bool) {
	return slices.BinarySearchFunc(c.entries, name, func(e *loneEntry, name string) int { return strings.Compare(e.Name, name) })
}

func (c *loneCensus) named(name string) *loneEntry {
	if i, known := c.search(name); known {
		return c.entries[i]
	}
	return nil
}

func (c *loneCensus) isRevoked(r wire.Report) bool {
	return c.revocations.Barred().Revoked(auth.Key{Credential: r.Credential()})
}

// live yields those that are not revoked.
func (c *loneCensus) live(yield func(*loneEntry) bool) {
	for _, e := range c.entries {
		if !c.isRevoked(e.Report) && !yield(e) {
			return
		}
	}
}

// note keeps a report unless a later one is here, and reports whether a restart must not forget it.
func (c *loneCensus) note(r wire.Report, firstHand bool) (news bool) {
	i, known := c.search(r.Name)
	if c.isRevoked(r) || !known && len(c.entries) >= wire.MembersMax {
		return false
	} else if !known {
		c.entries = slices.Insert(c.entries, i, new(loneEntry))
	}
	e, heard := c.entries[i], c.Wall().Add(-max(r.Ago, 0))
	if known && !firstHand && heard.Sub(e.Heard) < censusSlack && !e.Heard.After(c.Wall()) {
		return false
	}
	if r.Key == (schema.KeyID{}) {
		r.Key, r.Issuer = e.Key, e.Issuer
	}
	r.Retired, r.Linked = cmp.Or(r.Retired, e.Retired), false
	news = !known || r.Level != e.Level || r.Key != e.Key || r.Retired != e.Retired || r.Troubles != e.Troubles
	if *e = (loneEntry{censusEntry{Report: r, Heard: heard}, true}); news {
		c.save(e)
		c.urgent = true
	}
	return news
}

func (c *loneCensus) save(e *loneEntry) {
	notes.Save(c.Tail, notes.Lone+e.Name, e.censusEntry)
	e.unsaved = false
}

// look notes the peer of a link, if that is a lone replica.
func (c *loneCensus) look(l *Link) {
	if !l.Peer.Greeted() || !l.Peer.Lone() {
		return
	}
	r := l.report(c.Now())
	if c.note(r, true) {
		c.toldAt = -local.ReportEvery
	}
	r.Linked = false
	c.untold = append(c.untold, r)
}

// welcome tells another voter of all, since it may be new or restored.
func (c *loneCensus) welcome(l *Link) {
	var all wire.Census
	for e := range c.live {
		all = append(all, e.asOf(c.Wall()))
	}
	for part := range slices.Chunk(all, loneToldMax) {
		l.Session.Send(part)
	}
}

func (c *loneCensus) tick() {
	from, now := c.tickAt, c.Now()
	c.tickAt = now
	for i := range turnsIn(from, now, loneLinksRound, c.links.Open.Len()) {
		c.look(c.links.Open.At(i))
	}
	var revoked []*loneEntry
	for i := range turnsIn(from, now, censusEveryFar, len(c.entries)) {
		e := c.entries[i]
		if c.isRevoked(e.Report) {
			revoked = append(revoked, e)
			continue
		}
		if c.untold = append(c.untold, e.asOf(c.Wall())); e.unsaved {
			c.save(e)
		}
	}
	for _, e := range revoked {
		i, _ := c.search(e.Name)
		c.entries = slices.Delete(c.entries, i, i+1)
		c.Tail.DropNote(notes.Lone + e.Name)
	}
	if len(c.untold) < loneToldMax/2 && now-c.toldAt < local.ReportEvery {
		return
	}
	for part := range slices.Chunk(c.untold, loneToldMax) {
		for l := range c.links.Voters.All {
			if l.Session.Answered() {
				l.Session.Send(part)
			}
		}
	}
	c.untold, c.toldAt = nil, now
}

// turnsIn yields those of n indexes whose turn falls between two times, if each has one in every round.
func turnsIn(from, to, round time.Duration, n int) iter.Seq[int] {
	turnAt := func(t time.Duration) int { return int(t.Milliseconds() * int64(n) / round.Milliseconds()) }
	return func(yield func(int) bool) {
		for turn, end := max(turnAt(from), turnAt(to)-n), turnAt(to); turn < end && yield(turn%n); turn++ {
		}
	}
}

// A LoneSummary is what a voter's status says of the lone replicas that are neither retired nor revoked.
type LoneSummary struct {
	Count, Silent int
	Waiting       int      // tentative writes, as last heard
	FirstSilent   []string // by name
}

const firstSilentMax = 5

// LoneSummary sums them up.
func (c *Census) LoneSummary() (s LoneSummary) {
	silentSince := c.Wall().Add(-LoneSilentAfter)
	for e := range c.lone.live {
		if e.HasRetired() {
			continue
		}
		s.Count, s.Waiting = s.Count+1, s.Waiting+int(e.Tentative)
		if e.Heard.Before(silentSince) {
			if s.Silent++; len(s.FirstSilent) < firstSilentMax {
				s.FirstSilent = append(s.FirstSilent, e.Name)
			}
		}
	}
	return s
}

// AllLone yields by name the lone replicas that are not revoked.
func (c *Census) AllLone(yield func(wire.Report) bool) {
	now := c.Wall()
	for e := range c.lone.live {
		if !yield(e.asOf(now)) {
			return
		}
	}
}

// Lone returns the lone replica of a name, which is also its site's.
func (c *Census) Lone(name string) (r wire.Report, known bool) {
	if e := c.lone.named(name); e != nil {
		return e.asOf(c.Wall()), true
	}
	return r, false
}

// IsLone reports whether there is one.
func (c *Census) IsLone(name string) bool { return c.lone.named(name) != nil }
