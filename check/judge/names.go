package judge

import (
	"slices"

	"check/record"
)

// spellings gives each resource's id by its key. That is how the first put_resource had it.
type spellings map[string]string

func (s spellings) stored(name string) string {
	if id, known := s[record.Key(name)]; known {
		return id
	}
	return name
}

// resolve gives a copy of a write in which resources have their stored ids. Kinds and tags stay as they were typed.
func (s spellings) resolve(w record.Write) record.Write {
	switch {
	case w.Book != nil:
		w.Book = new(*w.Book)
	case w.Amend != nil:
		w.Amend = new(*w.Amend)
	case w.PutResource != nil:
		w.PutResource = new(*w.PutResource)
		w.PutResource.ID = s.stored(w.PutResource.ID)
		s[record.Key(w.PutResource.ID)] = w.PutResource.ID
	case w.Move != nil:
		w.Move = new(*w.Move)
		w.Move.Resource = s.stored(w.Move.Resource)
	case w.OutOfService != nil:
		w.OutOfService = new(*w.OutOfService)
		w.OutOfService.Resource = s.stored(w.OutOfService.Resource)
	}
	if wish := w.Wish(); wish != nil {
		wish.Needs = slices.Clone(wish.Needs)
		for i := range wish.Needs {
			need := &wish.Needs[i]
			need.Resource, need.Else = s.stored(need.Resource), slices.Clone(need.Else)
			for i := range need.Else {
				need.Else[i].Resource = s.stored(need.Else[i].Resource)
			}
		}
	}
	return w
}

func sameName(a, b string) bool { return a == b || record.Key(a) == record.Key(b) }

func hasName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(n string) bool { return sameName(n, name) })
}
