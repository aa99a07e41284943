package state

import (
	"emberline/internal/schema"
	"emberline/internal/state/ledger"
)

// A move may say when its unit was seen. The latest such time of each resource is kept beside the order of its edits.

// Sighted implements Reader.
func (v *view) Sighted(resource string) uint32 {
	in := schema.ReadRow(v.rows.extra(ledger.Reports, v.keyOf(orderID(schema.Target{Table: schema.ResourceTable, ID: resource}))))
	return in.Uint32()
}

func (v *view) noteSighting(c *change, resource string) {
	if at := c.Attribute(schema.TagSighted); at != "" {
		v.rows.setExtra(ledger.Reports, v.names.ids.Intern(orderID(schema.Target{Table: schema.ResourceTable, ID: resource})), []byte(at))
	}
}
