package holds

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/origin"
	"emberline/internal/replica/census"
	"emberline/internal/replica/flush"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// This file has the voters' part, and makes the writes of any replica.

// A serverID names a server of a site, or with no key any of them.
type serverID struct {
	site string
	key  schema.KeyID
}

// serverNews is the last that any voter has heard from one.
type serverNews struct {
	at     time.Duration
	own    time.Duration // when this voter last heard it itself; only that is passed on all the time
	behind bool          // which is what it heard then
}

const (
	engageAfter = 30 * time.Second
	CutOffAfter = 60 * time.Second
	// A server counts from its last word of a primary, and a voter may hear it for long after that. So its word counts as
	// no later than wordCountsFor after that moment, give or take a step. With engageAfter that must stay below CutOffAfter.
	wordCountsFor, backdateStep = 20 * time.Second, 5 * time.Second
	// engageAfterStart is for a server of which a voter has had no word since it started. The silence may be
	// much older, so the voter waits only as long as a server that is in reach takes to find it again.
	engageAfterStart = 15 * time.Second
	// breakMin is longer than a working link is ever silent, with the time that voters take to pass news on.
	breakMin    = 10 * time.Second
	switchEvery = time.Second
	// A gap of pauseMin between two looks was a pause of the voter's own. It may then take drainFor to read what has waited in its connections.
	pauseMin, drainFor = 3 * time.Second, 3 * time.Second
	// briefFor is how long a new link to a voter also carries news that is second-hand.
	briefFor = 3 * time.Second
	// repeatAfter is how long a keeper waits before it makes the very same writes again.
	repeatAfter = 15 * time.Second
)

func (s *Manager) switchHolds(v Seat, moment time.Time) (first bool) {
	s.countSleep()
	now := s.Now()
	// A voter's first look comes before its first link, or it would miss what the others tell it then.
	if now-s.lookedAt < switchEvery && (s.servers != nil || !s.IsVoter()) {
		return false
	}
	if s.servers != nil && now-s.lookedAt >= breakMin {
		s.deafUntil, s.cleared = now+engageAfterStart, 0
	}
	if s.servers != nil && now-s.lookedAt >= pauseMin {
		s.drainedAt = now + drainFor
	}
	s.lookedAt = now
	writes, idle := s.writes(), s.Writes.IsCommitted(s.Writes.Tokenless())
	if !s.IsVoter() {
		if idle || s.Disk.Space() != flush.Plenty {
			s.make(writes, moment)
		}
		return false
	}
	s.listen(now)
	s.ShareLaptops()
	holds := s.Writes.Tables().Holds()
	if len(holds) == 0 {
		return false
	}
	s.share(now)
	// A primary that waits commits nothing, so it makes all its switches at once, and whatever became of earlier ones.
	first = s.inCharge(v) && v.Primary != 0 && v.Primary != s.cleared
	if !first && !idle || first && slices.ContainsFunc(holds, func(h *state.Hold) bool { return s.exposed(h) && !s.isDue(h, now) }) {
		return false
	}
	for _, h := range holds {
		if s.inCharge(v) && s.isDue(h, now) {
			writes = append(writes, s.engage(h))
		} else if s.standsInFor(h) {
			writes = append(writes, switchOf(h.ID, h.Version, false))
		}
	}
	if s.make(writes, moment); first {
		s.cleared = v.Primary
	}
	return first && len(writes) > 0
}

// countSleep makes a suspend look like a pause, in which the monotonic clock runs on. It comes before any use of the time of a word.
func (s *Manager) countSleep() {
	by := s.Slept() - s.slept
	if by == 0 {
		return
	}
	s.slept, s.lookedAt = s.slept+by, s.lookedAt-by
	for id, news := range s.servers {
		if news.at -= by; news.own != 0 {
			news.own -= by
		}
		s.servers[id] = news
	}
}

func (s *Manager) author() schema.Author { return origin.AuthorOf(s.Self.Name, s.Credential) }

// make adds writes to a stream of their own. A peer may refuse or drop that, as it does a revoked voter's, and no client's write waits behind the gap.
func (s *Manager) make(writes []booking.Request, moment time.Time) {
	by, all := s.author(), ""
	for i := range writes {
		writes[i].By, writes[i].Site = by, s.Self.Site
		all += writes[i].Encode()
	}
	repeats := !s.IsVoter() && all == s.lastMade && s.Now()-s.madeAt < repeatAfter
	if len(writes) == 0 || repeats || s.Disk.Space() == flush.Full || s.Writes.Tables().Bars(&by) != schema.CauseNone {
		return
	}
	s.lastMade, s.madeAt = all, s.Now()
	credentials, err := s.signer.CredentialsOf(by, booking.SwitchHold, "")
	if err != nil {
		s.Log.Error("a hold could not be switched", "err", err)
		return
	}
	for _, r := range writes {
		r.Accepted = uint32(min(max(moment.Unix(), 1), math.MaxUint32))
		if booking.Check(r.Encode()) != nil {
			continue // a peer has asked for it
		}
		// Any client may use any id, so this one must be beyond guessing.
		w := s.Writes.AcceptTokenless(fmt.Sprintf("hold.%016x", s.Rand.Uint64()), r.Encode(), s.Wall())
		s.signer.Add(w, credentials)
		s.signer.EndRun()
		s.Host.Keep(w)
		if r.Keeping != nil && r.Keeping.Act != 0 {
			s.Log.Info("writing as a keeper of a hold", "hold", r.Hold.ID, "act", r.Keeping.Act)
		} else {
			s.Log.Info("switching a hold", "hold", r.Hold.ID, "in_force", r.InForce)
		}
	}
	s.Disk.Tail.Sync()
}

// engage returns the write that puts a hold in force. It makes keepers of the camp's laptops that are in touch
// without their server, since they have nobody to borrow the hold from.
func (s *Manager) engage(h *state.Hold) booking.Request {
	r := switchOf(h.ID, h.Version, true)
	if !s.hasKeepers() || s.hasMember(h.Site, wire.Voter) {
		return r
	}
	var laptops []schema.Keeper
	for _, m := range s.laptopsOf(h.Site) {
		if m.Ago < breakMin+census.EveryNear && len(laptops) < schema.KeepersNamedMax {
			laptops = append(laptops, schema.Keeper{Name: m.Name, Key: m.Credential()})
		}
	}
	if len(laptops) > 0 {
		r.Keeping = &booking.Keeping{Named: laptops}
	}
	return r
}

// standsInFor reports whether this voter is to answer for a server that can't write its answer, because of the rules level.
// That server must have seen the switch, and say that its backlog is in.
func (s *Manager) standsInFor(h *state.Hold) bool {
	return !s.hasKeepers() && h.InForce && !h.Always && s.inTouch() && s.Links.Listed.Find(func(l *Link) bool {
		p := l.Peer
		return l.Key.Role == wire.Camp && p.Site == h.Site && s.hears(l) &&
			p.Status().Absence == wire.Present && uint64(p.Status().Commit) >= h.Engaged && p.HeardAt()-p.Opened >= steadyAfter
	}) != nil
}

// inCharge reports whether it is for this voter to switch holds. That is the primary's task. But the rules
// reject what a revoked primary writes, so then the others do it, and the first of their writes counts.
func (s *Manager) inCharge(v Seat) bool {
	if !v.Voting {
		return false
	}
	revoked := func(key schema.Credential) bool {
		return s.Writes.Tables().Bars(&schema.Author{Via: key}) != schema.CauseNone
	}
	leader := s.Links.Voters.Find(func(l *Link) bool { return l.InGroup() && l.Key.Name == v.Leader })
	return !revoked(s.Credential) && (v.Primary != 0 || leader != nil && revoked(leader.Key.Credential))
}

// lastWord returns when the longest silent of a hold's servers was heard. For one without such keepers, any server of its site counts.
func (s *Manager) lastWord(h *state.Hold) (at time.Duration, heard bool) {
	servers := booking.Servers(s.Writes.Tables(), h)
	if len(servers) == 0 {
		servers = []schema.Keeper{{}}
	}
	at = math.MaxInt64
	for _, k := range servers {
		key := cmp.Or(k.Key.ID, s.told(k.Name).Key)
		news, heard := s.servers[serverID{h.Site, key}]
		if !heard || k.Name != "" && key == (schema.KeyID{}) {
			return 0, false
		}
		at = min(at, news.at)
	}
	return at, true
}

// isReliedOn reports whether a dormant hold's site has said that it took the hold to be in force, as when there was no primary.
func (s *Manager) isReliedOn(h *state.Hold) bool { return h.Opened <= uint64(s.relied[h.Site]) }

// exposed reports whether a hold is dormant, though its site may be relying on it.
func (s *Manager) exposed(h *state.Hold) bool {
	at, heard := s.lastWord(h)
	return !h.InForce && h.Site != s.Self.Site && (!heard || s.Now()-at >= engageAfter || s.isReliedOn(h))
}

// Clears reports whether a voter's primary may decide writes.
func (s *Manager) Clears(v Seat) bool {
	if s.countSleep(); s.cleared == v.Primary && s.Now()-s.lookedAt < breakMin {
		return true
	}
	if s.cleared = 0; !s.inCharge(v) || !slices.ContainsFunc(s.Writes.Tables().Holds(), s.exposed) {
		s.cleared = v.Primary
	}
	return s.cleared != 0
}

// Explain says which site a primary that is not cleared waits for.
func (s *Manager) Explain() string {
	for _, h := range s.Writes.Tables().Holds() {
		if s.exposed(h) {
			return fmt.Sprintf("commits wait up to %v for word of %s, which may be relying on the hold %s", engageAfterStart, h.Site, h.ID)
		}
	}
	return ""
}

// ExplainUnready says which site a voter would wait for if it became the primary now.
func (s *Manager) ExplainUnready() string {
	for _, h := range s.Writes.Tables().Holds() {
		if s.exposed(h) && !s.isDue(h, s.Now()) {
			return fmt.Sprintf("this voter waits up to %v for word of %s, which may be relying on the hold %s, and could not yet take the primary's place, so leave the other voters alone", engageAfterStart, h.Site, h.ID)
		}
	}
	return ""
}

// isDue reports whether a hold is to be put in force now.
func (s *Manager) isDue(h *state.Hold, now time.Duration) bool {
	switch at, heard := s.lastWord(h); {
	case h.InForce:
		return false
	case s.isReliedOn(h):
		return true
	case now < s.deafUntil:
		return false
	case !heard:
		return now-s.began >= engageAfterStart
	default:
		return now-at >= engageAfter
	}
}

// listen notes the servers at the other end of this voter's links. An office has voters instead.
func (s *Manager) listen(now time.Duration) {
	if s.servers == nil {
		s.servers, s.relied, s.began = map[serverID]serverNews{}, map[string]bayou.CSN{}, now
	}
	s.note(serverID{site: s.Self.Site}, now, false, true)
	for l := range s.Links.Listed.All {
		p := l.Peer
		if s.hears(l) && s.isFresh(p.HeardAt()) {
			s.note(serverID{p.Site, l.Key.ID}, p.HeardAt()-time.Duration(p.Status().Backdate)*time.Second, p.Status().Absence != wire.Present, true)
		}
		if l.Key.Role == wire.Camp && !l.Posing() && p.Status().Absence == wire.CutOff {
			s.noteReliance(p.Site, p.Status().Commit)
		}
	}
}

// hears reports whether a link brings word of a server. A camp gets nothing through a voter that is low on disk, and so will come to rely on its holds.
func (s *Manager) hears(l *Link) bool {
	stranded := l.Key.Role == wire.Camp && (s.Disk.Space() != flush.Plenty || l.Peer.Status().Absence >= wire.CutOff)
	return l.Session.Answered() && l.Key.Role != wire.Laptop && !l.Posing() && !stranded
}

// isFresh reports whether word that was read at some time can't have waited through a pause, after which it may come before the first look.
func (s *Manager) isFresh(readAt time.Duration) bool {
	s.countSleep()
	return readAt >= s.drainedAt && readAt-s.lookedAt < pauseMin
}

// hearFrom takes the word of a server that has come by way of others.
func (s *Manager) hearFrom(name string, key schema.KeyID, relied bayou.CSN) {
	if s.servers == nil {
		return
	}
	fresh := s.isFresh(s.Now())
	if fresh && s.Host.Roster().Has(commit.Voter{Name: name, Key: key}) {
		s.note(serverID{s.Directory.SiteOf(name), key}, s.Now(), false, true)
	}
	for _, h := range s.Writes.Tables().Holds() {
		if slices.ContainsFunc(h.Keepers, func(k schema.Keeper) bool { return k.Server && k.Key.ID == key }) {
			if fresh {
				s.note(serverID{h.Site, key}, s.Now(), false, true)
			}
			s.noteReliance(h.Site, relied)
		}
	}
}

func (s *Manager) note(server serverID, at time.Duration, behind, own bool) {
	for _, id := range [...]serverID{server, {site: server.site}} {
		news, known := s.servers[id]
		if !known && len(s.servers) >= 2*wire.MembersMax {
			return
		}
		if own && at >= news.own {
			news.own, news.behind = at, behind
		}
		if !known || at > news.at { // another voter's word may be from before this one started
			news.at = at
		}
		s.servers[id] = news
	}
}

func (s *Manager) noteReliance(site string, at bayou.CSN) {
	if _, known := s.relied[site]; at != 0 && (known || len(s.relied) < wire.MembersMax) {
		s.relied[site] = max(s.relied[site], min(at, s.head()))
	}
}

// share tells the other voters, since a server need not be linked to the primary itself.
func (s *Manager) share(now time.Duration) {
	s.countSleep()
	var sites wire.Sites
	for id, news := range s.servers {
		if news.own != 0 && now-news.own < engageAfter && (id.key != schema.KeyID{} || id.site == s.Self.Site) {
			sites = append(sites, wire.Site{Name: id.site, Key: id.key, Ago: now - news.own, Server: true, Behind: news.behind, Relied: s.relied[id.site]})
		}
	}
	for site, at := range s.relied {
		if slices.ContainsFunc(s.Writes.Tables().Holds(), func(h *state.Hold) bool { return h.Site == site && !h.InForce && s.isReliedOn(h) }) {
			sites = append(sites, wire.Site{Name: site, Ago: CutOffAfter, Server: true, Behind: true, Relied: at})
		}
	}
	for l := range s.Links.Listed.All {
		if l.InGroup() && now-l.Peer.Opened < briefFor {
			l.Session.Send(inOrder(slices.Concat(sites, s.lastWords(now))))
		} else if l.InGroup() {
			l.Session.Send(inOrder(sites))
		}
	}
}

// lastWords returns what this voter knows only through others, for one that may have just started. After a rolling
// restart nobody would otherwise know when a dark camp was last heard, and commits would wait for engageAfterStart.
// Each is made older by a tick, so that news which goes round the voters never seems to be fresh.
func (s *Manager) lastWords(now time.Duration) (sites wire.Sites) {
	for id, news := range s.servers {
		if ago := now - news.at; news.at != news.own && id.key != (schema.KeyID{}) && ago < engageAfter+breakMin {
			sites = append(sites, wire.Site{Name: id.site, Key: id.key, Ago: ago + switchEvery, Server: true})
		}
	}
	return sites
}

func inOrder(sites wire.Sites) wire.Sites {
	return slices.SortedFunc(slices.Values(sites), func(a, b wire.Site) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), slices.Compare(a.Key[:], b.Key[:]), cmp.Compare(a.Ago, b.Ago))
	})
}

// HearSites takes what another voter has heard of the servers.
func (s *Manager) HearSites(sites wire.Sites) {
	for _, site := range sites {
		if site.Server && s.servers != nil {
			if s.isFresh(s.Now()) {
				s.note(serverID{site.Name, site.Key}, s.Now()-max(site.Ago, 0), site.Behind, false)
			}
			s.noteReliance(site.Name, site.Relied)
		}
	}
}
