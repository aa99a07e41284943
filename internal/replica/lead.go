package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/replica/census"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// This file tells the commit group which replicas are ahead of its voters.
//
// A replica that finds itself ahead of a voter shows it the seal of its last commit. The voter never
// forgets that (commit.Record). A claim without a seal may be a thief's, and counts only while its link lasts.

// A lead is what a link has shown of one end being ahead of the other, which is a voter.
type lead struct {
	shown    *wire.SealedHead // to the voter, until it has caught up
	shownAt  time.Duration
	tickedAt time.Duration // on the awake clock
	age      time.Duration // of the link, on the same

	// At the voter:
	agreed  bayou.CSN     // its last commit as the link opened; a peer with another log up to there hangs up
	heard   bayou.CSN     // the last commit whose seal has been found good
	sealed  bayou.Point   // the same, until the group's log has been held to it
	camps   []string      // that the peer has named; the voter's own list may be from a backup
	owedFor time.Duration // for which it has claimed more than the voter, which was fetching and got nothing
}

const (
	// claimPatience is how long a claim without a seal holds up the removal of lost voters.
	claimPatience = 20 * time.Second
	// showLeadEvery paces the seals for a voter that follows by way of a camp, since it saves each.
	showLeadEvery = 2 * time.Second
	namedCampsMax = 128
	// laptopsReturnIn is ample for the laptops that are on to find a server that has come back.
	laptopsReturnIn = 10 * time.Second
)

// tickLeads lets time pass for some links.
func (r *Replica) tickLeads(links []*Link) {
	for _, l := range links {
		passed := r.awake - cmp.Or(l.lead.tickedAt, r.awake)
		l.lead.tickedAt, l.lead.age = r.awake, l.lead.age+passed
		switch {
		case !l.Peer.Greeted() || l.ToVoter() == r.isVoter():
		case r.isVoter():
			r.voter.watchLead(l, passed)
		case l.lead.shown != nil && l.Peer.Status().Commit >= l.lead.shown.Commit:
			l.lead.shown = nil
		case l.Session.Answered() && !l.hasPrimary() && r.Now()-l.lead.shownAt >= showLeadEvery:
			r.showLead(l, l.Peer.Status().Commit)
		}
	}
}

// hasPrimary reports whether the peer is the primary, or linked to it.
func (l *Link) hasPrimary() bool { return l.Peer.Hops() <= 1 && l.Peer.Status().Primary != "" }

// showLead shows a voter the seal of the last commit, if the voter has come less far.
func (r *Replica) showLead(l *Link, theirs bayou.CSN) {
	if head := r.db.head(); l.ToVoter() && !r.isVoter() && head > theirs && (l.lead.shown == nil || head > l.lead.shown.Commit) {
		if b, err := r.History.Read(head); err == nil { // after a base there may be no block, and the base is the proof
			l.lead.shownAt = r.Now()
			l.lead.shown = &wire.SealedHead{Commit: b.Last(), Digest: b.Digest, Seal: b.Seal}
		}
	}
}

// shownAhead returns the last commit that the replica has called final without having the log up to there, or zero.
func (db *database) shownAhead() bayou.CSN {
	if last := max(db.log.LastReceipt(), db.mark.Mark().Commit); last > db.head() {
		return last
	}
	return 0
}

func (l *Link) site() string { return cmp.Or(l.CertifiedSite, l.Peer.Site) }

func (v *voter) watchLead(l *Link, passed time.Duration) {
	status, head := l.Peer.Status(), v.db.head()
	if l.Key.Role == wire.Camp && !l.Posing() {
		v.members.succession.keepCamp(l.Peer.Site)
	}
	if h := status.Head; h != nil && h.Commit > max(head, l.lead.heard) && v.members.sealers.CheckHead(*h) == nil {
		v.hearSealed(l, bayou.Point{Commit: h.Commit, Digest: h.Digest}, h.Seal.Sealer)
	}
	switch {
	case l.Session.Answered() && (l.Key.Role == wire.Camp || l.Peer.Lone()) && max(status.Commit, status.Ahead) <= head:
		v.group.Rejoined(l.site())
	case status.Commit > head && v.salvaging() && v.Now()-v.db.committedAt >= time.Second:
		l.lead.owedFor += passed
	}
}

// hearSealed heeds no voter that has been removed or revoked, since its key may be a thief's.
func (v *voter) hearSealed(from *Link, at bayou.Point, sealer schema.KeyID) {
	if !v.members.roster.HasRemoved(sealer) && !v.db.revocations.Barred().Revoked(auth.Key{Credential: schema.Credential{ID: sealer}}) {
		from.lead.heard, from.lead.sealed = max(from.lead.heard, at.Commit), at
		v.group.HearOf(at.Commit, from.site(), from.lead.agreed)
	}
}

// noteVisit passes on what a laptop has said for itself or its site, on a link that is about to end.
func (v *voter) noteVisit(l *Link) {
	if v == nil || v.group.Leader() != "" || !l.Peer.IsLaptop() || !l.Session.Answered() {
		return
	}
	for e := range v.census.AllLone {
		if e.Key != l.Key.ID {
			continue
		}
		sites := host{v}.LoneSites() // another machine may have its name
		if i := slices.IndexFunc(sites, func(s commit.Lone) bool { return s.Name == e.Name && s.Heard }); i >= 0 {
			v.group.NoteVisit(e.Name, max(sites[i].Commit, sites[i].Ahead))
		}
		return
	}
	for _, s := range (host{v}).Sites() {
		if s.Name == l.Peer.Site && s.Heard && len(s.Servers) == 0 {
			v.group.NoteVisit(s.Name, max(s.Commit, s.Ahead))
		}
	}
}

// noteCamps keeps the camps that a camp's server names.
func (l *Link) noteCamps(members []wire.Member) {
	for _, m := range members {
		if l.Key.Role == wire.Camp && m.Role == wire.Camp && len(l.lead.camps) < namedCampsMax && !slices.Contains(l.lead.camps, m.Site) {
			l.lead.camps = append(l.lead.camps, m.Site)
		}
	}
}

// mayDeliver is false for a laptop that has failed to, or a thief could hold the voters up.
func (l *Link) mayDeliver() bool { return !l.Peer.BackedOff() || !l.Peer.IsLaptop() }

func (h host) Offered() (highest bayou.CSN, by string) {
	for _, l := range h.links.greeted() {
		if claimed := l.Peer.Status().Commit; claimed > highest && l.mayDeliver() && (l.lead.owedFor < claimPatience || l.lead.heard > h.db.head()) {
			highest, by = claimed, l.Key.Name
		}
	}
	return highest, by
}

// Sites takes a laptop's word for its site only where no server or lone replica is known.
func (h host) Sites() []commit.Site {
	sites, served := map[string]commit.Site{}, map[string]bool{}
	for name := range h.census.Sites {
		sites[name] = commit.Site{}
	}
	carried, _ := carriedPositions(h.Tail) // it has passed its checksum
	for name := range carried {
		sites[name] = commit.Site{}
	}
	for _, m := range h.members.dir.All() {
		if _, seated := h.members.roster.Named(m.Name); seated || m.Role == wire.Camp {
			sites[m.Site], served[m.Site] = commit.Site{}, true
		}
	}
	var camps []string
	for _, l := range h.links.open {
		camps = append(camps, l.lead.camps...)
	}
	for _, name := range slices.Concat(h.members.succession.own.Camps, camps) {
		sites[name], served[name] = commit.Site{}, true
	}
	servers := h.servers()
	for name, labels := range servers {
		if len(labels) > 0 {
			sites[name], served[name] = commit.Site{Servers: labels}, true
		}
	}
	returning := map[string]int{} // by the site of a server whose link is new: the laptops that it knows of
	for _, l := range h.links.greeted() {
		if l.Peer.Lone() {
			continue
		}
		s, status := sites[l.Peer.Site], l.Peer.Status()
		spokenFor := served[l.Peer.Site] || h.census.IsLone(l.Peer.Site)
		speaks := l.Session.Answered() && !l.Posing() && !(l.Peer.IsLaptop() && spokenFor)
		if s.Heard = s.Heard || speaks; l.mayDeliver() {
			s.Commit, s.Ahead = max(s.Commit, status.Commit), max(s.Ahead, status.Ahead)
			s.Based = s.Based || !l.ToVoter() && l.Session.Offered().Commit > h.db.head()
		}
		if speaks && !status.Full && slices.Contains(s.Servers, h.label(l.Key.Name, l.Key.ID)) {
			if s.Steady = s.Steady || l.lead.age >= laptopsReturnIn; !s.Steady {
				returning[l.Peer.Site] = max(returning[l.Peer.Site], status.Laptops)
			}
			s.Told = append(s.Told, l.Key.Name, census.WithKey(l.Key.Name, l.Key.ID)) // other voters may know more or fewer of that name
		}
		sites[l.Peer.Site] = s
	}
	for _, l := range h.links.aside { // nothing is fetched from a replaced machine, so its later commits must be given up
		if s := sites[l.Peer.Site]; l.Peer.Greeted() && l.ToVoter() && h.members.succession.outranked(l.Key.ID, l.generation) {
			s.Ahead = max(s.Ahead, l.Session.Commit())
			sites[l.Peer.Site] = s
		}
	}
	h.addLaptops(sites)
	var list []commit.Site
	live := h.liveSites(camps, servers)
	for _, name := range slices.Sorted(maps.Keys(sites)) {
		s := sites[name]
		laptops, returns := returning[name]
		s.Name, s.Live, s.Early = name, live[name], returns && !s.Steady && len(s.Asked) < max(len(s.Laptops), laptops)
		list = append(list, s)
	}
	return list
}

// liveSites says of each site whether it has a server that is neither revoked nor retired. One that has never had
// a server goes by its laptops. The given camps, which others name, may be newer than the census. The commit group knows its own offices.
func (h host) liveSites(camps []string, servers map[string][]string) map[string]bool {
	live := map[string]bool{}
	for _, e := range h.census.Laptops() {
		live[e.Site] = !h.census.IsLone(e.Site)
	}
	for _, name := range camps {
		live[name] = true
	}
	for _, m := range h.members.dir.All() {
		if m.Role == wire.Voter {
			delete(live, m.Site) // a laptop can't speak for an office
		}
	}
	for name, labels := range servers {
		live[name] = len(labels) > 0
	}
	return live
}

// addLaptops gives each site its laptops. Only a server's word counts for one that has no link here, or a thief could keep a force from naming it.
func (h host) addLaptops(sites map[string]commit.Site) {
	asked := map[string]bool{} // by label
	for _, l := range h.links.greeted() {
		if !l.Session.Answered() || !l.mayDeliver() || l.Peer.Lone() {
			continue
		}
		asked[h.label(l.Key.Name, l.Key.ID)] = true
		for r := range l.census.Linked {
			label := h.census.Label(r)
			asked[label] = asked[label] || l.Key.Role == wire.Camp && r.Commit <= max(l.Peer.Status().Commit, h.db.head())
		}
	}
	for _, e := range h.census.Laptops() {
		if s, known := sites[e.Site]; known {
			label := h.census.Label(e)
			if s.Laptops = append(s.Laptops, label); asked[label] {
				s.Asked = append(s.Asked, label)
			}
			sites[e.Site] = s
		}
	}
}

// siteServersMax bounds what a thief's made-up servers add to the voters' reports.
const siteServersMax = 8

// servers labels, by site, the machines outside the commit group that may show commits to a whole site: the camps' servers, also those
// that have been replaced or only enrolled, and the voters that have no seat. A site whose every one is revoked or retired has an empty list.
// An entry without a key rests on a laptop's word, and counts for no office: a thief could otherwise have a force give up one that is in reach.
func (h host) servers() map[string][]string {
	sites, offices := map[string][]string{}, map[string]bool{}
	for _, m := range h.members.dir.All() {
		if _, seated := h.members.roster.Named(m.Name); seated {
			offices[m.Site] = true
		}
	}
	for _, e := range slices.Concat(h.census.Reports(), h.census.Unheard()) {
		if e.Role == wire.Camp && (e.Key != schema.KeyID{} || !offices[e.Site]) || e.Role == wire.Voter && !h.members.roster.Has(commit.Voter{Name: e.Name, Key: e.Key}) {
			labels := sites[e.Site]
			if !hasLeft(e) && !h.db.revocations.Barred().Finally(e.Credential()) {
				labels = append(labels, h.label(e.Name, e.Key))
			}
			sites[e.Site] = labels
		}
	}
	for site, labels := range sites {
		slices.Sort(labels)
		sites[site] = labels[:min(len(labels), siteServersMax)]
	}
	return sites
}

func (h host) label(name string, key schema.KeyID) string {
	return h.census.Label(wire.Report{Name: name, Key: key})
}

func (h host) TakesPart(v commit.Voter) bool {
	l := h.links.toVoter(v)
	return l != nil && l.Peer.Greeted() && l.Build.Level >= h.db.level() && !l.Peer.Status().Full && l.Peer.Status().Primary != ""
}

// hasLeft reports whether a replica has retired, and has not been used since. Only a laptop stays retired if it runs again.
func hasLeft(e wire.Report) bool {
	return e.HasRetired() && (e.Tentative == 0 || e.Role != wire.Laptop)
}

func (h host) KnowsLone() bool {
	for e := range h.census.AllLone {
		if !hasLeft(e) {
			return true
		}
	}
	return false
}

// LoneSites counts a name as heard only if each of its machines is.
func (h host) LoneSites() []commit.Lone {
	links := make(map[schema.KeyID]*Link, len(h.links.open))
	for _, l := range h.links.open {
		if l.Peer.Greeted() {
			links[l.Key.ID] = l
		}
	}
	sites := make([]commit.Lone, 0, h.census.Len())
	for e := range h.census.AllLone {
		if hasLeft(e) {
			continue
		}
		if len(sites) == 0 || sites[len(sites)-1].Name != e.Name {
			sites = append(sites, commit.Lone{Name: e.Name, Heard: true})
		}
		s, l := &sites[len(sites)-1], links[e.Key]
		if s.Heard = s.Heard && l != nil && l.Session.Answered(); l == nil {
			continue
		}
		// One that has failed to deliver is not waited for, and so must be given up.
		if status := l.Peer.Status(); l.mayDeliver() {
			s.Commit, s.Ahead = max(s.Commit, status.Commit), max(s.Ahead, status.Ahead)
			s.Based = s.Based || l.Session.Offered().Commit > h.db.head()
		} else {
			s.Ahead = max(s.Ahead, status.Commit, status.Ahead)
		}
	}
	return sites
}
