// Package names gives small numbers to the things that millions of rows repeat: whose a booking is, with its crew
// and incident (Owners), and where and to whom an answer was given (Sources).
//
// Invariants:
//
//  1. A number keeps its meaning for good. Tables, their forks and their overlays share these tables, and any may add to them.
//  2. Numbers differ from replica to replica, so only what they stand for may affect a result, a sum or an answer.
package names

import (
	"slices"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/intern"
	"emberline/internal/state/tape"
)

// An Owner stands for the name that owns a booking, together with the crew and the incident that
// it was made for: few of their combinations occur, so one number is cheaper than three. For an id
// that no write has yet, it stands for the crews that have cancelled it ahead. Like keys, owners
// differ from replica to replica, and only their names may affect a result.
type Owner uint32

// A Labels is all that an owner stands for. The last two are empty if they are as usual; see schema.Effect.SetRow.
type Labels struct {
	schema.Labels
	Maker, Noted string
}

// Anybody includes every name. It is whose booking a dispatcher cancels ahead.
const Anybody Owner = 0

const (
	// labelSeparator follows a name if a crew, as a text, and an incident follow it.
	labelSeparator = 0
	// rareSeparator stands in its place if the rest of a Labels comes first, as two texts.
	rareSeparator = 1
)

// An Owners gives numbers to names, for good. A write adds at most two. The zero value is empty.
type Owners struct {
	names intern.Table[Owner] // by owner, less one
	keys  ownerKeys
}

// Len returns the highest Owner so far.
func (t *Owners) Len() int { return t.names.Len() }

// SetShared says whether several goroutines are reading t. Meanwhile adding to it panics with intern.ErrShared.
func (t *Owners) SetShared(shared bool) { t.names.SetShared(shared) }

// TransferOwners passes a table through a tape. One that loads must be empty.
func TransferOwners(t *tape.Tape, table *Owners) {
	if intern.Transfer(t, &table.names); t.Loading() {
		table.foldNew()
	}
}

// Clone returns a copy that needs no lock in common with t.
func (t *Owners) Clone() *Owners {
	return &Owners{names: t.names.Clone(), keys: ownerKeys{t.keys.upTo, slices.Clip(t.keys.slow)}}
}

// Intern returns the Owner for a name without labels.
func (t *Owners) Intern(name string) Owner {
	return t.Label(Labels{Labels: schema.Labels{Owner: name}})
}

// Label returns the Owner for some labels.
func (t *Owners) Label(l Labels) Owner {
	o := t.names.Intern(mem.Frozen(l.append(make([]byte, 0, 128)))) + 1
	t.foldNew()
	return o
}

func (l *Labels) append(b []byte) []byte {
	if b = append(b, l.Owner...); l.Maker != "" || l.Noted != "" {
		b = append(schema.AppendText(schema.AppendText(schema.AppendText(append(b, rareSeparator), l.Maker), l.Noted), l.Crew), l.Incident...)
	} else if l.Crew != "" || l.Incident != "" {
		b = append(schema.AppendText(append(b, labelSeparator), l.Crew), l.Incident...)
	}
	return b
}

// Name returns the names that o stands for. It is empty for anybody.
func (t *Owners) Name(o Owner) string { return t.Labels(o).Owner }

// Labels returns the name, the crew and the incident that o stands for.
func (t *Owners) Labels(o Owner) schema.Labels { return t.Unpack(o).Labels }

// Unpack is the inverse of Label.
func (t *Owners) Unpack(o Owner) (l Labels) {
	if o == Anybody {
		return l
	}
	row, end := t.names.Text(o-1), 0
	for end < len(row) && row[end] > rareSeparator {
		end++
	}
	l.Owner = row[:end]
	in := schema.ReadRow(row[end:])
	if in.Byte() == rareSeparator {
		l.Maker, l.Noted = in.Text(), in.Text()
	}
	l.Crew, l.Incident = in.Text(), in.Rest()
	return l
}

// Portable returns an owner with all its labels, in a form that means the same at every replica.
func (t *Owners) Portable(o Owner) string {
	if o == Anybody {
		return ""
	}
	return "=" + t.names.Text(o-1)
}

// FromPortable is the inverse of Portable.
func (t *Owners) FromPortable(spelling string) Owner {
	if spelling == "" {
		return Anybody
	}
	return t.Intern(spelling[1:])
}
