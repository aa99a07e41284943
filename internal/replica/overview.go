package replica

import (
	"cmp"
	"slices"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/release"
	"emberline/internal/replica/census"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// An Overview is what a replica can tell people about other machines. No decision rests on it.
type Overview struct {
	Uncopied int                 // tentative writes that no linked peer has confirmed receiving
	Sites    []census.SiteStatus // at a voter: the other sites, by name
	Lone     census.LoneSummary  // which are not among those
	Voters   []VoterStatus
	Outlives string // at a voter: the losses after which commits would go on
}

// A Standing is what the holder of a voter's certificate is to the commit group.
type Standing string

const (
	Primary Standing = "primary"
	Voting  Standing = "voter"
	Learner Standing = "learner"
	Waiting Standing = "waiting" // to become a learner
	Removed Standing = "removed"
)

// VoterStatus describes a member of the commit group, or another voter in reach.
type VoterStatus struct {
	commit.Voter
	Site     string
	Standing Standing
	Absent   bool   // it has a vote, which doesn't count until it has caught up
	Obstacle string // why it is no member
	Linked   bool   // to this replica, or it is this one
	Commit   uint64 // if linked

	SlowDisk time.Duration // at a voter; see commit.Group.SlowDisk
}

// Overview costs time for each stream and member, so it is kept apart from Status.
func (r Reporter) Overview() Overview {
	confirmed := bayou.Vector{}
	for _, l := range slices.Concat(r.links.open, r.links.aside) {
		for _, n := range l.Session.Confirmed() {
			confirmed[n.Stream] = max(confirmed[n.Stream], n.Seq)
		}
	}
	o := Overview{Uncopied: r.db.log.Beyond(confirmed), Voters: r.voters()}
	if r.isVoter() {
		o.Sites, o.Lone = r.otherSites(), r.census.LoneSummary()
	}
	if r.voter.seated() {
		o.Outlives = r.voter.group.Outlives()
	}
	return o
}

func (r Reporter) otherSites() (sites []census.SiteStatus) {
	names := slices.Collect(r.census.Sites)
	for _, m := range r.members.dir.All() {
		names = append(names, m.Site)
	}
	for e := range r.census.All { // a camp that lives on carried files has never had a link
		if e.Role == wire.Camp && !e.HasRetired() && !r.db.revocations.Barred().Finally(e.Credential()) {
			names = append(names, e.Site)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if name != r.Self.Site && !r.census.IsLone(name) {
			sites = append(sites, r.census.Site(name, r.db.head()))
		}
	}
	return sites
}

func (r Reporter) voters() (list []VoterStatus) {
	roster, self := r.members.roster, r.members.asVoter()
	voters := roster.Members()
	if r.isVoter() && !roster.Has(self) {
		voters = append(voters, self)
	}
	for _, l := range r.links.open {
		if l.InGroup() && !roster.Has(l.Voter()) {
			voters = append(voters, l.Voter())
		}
	}
	primary, _ := r.router.Primary()
	for _, v := range voters {
		s := VoterStatus{Voter: v, Standing: standingOf(v, roster, primary), Site: r.members.dir.SiteOf(v.Name), Absent: slices.Contains(roster.Absent, v.Key)}
		if !roster.Has(v) {
			s.Obstacle = roster.Obstacle(v)
		}
		if r.voter.voting() {
			s.SlowDisk = r.voter.group.SlowDisk(v)
		}
		if l := r.links.toVoter(v); l != nil && l.Peer.Greeted() {
			s.Linked, s.Site, s.Commit = true, l.Peer.Site, uint64(l.Peer.Status().Commit)
		} else if v == self {
			s.Linked, s.Site, s.Commit = true, r.Self.Site, uint64(r.db.head())
		}
		list = append(list, s)
	}
	return list
}

func standingOf(v commit.Voter, roster commit.Roster, primary string) Standing {
	switch {
	case roster.Votes(v) && v.Name == primary:
		return Primary
	case roster.Votes(v):
		return Voting
	case roster.Has(v):
		return Learner
	case roster.HasRemoved(v.Key):
		return Removed
	}
	return Waiting
}

// KeyStatus is a key and what this replica makes of it.
type KeyStatus struct {
	auth.Key
	Linked, Revoked, Removed bool
	EnrolledBy               time.Time // or zero
}

// Keys lists by name the keys that this replica has met, and those of the lone replicas that any voter has met.
// The members that it has only heard of have no key.
func (r Reporter) Keys() (keys []KeyStatus) {
	met, linked := map[string]bool{}, map[trust.KeyID]bool{}
	for _, l := range r.links.open {
		linked[l.Key.ID] = true
	}
	unmet := slices.DeleteFunc(slices.Collect(r.census.LoneKeys), func(k auth.Key) bool { return r.members.met[k] })
	for _, k := range slices.Concat(r.members.keys, unmet) {
		met[k.Name] = true
		keys = append(keys, KeyStatus{k, linked[k.ID], r.db.revocations.Barred().Revoked(k), r.members.roster.HasRemoved(k.ID), r.census.EnrolledBy(k)})
	}
	for _, m := range r.members.dir.All() {
		if !met[m.Name] {
			keys = append(keys, KeyStatus{Key: auth.Key{Name: m.Name, Role: m.Role}})
		}
	}
	slices.SortStableFunc(keys, func(a, b KeyStatus) int { return cmp.Compare(a.Name, b.Name) })
	return keys
}

// MayHaveBeenRemoved reports whether a removed voter had a name. The roster has only their keys. One whose name is not
// known may have had any until the census can have come, and then this replica's own, under which that has no entry.
func (r Reporter) MayHaveBeenRemoved(name string) bool {
	names := map[trust.KeyID]string{}
	for _, k := range r.members.keys {
		names[k.ID] = k.Name
	}
	for _, e := range r.census.Reports() {
		names[e.Key] = cmp.Or(names[e.Key], e.Name)
	}
	return slices.ContainsFunc(r.members.roster.Removed, func(key trust.KeyID) bool {
		return names[key] == name || names[key] == "" && (name == r.Self.Name || r.awake < time.Minute)
	})
}

// A FleetEntry is a replica as last heard of.
type FleetEntry struct {
	wire.Report
	Lag     bayou.CSN // how far it then was behind the commits that are here now
	Revoked bool
	Gone    bool          // it is retired or revoked, or a voter that has been removed
	Waited  time.Duration // the age of its oldest tentative write then, by the wall clocks
}

// Replicas lists this replica and all that it has heard of. One that is known only as an
// address has no Release, and has been silent for as long as this replica has run.
func (r Reporter) Replicas() (list []FleetEntry) {
	head := r.db.head()
	self := wire.Report{Name: r.Self.Name, Site: r.Self.Site, Role: r.Self.Role, Release: release.Name, Level: release.LevelMax, Commit: head}
	self.Troubles, self.BackedUp = r.health.troubles, r.health.backedUp
	self.Tentative, self.Oldest = antientropy.Backlog(r.db.log)
	now, list := r.Wall(), make([]FleetEntry, 0, r.census.Len()+1)
	add := func(report wire.Report) {
		e := FleetEntry{Report: report, Lag: head - min(report.Commit, head)}
		e.Revoked = !e.Lone() && r.db.revocations.Barred().Finally(report.Credential())
		e.Gone = e.HasRetired() || e.Revoked || !e.Lone() && r.members.roster.HasRemoved(e.Key)
		if e.Oldest != 0 {
			e.Waited = max(now.Add(-e.Ago).Sub(time.Unix(e.Oldest, 0)), 0)
		}
		list = append(list, e)
	}
	add(self)
	for report := range r.census.All {
		add(report)
	}
	for report := range r.census.AllLone {
		add(report)
	}
	for _, m := range r.members.dir.All() {
		if _, known := r.census.Of(m.Name); !known && m.Name != r.Self.Name && !m.Lone() {
			list = append(list, FleetEntry{Report: wire.Report{Name: m.Name, Site: m.Site, Role: m.Role, Ago: r.Now()}})
		}
	}
	return list
}

// ByName sorts what Replicas has returned, which needs no lock. Of several machines with one name, it keeps those in use, or else the one that was heard last.
func ByName(list []FleetEntry) []FleetEntry {
	slices.SortFunc(list, func(a, b FleetEntry) int {
		switch order := cmp.Compare(a.Name, b.Name); {
		case order != 0 || a.Gone == b.Gone:
			return cmp.Or(order, cmp.Compare(a.Ago, b.Ago))
		case a.Gone:
			return 1
		}
		return -1
	})
	return slices.CompactFunc(list, func(a, b FleetEntry) bool { return a.Name == b.Name && (a.Gone || b.Gone) })
}
