package ledger

import (
	"cmp"
	"maps"
	"slices"

	"emberline/internal/state/spill"
	"emberline/internal/state/tape"
)

// Transfer passes a ledger through a tape, with what it has spilled. One that loads must have only its Policy.
func Transfer(t *tape.Tape, l *Ledger) {
	transferArena(t, &l.arena)
	tape.Word(t, &l.unmoved)
	tape.List(t, &l.pages, func(p *ledgerPage) {
		tape.Word(t, &p.rows)
		tape.Word(t, &p.spilled)
		tape.Word(t, &p.noticed)
	})
	tape.List(t, &l.chunks, func(c *chunk) {
		tape.Word(t, &c.order)
		tape.Word(t, &c.start)
		tape.Word(t, &c.earliest)
		tape.Word(t, &c.latest)
		tape.Word(t, &c.dead)
		tape.Word(t, &c.spilled)
		tape.Word(t, &c.wide)
		transferBatches(t, c, l.File)
	})
	long := slices.SortedFunc(maps.Keys(l.apart), func(a, b partKey) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.kind, b.kind)) })
	tape.List(t, &long, func(at *partKey) {
		part := l.apart[*at]
		tape.Word(t, &at.key)
		tape.Word(t, &at.kind)
		if t.Text(&part); t.Loading() {
			l.keepApart(*at, &part)
		}
	})
	if t.Loading() {
		l.beginSweep() // in case it was written in a flood
	}
}

// transferBatches passes what a chunk has in the spill file, the oldest first. Loading gives it new places.
func transferBatches(t *tape.Tape, c *chunk, spillFile spill.File) {
	var batches []string
	for place := c.lastBatch; place != 0; {
		var records string
		place, records = getBatch(spillFile, place)
		batches = slices.Insert(batches, 0, records)
	}
	tape.List(t, &batches, func(records *string) {
		if t.Text(records); t.Loading() && !t.Failed() {
			c.lastBatch = putBatch(spillFile, c.lastBatch, []byte(*records))
		}
	})
}
