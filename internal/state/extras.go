package state

import (
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
)

// An extra is a part of an entry of which an overlay only keeps a copy. These have their own files:
// Orders in order.go, Acknowledged in outage.go, Reaches in reach.go, Requests in request_number.go,
// Reports in resource.go and told.go, Needs in request_row.go, and LostParts in request_lost_part.go.

// extrasInBase are those that a base has among its records. Earlier releases read them.
var extrasInBase = [...]ledger.PartKind{ledger.Orders, ledger.Acknowledged, ledger.Reaches, ledger.Requests, ledger.Reports}

func (t *Tables) extra(kind ledger.PartKind, k ids.Key) string { return t.ledger.Part(k, kind) }

func (t *Tables) setExtra(kind ledger.PartKind, k ids.Key, row []byte) {
	t.writes.Key(k)
	if x := t.names.index.labels[names.ByOwner]; x != nil && kind == ledger.Reports {
		for o := range t.toldOwners(k) {
			t.noteChange(x, o)
		}
	}
	t.ledger.SetPart(k, kind, row)
}

func (o *Overlay) extra(kind ledger.PartKind, k ids.Key) string {
	o.reads.Key(k)
	if row, ok := o.extras.get(extraKey{kind, k}); ok {
		return row
	}
	return o.base.extra(kind, k)
}

func (o *Overlay) setExtra(kind ledger.PartKind, k ids.Key, row []byte) {
	text := string(row)
	o.logChange(rowChange{kind: setsExtra, extra: kind, key: k, text: text}, nil, nil)
	o.extras.set(o, extraKey{kind, k}, text)
}

// setUndoably sets a value in one of an overlay's maps, which may be nil.
func setUndoably[K comparable, V any](o *Overlay, m *map[K]V, k K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	if before, ok := (*m)[k]; ok {
		o.onUndo(func() { (*m)[k] = before })
	} else {
		o.onUndo(func() { delete(*m, k) })
	}
	(*m)[k] = value
}
