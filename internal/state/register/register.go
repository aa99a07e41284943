// Package register holds what an agency says of its own work: its incidents and its duty limits.
// These rows are few and seldom change, so a change copies a whole list, and readers may keep any row or list.
package register

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/fold"
	"emberline/internal/schema"
)

// A Register has the incidents and the limits. The zero value is empty. Its lists are never changed in place, so a copy of it is a fork.
type Register struct {
	incidents []*Incident
	limits    []*Limit
}

// Incident returns the one that a label stands for, or nil.
func (r *Register) Incident(name string) *Incident {
	if len(r.incidents) == 0 {
		return nil
	}
	return r.IncidentByKey(IncidentKey(name))
}

// IncidentByKey is Incident for a label's IncidentKey.
func (r *Register) IncidentByKey(key string) *Incident {
	_, i := findEntry(r.incidents, key)
	return i
}

// Incidents returns all, by their keys. The caller must not change them.
func (r *Register) Incidents() []*Incident { return r.incidents }

// Limit returns the one with an id, or nil.
func (r *Register) Limit(id string) *Limit {
	_, l := findEntry(r.limits, id)
	return l
}

// Limits returns all, by id. The caller must not change them.
func (r *Register) Limits() []*Limit { return r.limits }

// Put carries out a PutIncident or a PutLimit, and returns what that adds to the sum of the state.
// In an overlay it is given the id of the write, and the row is then tentative.
func (r *Register) Put(e *schema.Effect, tentativeBy string) (sum uint64) {
	name, row := strings.Clone(e.Of), strings.Clone(e.Note)
	entered := Entered{tentativeBy != "", tentativeBy, KeyOf(e), SumOf(e.Kind, name, row)}
	if e.Kind == schema.PutIncident {
		return enter(&r.incidents, entered, ReadIncident(name, row))
	}
	l := ReadLimit(name, row)
	if l != nil {
		l.selects = fold.Key(cmp.Or(l.Kind, l.Tag))
	}
	return enter(&r.limits, entered, l)
}

// Limits on the register.
const (
	IncidentsMax = 4096
	LimitsMax    = 64
	PriorityMax  = 5
)

// Entered is what the register adds to a row.
type Entered struct {
	Tentative bool
	Version   string // the id of its write, while it is tentative
	key       string
	sum       uint64
}

// Key returns the IncidentKey of an incident, or the id of a limit.
func (e *Entered) Key() string { return e.key }

func (e *Entered) entered() *Entered { return e }

type registerRow interface {
	comparable
	entered() *Entered
}

func findEntry[T registerRow](list []T, key string) (at int, row T) {
	at, found := slices.BinarySearchFunc(list, key, func(row T, key string) int { return strings.Compare(row.entered().key, key) })
	if found {
		row = list[at]
	}
	return at, row
}

// enter replaces the row with a key, or removes it if the new one is nil. It returns what that adds to the sum.
func enter[T registerRow](list *[]T, entered Entered, row T) (sum uint64) {
	var none T
	was := *list
	at, old := findEntry(was, entered.key)
	rest := was[at:]
	if old != none {
		sum, rest = -old.entered().sum, rest[1:]
	}
	var added []T
	if row != none {
		*row.entered(), sum, added = entered, sum+entered.sum, []T{row}
	}
	*list = slices.Concat(was[:at], added, rest)
	return sum
}

// KeyOf returns the key of the row that an effect puts.
func KeyOf(e *schema.Effect) string {
	if e.Kind == schema.PutIncident {
		return strings.Clone(IncidentKey(e.Of))
	}
	return strings.Clone(e.Of)
}

// SumOf is a row's part of the state's sum.
func SumOf(kind schema.EffectKind, name, row string) uint64 {
	if row == "" {
		return 0
	}
	return xxhash.Sum64(append(schema.AppendText([]byte{byte(kind)}, name), row...))
}
