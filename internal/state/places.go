package state

import (
	"slices"

	"emberline/internal/schema/geo"
)

// A place is where a resource is.
type place struct {
	geo.Vector
	resource resourceNumber
	tags     tagList
}

// places is the spatial index of one kind: its resources from south to north. Unlike a
// grid it has no cell size to get wrong for a crowd round a fire, and unlike a tree it
// has one shape for one fleet, whatever was moved and undone on the way there.
type places []place

// rank returns the number of places that sort before p.
func (ps places) rank(p place) int {
	from, to := 0, len(ps)
	for from < to {
		middle := int(uint(from+to) / 2)
		if q := &ps[middle]; q.Z < p.Z || (q.Z == p.Z && q.resource < p.resource) {
			from = middle + 1
		} else {
			to = middle
		}
	}
	return from
}

func (ps places) with(p place) places { return slices.Insert(ps, ps.rank(p), p) }

func (ps places) without(p place) places {
	i := ps.rank(p)
	return slices.Delete(ps, i, i+1)
}

// move shifts only the places that p passes, and most moves are short.
func (ps places) move(p, moved place) {
	i, j := ps.rank(p), ps.rank(moved)
	if j > i {
		j--
		copy(ps[i:j], ps[i+1:])
	} else {
		copy(ps[j+1:], ps[j:i])
	}
	ps[j] = moved
}
