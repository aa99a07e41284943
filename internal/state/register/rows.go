package register

import (
	"encoding/binary"
	"fmt"
	"slices"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/names"
)

// An Incident is a fire that has been registered. A booking is for it if its label has the same IncidentKey.
type Incident struct {
	Name     string
	At       geo.Point
	Priority uint8 // 1 is the highest, and 0 is none
	Entered
}

// IncidentKey returns what two labels have in common if they name one incident.
func IncidentKey(name string) string { return names.LabelKey(name) }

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

// Standing orders priorities: a lower number comes first, and no priority comes last. The incident may be nil.
func (i *Incident) Standing() uint8 {
	if i == nil || i.Priority == 0 {
		return PriorityMax
	}
	return min(i.Priority, PriorityMax) - 1
}

// A Limit is the most time for which a unit may be booked in any window of some length. It is for a kind or for a tag.
type Limit struct {
	ID        string
	Kind, Tag string
	Most, Per schema.Minute
	Entered

	selects string // the fold.Key of the kind or the tag
}

// String names the limit and says what it is.
func (l *Limit) String() string {
	subject := "kind " + l.Kind
	if l.Kind == "" {
		subject = "tag " + l.Tag
	}
	return fmt.Sprintf("%s (%s hours in any %s for the %s)", l.ID, l.Most.Hours(), l.Per.Hours(), subject)
}

// Binds reports whether the limit is for a resource, given the fold.Key of its kind and of its tags.
func (l *Limit) Binds(kind string, tags []string) bool {
	return l.Kind != "" && l.selects == kind || l.Kind == "" && slices.Contains(tags, l.selects)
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
