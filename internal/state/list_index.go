package state

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
)

// A listIndex tells a list where to look. It says which keys have ever had a booking or a notice with some label,
// in any view that shares the names. Nothing is taken out of it, so it needs no undo and no copy for a fork,
// and a list checks each key against its own view.
//
// Each part is built when a list first needs it, and kept up from then on. A replica that is asked for no list
// pays nothing. journal/lists.md has the figures.
type listIndex struct {
	labels  [names.LabelKinds]*labelIndex
	lengths *slotLengths
	numbers *numberIndex
}

// A labelIndex has a group for each value of one kind of label.
type labelIndex struct {
	kind    names.LabelKind
	owners  *names.Owners
	byKey   map[string]*group
	byOwner []*group
}

// A group has the keys that may have one label.
type group struct {
	number            int
	bookings, notices ids.Set
}

func (x *labelIndex) groupOf(o names.Owner) *group {
	for int(o) >= len(x.byOwner) {
		label := x.owners.Key(names.Owner(len(x.byOwner)), x.kind)
		if x.byKey[label] == nil {
			x.byKey[strings.Clone(label)] = &group{number: len(x.byKey)}
		}
		x.byOwner = append(x.byOwner, x.byKey[label])
	}
	return x.byOwner[o]
}

// groups returns how many there are for all the owners so far.
func (x *labelIndex) groups() int {
	x.groupOf(names.Owner(x.owners.Len()))
	return len(x.byKey)
}

// find returns an empty group for a label that nothing has.
func (x *labelIndex) find(label string) *group { return cmp.Or(x.byKey[label], &group{number: -1}) }

// slotLengths has the longest slot that each resource has had. A record has the start of a slot but not its end,
// so this spares a look at the calendar for one that is long over.
type slotLengths []schema.Minute

func (l *slotLengths) note(n fleet.Number, w schema.Window) {
	for int(n) >= len(*l) {
		*l = append(*l, 0)
	}
	(*l)[n] = max((*l)[n], w.End-w.Start)
}

func (l *slotLengths) mayReach(s ledger.SlotRef, m schema.Minute) bool {
	return uint64(s.Start)+uint64((*l)[s.Resource]) > uint64(m)
}

func (x *listIndex) noteBooking(k ids.Key, o names.Owner, slots []fleet.Slot) {
	if len(slots) == 0 {
		return
	}
	for _, labels := range &x.labels {
		if labels != nil {
			labels.groupOf(o).bookings.Add(k)
		}
	}
	if x.lengths != nil {
		for _, g := range slots {
			x.lengths.note(g.Resource, g.Window)
		}
	}
}

func (x *listIndex) noteNotices(k ids.Key, notices string) {
	for _, labels := range &x.labels {
		if labels != nil {
			labels.noteNotices(posting{Key: k, notices: notices})
		}
	}
}

func (x *labelIndex) noteNotices(p posting) {
	for h := range p.heads {
		if h.kind.IsChange() {
			x.groupOf(h.owner).notices.Add(p.Key)
		}
	}
}

// labelIndex returns a part of the index that has all of the view's rows.
func (v *view) labelIndex(kind names.LabelKind) *labelIndex {
	x := &v.names.index.labels[kind]
	if *x == nil {
		*x = &labelIndex{kind: kind, owners: v.names.owners, byKey: map[string]*group{}}
	}
	v.completeIndex()
	return *x
}

// slotLengths likewise returns that part.
func (v *view) slotLengths() *slotLengths {
	index := &v.names.index
	if index.lengths == nil {
		index.lengths = new(slotLengths)
	}
	v.completeIndex()
	return index.lengths
}

// completeIndex adds the rows that the view had before some part of the index was begun.
func (v *view) completeIndex() {
	whole := v.names.index
	if v.indexed == whole {
		return
	}
	lacking := whole
	for kind, x := range v.indexed.labels {
		if x == whole.labels[kind] {
			lacking.labels[kind] = nil
		}
	}
	if v.indexed.lengths == whole.lengths {
		lacking.lengths = nil
	}
	if v.indexed.numbers == whole.numbers {
		lacking.numbers = nil
	}
	switch rows := v.rows.(type) {
	case *Overlay:
		rows.base.completeIndex()
		lacking.addRows(rows)
		rows.indexed, rows.unindexed = whole, rows.undo.len()
	case *Tables:
		lacking.addRows(rows)
		if rows.noteIndexed(whole); rows.source.tables != nil {
			rows.source.tables.noteIndexed(rows.source.begun)
		}
	}
}

// noteIndexed records that some parts of the index have all the rows of the tables.
func (t *Tables) noteIndexed(parts listIndex) {
	if x := parts.labels[names.ByOwner]; x != nil && t.indexed.labels[names.ByOwner] == nil { // any owner's rows may differ from those of an older fork
		t.changedAt = slices.Repeat([]uint64{t.head}, x.groups())
	}
	for kind, x := range parts.labels {
		t.indexed.labels[kind] = cmp.Or(x, t.indexed.labels[kind])
	}
	t.indexed.lengths, t.indexed.numbers = cmp.Or(parts.lengths, t.indexed.lengths), cmp.Or(parts.numbers, t.indexed.numbers)
}

func (x *listIndex) addRows(rows listRows) {
	t, committed := rows.(*Tables) // only those can learn from a snapshot that they are indexed, so an overlay must not be cut short
	for _, labels := range &x.labels {
		if labels == nil {
			continue
		}
		for k, r := range rows.ownHolders(anyOrder) {
			if labels.groupOf(r.Owner).bookings.Add(k); committed {
				t.spend(workPerRow)
			}
		}
		for p := range rows.ownPostings() {
			labels.noteNotices(p)
		}
	}
	if x.lengths != nil {
		for n, w := range rows.ownSlots() {
			x.lengths.note(n, w)
		}
	}
	if committed && x.numbers != nil {
		x.numbers.addRows(t)
	}
}

// reindex follows an Undo, which may have brought back rows that were replaced before the index was begun.
func (o *Overlay) reindex() {
	if o.undo.len() < o.unindexed {
		o.unindexed = o.undo.len()
		o.indexed.addRows(o)
	}
}

// A selection has the groups of the labels that a filter names, the smallest first.
type selection []selected

type selected struct {
	*labelIndex
	*group
}

func (v *view) selection(want schema.Labels) (s selection) {
	for kind := range names.LabelKinds {
		if label := names.KeyOf(want, kind); label != "" {
			x := v.labelIndex(kind)
			s = append(s, selected{x, x.find(label)})
		}
	}
	slices.SortStableFunc(s, func(a, b selected) int { return cmp.Compare(a.bookings.Len(), b.bookings.Len()) })
	return s
}

func (s selection) has(o names.Owner) bool {
	return !slices.ContainsFunc(s, func(x selected) bool { return x.groupOf(o) != x.group })
}

// holdersIn yields the active bookings of a selection that is not empty, in the order of their keys.
func (v *view) holdersIn(s selection) iter.Seq2[ids.Key, ledger.Record] {
	return func(yield func(ids.Key, ledger.Record) bool) {
		for k := range s[0].bookings.Clone().All {
			v.spend(2)
			if r := v.rows.holder(k); r.Is(ledger.Active) && s.has(r.Owner) && !yield(k, r) {
				return
			}
		}
	}
}
