package state

import (
	"strings"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ledger"
)

// FleetMax is the most resources in a fleet. A put of one more is rejected.
const FleetMax = ledger.ResourcesMax

var noMember fleet.Member

// putResource carries out the put of the write with an id.
func (v *view) putResource(r *schema.Resource, id, by string) {
	n, ok := v.fleet.Find(r.ID)
	v.putResourceAt(n, ok, r, id, by)
}

// putResourceAt is given the resource's number, if it has one.
func (v *view) putResourceAt(n fleet.Number, has bool, r *schema.Resource, id, by string) {
	old := &noMember
	if has {
		old = v.fleet.Member(n)
		v.reads.Place(n)
		v.sum -= old.Sum
	}
	m := fleet.NewMember(r, old, v.names.tagLists)
	if !m.InService && m.Outage.Hash == 0 {
		m.Outage = fleet.Outage{Hash: schema.NameHash(id), By: v.names.owners.Intern(by)}
	}
	if _, overlaid := v.rows.(*Overlay); overlaid {
		m.PutBy = strings.Clone(id) // or it would keep the whole message that brought the write
	}
	v.sum, m.Tentative, m.Likely = v.sum+m.Sum, v.tentative, n
	v.rows.putMember(m)
}

// A move may say when its unit was seen. The latest such time of each resource is kept beside the order of its edits.

// Sighted implements Reader.
func (v *view) Sighted(resource string) uint32 {
	v.spend(2)
	in := schema.ReadRow(v.rows.extra(ledger.Reports, v.keyOf(orderID(schema.Target{Table: schema.ResourceTable, ID: resource}))))
	return in.Uint32()
}

func (v *view) noteSighting(c *change, resource string) {
	if at := c.Attribute(schema.TagSighted); at != "" {
		v.rows.setExtra(ledger.Reports, v.names.ids.Intern(orderID(schema.Target{Table: schema.ResourceTable, ID: resource})), []byte(at))
	}
}
