package state

import (
	"iter"
	"maps"
	"slices"
)

// Attributes are facts about a resource, such as its capacity or its vendor: a name and a value for each, as texts, in
// the order of the names. They are no part of the resource's row, so a put or a move leaves them unless a PutAttributes follows.
type Attributes string

// AttributesOf leaves out the empty values.
func AttributesOf(values map[string]string) Attributes {
	var row []byte
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if values[name] != "" {
			row = AppendText(AppendText(row, name), values[name])
		}
	}
	return Attributes(row)
}

// All yields the names and their values.
func (a Attributes) All() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for in := ReadRow(string(a)); in.Rest() != "" && yield(in.Text(), in.Text()); {
		}
	}
}

// Map is the inverse of AttributesOf. It is never nil.
func (a Attributes) Map() map[string]string { return maps.Collect(a.All()) }

// Get returns a value, or "".
func (a Attributes) Get(name string) string {
	for found, value := range a.All() {
		if found == name {
			return value
		}
	}
	return ""
}

// IsSound reports whether AttributesOf could have made them.
func (a Attributes) IsSound() bool { return AttributesOf(a.Map()) == a }

func (v *view) putAttributes(resource string, a Attributes, by Entered) {
	m := *v.fleet.members[v.fleet.number(resource)]
	v.sum += entrySum(PutAttributes, m.ID, string(a)) - entrySum(PutAttributes, m.ID, string(m.Attributes))
	if m.Attributes, by.Tentative = a, v.tentative; by.version != "" {
		m.described = &by
	}
	v.rows.putMember(&m)
}

// attributesInDoubt reports whether they may not be those that the member's last put has left for good. A result
// that comes ahead of the log leaves those of the view unless it states any, and a missing commit may have changed them.
func (m *member) attributesInDoubt() bool {
	if m.described == nil {
		return m.putBy != ""
	}
	return m.described.Tentative || m.described.version != m.putBy
}

// describes reports whether an effect gives sound attributes to the resource that another has put. It then can't fail, and
// needs no trial, which would copy the fleet for each unit of an import.
func (e *Effect) describes(put *Effect) bool {
	return e.Kind == PutAttributes && put.Kind == PutResource && put.Resource.ID == e.Of && Attributes(e.Note).IsSound()
}
