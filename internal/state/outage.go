package state

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// An outage stands for the writes that have put some slots out of service. The hash is of
// their ids, so a resource that comes back and goes out again is news again.
type outage struct {
	hash      uint32 // zero if there are none
	by        owner  // the author of one of them
	tentative bool
}

func (v *view) outageBy(c *change) outage {
	return outage{hash: NameHash(c.id), by: v.names.owners.intern(c.By)}
}

// NameHash returns a short hash that is never zero, and is the same in every release.
func NameHash(name string) uint32 { return uint32(xxhash.Sum64String(name))>>5 | 1<<27 }

func (o *outage) add(other outage) {
	*o = outage{o.hash + other.hash, other.by, o.tentative || other.tentative}
}

func (v *view) outageOf(slots []grant) (sum outage) {
	v.eachOutage(slots, func(o outage, _ *ServiceWindow) { sum.add(o) })
	return sum
}

// eachOutage gives f each outage with its service window, or with nil if it is of the whole resource.
func (v *view) eachOutage(slots []grant, f func(outage, *ServiceWindow)) {
	for _, g := range slots {
		m := v.fleet.members[g.resource]
		if !m.InService {
			f(outage{m.outage.hash, m.outage.by, m.tentative}, nil)
		}
		for _, w := range m.windows {
			if w.Overlaps(g.Window) {
				f(outage{NameHash(w.ID), v.names.owners.intern(w.By), w.Tentative}, w)
			}
		}
	}
}

// Outages names the writes that have put a booking's slots out of service, by the hashes of their ids in rising order.
//
// If there are many, it starts with a zero, a hash of the slots and a commit. Those stand for all the
// service windows up to that commit, since a window never opens again. If the rest are still too many, one sum
// stands for them, so that the end of any is news.
type Outages string

// OutagesMax is the most words in an Outages.
const OutagesMax = 64

const outageBytes = 4

func packOutages(words ...uint32) Outages {
	var b []byte
	for _, w := range words {
		b = binary.BigEndian.AppendUint32(b, w)
	}
	return Outages(b)
}

func sumOutages(hashes []uint32) Outages {
	var sum uint32
	for _, h := range hashes {
		sum += h
	}
	return packOutages(sum)
}

// manyOutages returns how an Outages of these slots starts if it has a commit.
func (v *view) manyOutages(slots []grant) Outages {
	return packOutages(0, uint32(v.fleet.hashSlots(0, slots)))
}

func (v *view) outagesOf(slots []grant) Outages {
	all := v.outagesAfter(0, slots)
	if len(all) <= OutagesMax/2 { // which leaves room for With
		return packOutages(all...)
	}
	through := v.showsWindowsThrough(slots)
	head, rest := v.manyOutages(slots)+packOutages(through), v.outagesAfter(through, slots)
	switch {
	case len(head)/outageBytes+len(rest) <= OutagesMax:
		return head + packOutages(rest...)
	case len(all) <= OutagesMax:
		return packOutages(all...)
	}
	return head + sumOutages(rest)
}

// namesAll reports whether o names all the outages of some slots.
func (v *view) namesAll(o Outages, slots []grant) bool {
	after, many := strings.CutPrefix(string(o), string(v.manyOutages(slots)))
	if !many || after == "" {
		return o.include(packOutages(v.outagesAfter(0, slots)...))
	}
	named, rest := Outages(after[outageBytes:]), v.outagesAfter(binary.BigEndian.Uint32([]byte(after[:outageBytes])), slots)
	return named.include(packOutages(rest...)) || named.include(sumOutages(rest))
}

// outagesAfter returns the hashes of some slots' outages in order, less those of the service windows up to a commit.
func (v *view) outagesAfter(commit uint32, slots []grant) (hashes []uint32) {
	v.eachOutage(slots, func(o outage, w *ServiceWindow) {
		if commit == 0 || w == nil || v.commitOf(w) > commit {
			hashes = append(hashes, o.hash)
		}
	})
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// commitOf returns the commit of a service window. A tentative one is after all others.
func (v *view) commitOf(w *ServiceWindow) uint32 {
	if _, r := v.find(w.ID); r.is(known) && !r.is(tentative) {
		return r.order
	}
	return math.MaxUint32
}

// showsWindowsThrough returns a commit up to which this view has every service window of some slots that may be open.
// It goes by the log alone, since a result that has come ahead of the log says nothing of the commits before it.
func (v *view) showsWindowsThrough(slots []grant) uint32 {
	log, last, limit := v, uint32(0), uint32(math.MaxUint32)
	if o, overlaid := v.rows.(*Overlay); overlaid {
		log = &o.base.view
	}
	for _, g := range slots {
		for _, w := range log.ServiceWindows(v.fleet.members[g.resource].ID) {
			if !w.Overlaps(g.Window) {
				continue
			}
			if last = max(last, log.commitOf(w)); v.windows.get(w.ID) == nil { // its end may be undone
				limit = min(limit, log.commitOf(w)-1)
			}
		}
	}
	return min(last, limit)
}

// include reports whether o has all of some others.
func (o Outages) include(others Outages) bool {
	for ; o != "" && others != ""; o = o[outageBytes:] {
		if o[:outageBytes] == others[:outageBytes] {
			others = others[outageBytes:]
		}
	}
	return others == ""
}

// cut sets apart the three words that stand for many service windows, if o has them.
func (o Outages) cut() (head, rest Outages) {
	if len(o) < 3*outageBytes || o[:outageBytes] != packOutages(0) {
		return "", o
	}
	return o[:3*outageBytes], o[3*outageBytes:]
}

// With adds other outages of the same slots to o, as far as there is room. Of two commits it keeps the later.
func (o Outages) With(others Outages) Outages {
	head, o := o.cut()
	later, others := others.cut()
	if later > head {
		head, o, others = later, others, o
	}
	var all []string
	for rest := string(o + others); rest != "" && len(head)/outageBytes+len(all) < OutagesMax; rest = rest[outageBytes:] {
		if !slices.Contains(all, rest[:outageBytes]) {
			all = append(all, rest[:outageBytes])
		}
	}
	slices.Sort(all)
	return head + Outages(strings.Join(all, ""))
}

func (in *RowReader) outages() Outages {
	o := in.Text()
	sound := o != "" && len(o)%outageBytes == 0 && len(o) <= OutagesMax*outageBytes
	if in.Require(sound); !sound {
		return ""
	}
	return Outages(o)
}

// downtimes yields the times at which resources are out of service.
func (v *view) downtimes() iter.Seq2[resourceNumber, Window] {
	return func(yield func(resourceNumber, Window) bool) {
		for n, m := range v.fleet.members {
			if !m.InService && !yield(resourceNumber(n), Window{End: MinuteMax}) {
				return
			}
			for _, w := range m.windows {
				if !yield(resourceNumber(n), w.Window) {
					return
				}
			}
		}
	}
}
