package commit

import (
	"cmp"
	"slices"
	"time"

	"emberline/internal/bayou"
)

// Lone replicas have no part in the commit group. They matter only to a force and to cold voters, for which each is a site like any other.
// But there may be thousands, so the voters list them to each other seldom, and not at all in a usual failover.

// AllLone, among the sites that a force gives up, stands for every lone replica that would have to be named.
const AllLone = "all:lone"

const (
	// listLoneAfter is longer than an election takes.
	listLoneAfter = 2 * time.Second
	// A list is repeated at the first pace, and later by the second for each replica on it.
	listLoneEvery, listLoneEach = 250 * time.Millisecond, 100 * time.Microsecond
	loneListLasts               = 5 * time.Second
	// loneAdvisedMax is the most that a command in a status names one by one.
	loneAdvisedMax = 10
)

// A Lone is a Site that is one replica.
type Lone struct {
	_             struct{} `cbor:",toarray"`
	Name          string
	Heard, Based  bool
	Commit, Ahead bayou.CSN
}

type loneList struct {
	sites []Lone
	obeys uint64 // the force that its voter took part in
	at    time.Duration
}

// loneLists has the last list of each voter, this one included.
type loneLists struct {
	*seat
	lists map[uint64]loneList
	dueAt time.Duration

	merged   []Site
	mergedOf []Voter // nil if a list has come since
}

// next returns this voter's list if that is due, as it is at once for a new force.
func (l *loneLists) next(r report) []Lone {
	if !r.KnowsLone || r.Led || l.clock.now < l.dueAt && l.lists[l.self.ID()].obeys == r.Obeys {
		return nil
	}
	sites := l.host.LoneSites()
	l.dueAt = l.clock.now + listLoneEvery + time.Duration(len(sites))*listLoneEach
	return sites
}

// note takes the list out of a report.
func (l *loneLists) note(from uint64, r *report) {
	if len(r.Lone) > 0 || !r.KnowsLone && len(l.lists[from].sites) > 0 {
		l.lists[from], l.mergedOf, r.Lone = loneList{r.Lone, r.Obeys, l.clock.now}, nil, nil
	}
}

// owes reports whether a voter that knows lone replicas has yet to list them as they are now.
func (l *loneLists) owes(v Voter, r report) bool {
	list := l.lists[v.ID()]
	return r.KnowsLone && (len(list.sites) == 0 || list.obeys != r.Obeys || l.clock.now-list.at >= loneListLasts)
}

// of merges some voters' lists, by name. The caller must not change the result.
func (l *loneLists) of(voters []Voter) []Site {
	if l.mergedOf != nil && slices.Equal(voters, l.mergedOf) {
		return l.merged
	}
	l.merged, l.mergedOf = nil, slices.Clone(voters)
	for _, v := range voters {
		var sites []Site
		for _, s := range l.lists[v.ID()].sites {
			sites = append(sites, Site{Name: s.Name, Heard: s.Heard, Commit: s.Commit, Ahead: s.Ahead, Based: s.Based, Live: true, lone: true})
		}
		l.merged = mergeSites(l.merged, sites)
	}
	return l.merged
}

// mergeSites takes two lists that are sorted by name.
func mergeSites(a, b []Site) []Site {
	all := make([]Site, 0, max(len(a), len(b)))
	for len(a) > 0 && len(b) > 0 {
		switch order := cmp.Compare(a[0].Name, b[0].Name); {
		case order < 0:
			all, a = append(all, a[0]), a[1:]
		case order > 0:
			all, b = append(all, b[0]), b[1:]
		default:
			all, a, b = append(all, a[0].with(b[0])), a[1:], b[1:]
		}
	}
	return append(append(all, a...), b...)
}

// A waiver is the sites that an administrator has given up.
type waiver struct {
	names   []string // sorted
	allLone bool
}

func waiverOf(names []string) waiver {
	return waiver{slices.Sorted(slices.Values(names)), slices.Contains(names, AllLone)}
}

func (w waiver) covers(s Site) bool {
	if s.lone && w.allLone {
		return true
	}
	_, named := slices.BinarySearch(w.names, s.Name)
	return named
}

// spellOut puts in the place of AllLone the replicas that it has stood for in the force that has just elected a primary.
func (g *Group) spellOut(givenUp []string) []string {
	givenUp = slices.DeleteFunc(slices.Clone(givenUp), func(name string) bool { return name == AllLaptops }) // no site would ever end that
	if !slices.Contains(givenUp, AllLone) {
		return givenUp
	}
	names := slices.DeleteFunc(givenUp, func(name string) bool { return name == AllLone })
	for _, s := range toGiveUp(g.loss.lone.of(g.roster.Present()), g.force.Commit) {
		names = append(names, s.Name)
	}
	return names
}

// toName returns the words for --give-up that cover some sites, and the lone replicas among those.
func toName(sites []Site) (words, lone []string) {
	for _, s := range sites {
		if s.lone {
			lone = append(lone, s.Name)
		} else {
			words = append(words, s.Name)
		}
	}
	if len(lone) > loneAdvisedMax {
		return append(words, AllLone), lone
	}
	return append(words, lone...), lone
}
