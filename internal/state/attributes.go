package state

import (
	"emberline/internal/schema"
	"emberline/internal/state/fleet"
)

func (v *view) putAttributes(resource string, a schema.Attributes, by Entered) {
	m := *v.fleet.Member(v.fleet.Number(resource))
	v.sum += entrySum(schema.PutAttributes, m.ID, string(a)) - entrySum(schema.PutAttributes, m.ID, string(m.Attributes))
	if m.Attributes, by.Tentative = a, v.tentative; by.version != "" {
		m.Described = &fleet.Description{By: by.version, Tentative: by.Tentative}
	}
	v.rows.putMember(&m)
}

// describes reports whether an effect gives sound attributes to the resource that another has put. It then can't fail, and
// needs no trial, which would copy the fleet for each unit of an import.
func describes(e *schema.Effect, put *schema.Effect) bool {
	return e.Kind == schema.PutAttributes && put.Kind == schema.PutResource && put.Resource.ID == e.Of && schema.Attributes(e.Note).IsSound()
}
