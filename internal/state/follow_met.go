package state

// metNames are the names of the commit at hand whose numbers a follower has found already. They only spare the effects their
// lookups, and are forgotten after the commit. Such a commit has one row, so the owner and the source are those of any row that it sets.
type metNames struct {
	booking string // the id of its first effect's row
	key     key
	labels  Labels // of that row
	owner   owner  // for those, unless it is anybody
	source  sourceNumber
	notice  packedNotice

	// The last edit that was packed, and of what.
	edit    []byte
	entries int
	editID  string
	lines   []Line
}

func (m *metNames) forget() {
	m.booking, m.owner, m.source, m.notice.effect, m.editID = "", anybody, 0, nil, ""
}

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

// isNamed reports whether an owner is of a name.
func (v *view) isNamed(o owner, name string) bool {
	if met := &v.spare.met; o == met.owner && o != anybody {
		return met.labels.Owner == name
	}
	return v.names.owners.name(o) == name
}

// packEdit is lineSets.appendEdit, in scratch space. A cancel needs the same for its order and its request.
func (v *view) packEdit(w *Word) (edit []byte, entries int) {
	m := &v.spare.met
	if m.source == 0 || m.editID != w.ID || len(m.lines) != len(w.Lines) || len(m.lines) > 0 && &m.lines[0] != &w.Lines[0] {
		m.edit, m.entries = v.names.lines.appendEdit(m.edit[:0], w.By, w.ID, w.Lines)
		if m.source != 0 {
			m.editID, m.lines = w.ID, w.Lines
		}
	}
	return m.edit, m.entries
}

// label is ownerTable.label for labels alone.
func (v *view) label(l *Labels) owner {
	if met := &v.spare.met; met.owner != anybody && met.labels == *l {
		return met.owner
	}
	return v.names.owners.label(labelRow{Labels: *l})
}
