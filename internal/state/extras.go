package state

import (
	"iter"

	"emberline/internal/state/ids"
)

// An extraKind is a short row that some keys have, and of which an overlay only keeps a copy.
type extraKind uint8

const (
	orders       extraKind = iota // see order.go
	acknowledged                  // see outage.go
	reaches                       // see reach.go
	requests                      // see requests.go
	reports                       // of a resource (sighting.go) or of a booking (told.go)
	needs                         // see request_row.go
	lostParts                     // see lost_part.go
	extraKinds

	// extrasInBase is how many kinds a base has among its records. Earlier releases read those.
	extrasInBase = needs
)

func (kind extraKind) part() partKind { return firstExtra + partKind(kind) }

type extraKey struct {
	kind extraKind
	ids.Key
}

func (t *Tables) extra(kind extraKind, k ids.Key) string { return t.ledger.part(k, kind.part()) }

func (t *Tables) setExtra(kind extraKind, k ids.Key, row []byte) {
	t.writes.key(k)
	t.ledger.setPart(k, kind.part(), row)
}

func (o *Overlay) extra(kind extraKind, k ids.Key) string {
	o.reads.key(k)
	if row, ok := o.extras[extraKey{kind, k}]; ok {
		return row
	}
	return o.base.extra(kind, k)
}

func (o *Overlay) setExtra(kind extraKind, k ids.Key, row []byte) {
	text := string(row)
	o.logChange(rowChange{kind: setsExtra, extra: kind, key: k, text: text}, nil, nil)
	setUndoably(o, &o.extras, extraKey{kind, k}, text)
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

// allExtras yields those of one kind, in the order of their keys.
func (t *Tables) allExtras(kind extraKind) iter.Seq2[ids.Key, string] {
	return func(yield func(ids.Key, string) bool) {
		for k := range ids.Key(len(t.ledger.pages) * ids.PageSize) {
			if row := t.extra(kind, k); row != "" && !yield(k, row) {
				return
			}
		}
	}
}
