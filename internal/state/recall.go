package state

import "slices"

// A notice can be put on a booking that a base has left out, as when a camp's amend commits after the archive.
// The change is spelled out from the booking and from the notice before it. So the result brings both back first,
// and from then on the replica treats them as a voter does.

// Recall restores the records of some ids, and their notices that it has. It uses Note, which has a text for each
// id, with its row as in a base. It changes nothing at a replica that has forgotten nothing.
const Recall EffectKind = 20

// Recollection implements Reader.
func (v *view) Recollection(id, author string) string {
	var rows []byte
	for k, r := v.find(id); v.mayBeLeftOut(k, r) && len(rows) < ResultMax; r = v.rows.record(k) {
		// Anybody can leave a notice on any id, so the others' might not fit. Each is recalled when its own owner writes.
		owner := v.names.owners.name(r.owner)
		rows = AppendText(rows, string(v.appendRecord(nil, k, r, nil, func(name string) bool { return name == author || name == owner })))
		// Only the book that is its version shows that a booking was diverted.
		if k = key(r.version - 1); r.version == 0 || !v.rows.record(k).isBooking() {
			break
		}
	}
	if k, c := v.keyOf(id), v.rows.TurnedAway(id, author); rows == nil && k != noKey && c != 0 && c <= v.season.Commit { // all that it has left is its notice
		rows = AppendText(rows, string(v.appendRecord(nil, k, record{}, nil, func(name string) bool { return name == author })))
	}
	return string(rows)
}

// mayBeLeftOut reports whether a write came before the last archive, and held nothing in open time then.
func (v *view) mayBeLeftOut(k key, r record) bool {
	old := func(r record) bool { return r.is(known) && !r.is(tentative) && uint64(r.order) <= v.season.Commit }
	return old(r) && (r.version == 0 || old(v.rows.record(key(r.version-1)))) && EndOf(v.export(v.slotsOf(k, r))) <= v.season.Before
}

func (v *view) recall(rows string) {
	for in := ReadRow(rows); in.Rest() != "" && v.Base() != 0; {
		if s, ok := v.readRecord(ReadRow(in.Text())); ok && !s.is(known) {
			v.restoreNotices(&s)
		} else if ok && v.mayHaveForgotten(&s) {
			v.restore(&s)
		}
	}
}

// mayHaveForgotten reports whether a row may be one that the base has left out. The sketch alone can't say:
// a result that comes ahead of the log may recall what commits that are still missing have made or changed.
func (v *view) mayHaveForgotten(s *spelledRecord) bool {
	had := v.rows.record(s.key)
	return uint64(s.order) <= v.Base() && v.Forgot(v.names.ids.id(s.key)) != No && (!had.isBooking() || had.version == s.version)
}

// A spelledRecord is a row of a base that has been read.
type spelledRecord struct {
	key
	record
	slots     []grant
	conflicts []uint64
	notices   []posted
}

// restore gives the state a record that it lacks, or has only a stand-in for. The sum has always counted its slots.
func (v *view) restore(s *spelledRecord) {
	had := v.rows.record(s.key)
	taken := func(g grant) bool { return v.rows.claimant(g.resource, g.Window, s.key) != noKey }
	if had.is(tentative) || slices.ContainsFunc(s.slots, taken) {
		return
	}
	if !had.isBooking() {
		s.bits |= had.bits & contested
		v.rows.setRecord(s.key, s.record)
		v.rows.setBooking(s.key, s.record, nil, s.slots)
	}
	v.restoreNotices(s)
}

func (v *view) restoreNotices(s *spelledRecord) {
	for i := range s.notices {
		if p := &s.notices[i]; v.names.owners.name(p.owner) == v.names.owners.name(s.owner) {
			v.post(s.key, p, s.slots)
		} else {
			v.post(s.key, p, nil)
		}
	}
}
