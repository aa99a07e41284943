package state

// metNames are the names of the commit at hand whose numbers a follower has found already. They only spare the effects their
// lookups, and are forgotten after the commit. Such a commit has one row, so the owner and the source are those of any row that it sets.
type metNames struct {
	booking string // the id of its first effect's row
	key     key
	counted bool   // that id has a counter
	labels  Labels // of that row
	owner   owner  // for those, unless it is anybody
	source  sourceNumber
	notice  packedNotice

	resource string // that it puts
	number   resourceNumber

	id      string // its own, if that has a counter
	counter uint64
	author  term
	client  *clientMeaning

	// The last edit that was packed, and of what.
	edit    []byte
	entries int
	editID  string
	lines   []Line
}

func (m *metNames) forget() {
	m.booking, m.owner, m.source, m.notice.effect, m.editID, m.resource, m.id = "", anybody, 0, nil, "", "", ""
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

// isCounted may report false of any id.
func (v *view) isCounted(id string) bool { return v.spare.met.counted && id == v.spare.met.booking }

// findResource is fleet.numbers.find.
func (v *view) findResource(id string) (resourceNumber, bool) {
	if met := &v.spare.met; id == met.resource && id != "" {
		return met.number, true
	}
	return v.fleet.numbers.find(id)
}

// hashClient is the function of that name. It needs the author of the commit at hand.
func (v *view) hashClient(by, id string) (client uint32, counter uint64) {
	met := &v.spare.met
	if id != met.id || id == "" {
		return hashClient(by, id)
	} else if m := met.client; m.orderHash == 0 || m.author != met.author {
		m.author = met.author
		m.orderHash, _ = hashClient(by, id)
	}
	return met.client.orderHash, met.counter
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
		client, counter := v.hashClient(w.By, w.ID)
		m.edit, m.entries = v.names.lines.appendEdit(m.edit[:0], client, counter, w.By, w.Lines)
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
