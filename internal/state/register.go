package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
	"emberline/internal/state/tape"
)

// The register has what an agency says of its own work: its incidents and its duty limits. These rows are few and seldom
// change, so a change copies a whole list, and counts as a change to everything in a Footprint. No read of them is noted.

// Limits on the register.
const (
	IncidentsMax = 4096
	LimitsMax    = 64
	PriorityMax  = 5
)

// An Incident is a fire that has been registered. A booking is for it if its label has the same IncidentKey.
type Incident struct {
	Name     string
	At       geo.Point
	Priority uint8 // 1 is the highest, and 0 is none
	Entered
}

// A Limit is the most time for which a unit may be booked in any window of some length. It is for a kind or for a tag.
type Limit struct {
	ID        string
	Kind, Tag string
	Most, Per schema.Minute
	Entered

	selects string // the fold.Key of the kind or the tag
}

// Entered is what the state adds to a row of the register.
type Entered struct {
	Tentative    bool
	key, version string // the latter is the id of its write, in an overlay
	sum          uint64
}

// Key returns the IncidentKey of an incident, or the id of a limit.
func (e *Entered) Key() string { return e.key }

func (e *Entered) entered() *Entered { return e }

type registerRow interface {
	comparable
	entered() *Entered
}

// A register's lists are in the order of their keys, and are never changed in place.
type register struct {
	incidents []*Incident
	limits    []*Limit
}

// Row returns all of the incident but its name.
func (i *Incident) Row() string { return string(append(schema.AppendPoint(nil, i.At), i.Priority)) }

// ReadIncident is the inverse of Incident.Row. It returns nil for anything else.
func ReadIncident(name, row string) *Incident {
	in := schema.ReadRow(row)
	if i := (Incident{Name: name, At: in.Point(), Priority: in.Byte()}); in.Done() {
		return &i
	}
	return nil
}

// Row returns all of the limit but its id.
func (l *Limit) Row() string {
	return string(binary.AppendUvarint(binary.AppendUvarint(schema.AppendText(schema.AppendText(nil, l.Kind), l.Tag), uint64(l.Most)), uint64(l.Per)))
}

// ReadLimit is the inverse of Limit.Row. It returns nil for anything else.
func ReadLimit(id, row string) *Limit {
	in := schema.ReadRow(row)
	if l := (Limit{ID: id, Kind: in.Text(), Tag: in.Text(), Most: schema.Minute(in.Uint32()), Per: schema.Minute(in.Uint32())}); in.Done() {
		return &l
	}
	return nil
}

// Standing orders priorities: a lower number comes first, and no priority comes last. The incident may be nil.
func (i *Incident) Standing() uint8 {
	if i == nil || i.Priority == 0 {
		return PriorityMax
	}
	return min(i.Priority, PriorityMax) - 1
}

func findEntry[T registerRow](list []T, key string) (at int, row T) {
	at, found := slices.BinarySearchFunc(list, key, func(row T, key string) int { return strings.Compare(row.entered().key, key) })
	if found {
		row = list[at]
	}
	return at, row
}

// IncidentKey returns what two labels have in common if they name one incident.
func IncidentKey(name string) string { return names.LabelKey(name) }

// Incident implements Reader.
func (v *view) Incident(name string) *Incident {
	if len(v.register.incidents) == 0 {
		return nil
	}
	_, i := findEntry(v.register.incidents, IncidentKey(name))
	return i
}

// Incidents implements Reader.
func (v *view) Incidents() []*Incident { return v.register.incidents }

// Limits implements Reader.
func (v *view) Limits() []*Limit { return v.register.limits }

var errEntry = errors.New("state: malformed incident, limit or attributes")

// checkEntry is view.check for the effects of this file.
func (v *view) checkEntry(e *schema.Effect) error {
	sound := e.Note == ""
	switch e.Kind {
	case schema.PutIncident:
		sound = sound || ReadIncident(e.Of, e.Note) != nil
	case schema.PutLimit:
		sound = sound || ReadLimit(e.Of, e.Note) != nil
	case schema.PutAttributes:
		_, known := v.fleet.Find(e.Of)
		sound = known && schema.Attributes(e.Note).IsSound()
	}
	if !sound {
		return errEntry
	}
	return nil
}

// putEntry carries out one of them, for the write with an id.
func (v *view) putEntry(e *schema.Effect, id string) {
	name, row := strings.Clone(e.Of), strings.Clone(e.Note)
	entered := Entered{key: entryKey(e), sum: entrySum(e.Kind, name, row)}
	if _, overlaid := v.rows.(*Overlay); overlaid { // even ahead of the log, since a missing commit may have removed it
		entered.Tentative, entered.version = true, strings.Clone(id)
	}
	switch e.Kind {
	case schema.PutIncident:
		enter(v, &v.register.incidents, entered, ReadIncident(name, row))
	case schema.PutLimit:
		l := ReadLimit(name, row)
		if l != nil {
			l.selects = fold.Key(cmp.Or(l.Kind, l.Tag))
		}
		enter(v, &v.register.limits, entered, l)
	case schema.PutAttributes:
		v.putAttributes(name, schema.Attributes(row), entered)
	}
}

func entryKey(e *schema.Effect) string {
	if e.Kind == schema.PutIncident {
		return strings.Clone(IncidentKey(e.Of))
	}
	return strings.Clone(e.Of)
}

// entrySum is a row's part of the state's sum.
func entrySum(kind schema.EffectKind, name, row string) uint64 {
	if row == "" {
		return 0
	}
	return xxhash.Sum64(append(schema.AppendText([]byte{byte(kind)}, name), row...))
}

// enter replaces the row with a key, or removes it if the new one is nil.
func enter[T registerRow](v *view, list *[]T, entered Entered, row T) {
	var none T
	was := *list
	at, old := findEntry(was, entered.key)
	rest := was[at:]
	if old != none {
		v.sum, rest = v.sum-old.entered().sum, rest[1:]
	}
	var added []T
	if row != none {
		*row.entered(), v.sum, added = entered, v.sum+entered.sum, []T{row}
	}
	*list = slices.Concat(was[:at], added, rest)
	v.rows.onUndo(func() { *list = was })
}

// entryIsOvertaken is Overlay.isOvertaken for the effects of this file.
func (o *Overlay) entryIsOvertaken(c *change, e *schema.Effect, own ledger.Record) bool {
	if _, i := findEntry(o.register.incidents, entryKey(e)); e.Kind == schema.PutIncident && i != nil {
		return o.follows(i.version, c)
	} else if _, l := findEntry(o.register.limits, e.Of); e.Kind == schema.PutLimit && l != nil {
		return o.follows(l.version, c)
	} else if n, ok := o.fleet.Find(e.Of); e.Kind == schema.PutAttributes && ok {
		return o.fleet.Member(n).Described != nil && o.follows(o.fleet.Member(n).Described.By, c)
	}
	return tookEffect(own)
}

// entryRows returns an effect for each row that the effects of this file have left, as a checkpoint and a base have them.
func (t *Tables) entryRows() (rows []string) {
	add := func(kind schema.EffectKind, name, row string) {
		rows = append(rows, string(schema.AppendText([]byte{byte(kind)}, name))+row)
	}
	for _, i := range t.register.incidents {
		add(schema.PutIncident, i.Name, i.Row())
	}
	for _, l := range t.register.limits {
		add(schema.PutLimit, l.ID, l.Row())
	}
	for _, m := range t.fleet.Members() {
		if m.Attributes != "" {
			add(schema.PutAttributes, m.ID, string(m.Attributes))
		}
	}
	return rows
}

// restoreEntry takes one of those back. The sum has always counted it.
func (t *Tables) restoreEntry(row string) bool {
	in, sum := schema.ReadRow(row), t.sum
	e := schema.Effect{Kind: schema.EffectKind(in.Byte()), Of: in.Text()}
	if e.Note = in.Rest(); e.Note == "" || t.checkEntry(&e) != nil {
		return false
	}
	t.putEntry(&e, "")
	t.sum = sum
	return true
}

func transferEntries(t *tape.Tape, s *Tables) {
	rows := s.entryRows()
	tape.List(t, &rows, func(row *string) {
		if t.Text(row); t.Loading() && !s.restoreEntry(*row) {
			t.Fail()
		}
	})
}
