package schema

import (
	"iter"
	"maps"
	"slices"

	"emberline/internal/schema/geo"
)

// A Resource is a tender, an aircraft, or anything else that one booking holds at a time.
type Resource struct {
	ID, Kind  string
	At        geo.Point
	Tags      []string
	InService bool

	Attributes Attributes // no part of its row
}

// Clone returns a copy that the caller may keep and modify.
func (r Resource) Clone() Resource {
	r.Tags = slices.Clone(r.Tags)
	return r
}

// TagsMax is the most tags that a resource has.
const TagsMax = 32

// AppendResource appends all the fields of r.
func AppendResource(b []byte, r *Resource) []byte {
	return appendResourceFields(AppendText(b, r.ID), r)
}

func appendResourceFields(b []byte, r *Resource) []byte {
	b = AppendText(b, r.Kind)
	b = AppendPoint(b, r.At)
	return AppendFlag(AppendTags(b, r.Tags), r.InService)
}

// Resource reads what AppendResource wrote, and reuses r.Tags.
func (in *RowReader) Resource(r *Resource) {
	r.ID = in.Text()
	in.ResourceFields(r)
}

// ResourceFields reads what follows a resource's id.
func (in *RowReader) ResourceFields(r *Resource) {
	r.Kind, r.At = in.Text(), in.Point()
	r.Tags = in.Tags(r.Tags)
	r.InService = in.Count(1) == 1
}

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

// A ServiceWindow is a time for which a resource is out of service. It has the id of the write that made it.
type ServiceWindow struct {
	ID, Resource string
	Window
	By, Note  string
	Tentative bool
}
