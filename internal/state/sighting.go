package state

import "encoding/binary"

// A move may say when its unit was seen. The latest such time of each resource is kept beside the order of its edits.

// SetSighted records that time in the result of a move, in seconds since 1970.
func (r *Result) SetSighted(at uint32) {
	r.Attributes = WithAttribute(r.Attributes, tagSighted, string(binary.AppendUvarint(nil, uint64(at))))
}

// Sighted implements Reader.
func (v *view) Sighted(resource string) uint32 {
	in := ReadRow(v.rows.extra(reports, v.keyOf(Target{ResourceTable, resource}.spelling())))
	return in.Uint32()
}

func (v *view) noteSighting(c *change, resource string) {
	if at := c.attribute(tagSighted); at != "" {
		v.rows.setExtra(reports, v.names.ids.intern(Target{ResourceTable, resource}.spelling()), []byte(at))
	}
}
