// Package demand suggests which resources to hold for a site, from what each site has asked for.
// That is policy, so it stays outside the replicas. journal/which-resources-to-hold.md compares
// the policies that were tried.
package demand

import (
	"cmp"
	"slices"

	"emberline/client"
	"emberline/internal/fold"
)

// A Tally counts how often each site has wanted each resource. Its zero value is empty.
type Tally struct {
	bySite map[string]map[string]int
	all    map[string]int
	ids    map[string]string // the fleet's, by themselves and by their keys
}

// Know has the tally count every spelling of these resources as theirs. Call it before Add.
func (t *Tally) Know(fleet []string) {
	t.ids = map[string]string{}
	for _, id := range fleet {
		t.ids[fold.Key(id)] = id
	}
	for _, id := range fleet {
		t.ids[id] = id
	}
}

func (t *Tally) spell(typed string) string {
	if id, exact := t.ids[typed]; exact || t.ids == nil {
		return cmp.Or(id, typed)
	}
	return cmp.Or(t.ids[fold.Key(typed)], typed)
}

// Add counts the needs of an entry of the log. One that names no resource counts for what it got.
func (t *Tally) Add(e client.Entry) {
	var needs []client.Need
	site, w := e.Site, e.Write
	if w == nil {
		return
	} else if w.Book != nil {
		needs = w.Book.Needs
	} else if w.Amend != nil {
		needs = w.Amend.Needs
	}
	if t.all == nil {
		t.bySite, t.all = map[string]map[string]int{}, map[string]int{}
	}
	if t.bySite[site] == nil {
		t.bySite[site] = map[string]int{}
	}
	for i, n := range needs {
		if n.Resource == "" && i < len(e.Result.Slots) {
			n.Resource = e.Result.Slots[i].Resource
		}
		if n.Resource != "" {
			t.bySite[site][t.spell(n.Resource)]++
			t.all[t.spell(n.Resource)]++
		}
	}
}

// A Use is how often one site has wanted a resource, and how often all the others have.
type Use struct {
	Resource string `json:"resource"`
	Own      int    `json:"own"`
	Others   int    `json:"others"`
}

// Suggest returns up to limit resources to hold for a site, the most wanted first. It leaves out
// any that another site wants more, so no two sites are given the same.
func (t *Tally) Suggest(site string, limit int) []Use {
	var uses []Use
	for resource, own := range t.bySite[site] {
		if t.wantsMost(site, resource) {
			uses = append(uses, Use{resource, own, t.all[resource] - own})
		}
	}
	slices.SortFunc(uses, func(a, b Use) int { return cmp.Or(b.Own-a.Own, a.Others-b.Others, cmp.Compare(a.Resource, b.Resource)) })
	return uses[:min(limit, len(uses))]
}

func (t *Tally) wantsMost(site, resource string) bool {
	for other, wants := range t.bySite {
		if other != site && wants[resource] >= t.bySite[site][resource] {
			return false
		}
	}
	return true
}

// Resources returns the ids in a suggestion.
func Resources(uses []Use) []string {
	ids := make([]string, len(uses))
	for i, u := range uses {
		ids[i] = u.Resource
	}
	return ids
}
