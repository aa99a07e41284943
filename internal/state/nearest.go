//go:build ignore

package state

import (
	"math"
	"slices"
)

// A place is where a resource is.
type place struct {
	vector
	resource resourceNumber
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
		if q := &ps[middle]; q.z < p.z || (q.z == p.z && q.resource < p.resource) {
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
func (ps places) move(p place, to vector) {
	moved := place{to, p.resource}
	i, j := ps.rank(p), ps.rank(moved)
	if j > i {
		j--
		copy(ps[i:j], ps[i+1:])
	} else {
		copy(ps[j+1:], ps[j:i])
	}
	ps[j] = moved
}

// A neighbour is a resource within reach of a sweep's centre.
type neighbour struct {
	distance distance
	resource resourceNumber
}

// A sweep yields the resources round a centre, nearest first and ties by id. It widens a
// band of latitude only until nothing outside can beat the nearest inside. That takes a
// few multiplications for each place, and spares a look at any calendar out of turn.
type sweep struct {
	places       places
	members      []member
	centre       vector
	reach        distance
	south, north int         // the band is places[south:north]
	waiting      []neighbour // a heap of those in the band that are yet to be yielded
}

func (s *sweep) start(f *fleet, kind string, centre vector, withinM uint32) {
	ps := f.kinds[kind]
	middle := ps.rank(place{vector: centre})
	*s = sweep{ps, f.members, centre, reach(withinM), middle, middle, s.waiting[:0]}
}

// width returns how many places the sweep has measured.
func (s *sweep) width() int { return s.north - s.south }

func (s *sweep) next() (neighbour, bool) {
	for s.width() < len(s.places) {
		southGap, northGap := uint64(math.MaxUint64), uint64(math.MaxUint64)
		if s.south > 0 {
			southGap = uint64(s.centre.z - s.places[s.south-1].z)
		}
		if s.north < len(s.places) {
			northGap = uint64(s.places[s.north].z - s.centre.z)
		}
		floor := distanceOfChord(min(southGap, northGap))
		if floor > s.reach || (len(s.waiting) > 0 && floor > s.waiting[0].distance) {
			break
		}
		if southGap < northGap {
			s.south--
			s.measure(&s.places[s.south])
		} else {
			s.measure(&s.places[s.north])
			s.north++
		}
	}
	if len(s.waiting) == 0 {
		return neighbour{}, false
	}
	return s.pop(), true
}

func (s *sweep) measure(p *place) {
	if d := s.centre.distanceTo(p.vector); d <= s.reach {
		s.push(neighbour{d, p.resource})
	}
}

func (s *sweep) before(a, b neighbour) bool {
	if a.distance != b.distance {
		return a.distance < b.distance
	}
	return s.members[a.resource].ID < s.members[b.resource].ID
}

// push and pop are written out because container/heap would allocate for each neighbour.
func (s *sweep) push(n neighbour) {
	s.waiting = append(s.waiting, n)
	h, i := s.waiting, len(s.waiting)-1
	for ; i > 0 && s.before(n, h[(i-1)/2]); i = (i - 1) / 2 {
		h[i] = h[(i-1)/2]
	}
	h[i] = n
}

func (s *sweep) pop() neighbour {
	h, size := s.waiting, len(s.waiting)-1
	nearest, last := h[0], h[size]
	i := 0
	for child := 1; child < size; child = 2*i + 1 {
		if child+1 < size && s.before(h[child+1], h[child]) {
			child++
		}
		if !s.before(h[child], last) {
			break
		}
		h[i], i = h[child], child
	}
	h[i] = last
	s.waiting = h[:size]
	return nearest
}
