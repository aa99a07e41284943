package state

import (
	"slices"
	"strings"

	"emberline/internal/fold"
)

// A resource answers to every spelling of its id that has the same fold.Key. The rules add no resource
// whose key is taken, but earlier releases did. Such twins each answer only to their exact id.

// Spelling implements Reader.
func (v *view) Spelling(name string) (id string, twins []string) {
	if _, exact := v.fleet.numbers.Find(name); exact {
		return name, nil
	}
	switch found := v.fleet.spellings[fold.Key(name)]; len(found) {
	case 0:
		return name, nil
	case 1:
		return v.fleet.members[found[0]].ID, nil
	default:
		return name, v.fleet.idsOf(found)
	}
}

// Twins returns the groups of resources in service whose ids differ only in spelling, in order.
func (t *Tables) Twins() (groups [][]string) {
	f := t.fleet
	if len(f.spellings) == len(f.members) {
		return nil
	}
	for _, found := range f.spellings {
		if len(found) == 1 {
			continue
		}
		if found = slices.DeleteFunc(slices.Clone(found), func(n resourceNumber) bool { return !f.members[n].InService }); len(found) > 1 {
			groups = append(groups, f.idsOf(found))
		}
	}
	slices.SortFunc(groups, func(a, b []string) int { return strings.Compare(a[0], b[0]) })
	return groups
}

func (f *fleet) idsOf(numbers []resourceNumber) (ids []string) {
	for _, n := range numbers {
		ids = append(ids, f.members[n].ID)
	}
	slices.Sort(ids)
	return ids
}

func (f *fleet) addSpelling(n resourceNumber) {
	key := fold.Key(f.members[n].ID)
	f.spellings[key] = append(slices.Clip(f.spellings[key]), n) // other fleets may share the list
}

// removeSpelling undoes the last addSpelling.
func (f *fleet) removeSpelling(n resourceNumber) {
	key := fold.Key(f.members[n].ID)
	if found := f.spellings[key]; len(found) > 1 {
		f.spellings[key] = found[:len(found)-1]
	} else {
		delete(f.spellings, key)
	}
}

func appendKeys(keys, names []string) []string {
	for _, name := range names {
		keys = append(keys, fold.Key(name))
	}
	return keys
}
