package fleet

import (
	"maps"
	"slices"

	"emberline/internal/schema"
)

// A TagList stands for one list of tags, in one order. A fleet has far fewer of them than
// resources, so a search can judge all the resources with the same tags at once. Its number
// means something only to the Reader that gave it.
type TagList uint32

// A TagLists gives numbers to lists of tags, for good.
type TagLists struct {
	lists   [][]string
	keys    [][]string         // the fold.Key of each tag
	numbers map[string]TagList // by row
}

// NewTagLists returns an empty table.
func NewTagLists() *TagLists { return &TagLists{numbers: map[string]TagList{}} }

// Len counts the lists.
func (t *TagLists) Len() int { return len(t.lists) }

// Keys returns the fold.Key of each tag of a list. The caller must not change them.
func (t *TagLists) Keys(list TagList) []string { return t.keys[list] }

// Clone returns a copy that needs no lock in common with t.
func (t *TagLists) Clone() *TagLists {
	return &TagLists{slices.Clone(t.lists), slices.Clone(t.keys), maps.Clone(t.numbers)}
}

func (t *TagLists) intern(tags []string) TagList {
	row := schema.AppendTags(make([]byte, 0, 128), tags)
	if n, ok := t.numbers[string(row)]; ok {
		return n
	}
	in := schema.ReadRow(string(row))
	t.numbers[in.Rest()] = TagList(len(t.lists))
	list := in.Tags(nil)
	t.lists, t.keys = append(t.lists, list), append(t.keys, AppendKeys(nil, list))
	return TagList(len(t.lists) - 1)
}
