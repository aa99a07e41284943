package bayou

import (
	"time"

	"emberline/internal/state"
)

// DraftOn returns a draft on some tables, which takes its writes from BatchOf.
func DraftOn(t *state.Tables, rules Rules, past Past) *Draft {
	l := NewLog(rules, 1, nil, nil)
	l.applied.Tables, l.head.Commit = t, CSN(t.Head())
	return NewDraft(l, rules, past)
}

// BatchOf is Take for given writes. All that came before them counts as committed.
func (d *Draft) BatchOf(writes []*Write, now time.Time) *Batch {
	d.queued.Add(int64(len(writes)))
	return &Batch{draft: d, now: now, writes: writes, head: d.at, last: true}
}

// Sum is that of the draft's tables.
func (d *Draft) Sum() uint64 { return d.tables.Sum() }
