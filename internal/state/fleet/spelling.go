package fleet

import (
	"slices"
	"strings"

	"emberline/internal/fold"
)

// A resource answers to every spelling of its id that has the same fold.Key. The rules add no resource
// whose key is taken, but earlier releases did. Such twins each answer only to their exact id.

// Spelling returns the id that a name stands for, or else the name. If the name could mean several resources, it returns those as well.
func (f *Fleet) Spelling(name string) (id string, twins []string) {
	if _, exact := f.numbers.Find(name); exact {
		return name, nil
	}
	switch found := f.spellings[fold.Key(name)]; len(found) {
	case 0:
		return name, nil
	case 1:
		return f.members[found[0]].ID, nil
	default:
		return name, f.idsOf(found)
	}
}

// Twins returns the groups of resources in service whose ids differ only in spelling, in order.
func (f *Fleet) Twins() (groups [][]string) {
	if len(f.spellings) == len(f.members) {
		return nil
	}
	for _, found := range f.spellings {
		if len(found) == 1 {
			continue
		}
		if found = slices.DeleteFunc(slices.Clone(found), func(n Number) bool { return !f.members[n].InService }); len(found) > 1 {
			groups = append(groups, f.idsOf(found))
		}
	}
	slices.SortFunc(groups, func(a, b []string) int { return strings.Compare(a[0], b[0]) })
	return groups
}

func (f *Fleet) idsOf(numbers []Number) (ids []string) {
	for _, n := range numbers {
		ids = append(ids, f.members[n].ID)
	}
	slices.Sort(ids)
	return ids
}

func (f *Fleet) addSpelling(n Number) {
	key := fold.Key(f.members[n].ID)
	f.spellings[key] = append(slices.Clip(f.spellings[key]), n) // other fleets may share the list
}

// removeSpelling undoes the last addSpelling.
func (f *Fleet) removeSpelling(n Number) {
	key := fold.Key(f.members[n].ID)
	if found := f.spellings[key]; len(found) > 1 {
		f.spellings[key] = found[:len(found)-1]
	} else {
		delete(f.spellings, key)
	}
}

// AppendKeys appends the fold.Key of each name.
func AppendKeys(keys, names []string) []string {
	for _, name := range names {
		keys = append(keys, fold.Key(name))
	}
	return keys
}
