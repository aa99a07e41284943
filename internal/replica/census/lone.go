package census

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"emberline/internal/auth"
	"emberline/internal/replica/local"
	"emberline/internal/replica/notes"
	"emberline/internal/wire"
)

// A voter may know thousands of lone replicas, so no step takes them all. Each name has a note of its own, and each tick
// looks at a few links and a few names, and tells the other voters of those.
//
// Only a lone replica's own word, or a voter's, adds it. It then stays until it is revoked, since a force must name it.

// rounds is how far that work has come.
type rounds struct {
	urgent bool // a note must reach the disk, or a restart would overlook a replica or its release
	untold wire.Census
	toldAt time.Duration
	tickAt time.Duration
}

const (
	// All links are looked at in each loneLinksRound. In each censusEveryFar, all entries are saved and told, silent ones too.
	loneLinksRound = 5 * time.Second
	loneToldMax    = 512 // in one message
	// LoneSilentAfter is longer than word of a linked replica takes to reach every voter.
	LoneSilentAfter = 20 * time.Second
)

func (c *Census) loadTrucks() error {
	for _, note := range c.Tail.NotesFrom(notes.Lone) {
		var saved savedName
		if err := notes.Load(c.Tail, note, &saved); err != nil {
			return err
		}
		if c.restore(saved); !c.IsLone(saved.Name) { // release 0.4.0 could take a camp's laptop for one
			c.Tail.DropNote(note)
		}
	}
	return nil
}

// truckChanged saves at once the news that a restart must not forget, and passes on whatever no other voter has said.
func (c *Census) truckChanged(n *namesakes, e *entry, news bool, from source) {
	if n.unsaved = true; news {
		c.saveTruck(n)
		c.rounds.urgent = true
	}
	if from != votersWord {
		if c.rounds.untold = append(c.rounds.untold, e.forVoters(c.Wall())); news {
			c.rounds.toldAt = -local.ReportEvery
		}
	}
}

func (c *Census) saveTruck(n *namesakes) {
	if n.unsaved = false; c.IsLone(n.name) {
		notes.Save(c.Tail, notes.Lone+n.name, c.toSave(n))
	} else {
		c.Tail.DropNote(notes.Lone + n.name)
	}
}

// lookAtTruck notes the peer of a link, if that is a lone replica.
func (c *Census) lookAtTruck(l *Link) {
	if l.Peer.Greeted() && l.Peer.Lone() {
		c.note(l.Key.Name, l.report(c.Now()), ownWord)
	}
}

// appendTrucks includes those that have been replaced, so that any office can revoke them.
func (c *Census) appendTrucks(reports wire.Census, n *namesakes) wire.Census {
	for _, e := range n.entries {
		if e.Truck && !c.isRevoked(e.Report) {
			reports = append(reports, e.forVoters(c.Wall()))
		}
	}
	return reports
}

// welcome tells another voter of all, since it may be new or restored.
func (c *Census) welcome(l *Link) {
	var all wire.Census
	for _, n := range c.trucks {
		all = c.appendTrucks(all, n)
	}
	for part := range slices.Chunk(all, loneToldMax) {
		l.Session.Send(part)
	}
}

func (c *Census) tickTrucks() {
	r := &c.rounds
	from, now := r.tickAt, c.Now()
	r.tickAt = now
	for i := range turnsIn(from, now, loneLinksRound, c.links.Open.Len()) {
		c.lookAtTruck(c.links.Open.At(i))
	}
	var inTurn []*namesakes
	for i := range turnsIn(from, now, censusEveryFar, len(c.trucks)) {
		inTurn = append(inTurn, c.trucks[i])
	}
	for _, n := range inTurn {
		count := len(n.entries)
		c.drop(n, func(e *entry) bool { return e.Truck && c.isRevoked(e.Report) })
		if r.untold = c.appendTrucks(r.untold, n); n.unsaved || len(n.entries) < count {
			c.saveTruck(n)
		}
	}
	if len(r.untold) < loneToldMax/2 && now-r.toldAt < local.ReportEvery {
		return
	}
	for part := range slices.Chunk(r.untold, loneToldMax) {
		for l := range c.links.Voters.All {
			if l.Session.Answered() {
				l.Session.Send(part)
			}
		}
	}
	r.untold, r.toldAt = nil, now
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
	for e := range c.AllLone {
		if e.HasRetired() && e.Tentative == 0 { // it may have been started again
			continue
		}
		s.Count, s.Waiting = s.Count+1, s.Waiting+int(e.Tentative)
		if e.Ago > LoneSilentAfter {
			if s.Silent++; len(s.FirstSilent) < firstSilentMax {
				s.FirstSilent = append(s.FirstSilent, e.Name)
			}
		}
	}
	return s
}

// AllLone yields by name the lone replicas that are neither revoked nor replaced. A name comes twice if its old machine has run
// again. One that visits a camp has that for its site, and is among All too.
func (c *Census) AllLone(yield func(wire.Report) bool) {
	now := c.Wall()
	for _, n := range c.trucks {
		for _, e := range n.entries {
			if e.Truck && c.isListed(n, e) && !yield(e.asOf(now)) {
				return
			}
		}
	}
}

// Lone returns the one of a name that was heard last.
func (c *Census) Lone(name string) (r wire.Report, known bool) {
	if reports := c.LoneNamed(name); len(reports) > 0 {
		return slices.MinFunc(reports, func(a, b wire.Report) int { return cmp.Compare(a.Ago, b.Ago) }), true
	}
	return r, false
}

// LoneNamed returns all those of one name.
func (c *Census) LoneNamed(name string) (reports wire.Census) {
	if n := c.names[name]; n != nil {
		for _, e := range n.entries {
			if e.Truck && c.isListed(n, e) {
				reports = append(reports, e.asOf(c.Wall()))
			}
		}
	}
	return reports
}

// IsLone reports whether a name is a lone replica's.
func (c *Census) IsLone(name string) bool {
	n := c.names[name]
	return n != nil && slices.ContainsFunc(n.entries, isTruck)
}

// LoneKeys yields the keys of all lone replicas, each of which some voter has seen proved.
func (c *Census) LoneKeys(yield func(auth.Key) bool) {
	for _, n := range c.trucks {
		for _, e := range n.entries {
			if e.Truck && e.Key != noKey && !yield(auth.Key{Name: e.Name, Role: e.Role, Credential: e.Credential()}) {
				return
			}
		}
	}
}
