package state

import (
	"iter"

	"github.com/cespare/xxhash/v2"
)

// An outage stands for the writes that have put some slots out of service. An owner acknowledges
// its hash, so a resource that comes back and goes out again is news again.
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
	for _, g := range slots {
		m := v.fleet.members[g.resource]
		if !m.InService {
			sum.add(outage{m.outage.hash, m.outage.by, m.tentative})
		}
		for _, w := range m.windows {
			if w.Overlaps(g.Window) {
				sum.add(outage{NameHash(w.ID), v.names.owners.intern(w.By), w.Tentative})
			}
		}
	}
	return sum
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
