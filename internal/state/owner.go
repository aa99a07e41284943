package state

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"

	"emberline/internal/fold"
)

// An owner stands for the name that owns a booking, together with the crew and the incident that
// it was made for: few of their combinations occur, so one number is cheaper than three. For an id
// that no write has yet, it stands for the crews that have cancelled it ahead. Like keys, owners
// differ from replica to replica, and only their names may affect a result.
type owner uint32

// Labels are what bookings are listed by.
type Labels struct{ Owner, Crew, Incident string }

// A labelRow is all that an owner stands for. The last two are empty if they are as usual; see Effect.SetRow.
type labelRow struct {
	Labels
	maker, noted string
}

// matcher returns a test for the labels that a filter selects. An empty label matches any, and a crew or an incident any spelling.
func (want Labels) matcher() func(Labels) bool {
	crew, incident := fold.Key(want.Crew), fold.Key(want.Incident)
	return func(l Labels) bool {
		return (want.Owner == "" || want.Owner == l.Owner) && (crew == "" || fold.HasKey(l.Crew, crew)) && (incident == "" || fold.HasKey(l.Incident, incident))
	}
}

// anybody includes every name. It is whose booking a dispatcher cancels ahead.
const anybody owner = 0

// nameSeparator joins the names of one owner. No name has a control character.
const nameSeparator = "\n"

const (
	// labelSeparator follows a name if a crew, as a text, and an incident follow it.
	labelSeparator = 0
	// rareSeparator stands in its place if the rest of a labelRow comes first, as two texts.
	rareSeparator = 1
)

// An ownerTable gives numbers to names, for good. A write adds at most two. It has an index of its
// own in the place of a map, so that prefetch.go can wait for the memory of many lookups at once.
type ownerTable struct {
	names []string // by owner, less one
	index []owner  // open addressing; a power of two, and at most half full
	seed  maphash.Seed
	row   []byte
}

func newOwnerTable() *ownerTable {
	return &ownerTable{index: make([]owner, 16), seed: maphash.MakeSeed()}
}

func (t *ownerTable) clone() *ownerTable {
	return &ownerTable{names: slices.Clone(t.names), index: slices.Clone(t.index), seed: t.seed}
}

func (t *ownerTable) intern(name string) owner { return t.label(labelRow{Labels: Labels{Owner: name}}) }

// home leaves the row of some labels in t.row, and returns where in the index to start looking for it.
func (t *ownerTable) home(l labelRow) int {
	if t.row = append(t.row[:0], l.Owner...); l.maker != "" || l.noted != "" {
		t.row = append(AppendText(AppendText(AppendText(append(t.row, rareSeparator), l.maker), l.noted), l.Crew), l.Incident...)
	} else if l.Crew != "" || l.Incident != "" {
		t.row = append(AppendText(append(t.row, labelSeparator), l.Crew), l.Incident...)
	}
	return int(maphash.Bytes(t.seed, t.row) & uint64(len(t.index)-1))
}

func (t *ownerTable) label(l labelRow) owner {
	i := t.home(l)
	for ; t.index[i] != anybody; i = (i + 1) % len(t.index) {
		if o := t.index[i]; t.names[o-1] == string(t.row) {
			return o
		}
	}
	t.names = append(t.names, string(t.row))
	if t.index[i] = owner(len(t.names)); 2*len(t.names) > len(t.index) {
		t.reindex()
	}
	return owner(len(t.names))
}

func (t *ownerTable) reindex() {
	t.index = make([]owner, 2<<bits.Len(uint(len(t.names))))
	for n, name := range t.names {
		i := int(maphash.String(t.seed, name) & uint64(len(t.index)-1))
		for t.index[i] != anybody {
			i = (i + 1) % len(t.index)
		}
		t.index[i] = owner(n + 1)
	}
}

// name returns the names that o stands for. It is empty for anybody.
func (t *ownerTable) name(o owner) string { return t.labels(o).Owner }

func (t *ownerTable) labels(o owner) Labels { return t.unpack(o).Labels }

func (t *ownerTable) unpack(o owner) (l labelRow) {
	if o == anybody {
		return l
	}
	row, end := t.names[o-1], 0
	for end < len(row) && row[end] > rareSeparator {
		end++
	}
	l.Owner = row[:end]
	in := ReadRow(row[end:])
	if in.Byte() == rareSeparator {
		l.maker, l.noted = in.Text(), in.Text()
	}
	l.Crew, l.Incident = in.Text(), in.Rest()
	return l
}

// An ownerSet says of each owner whether it is wanted. If it is nil, all are.
type ownerSet []bool

func (s ownerSet) has(o owner) bool { return s == nil || s[o] }

func (t *ownerTable) matching(want Labels) ownerSet {
	if want == (Labels{}) {
		return nil
	}
	matches := want.matcher()
	set := make(ownerSet, len(t.names)+1)
	for o := range set {
		set[o] = matches(t.labels(owner(o)))
	}
	return set
}

// ownerBit stands for a name in a small filter, which it shares with one name in 64.
func ownerBit(name string) uint64 { return 1 << (NameHash(name) % 64) }

// cancellers returns for whom an id that no write has yet is cancelled, after one more cancel.
func (t *ownerTable) cancellers(r record, name string, ifOwn bool) owner {
	switch {
	case !ifOwn:
		return anybody
	case !r.is(cancelled):
		return t.intern(name)
	case r.owner == anybody || slices.Contains(strings.Split(t.name(r.owner), nameSeparator), name):
		return r.owner
	}
	return t.intern(t.name(r.owner) + nameSeparator + name)
}
