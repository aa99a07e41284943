package pattern

import (
	"slices"

	rules "emberline/internal/booking"
	"emberline/internal/schema/geo"
	"emberline/internal/schema/numbered"
)

// This file codes places. Most repeat one that the model has had for the same unit.
// The others lie around a few fires, so they are coded as an area and a distance from its middle.

type areas struct {
	ranking
	list []area
	last geo.Point // that was spelled
}

type area struct {
	middle geo.Point
	places int32           // on how many that rests
	units  []numbered.Term // the first with each stem
}

const (
	areaRadius       = geo.Degree * 45 / 100
	areasSearchedMax = 128
	stemsPerAreaMax  = 8
)

// apart returns the square of a distance, in the middle latitudes.
func apart(a, b geo.Point) int64 {
	north, east := (int64(a.Lat)-int64(b.Lat))/4, (int64(a.Lon)-int64(b.Lon))*3/16
	return north*north + east*east
}

// find returns an area that has a place, or else a new one. It tries one first, unless that is -1.
func (as *areas) find(p geo.Point, likely int) int {
	found, least := len(as.list), apart(geo.Point{}, geo.Point{Lat: areaRadius})
	if likely >= 0 && apart(p, as.list[likely].middle) < least {
		return likely
	}
	for _, a := range as.members[:min(len(as.members), areasSearchedMax)] {
		if d := apart(p, as.list[a.number].middle); d < least {
			found, least = int(a.number), d
		}
	}
	return found
}

// moved codes the new position of a unit.
func (m *model) moved(r numbered.Term, p geo.Point) geo.Point {
	u := &m.units[r]
	if p, spelled := m.locate(colPlace.by(oneIf(u.at != geo.Point{})), r, p, u.at); spelled {
		u.at, u.was = p, u.at
	}
	return u.at
}

// wantedAt codes where a crew has wanted a unit, which is where it said that it stood, or else where the unit had been.
func (m *model) wantedAt(r numbered.Term, p geo.Point) geo.Point {
	u := &m.units[r]
	p, spelled := m.locate(colPlace.by(2+oneIf(u.at != geo.Point{})), r, p, u.at, u.asked, rules.OnGrid(u.at), rules.OnGrid(u.was))
	if spelled {
		u.asked = p
	}
	return p
}

// locate codes a place that is at or near a unit. It may be one of those that are likely, or close to the first of them.
func (m *model) locate(col column, r numbered.Term, p geo.Point, likely ...geo.Point) (_ geo.Point, spelled bool) {
	const onGrid, beside, elsewhere, listed = 1, 2, 4, 8
	as, u := &m.areas, &m.units[r]
	form, guess, found := 0, int(u.area)-1, 0
	if guess < 0 && u.circle != 0 {
		guess = int(m.circleOf(r).area) - 1
	}
	if m.encoding {
		if form = listed + slices.Index(likely, p); form < listed {
			middle := as.last
			if found = as.find(p, guess); found < len(as.list) {
				middle = as.list[found].middle
			}
			if form = onGrid * oneIf(p == rules.OnGrid(p)); apart(p, likely[0]) < apart(p, middle)/8 {
				form |= beside
			} else if found != guess {
				form |= elsewhere
			}
		}
	}
	if form = m.exactly(col+column(4*oneIf(guess >= 0)), form, listed+len(likely)-1); form >= listed {
		return likely[form-listed], false
	} else if form&beside != 0 {
		return m.offset(2, form&onGrid != 0, likely[0], p), true
	}
	if form&elsewhere != 0 || guess < 0 {
		number, ok := as.code(&m.sheet, colPlace.by(8), uint16(found))
		if guess = int(number); !ok {
			m.learn(1, 0)
			guess, as.list = len(as.list), append(as.list, area{middle: as.last})
			as.add(uint16(guess))
		}
	}
	a := &as.list[guess]
	p = m.offset(oneIf(a.places == 0), form&onGrid != 0, a.middle, p)
	m.settle(r, guess, p)
	return p, true
}

// settle notes where a unit is. Units of one sort at one fire stand in for each other.
func (m *model) settle(r numbered.Term, area int, p geo.Point) {
	const inertia = 64
	a, u := &m.areas.list[area], &m.units[r]
	a.places, m.areas.last = min(a.places+1, inertia), p
	a.middle = geo.Point{Lat: a.middle.Lat + (p.Lat-a.middle.Lat)/a.places, Lon: a.middle.Lon + (p.Lon-a.middle.Lon)/a.places}
	if u.area == 0 && len(m.circleOf(r).members) <= looseMax {
		if i := slices.IndexFunc(a.units, func(other numbered.Term) bool { return m.units[other].stem == u.stem }); i >= 0 {
			m.merge(a.units[i], r)
		} else if len(a.units) < stemsPerAreaMax {
			a.units = append(a.units, r)
		}
	}
	u.area, m.circleOf(r).area = uint16(area+1), uint16(area+1)
}

// offset codes a place by its distance from another. Devices seldom give the seventh decimal, so that has its own column.
func (m *model) offset(sort int, onGrid bool, from, p geo.Point) geo.Point {
	axis := func(col column, from, v int32) int32 {
		if onGrid {
			return int32(m.near(col, uint64(from/rules.PlaceGrid), uint64(v/rules.PlaceGrid))) * rules.PlaceGrid
		}
		return from/10*10 + int32(m.split(col, colDegrees.by(16), 10, int64(v)-int64(from/10*10)))
	}
	sort = 4*sort + 2*oneIf(onGrid)
	return geo.Point{Lat: axis(colDegrees.by(sort), from.Lat, p.Lat), Lon: axis(colDegrees.by(sort+1), from.Lon, p.Lon)}
}
