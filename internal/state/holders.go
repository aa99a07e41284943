package state

import (
	"iter"
	"maps"
	"math"
	"math/bits"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
)

// listRows is how lists read the rows of Tables or an Overlay. A holder is a booking that has slots. Its record
// has the first of them, and is never in the spill file.
type listRows interface {
	// holder returns a record that is not active for any other key.
	holder(k ids.Key) record

	// These leave out the tables below an overlay, and have no order. ownHolders may also leave out
	// the bookings whose commits are outside a range, which it asks for now and then.
	ownHolders(orders func() (from, to uint32)) iter.Seq2[ids.Key, record]
	ownPostings() iter.Seq[posting]
	ownSlots() iter.Seq2[fleet.Number, schema.Window]
}

func anyOrder() (from, to uint32) { return 0, math.MaxUint32 }

// holders is ownHolders with the tables below.
func (v *view) holders(orders func() (from, to uint32)) iter.Seq2[ids.Key, record] {
	return func(yield func(ids.Key, record) bool) {
		if o, overlaid := v.rows.(*Overlay); overlaid {
			for k, r := range o.base.ownHolders(orders) {
				if o.version(k) == nil && !yield(k, r) {
					return
				}
			}
		}
		v.rows.ownHolders(orders)(yield)
	}
}

// postings is ownPostings with the tables below.
func (v *view) postings(yield func(posting) bool) {
	if o, overlaid := v.rows.(*Overlay); overlaid {
		for p := range o.base.ownPostings() {
			if _, hidden := o.board[p.Key]; !hidden && !yield(p) {
				return
			}
		}
	}
	v.rows.ownPostings()(yield)
}

func (t *Tables) holder(k ids.Key) record {
	if t.ledger.isSpilled(k) {
		return record{}
	}
	return t.ledger.get(k)
}

func (t *Tables) ownHolders(orders func() (from, to uint32)) iter.Seq2[ids.Key, record] {
	return func(yield func(ids.Key, record) bool) {
		for n := range t.ledger.pages {
			from, to := orders()
			if !t.ledger.chunks[n/pagesPerChunk].mayHave(from, to) {
				continue
			}
			t.spend(workPerPage)
			for keys := t.ledger.keysWith(n, active, active); keys != 0; keys &= keys - 1 {
				k := ids.Key(n*ids.PageSize + bits.TrailingZeros32(keys))
				if r := t.ledger.get(k); (r.order-from <= to-from || r.order == 0) && !yield(k, r) {
					return
				}
			}
		}
	}
}

// mayHave reports whether a chunk can have a holder that is of a commit in some range, or of none.
func (c *chunk) mayHave(from, to uint32) bool { return c.earliest <= to && from <= c.latest }

func (c *chunk) noteOrder(r *record) {
	switch {
	case r.order == 0 && r.is(active):
		c.earliest, c.latest = 0, math.MaxUint32
	case c.latest == 0:
		c.earliest, c.latest = r.order, r.order
	case r.order != 0:
		c.earliest, c.latest = min(c.earliest, r.order), max(c.latest, r.order)
	}
}

func (t *Tables) ownPostings() iter.Seq[posting] {
	return func(yield func(posting) bool) {
		for k := range t.ledger.noticed {
			if t.spend(workPerRow); !yield(t.posting(k)) {
				return
			}
		}
	}
}

func (t *Tables) ownSlots() iter.Seq2[fleet.Number, schema.Window] {
	return func(yield func(fleet.Number, schema.Window) bool) {
		for n := range t.calendars {
			t.spend(t.calendars[n].Size() * workPerPage)
			for c := range t.calendars[n].During(schema.Window{End: schema.MinuteMax}) {
				if !yield(fleet.Number(n), c.Window) {
					return
				}
			}
		}
	}
}

func (t *Tables) ownNumbered(yield func(ids.Key) bool) {
	for n := range t.ledger.pages {
		t.spend(workPerPage * workPerRow)
		for keys := t.ledger.keysWith(n, hasAnnex, hasAnnex); keys != 0; keys &= keys - 1 {
			if k := ids.Key(n*ids.PageSize + bits.TrailingZeros32(keys)); t.extra(requests, k) != "" && !yield(k) {
				return
			}
		}
	}
}

func (o *Overlay) holder(k ids.Key) record {
	o.reads.key(k)
	if v := o.version(k); v != nil {
		return o.asHolder(v)
	}
	return o.base.holder(k)
}

func (o *Overlay) asHolder(v *version) (r record) {
	if slots := o.grantedTo(v); len(slots) > 0 {
		r = v.record
		r.setFirstSlot(slotRef{slots[0].Start, slots[0].Resource, slots[0].Choice})
		if r.bits |= active; len(slots) > 1 {
			r.bits |= several
		}
	}
	return r
}

func (o *Overlay) ownHolders(func() (from, to uint32)) iter.Seq2[ids.Key, record] {
	return func(yield func(ids.Key, record) bool) {
		for v := range o.versions.all {
			if r := o.asHolder(v); r.is(active) && !yield(v.key, r) {
				return
			}
		}
	}
}

func (o *Overlay) ownPostings() iter.Seq[posting] { return maps.Values(o.board) }

func (o *Overlay) ownSlots() iter.Seq2[fleet.Number, schema.Window] {
	return func(yield func(fleet.Number, schema.Window) bool) {
		for _, g := range o.granted {
			if !yield(g.Resource, g.Window) {
				return
			}
		}
	}
}
