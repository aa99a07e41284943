package state

import (
	"maps"
	"slices"
)

// A namedRows is a table of rows that are few and never change, but are replaced. An overlay's has
// those of the tables below it, and nil for a row that it has removed.
type namedRows[T any] struct {
	own   map[string]*T
	below *namedRows[T]
	count int
	// shared is set while a fork may have the same map. There may be a service window for every unit and night.
	shared bool
}

func (t *namedRows[T]) get(id string) *T {
	row, ok := t.own[id]
	if !ok && t.below != nil {
		return t.below.own[id]
	}
	return row
}

// set replaces a row, or removes it if row is nil. It returns how to undo that.
func (t *namedRows[T]) set(id string, row *T) (undo func()) {
	old := t.get(id)
	if old == nil {
		t.count++
	}
	if row == nil {
		t.count--
	}
	if t.own == nil {
		t.own = map[string]*T{}
	} else if t.shared {
		t.own = maps.Clone(t.own)
	}
	t.shared = false
	if t.own[id] = row; row == nil && t.below == nil {
		delete(t.own, id)
	}
	return func() { t.set(id, old) }
}

// all returns the rows by id.
func (t *namedRows[T]) all() (rows []*T) {
	ids := slices.Collect(maps.Keys(t.own))
	if t.below != nil {
		ids = slices.AppendSeq(ids, maps.Keys(t.below.own))
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if row := t.get(id); row != nil {
			rows = append(rows, row)
		}
	}
	return rows
}

func (t *namedRows[T]) clone() namedRows[T] { return t.cloneOver(nil) }

func (t *namedRows[T]) cloneOver(below *namedRows[T]) namedRows[T] {
	t.shared = true
	return namedRows[T]{own: t.own, below: below, count: t.count, shared: true}
}

func (t *namedRows[T]) overlay() namedRows[T] { return namedRows[T]{below: t, count: t.count} }
