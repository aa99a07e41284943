package state

import (
	"slices"
	"strings"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/intern"
)

// An owner stands for the name that owns a booking, together with the crew and the incident that
// it was made for: few of their combinations occur, so one number is cheaper than three. For an id
// that no write has yet, it stands for the crews that have cancelled it ahead. Like keys, owners
// differ from replica to replica, and only their names may affect a result.
type owner uint32

// A labelRow is all that an owner stands for. The last two are empty if they are as usual; see Effect.SetRow.
type labelRow struct {
	schema.Labels
	maker, noted string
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

// An ownerTable gives numbers to names, for good. A write adds at most two.
type ownerTable struct {
	names intern.Table[owner] // by owner, less one
	keys  ownerKeys
	index listIndex
}

func newOwnerTable() *ownerTable { return &ownerTable{} }

func (t *ownerTable) clone() *ownerTable {
	return &ownerTable{names: t.names.Clone(), keys: ownerKeys{t.keys.upTo, slices.Clip(t.keys.slow)}}
}

func (t *ownerTable) intern(name string) owner {
	return t.label(labelRow{Labels: schema.Labels{Owner: name}})
}

func (t *ownerTable) label(l labelRow) owner {
	o := t.names.Intern(mem.Frozen(l.append(make([]byte, 0, 128)))) + 1
	t.foldNew()
	return o
}

func (l *labelRow) append(b []byte) []byte {
	if b = append(b, l.Owner...); l.maker != "" || l.noted != "" {
		b = append(schema.AppendText(schema.AppendText(schema.AppendText(append(b, rareSeparator), l.maker), l.noted), l.Crew), l.Incident...)
	} else if l.Crew != "" || l.Incident != "" {
		b = append(schema.AppendText(append(b, labelSeparator), l.Crew), l.Incident...)
	}
	return b
}

// name returns the names that o stands for. It is empty for anybody.
func (t *ownerTable) name(o owner) string { return t.labels(o).Owner }

func (t *ownerTable) labels(o owner) schema.Labels { return t.unpack(o).Labels }

func (t *ownerTable) unpack(o owner) (l labelRow) {
	if o == anybody {
		return l
	}
	row, end := t.names.Text(o-1), 0
	for end < len(row) && row[end] > rareSeparator {
		end++
	}
	l.Owner = row[:end]
	in := schema.ReadRow(row[end:])
	if in.Byte() == rareSeparator {
		l.maker, l.noted = in.Text(), in.Text()
	}
	l.Crew, l.Incident = in.Text(), in.Rest()
	return l
}

// ownerBit stands for a name in a small filter, which it shares with one name in 64.
func ownerBit(name string) uint64 { return 1 << (schema.NameHash(name) % 64) }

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
