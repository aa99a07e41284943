// Package topology decides whom a replica dials, and which of its peers is upstream.
//
// Any two replicas can sync. The Policy picks pairs that form a tree, so that each byte
// crosses a satellite link once:
//
//   - Voters link to all members of the commit group. Nobody relies on a voter that is none.
//   - Everybody else links to the best-ranked replica of its own site that answers as quickly as a neighbour would.
//   - Whoever finds none is the site's hub, and links to two voters: one to use and one
//     standing by. It also dials those of its site that have not come to it, since they may
//     not know where it is. So a site finds itself as long as one address still holds.
//   - A replica that has lost its way to the primary also visits others: see visits.go.
//
// Over those links the Router chooses the way to the primary. The package does no I/O, and is given its time and its randomness.
package topology

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"emberline/internal/wire"
)

// NoRoute is the hop count of a replica that has no way to the primary.
const NoRoute = 255

const (
	redial = 500 * time.Millisecond
	// redialVoter is short and never backs off, because the time to settle includes it.
	redialVoter = 200 * time.Millisecond
	// redialSpare is for a link that would be good to have, while another does the job.
	redialSpare = 3 * time.Second
	redialSeed  = 30 * time.Second
	// redialDistant is how long a neighbour that was only slow to answer is taken to be elsewhere.
	redialDistant = 30 * time.Second
	// patience is how long the first choice gets before the next are tried as well.
	patience       = 400 * time.Millisecond
	seedPatience   = time.Second
	answerPatience = time.Second
	// doubtAfter is two missed heartbeats. A satellite handshake takes so long that it must
	// begin before the link upward is given up.
	doubtAfter = 1500 * time.Millisecond

	// A laptop that is out of touch tries a voter itself after checkAfter. It waits longer as the
	// outage goes on, up to checkEveryMax, since each such dial costs bytes when the link returns.
	checkAfter    = 6 * time.Second
	checkEveryMax = 20 * time.Second
	// checkAnyway bounds how long a thief can feed a laptop old beacons.
	checkAnyway = 3 * time.Hour
	// checkDoubted takes its place while the laptop's writes don't commit.
	checkDoubted = 5 * time.Minute

	// gatherEvery is also how long a new hub waits for its site to come to it unasked.
	gatherEvery = 3 * time.Second

	// lookPastFor outlasts the outages that a hub may report between its claims of a way.
	lookPastFor = 30 * time.Second

	uplinksWanted = 2
	// ranksInTurn bounds the wait for a turn to be dialed, since a thief can make members up.
	ranksInTurn = 8
)

// A Link is a connection as the policy sees it.
type Link struct {
	Peer    wire.Member
	Dialed  bool // by this replica; the dialer alone decides when a link is surplus
	Opened  time.Duration
	Quiet   time.Duration // since its last message
	Known   bool          // the peer has answered; until then only its name and role are
	Hops    uint8         // the peer's distance from the primary
	Full    bool          // nothing gets through the peer: its disk is full, or it is the last choice
	Doubted bool          // writes don't commit by way of it
	Overdue bool          // it has made no progress for so long that other paths are tried
	InUse   bool          // commits come by it, or it is the way to the primary
	Used    bool          // that has been so at some time
	Follows bool          // it gets its commits from this replica
	Relayed bool          // it is in another site, and this replica is its way to the primary
	Distant bool          // it names this site, but one of the two is elsewhere

	Overloaded bool   // it is a voter that would have its sites turn to any other
	Refers     string // or have this one turn to the one named
}

// A Target is an address to dial.
type Target struct {
	Addr string
	// Local means that the peer is expected in this site, so no proxy is needed.
	Local bool
	// Eager marks a hub's dial of a voter while a long backlog waits for the link to return.
	Eager bool
	// Visit marks a dial of another camp, which is in vain once a voter has answered.
	Visit bool
}

// A Policy is one replica's choice of whom to dial.
type Policy struct {
	Laden bool // the replica has a long backlog
	// Slack is as in Needs. Each dial costs both ends a handshake, so a crowded machine makes them more slowly.
	Slack time.Duration

	dir     *Directory
	seeds   []string
	rand    *rand.Rand
	started time.Duration

	dialed     map[string]time.Duration // the last attempt, by address
	distant    map[string]time.Duration // when a Distant link was dropped, by address
	lastUpper  time.Duration            // when there last was a link to a better rank in this site
	nextUplink time.Duration
	nextVisit  time.Duration
	nextCheck  time.Duration
	checkedAt  time.Duration
	nextSeeds  time.Duration
	nextDoubt  time.Duration
	voterTurn  int
	search     search
	trying     bool // a rival to the hub, as of the last plan

	lookPastUntil time.Duration // after the hub was last overdue
	lastOther     time.Duration // when there last was no need to look past it, or a link to another of better rank

	lostAt, stillLostAt time.Duration // the first and the latest moment of the last outage; see outage
}

// NewPolicy returns a policy that starts from the directory and, for members that it
// doesn't know yet, from seed addresses, the nearest first.
func NewPolicy(dir *Directory, seeds []string, rand *rand.Rand, now time.Duration) *Policy {
	return &Policy{
		dir: dir, seeds: seeds, rand: rand, started: now, lastUpper: now, checkedAt: now, lostAt: now, stillLostAt: now,
		dialed: map[string]time.Duration{}, distant: map[string]time.Duration{}, voterTurn: rand.IntN(1 << 16),
	}
}

// A Plan says what to change.
type Plan struct {
	Dial []Target
	Drop []string // names of peers
}

// planning is the state of one call to Plan.
type planning struct {
	*Policy
	Plan
	now   time.Duration
	links []Link
	keep  []string
}

// Plan is called every so often with the open links. outOfTouch is how long the
// primary has been out of reach, or zero.
func (p *Policy) Plan(now, outOfTouch time.Duration, links []Link) Plan {
	s := &planning{Policy: p, now: now, links: links}
	maps.DeleteFunc(p.dialed, func(_ string, at time.Duration) bool { return now-at >= redialSeed }) // the longest wait
	maps.DeleteFunc(p.distant, func(_ string, at time.Duration) bool { return now-at >= redialDistant })
	if outOfTouch > 0 && !slices.ContainsFunc(links, func(l Link) bool { return l.Distant }) {
		clear(p.distant) // any way is better than none
	}
	if slices.ContainsFunc(links, func(l Link) bool { return isVoter(l.Peer) && l.Known }) {
		p.checkedAt = now
		if slices.ContainsFunc(links, func(l Link) bool { return l.Doubted }) {
			p.nextDoubt = now + checkDoubted
		}
	}
	if outOfTouch == 0 && !s.stuck() {
		p.search.answered = nil
	}
	s.trySeeds(outOfTouch)
	s.doubtRecords(outOfTouch)
	if p.dir.self.Role == wire.Voter {
		for _, m := range p.dir.where(isVoter) {
			if p.dir.isSeated(m) || outOfTouch >= visitAfter { // the roster here may be old
				s.dial(m, redialVoter)
			}
		}
		if d := p.dir; d.outsider && d.isSeated(d.rival) && outOfTouch >= visitAfter {
			s.dial(d.rival, redialVoter) // the member that has this one's name may be the only voter
		}
		if outOfTouch >= searchAfter && !p.dir.outsider {
			s.searchSites()
		}
		for _, l := range links {
			if isVoter(l.Peer) || l.InUse || l.Follows {
				s.keep = append(s.keep, l.Peer.Name)
			}
		}
		return s.dropTheRest(outOfTouch)
	}

	outage := p.outage(now, outOfTouch)
	upper, found := s.joinSite()
	hub := !found && (now-p.lastUpper >= patience+p.Slack || len(p.dir.where(p.isUpper)) == 0)
	if hub {
		s.dialVoters(outOfTouch)
		s.followReferral()
		s.gatherSite()
	} else if found && p.dir.self.Role == wire.Laptop && !isVoter(upper.Peer) {
		s.checkWithVoter(upper, outage)
	}
	s.lookPast(upper)
	s.keepUplinks(upper, found, outOfTouch)
	switch {
	case hub && (outOfTouch >= searchAfter || s.stuck()):
		s.searchSites()
	case outOfTouch >= visitAfter:
		s.visitAnybody()
	case s.stuck():
		s.doubtRoster()
	}
	return s.dropTheRest(outOfTouch)
}

func (s *planning) dropTheRest(outOfTouch time.Duration) Plan {
	visits := outOfTouch > 0 || isVoter(s.dir.self) || s.stuck()
	for _, l := range s.links {
		visiting := l.Dialed && visits && s.now-l.Opened < visitLasts && !s.isUpper(l.Peer) && !s.dir.isSeated(l.Peer)
		if l.Dialed && l.Known && !visiting && !l.Relayed && !slices.Contains(s.keep, l.Peer.Name) {
			s.Drop = append(s.Drop, l.Peer.Name)
		} else if l.Distant && s.canSpare(l) {
			s.Drop, s.distant[l.Peer.Addr] = append(s.Drop, l.Peer.Name), s.now
		}
	}
	return s.Plan
}

// canSpare reports whether a Distant link is of no use, since both ends have other ways, or one such link upward is enough.
// It would only carry all the site's tentative writes over its uplink again.
func (s *planning) canSpare(l Link) bool {
	if !l.Known || l.InUse || l.Follows {
		return false
	}
	return slices.ContainsFunc(s.links, func(o Link) bool {
		if o.Distant {
			return l.Dialed && s.isUpper(l.Peer) && byRank(o.Peer, l.Peer) < 0 && o.Hops <= l.Hops && !o.Overdue
		}
		return o.InUse && o.Hops != NoRoute && l.Hops != NoRoute
	})
}

// outage is outOfTouch, except that a way which is gone again within checkAfter does not start it
// afresh. A thief can offer such ways for ever, or send strangers here who hang up at once.
func (p *Policy) outage(now, outOfTouch time.Duration) time.Duration {
	if outOfTouch == 0 {
		return 0
	}
	if began := now - outOfTouch; began-p.stillLostAt >= checkAfter {
		p.lostAt = began
	}
	p.stillLostAt = now
	return max(now-p.lostAt, outOfTouch)
}

func (p *Policy) targetOf(m wire.Member) Target {
	local := m.Site == p.dir.self.Site
	return Target{Addr: m.Addr, Local: local, Visit: !local && !isVoter(m) && !isVoter(p.dir.self)}
}

// trySeeds dials the addresses whose owners are unknown. Each gets a head start on the
// next, so that a new laptop finds its camp before it tries the satellite.
func (s *planning) trySeeds(outOfTouch time.Duration) {
	every := redialSeed
	if outOfTouch > 0 {
		every = redial
	}
	for i, addr := range s.seeds {
		turn := s.now-s.started >= time.Duration(i)*seedPatience || s.dir.self.Role == wire.Voter
		switch {
		case turn && !s.dir.KnowsAddr(addr):
			s.dialAddr(Target{Addr: addr}, every)
		case turn && !s.dir.knowsServer(): // the address may be only a thief's claim
			s.dialAddr(Target{Addr: addr}, redialSeed)
		}
	}
}

// doubtRecords dials the seeds now and then while there is no good way to the primary, whoever is said
// to have their addresses. All that this replica has ever been told may have come from a thief.
func (s *planning) doubtRecords(outOfTouch time.Duration) {
	if outOfTouch < checkAfter && !s.stuck() || s.now < s.nextSeeds || isVoter(s.dir.self) {
		return
	}
	s.nextSeeds = s.now + redialSeed
	for _, addr := range s.seeds {
		linked := slices.ContainsFunc(s.links, func(l Link) bool { return l.Peer.Addr == addr && isVoter(l.Peer) })
		if s.dir.KnowsAddr(addr) && addr != s.dir.self.Addr && !linked {
			s.dialAddr(Target{Addr: addr}, 0)
		}
	}
}

// joinSite keeps the best link upward in this site, and tries for a better one.
func (s *planning) joinSite() (upper Link, found bool) {
	first := true // of the facts: a rumour must not take the server's turn
	for rank, m := range s.dir.where(s.isUpper) {
		rumour := slices.Contains(s.dir.rumours, m)
		// A peer in reach has spoken for itself, and no rumour can give it a better rank.
		if l, linked := s.linkTo(m.Name); linked && !rumour {
			s.keep = append(s.keep, m.Name)
			if !l.Full && l.Quiet < doubtAfter {
				s.lastUpper = s.now
				return l, true
			}
		}
		switch {
		case first && !rumour, s.now-s.lastUpper >= patience/2+time.Duration(min(rank, ranksInTurn))*s.Slack/2:
			s.dial(m, redial+s.Slack)
		case rumour:
			s.dial(m, redialSpare)
		}
		first = first && rumour
	}
	return Link{}, false
}

// gatherSite links a hub to the lower ranks of its site. It keeps those links, because the
// address that the hub gives out may be one that it no longer has.
func (s *planning) gatherSite() {
	for _, m := range s.dir.where(s.isLower) {
		s.keep = append(s.keep, m.Name)
		if s.now-s.lastUpper >= gatherEvery {
			s.dial(m, gatherEvery)
		}
	}
}

// lookPast links the site together without a hub that is overdue, as a back-off would. It may be only
// this replica that can't reach a voter, and then its writes must get to a neighbour that can.
func (s *planning) lookPast(hub Link) {
	if hub.Overdue {
		s.lookPastUntil = s.now + lookPastFor
	}
	if s.now >= s.lookPastUntil {
		s.lastOther = s.now
		return
	}
	for _, m := range s.dir.where(s.isUpper) {
		s.keep = append(s.keep, m.Name)
		l, linked := s.linkTo(m.Name)
		if linked && m.Name != hub.Peer.Name && !l.Full && !l.Overdue && l.Quiet < doubtAfter && !slices.Contains(s.dir.rumours, m) {
			s.lastOther = s.now
			return
		}
		s.dial(m, gatherEvery)
	}
	for _, m := range s.dir.where(s.isLower) {
		if s.keep = append(s.keep, m.Name); s.now-s.lastOther >= gatherEvery {
			s.dial(m, gatherEvery)
		}
	}
}

// dialVoters tries the voters in turn. Attempts overlap, so that one is always about to
// start when a link returns.
func (s *planning) dialVoters(outOfTouch time.Duration) {
	var voters []wire.Member
	var linkedSites []string
	for _, m := range s.dir.seatedVoters() {
		if l, ok := s.linkTo(m.Name); !ok {
			voters = append(voters, m)
		} else if l.Hops != NoRoute && !l.Overloaded {
			linkedSites = append(linkedSites, m.Site)
		} else if !l.Known && s.now-l.Opened < answerPatience {
			return // it is about to answer, and later attempts are already on their way
		}
	}
	every := redialVoter
	if outOfTouch == 0 {
		// A standby is of little use in the office that it stands by for.
		voters = slices.DeleteFunc(voters, func(m wire.Member) bool { return slices.Contains(linkedSites, m.Site) })
		every = redialSpare
	}
	slices.Sort(linkedSites)
	if len(voters) == 0 || (outOfTouch == 0 && len(slices.Compact(linkedSites)) >= uplinksWanted) {
		return
	}
	if s.now >= s.nextUplink || s.nextUplink-s.now > every { // or a spare's wait is now too long
		s.nextUplink = s.now + every
		target := s.targetOf(s.nextVoter(voters))
		target.Eager = s.Laden && !slices.ContainsFunc(s.links, func(l Link) bool { return l.Peer.Site != s.dir.self.Site })
		s.dialAddr(target, 0)
	}
}

// checkWithVoter dials the voters in turn, since a hub that reports no way out may be stolen, or
// revoked and not know it. If the hub is honest, the new link is soon dropped unused.
func (s *planning) checkWithVoter(hub Link, outage time.Duration) {
	voters := s.dir.seatedVoters()
	due := outage >= checkAfter || s.now-s.checkedAt >= checkAnyway || hub.Doubted && s.now >= s.nextDoubt
	every := min(max(outage, checkAfter)/4, checkEveryMax)
	tried := s.trying
	if s.trying = hub.Overdue && hub.InUse; s.trying {
		if due, every = true, checkAfter/4; !tried {
			s.nextCheck = s.now
		}
	}
	if !due || s.now < s.nextCheck || len(voters) == 0 {
		return
	}
	if s.reachesVoter() {
		return
	}
	s.nextCheck = s.now + every/2 + time.Duration(s.rand.Int64N(int64(every/2)))
	s.dial(s.nextVoter(voters), 0)
}

// stuck reports whether the only way is one that is overdue or the last choice, and is no voter.
// It may be that this replica finds no rival only because it dials the wrong addresses.
func (s *planning) stuck() bool {
	return slices.ContainsFunc(s.links, func(l Link) bool { return l.InUse && (l.Full || l.Overdue) }) && !s.reachesVoter()
}

func (s *planning) reachesVoter() bool {
	return slices.ContainsFunc(s.links, func(l Link) bool { return s.dir.isSeated(l.Peer) && l.Hops != NoRoute })
}

// doubtRoster tries a voter that may be new. A replica whose only way is a laptop that it has backed off
// seems to be in touch, but all the voters in its roster may have been replaced.
func (s *planning) doubtRoster() {
	if unseated := s.dir.where(s.dir.isUnseated); len(unseated) > 0 && s.now >= s.nextVisit {
		s.nextVisit = s.now + visitEveryHub
		s.dial(unseated[s.rand.IntN(len(unseated))], 0)
	}
}

// keepUplinks keeps the links that lead out of the site or past the tree, unless the
// way up through the site is as good.
//
// A link that has been left for another is not kept as the standby, which must be empty. Its sockets
// may hold many seconds of what the new one now carries again, and only closing them takes that back.
func (s *planning) keepUplinks(upper Link, found bool, outOfTouch time.Duration) {
	var uplinks []Link
	for _, l := range s.links {
		// Any voter counts as the primary, or a laptop that chanced on it would keep its own uplink.
		needed := !found || int(upper.Hops) > int(max(l.Hops, 1))+1 || upper.Overdue && !l.Used
		if (l.Dialed || l.InUse && isVoter(l.Peer)) && l.Known && needed && (s.dir.isSeated(l.Peer) || (l.InUse && l.Hops != NoRoute)) {
			uplinks = append(uplinks, l)
		}
	}
	if outOfTouch == 0 {
		uplinks = slices.DeleteFunc(uplinks, func(l Link) bool { return l.Used && !l.InUse && !s.mayBeFailingOver(l) })
		slices.SortStableFunc(uplinks, func(a, b Link) int { return cmp.Compare(s.worth(a), s.worth(b)) })
		uplinks = uplinks[:min(len(uplinks), uplinksWanted)]
	}
	for _, l := range uplinks {
		s.keep = append(s.keep, l.Peer.Name)
	}
}

// mayBeFailingOver reports whether a voter has lost the primary, and no voter that has one has since spoken on the link in use.
// The other office may be gone, whatever camps still say of it. Then this voter needs the link to ask for the camp's consent.
func (s *planning) mayBeFailingOver(l Link) bool {
	return l.Hops > 1 && !slices.ContainsFunc(s.links, func(o Link) bool { return o.InUse && isVoter(o.Peer) && o.Hops <= 1 && o.Quiet <= l.Quiet })
}

// worth is lower for the link that is more worth keeping.
func (s *planning) worth(l Link) int {
	switch {
	case l.InUse:
		return 0
	case l.Hops == NoRoute && !s.mayBeFailingOver(l):
		return 4
	case slices.ContainsFunc(s.links, func(o Link) bool { return o.InUse && o.Peer.Site == l.Peer.Site }):
		return 3 // it would be lost along with the link that it stands by for
	case l.Overloaded:
		return 2
	}
	return 1
}

func (s *planning) linkTo(name string) (Link, bool) {
	if i := slices.IndexFunc(s.links, func(l Link) bool { return l.Peer.Name == name }); i >= 0 {
		return s.links[i], true
	}
	return Link{}, false
}

func (s *planning) dial(m wire.Member, every time.Duration) {
	// A laptop's record or rumour could name a voter's address, and get in the way of real dials.
	if _, linked := s.linkTo(m.Name); !linked && (isVoter(m) || !s.dir.hasVoterAt(m.Addr)) {
		s.dialAddr(s.targetOf(m), every)
	}
}

func (s *planning) dialAddr(t Target, every time.Duration) {
	if _, elsewhere := s.distant[t.Addr]; elsewhere {
		return
	}
	if last, ok := s.dialed[t.Addr]; !ok || s.now-last >= every {
		s.dialed[t.Addr] = s.now
		s.Dial = append(s.Dial, t)
	}
}

func (p *Policy) isUpper(m wire.Member) bool { return p.dir.outranks(m) }

func (p *Policy) isLower(m wire.Member) bool {
	return m.Site == p.dir.self.Site && byRank(m, p.dir.self) > 0
}

func isVoter(m wire.Member) bool { return m.Role == wire.Voter }
