package state

import (
	"iter"
	"math"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

// listRows is how lists read the rows of Tables or an Overlay. A holder is a booking that has slots. Its record
// has the first of them, and is never in the spill file.
type listRows interface {
	// holder returns a record that is not active for any other key.
	holder(k ids.Key) ledger.Record

	// These leave out the tables below an overlay, and have no order. ownHolders may also leave out
	// the bookings whose commits are outside a range, which it asks for now and then.
	ownHolders(orders func() (from, to uint32)) iter.Seq2[ids.Key, ledger.Record]
	ownPostings() iter.Seq[posting]
	ownSlots() iter.Seq2[fleet.Number, schema.Window]
}

func anyOrder() (from, to uint32) { return 0, math.MaxUint32 }

// holders is ownHolders with the tables below.
func (v *view) holders(orders func() (from, to uint32)) iter.Seq2[ids.Key, ledger.Record] {
	return func(yield func(ids.Key, ledger.Record) bool) {
		if o, overlaid := v.rows.(*Overlay); overlaid {
			for k, r := range o.base.ownHolders(orders) {
				if o.version(k) == nil && !yield(k, r) {
					return
				}
			}
			for k, r := range o.ownHolders(orders) {
				if v.spend(1); !yield(k, r) {
					return
				}
			}
			return
		}
		v.rows.ownHolders(orders)(yield)
	}
}

// postings is ownPostings with the tables below.
func (v *view) postings(yield func(posting) bool) {
	if o, overlaid := v.rows.(*Overlay); overlaid {
		for p := range o.base.ownPostings() {
			if _, hidden := o.posted(p.Key); !hidden && !yield(p) {
				return
			}
		}
	}
	v.rows.ownPostings()(yield)
}

func (t *Tables) holder(k ids.Key) ledger.Record {
	if t.ledger.IsSpilled(k) {
		return ledger.Record{}
	}
	return t.ledger.Get(k)
}

func (t *Tables) ownHolders(commits func() (from, to uint32)) iter.Seq2[ids.Key, ledger.Record] {
	return t.ledger.Active(commits, func() { t.spend(workPerPage) })
}

func (t *Tables) ownPostings() iter.Seq[posting] {
	return func(yield func(posting) bool) {
		for k := range t.ledger.Noticed {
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

func (o *Overlay) holder(k ids.Key) ledger.Record {
	o.reads.Key(k)
	if v := o.version(k); v != nil {
		return o.asHolder(v)
	}
	return o.base.holder(k)
}

func (o *Overlay) asHolder(v *version) (r ledger.Record) {
	if slots := o.grantedTo(v); len(slots) > 0 {
		r = v.Record
		r.SetFirstSlot(ledger.SlotRef{Start: slots[0].Start, Resource: slots[0].Resource, Choice: slots[0].Choice})
		if r.Bits |= ledger.Active; len(slots) > 1 {
			r.Bits |= ledger.Several
		}
	}
	return r
}

func (o *Overlay) ownHolders(func() (from, to uint32)) iter.Seq2[ids.Key, ledger.Record] {
	return func(yield func(ids.Key, ledger.Record) bool) {
		for v := range o.versions.all {
			if r := o.asHolder(v); r.Is(ledger.Active) && !yield(v.key, r) {
				return
			}
		}
	}
}

func (o *Overlay) ownPostings() iter.Seq[posting] { return o.board.values }

func (o *Overlay) ownSlots() iter.Seq2[fleet.Number, schema.Window] {
	return func(yield func(fleet.Number, schema.Window) bool) {
		for _, g := range o.granted {
			if !yield(g.Resource, g.Window) {
				return
			}
		}
	}
}
