package model

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"emberline/client"
)

const (
	earthRadiusM = 6_371_000
	bandDegrees  = 0.1
)

type fleet struct {
	resources  []client.Resource
	bands      map[band][]place
	byID       map[string]int         // folded
	folded     map[string]string      // by name as it was typed
	sent       map[string][]sentPlace // by folded id
	conditions conditions
	scratch    []candidate
}

// A sentPlace is where a write would put a unit, as a place records that.
type sentPlace struct {
	at client.Point
	by string
}

func newFleet() fleet {
	return fleet{byID: map[string]int{}, folded: map[string]string{}, bands: map[band][]place{}, sent: map[string][]sentPlace{}, conditions: conditions{}}
}

// typography has the dashes, the quotes and the commonest of the invisible characters.
var typography = strings.NewReplacer(
	"\u2010", "-", "\u2012", "-", "\u2013", "-", "\u2014", "-", "\u2015", "-", "\u2212", "-",
	"\u2018", "'", "\u2019", "'", "\u02bc", "'", "\u201c", `"`, "\u201d", `"`,
	"\u00ad", "", "\u200b", "", "\u200c", "", "\u200d", "", "\u200e", "", "\u200f", "", "\ufeff", "",
)

// fold returns what all names that people take for the same have in common.
func (f *fleet) fold(name string) string {
	folded, known := f.folded[name]
	if !known {
		folded = strings.Join(strings.Fields(typography.Replace(norm.NFKD.String(cases.Fold().String(norm.NFKD.String(name))))), " ")
		f.folded[name] = folded
	}
	return folded
}

// spelling returns a resource's id as it is stored, or else the name that was given.
func (f *fleet) spelling(id string) string {
	if r, known := f.get(id); known {
		return r.ID
	}
	return id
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
	i, known := f.byID[f.fold(r.ID)]
	if known {
		old := band{f.fold(f.resources[i].Kind), stripOf(f.resources[i].Lat)}
		f.bands[old] = slices.DeleteFunc(f.bands[old], func(p place) bool { return p.resource == i })
	} else {
		i = len(f.resources)
		f.byID[f.fold(r.ID)] = i
		f.resources = append(f.resources, r)
	}
	f.resources[i] = r
	b := band{f.fold(r.Kind), stripOf(r.Lat)}
	f.bands[b] = append(f.bands[b], place{vectorOf(r.Lat, r.Lon), i})
}

func (f *fleet) get(id string) (*client.Resource, bool) {
	i, known := f.byID[f.fold(id)]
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
	centre, kind := vectorOf(from.Lat, from.Lon), f.fold(kind)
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
		if !slices.ContainsFunc(r.Tags, func(own string) bool { return f.fold(own) == f.fold(tag) }) {
			return false
		}
	}
	return search.Where == "" || f.conditions.holds(search.Where, r)
}

// NoteSent takes a write that some replica may have shown, before the first commit of a model that goes by results.
// The place that another write has recorded may be a position that commits after it, or never.
func (m *Model) NoteSent(w *client.Write) {
	note := func(id string, at client.Point) {
		if id = m.fleet.fold(id); !slices.Contains(m.fleet.sent[id], sentPlace{at, w.ID}) {
			m.fleet.sent[id] = append(m.fleet.sent[id], sentPlace{at, w.ID})
		}
	}
	if r := w.PutResource; r != nil {
		note(r.ID, rounded(r.Lat, r.Lon))
	} else if w.Move != nil {
		note(w.Move.Resource, rounded(w.Move.Lat, w.Move.Lon))
	}
}

// rounded returns a position to the nearest 0.0004 degrees.
func rounded(lat, lon float64) client.Point {
	round := func(c float64) float64 { return math.Round(math.Round(c*1e7)/4000) / 2500 }
	return client.Point{Lat: round(lat), Lon: round(lon)}
}

// askedAt returns where a unit was when a write with some places was accepted, or nil if nobody knows. Those are
// rounded, so a unit that still rounds to its place counts as where it is.
func (m *Model) askedAt(places []client.Place, resource string) (at *client.Point) {
	if r, known := m.fleet.get(resource); known {
		at = &client.Point{Lat: r.Lat, Lon: r.Lon}
	}
	if i := slices.IndexFunc(places, func(p client.Place) bool { return p.Resource == resource }); i >= 0 && (at == nil || rounded(at.Lat, at.Lon) != rounded(places[i].Lat, places[i].Lon)) {
		return &places[i].Point
	}
	return at
}
