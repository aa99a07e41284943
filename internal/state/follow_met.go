package state

// metNames are the names of the commit at hand whose numbers a follower has found already. They only spare the effects their
// lookups, and are forgotten after the commit. Such a commit has one row, so the owner and the source are those of any row that it sets.
type metNames struct {
	booking string // the id of its first effect's row
	key     key
	labels  Labels // of that row
	owner   owner  // for those, unless it is anybody
	source  sourceNumber
}

func (m *metNames) forget() { m.booking, m.owner, m.source = "", anybody, 0 }

// intern is idTable.intern.
func (v *view) intern(id string) key {
	if met := &v.spare.met; id == met.booking && id != "" {
		return met.key
	}
	return v.names.ids.intern(id)
}

// labels is ownerTable.labels. What it returns may last only as long as the commit at hand.
func (v *view) labels(o owner) Labels {
	if met := &v.spare.met; o == met.owner && o != anybody {
		return met.labels
	}
	return v.names.owners.labels(o)
}

// label is ownerTable.label for labels alone.
func (v *view) label(l *Labels) owner {
	if met := &v.spare.met; met.owner != anybody && met.labels == *l {
		return met.owner
	}
	return v.names.owners.label(labelRow{Labels: *l})
}
