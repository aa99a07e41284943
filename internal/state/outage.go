package state

import (
	"encoding/binary"
	"iter"
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

func addOutage(o *fleet.Outage, other fleet.Outage) {
	*o = fleet.Outage{Hash: o.Hash + other.Hash, By: other.By, Tentative: o.Tentative || other.Tentative}
}

func (v *view) outageOf(slots []fleet.Slot) (sum fleet.Outage) {
	v.eachOutage(slots, func(o fleet.Outage, _ *schema.ServiceWindow) { addOutage(&sum, o) })
	return sum
}

// eachOutage gives f each outage with its service window, or with nil if it is of the whole resource.
func (v *view) eachOutage(slots []fleet.Slot, f func(fleet.Outage, *schema.ServiceWindow)) {
	for _, g := range slots {
		v.reads.Place(g.Resource)
		m := v.fleet.Member(g.Resource)
		if v.spend(len(m.Windows) / windowsPerWork); !m.InService {
			f(fleet.Outage{Hash: m.Outage.Hash, By: m.Outage.By, Tentative: m.Tentative}, nil)
		}
		for _, w := range m.Windows {
			if w.Overlaps(g.Window) {
				v.spend(2)
				f(fleet.Outage{Hash: schema.NameHash(w.ID), By: v.names.owners.Intern(w.By), Tentative: w.Tentative}, w)
			}
		}
	}
}

// acknowledgedOf returns the outages of a booking that have been acknowledged, in order, each after the hash of the name that did so.
func (v *view) acknowledgedOf(k ids.Key) (all []uint64) {
	for in := schema.ReadRow(v.rows.extra(ledger.Acknowledged, k)); in.Rest() != ""; {
		all = append(all, uint64(in.Fixed32())|uint64(in.Fixed32())<<32)
	}
	return all
}

// acknowledgedMax is the most that are kept for one name and booking. Only made-up marks have so many.
const acknowledgedMax = 4 * schema.OutagesMax

// acknowledge adds to those. None is taken back, so marks need no order.
func (v *view) acknowledge(k ids.Key, name string, outages []uint32) {
	if len(outages) == 0 {
		return
	}
	all, by := v.acknowledgedOf(k), uint64(schema.NameHash(name))<<32
	from, _ := slices.BinarySearch(all, by)
	if to, _ := slices.BinarySearch(all, by+1<<32); to-from > acknowledgedMax {
		all = slices.Delete(all, from, to)
	}
	for _, h := range outages {
		all = append(all, by|uint64(h))
	}
	slices.Sort(all)
	v.row = v.row[:0]
	for _, h := range slices.Compact(all) {
		v.row = binary.LittleEndian.AppendUint64(v.row, h)
	}
	v.rows.setExtra(ledger.Acknowledged, k, v.row)
}

// outagesOf returns the outages of a booking's slots that its owner has yet to acknowledge, and the others.
func (v *view) outagesOf(k ids.Key, name string, slots []fleet.Slot) (news, seen []uint32) {
	all, by := v.acknowledgedOf(k), uint64(schema.NameHash(name))<<32
	v.eachOutage(slots, func(o fleet.Outage, _ *schema.ServiceWindow) {
		if _, ok := slices.BinarySearch(all, by|uint64(o.Hash)); ok {
			seen = append(seen, o.Hash)
		} else {
			news = append(news, o.Hash)
		}
	})
	slices.Sort(news)
	slices.Sort(seen)
	return slices.Compact(news), slices.Compact(seen)
}

// outageIsMixed reports whether an overlay has changed a booking, its notice or its outages. No commit need have had all three as they are.
func (v *view) outageIsMixed(k ids.Key, out fleet.Outage) bool {
	o, overlaid := v.rows.(*Overlay)
	if !overlaid {
		return false
	}
	_, noticed := o.posted(k)
	return noticed || o.version(k) != nil || o.base.outageOf(o.base.slotsOf(k, o.base.record(k))).Hash != out.Hash
}

func (v *view) isDown(n fleet.Number, w schema.Window) bool {
	m := v.fleet.Member(n)
	v.spend(len(m.Windows) / windowsPerWork)
	return m.DownDuring(w)
}

// downtimes yields the times at which resources are out of service.
func (v *view) downtimes() iter.Seq2[fleet.Number, schema.Window] {
	return func(yield func(fleet.Number, schema.Window) bool) {
		for n, m := range v.fleet.Members() {
			if !m.InService && !yield(fleet.Number(n), schema.Window{End: schema.MinuteMax}) {
				return
			}
			for _, w := range m.Windows {
				if !yield(fleet.Number(n), w.Window) {
					return
				}
			}
		}
	}
}
