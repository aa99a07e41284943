package topology

import (
	"slices"
	"time"

	"emberline/internal/wire"
)

// A replica that has lost its way to the primary visits others. That repairs whatever the tree
// misses, finds a camp that can relay, and lets cut-off camps trade.

const (
	// searchAfter is longer than a voter takes to answer, or to be elected.
	searchAfter   = 2 * time.Second
	visitAfter    = 3 * time.Second
	visitLasts    = 10 * time.Second
	visitEveryHub = 4 * time.Second
	visitEvery    = 20 * time.Second

	// A dial that nobody answers costs next to nothing. So a hub tries all who have not answered within
	// firstSearchTakes, and then again in each searchTakes. It goes no faster, since some of those dials are under way
	// when the link returns, and their handshakes compete with the backlog.
	firstSearchTakes = time.Second
	searchTakes      = 10 * time.Second
	// searchedMax bounds the dials in that time, since a thief can make members up.
	searchedMax = 64

	// There may be thousands of lone replicas, which all lose the primary at once. So each tries one camp in loneSearchEvery.
	// After a camp that has no way either, it waits for visitEveryHub, and then twice as long each time, up to lonePauseMax.
	loneSearchEvery, lonePauseMax = time.Second, time.Minute
)

// A search is a hub's way through the other sites in an outage.
type search struct {
	answered   map[string]bool // by name, those that have had no way to offer since they were last dialed
	turn       int
	next       time.Duration
	quickUntil time.Duration
	pause      time.Duration // a lone replica's last
}

// visitAnybody is for a replica whose hub does the searching.
func (s *planning) visitAnybody() {
	if s.now < s.nextVisit {
		return
	}
	var choice []wire.Member
	if s.now-s.nextVisit < visitEvery { // else the last outage is long over, and this one new
		choice = s.dir.where(func(wire.Member) bool { return true })
	}
	s.visitOne(choice, visitEvery)
}

func (s *planning) visitOne(choice []wire.Member, every time.Duration) (name string) {
	s.nextVisit = s.now + every/2 + time.Duration(s.rand.Int64N(int64(every)))
	if len(choice) == 0 {
		return ""
	}
	m := choice[s.rand.IntN(len(choice))]
	s.dial(m, 0)
	return m.Name
}

// searchSites is for a hub or a voter, which is already dialing its own site and the commit group. It tries the
// rest in turn: other camps, former neighbours, and voters that may be new. Those that answer are visited at random.
func (s *planning) searchSites() {
	c := &s.search
	if c.answered == nil {
		c.answered, c.next, c.turn = map[string]bool{}, s.now, s.rand.IntN(membersMax)
		c.quickUntil, c.pause = s.now+firstSearchTakes, 0
	}
	if s.dir.self.Lone() {
		s.searchAlone()
		return
	}
	for _, l := range s.links {
		c.answered[l.Peer.Name] = l.Known && (l.Hops == NoRoute || l.Full)
	}
	others := s.dir.where(s.isSearched)
	for c.next = max(c.next, s.now-firstSearchTakes); len(others) > 0 && c.next <= s.now; c.turn++ {
		takes := searchTakes
		if c.next < c.quickUntil {
			takes = firstSearchTakes
		}
		c.next += takes / time.Duration(min(len(others), searchedMax))
		if m := others[c.turn%len(others)]; !c.answered[m.Name] {
			s.dial(m, redialSpare)
		}
	}
	if s.now >= s.nextVisit {
		inReach := slices.DeleteFunc(others, func(m wire.Member) bool { return !c.answered[m.Name] })
		delete(c.answered, s.visitOne(inReach, visitEveryHub))
	}
}

func (s *planning) isSearched(m wire.Member) bool {
	return s.dir.isUnseated(m) || !isVoter(m) && m.Site != s.dir.self.Site
}

// searchAlone tries the same others, but slowly. Any camp that it reaches searches quickly itself, and will relay for it once that has found a way.
func (s *planning) searchAlone() {
	c := &s.search
	for _, l := range s.links {
		if l.Known && l.Dialed && s.isSearched(l.Peer) && !c.answered[l.Peer.Name] {
			c.pause = min(max(2*c.pause, visitEveryHub), lonePauseMax)
			c.answered[l.Peer.Name], c.next = true, s.now+c.pause/2+time.Duration(s.rand.Int64N(int64(c.pause)))
		}
	}
	if s.now < c.next {
		return
	}
	c.next, c.turn = s.now+loneSearchEvery, c.turn+1
	if others := s.dir.where(s.isSearched); len(others) > 0 {
		m := others[c.turn%len(others)]
		delete(c.answered, m.Name)
		s.dial(m, 0)
	}
}
