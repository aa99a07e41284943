package state

import (
	"encoding/binary"
	"iter"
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
	v.eachOutage(slots, sum.add)
	return sum
}

func (v *view) eachOutage(slots []grant, f func(outage)) {
	for _, g := range slots {
		m := v.fleet.members[g.resource]
		if !m.InService {
			f(outage{m.outage.hash, m.outage.by, m.tentative})
		}
		for _, w := range m.windows {
			if w.Overlaps(g.Window) {
				f(outage{NameHash(w.ID), v.names.owners.intern(w.By), w.Tentative})
			}
		}
	}
}

// Outages names the writes that have put a booking's slots out of service, by the hashes of their ids in rising order.
type Outages string

// OutagesMax is the most that are named one by one. More are named by one sum, so that the end of any is news.
const OutagesMax = 64

const outageBytes = 4

func (v *view) outagesOf(slots []grant) Outages {
	var hashes []uint32
	v.eachOutage(slots, func(o outage) { hashes = append(hashes, o.hash) })
	slices.Sort(hashes)
	if hashes = slices.Compact(hashes); len(hashes) > OutagesMax {
		for _, h := range hashes[1:] {
			hashes[0] += h
		}
		hashes = hashes[:1]
	}
	var b []byte
	for _, h := range hashes {
		b = binary.BigEndian.AppendUint32(b, h)
	}
	return Outages(b)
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

// With adds others to o, as far as there is room.
func (o Outages) With(others Outages) Outages {
	var all []string
	for rest := string(o + others); rest != "" && len(all) < OutagesMax; rest = rest[outageBytes:] {
		if !slices.Contains(all, rest[:outageBytes]) {
			all = append(all, rest[:outageBytes])
		}
	}
	slices.Sort(all)
	return Outages(strings.Join(all, ""))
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
