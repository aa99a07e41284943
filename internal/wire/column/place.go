package column

import (
	"slices"

	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// This file codes places from link version 4 on. Most repeat one that the link has carried for the same unit.
// The others lie around a few fires, so they are coded as an area and a distance from its middle.

type (
	area     = term[int32, areaMemo]
	areaMemo struct {
		middle geo.Point
		places int32                         // on how many that rests
		units  []*term[string, resourceMemo] // the first with each stem
	}
)

const (
	areaRadius       = geo.Degree * 45 / 100
	areasSearchedMax = 128
	sortsMax         = 8
)

// apart returns the square of a distance, in the middle latitudes.
func apart(a, b geo.Point) int64 {
	north, east := (int64(a.Lat)-int64(b.Lat))/4, (int64(a.Lon)-int64(b.Lon))*3/16
	return north*north + east*east
}

// areaOf returns the area in which a unit is likely to be, or nil.
func areaOf(r *resource) *area {
	if r.memo.area == nil && r.memo.circle != nil {
		return r.memo.circle.area
	}
	return r.memo.area
}

// findArea returns one that has a place, or nil.
func (m *model) findArea(p geo.Point, likely *area) (found *area) {
	least := apart(geo.Point{}, geo.Point{Lat: areaRadius})
	if likely != nil && apart(p, likely.memo.middle) < least {
		return likely
	}
	for _, a := range m.areas.ranked[:min(len(m.areas.ranked), areasSearchedMax)] {
		if d := apart(p, a.term.memo.middle); d < least {
			found, least = a.term, d
		}
	}
	return found
}

// locate codes a place that is at or near a unit. It may be one of those that are likely, or close to the first of them.
func (m *model) locate(col column, r *resource, p geo.Point, likely ...geo.Point) (_ geo.Point, spelled bool) {
	const onGrid, beside, listed = 1, 2, 4
	form, guess, key := 0, areaOf(r), int32(-1)
	if !m.decoding {
		if form = listed + slices.Index(likely, p); form < listed {
			form = onGrid * oneIf(p == booking.OnGrid(p))
			middle := m.lastPlace
			if a := m.findArea(p, guess); a != nil {
				key, middle = a.key, a.memo.middle
			}
			form |= beside * oneIf(apart(p, likely[0]) < apart(p, middle)/8)
		}
	}
	if form = m.count(col, form, listed+len(likely)-1); form >= listed {
		return likely[form-listed], false
	} else if form&beside != 0 {
		return m.offset(2, form&onGrid != 0, likely[0], p), true
	}
	a := m.areas.code(m, colArea.by(2*oneIf(guess != nil)+oneIf(r.memo.area != nil)), key, guess, func(m *model, _ int32) int32 { return int32(len(m.areas.ranked)) })
	if a.memo.places == 0 {
		p = m.offset(1, form&onGrid != 0, m.lastPlace, p)
	} else {
		p = m.offset(0, form&onGrid != 0, a.memo.middle, p)
	}
	m.settle(r, a, p)
	return p, true
}

// learnPlaces notes where a reply's request has its units, since their substitutes are near them.
func (m *model) learnPlaces(needs []booking.Need) {
	for i := range needs {
		if n := &needs[i]; n.Place != (geo.Point{}) {
			if r := m.knownResource(n.Resource); r.memo.area == nil {
				a := m.findArea(n.Place, areaOf(r))
				if a == nil {
					a = m.areas.add(m, int32(len(m.areas.ranked)))
				}
				m.settle(r, a, n.Place)
			}
		}
	}
}

// settle notes where a unit is. Units of one sort at one fire stand in for each other.
func (m *model) settle(r *resource, a *area, p geo.Point) {
	const inertia = 64
	middle, places := &a.memo.middle, min(a.memo.places+1, inertia)
	middle.Lat, middle.Lon, a.memo.places = middle.Lat+(p.Lat-middle.Lat)/places, middle.Lon+(p.Lon-middle.Lon)/places, places
	if m.lastPlace = p; m.full() {
		return
	}
	if c := circleOf(r); r.memo.area == nil && len(c.members) <= looseMax {
		i := slices.IndexFunc(a.memo.units, func(other *resource) bool { return other.memo.stem == r.memo.stem })
		if i >= 0 {
			circleOf(a.memo.units[i]).merge(c)
		} else if len(a.memo.units) < sortsMax {
			a.memo.units = append(a.memo.units, r)
		}
	}
	r.memo.area, r.memo.circle.area = a, a
}

// offset codes a place by its distance from another. Devices seldom give the seventh decimal, so that has its own column.
func (m *model) offset(sort int, onGrid bool, from, p geo.Point) geo.Point {
	axis := func(col column, from, v int32) int32 {
		if onGrid {
			return int32(m.near(col, uint64(from/booking.PlaceGrid), uint64(v/booking.PlaceGrid))) * booking.PlaceGrid
		}
		return from/10*10 + int32(m.split(col, colLastDigit, 10, int64(v)-int64(from/10*10)))
	}
	sort = 4*sort + 2*oneIf(onGrid)
	return geo.Point{Lat: axis(colDegrees.by(sort), from.Lat, p.Lat), Lon: axis(colDegrees.by(sort+1), from.Lon, p.Lon)}
}

// move codes the new position of a unit.
func (m *model) move(r *resource, p geo.Point) geo.Point {
	if !m.v4 {
		r.memo.at = m.place(r, r.memo.at, p)
	} else if p, moved := m.locate(colPlace.when(r.memo.at != geo.Point{}), r, p, r.memo.at); moved {
		r.memo.at, r.memo.was = p, r.memo.at
	}
	return r.memo.at
}

// hint codes where a write's replica had a unit. That replica may have yet to hear of the last move.
func (m *model) hint(r *resource, p geo.Point) geo.Point {
	memo := &r.memo
	col := colPlace.by(2 + oneIf(memo.at != geo.Point{}) + oneIf(memo.was != geo.Point{}))
	p, moved := m.locate(col, r, p, booking.OnGrid(memo.at), booking.OnGrid(memo.was))
	if moved {
		memo.at, memo.was = p, memo.at
	}
	return p
}

// namedPlace returns the first that the fallbacks of some needs have, or nil.
func namedPlace(needs ...booking.Need) *geo.Point {
	for _, n := range needs {
		for i := range n.Else {
			if near := n.Else[i].Near; near != nil {
				return near
			}
		}
	}
	return nil
}

func namesUnit(s schema.Slot) bool { return s.Resource != "" && s.Choice == 0 }

// arePlaces reports whether a text has just a point for each unit that a shortage names.
func arePlaces(text string, w *schema.Shortage) bool {
	in := schema.ReadRow(text)
	for _, s := range w.Asked {
		if namesUnit(s) {
			in.Point()
		}
	}
	return in.Done()
}

// wantedPlaces codes such a text, and appends it to b. Each place is where the crew said that it was, or else where its unit had been.
func (m *entryModel) wantedPlaces(b []byte, text string, w *schema.Shortage) []byte {
	in := schema.ReadRow(text)
	for _, s := range w.Asked {
		if !namesUnit(s) {
			continue
		}
		r, p := m.knownResource(s.Resource), in.Point()
		memo, spelled := &r.memo, false
		if n := m.reply.needOf(s.Resource); n == nil {
			p, spelled = m.locate(colPlace.by(6+oneIf(memo.at != geo.Point{})), r, p, memo.at, memo.asked, booking.OnGrid(memo.at), booking.OnGrid(memo.was))
		} else if near := namedPlace(*n); near != nil {
			p, _ = m.locate(colPlace.by(9), r, p, *near)
		} else {
			p, spelled = m.locate(colPlace.by(10+oneIf(booking.OnGrid(memo.asked) == n.Place)), r, p, n.Place, memo.asked, memo.at)
		}
		if spelled {
			memo.asked = p
		}
		b = schema.AppendPoint(b, p)
	}
	return b
}
