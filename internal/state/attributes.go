package state

import (
	"emberline/internal/schema"
)

func (v *view) putAttributes(resource string, a schema.Attributes, by Entered) {
	m := *v.fleet.members[v.fleet.number(resource)]
	v.sum += entrySum(schema.PutAttributes, m.ID, string(a)) - entrySum(schema.PutAttributes, m.ID, string(m.Attributes))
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
func describes(e *schema.Effect, put *schema.Effect) bool {
	return e.Kind == schema.PutAttributes && put.Kind == schema.PutResource && put.Resource.ID == e.Of && schema.Attributes(e.Note).IsSound()
}
