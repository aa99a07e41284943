package model

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"emberline/client"
)

const (
	earthRadiusM = 6_371_000
	bandDegrees  = 0.1
)

type fleet struct {
	resources  []client.Resource
	bands      map[band][]place
	byID       map[string]int
	conditions conditions
	scratch    []candidate
}

// A band holds the resources of one kind in a strip of latitude.
type band struct {
	kind  string
	strip int
}

func stripOf(lat float64) int { return int(math.Floor(lat / bandDegrees)) }

type place struct {
	vector
	resource int
}

// A vector is a point on the unit sphere.
type vector struct{ x, y, z float64 }

func vectorOf(lat, lon float64) vector {
	lat, lon = lat*math.Pi/180, lon*math.Pi/180
	return vector{math.Cos(lat) * math.Cos(lon), math.Cos(lat) * math.Sin(lon), math.Sin(lat)}
}

func (f *fleet) put(r client.Resource) {
	i, known := f.byID[r.ID]
	if known {
		old := band{f.resources[i].Kind, stripOf(f.resources[i].Lat)}
		f.bands[old] = slices.DeleteFunc(f.bands[old], func(p place) bool { return p.resource == i })
	} else {
		i = len(f.resources)
		f.byID[r.ID] = i
		f.resources = append(f.resources, r)
	}
	f.resources[i] = r
	b := band{r.Kind, stripOf(r.Lat)}
	f.bands[b] = append(f.bands[b], place{vectorOf(r.Lat, r.Lon), i})
}

func (f *fleet) get(id string) (*client.Resource, bool) {
	i, known := f.byID[id]
	if !known {
		return nil, false
	}
	return &f.resources[i], true
}

type candidate struct {
	*client.Resource
	metres float64
}

// within yields the resources of a kind up to a distance, nearest first and ties by id.
func (f *fleet) within(kind string, from client.Point, metres float64) iter.Seq[candidate] {
	centre := vectorOf(from.Lat, from.Lon)
	chordMax := 2 * math.Sin(min(metres/earthRadiusM, math.Pi)/2)
	near := f.scratch[:0]
	reach := metres/earthRadiusM*180/math.Pi + bandDegrees/100 // the margin covers rounding
	for strip := stripOf(max(from.Lat-reach, -90)); strip <= stripOf(min(from.Lat+reach, 90)); strip++ {
		for _, p := range f.bands[band{kind, strip}] {
			dx, dy, dz := p.x-centre.x, p.y-centre.y, p.z-centre.z
			if squared := dx*dx + dy*dy + dz*dz; squared <= chordMax*chordMax {
				near = append(near, candidate{&f.resources[p.resource], 2 * earthRadiusM * math.Asin(min(1, math.Sqrt(squared)/2))})
			}
		}
	}
	f.scratch = near

	// A search seldom looks past the first few, so picking them beats sorting all.
	const picksMax = 8
	return func(yield func(candidate) bool) {
		for n := 0; len(near) > 0; n, near = n+1, near[1:] {
			switch {
			case n < picksMax:
				for i, c := range near {
					if nearer(c, near[0]) < 0 {
						near[0], near[i] = c, near[0]
					}
				}
			case n == picksMax:
				slices.SortFunc(near, nearer)
			}
			if !yield(near[0]) {
				return
			}
		}
	}
}

func nearer(a, b candidate) int {
	if a.metres != b.metres {
		return cmp.Compare(a.metres, b.metres)
	}
	return cmp.Compare(a.ID, b.ID)
}

// matches says whether r has a search's tags and meets its condition.
func (f *fleet) matches(r candidate, search client.Fallback) bool {
	for _, tag := range search.Tags {
		if !slices.Contains(r.Tags, tag) {
			return false
		}
	}
	return search.Where == "" || f.conditions.holds(search.Where, r)
}
