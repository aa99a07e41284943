package fleet

import (
	"slices"

	"emberline/internal/schema/geo"
)

// A Place is where a resource is.
type Place struct {
	geo.Vector
	Resource Number
	Tags     TagList
}

// Places is the spatial index of one kind: its resources from south to north. Unlike a
// grid it has no cell size to get wrong for a crowd round a fire, and unlike a tree it
// has one shape for one fleet, whatever was moved and undone on the way there.
type Places []Place

// Rank returns the number of places that sort before p.
func (ps Places) Rank(p Place) int {
	from, to := 0, len(ps)
	for from < to {
		middle := int(uint(from+to) / 2)
		if q := &ps[middle]; q.Z < p.Z || (q.Z == p.Z && q.Resource < p.Resource) {
			from = middle + 1
		} else {
			to = middle
		}
	}
	return from
}

func (ps Places) with(p Place) Places { return slices.Insert(ps, ps.Rank(p), p) }

func (ps Places) without(p Place) Places {
	i := ps.Rank(p)
	return slices.Delete(ps, i, i+1)
}

// move shifts only the places that p passes, and most moves are short.
func (ps Places) move(p, moved Place) {
	i, j := ps.Rank(p), ps.Rank(moved)
	if j > i {
		j--
		copy(ps[i:j], ps[i+1:])
	} else {
		copy(ps[j+1:], ps[j:i])
	}
	ps[j] = moved
}
