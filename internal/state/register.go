package state

import (
	"errors"
	"math"
	"slices"
	"strings"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
	"emberline/internal/state/register"
	"emberline/internal/state/tape"
)

// The register's rows are few and seldom change, so a change counts as one to everything in a Footprint, and no read of them is noted.

// Incident implements Reader.
func (v *view) Incident(name string) *register.Incident {
	v.spendOnNames(name)
	return v.register.Incident(name)
}

// A Visit is a claim with the registered incident of its booking, or nil.
type Visit struct {
	schema.Window
	Incident *register.Incident

	key ids.Key
	ids *ids.Table
}

// Booking returns the id of the booking. Like a Reader's methods, it needs the lock.
func (v Visit) Booking() string { return v.ids.ID(v.key) }

// Visits implements Reader. A season's warnings ask it about every booking, so it reads the records in a loop of their own, in
// which the processor waits for many at once.
func (v *view) Visits(resource string, w schema.Window) []Visit {
	n, ok := v.fleet.Find(resource)
	if !ok {
		return nil
	}
	v.spare.claims = v.meteredClaims(v.spare.claims[:0], n, w, math.MaxInt)
	visits := make([]Visit, 0, len(v.spare.claims))
	var owners [64]names.Owner
	for claims := range slices.Chunk(v.spare.claims, len(owners)) {
		v.spend(2 * workPerRow * len(claims))
		for i, c := range claims {
			owners[i] = v.rows.holder(c.Booking).Owner
		}
		for i, c := range claims {
			visits = append(visits, Visit{c.Window, v.incidentOf(owners[i]), c.Booking, v.names.ids})
		}
	}
	return visits
}

// An incidentCache has the incidents of owners in one list of the register, which never changes in place.
type incidentCache struct {
	of      **register.Incident
	byOwner map[names.Owner]*register.Incident
}

const incidentsCachedMax = 1 << 16

// incidentOf folds no name that is slow to fold.
func (v *view) incidentOf(o names.Owner) *register.Incident {
	all, cache := v.register.Incidents(), &v.spare.incidents
	if len(all) == 0 {
		return nil
	} else if cache.of != &all[0] || len(cache.byOwner) > incidentsCachedMax {
		*cache = incidentCache{&all[0], map[names.Owner]*register.Incident{}}
	}
	incident, known := cache.byOwner[o]
	if !known {
		incident = v.register.IncidentByKey(v.names.owners.Key(o, names.ByIncident))
		cache.byOwner[o] = incident
		v.spend(workPerRow)
	}
	return incident
}

// Incidents implements Reader.
func (v *view) Incidents() []*register.Incident { return v.register.Incidents() }

// Limits implements Reader.
func (v *view) Limits() []*register.Limit { return v.register.Limits() }

var errEntry = errors.New("state: malformed incident, limit or attributes")

// checkEntry is view.check for the effects of this file.
func (v *view) checkEntry(e *schema.Effect) error {
	sound := e.Note == ""
	switch e.Kind {
	case schema.PutIncident:
		sound = sound || register.ReadIncident(e.Of, e.Note) != nil
	case schema.PutLimit:
		sound = sound || register.ReadLimit(e.Of, e.Note) != nil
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
	var by string
	if _, overlaid := v.rows.(*Overlay); overlaid { // it is tentative even ahead of the log, since a missing commit may have removed it
		by = strings.Clone(id)
	}
	if e.Kind == schema.PutAttributes {
		v.putAttributes(e.Of, schema.Attributes(strings.Clone(e.Note)), by)
		return
	}
	was := v.register
	v.sum += v.register.Put(e, by)
	v.rows.onUndo(func() { v.register = was })
}

func (v *view) putAttributes(resource string, a schema.Attributes, by string) {
	m := *v.fleet.Member(v.fleet.Number(resource))
	v.sum += register.SumOf(schema.PutAttributes, m.ID, string(a)) - register.SumOf(schema.PutAttributes, m.ID, string(m.Attributes))
	if m.Attributes = a; by != "" {
		m.Described = &fleet.Description{By: by, Tentative: v.tentative}
	}
	v.rows.putMember(&m)
}

// entryIsOvertaken is Overlay.isOvertaken for the effects of this file.
func (o *Overlay) entryIsOvertaken(c *change, e *schema.Effect, own ledger.Record) bool {
	if i := o.register.Incident(e.Of); e.Kind == schema.PutIncident && i != nil {
		return o.follows(i.Version, c)
	} else if l := o.register.Limit(e.Of); e.Kind == schema.PutLimit && l != nil {
		return o.follows(l.Version, c)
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
	for _, i := range t.register.Incidents() {
		add(schema.PutIncident, i.Name, i.Row())
	}
	for _, l := range t.register.Limits() {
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

// describes reports whether an effect gives sound attributes to the resource that another has put. It then can't fail, and
// needs no trial, which would copy the fleet for each unit of an import.
func describes(e *schema.Effect, put *schema.Effect) bool {
	return e.Kind == schema.PutAttributes && put.Kind == schema.PutResource && put.Resource.ID == e.Of && schema.Attributes(e.Note).IsSound()
}
