// Package area tells the positions that can hardly be meant, whether they are typed, imported or reported by a tracker.
package area

import (
	"errors"
	"fmt"
	"slices"

	"emberline/client"
	"emberline/internal/schema/geo"
)

// farKM is more than a unit travels between two reports, and less than a lost sign moves one in most of the world.
const farKM = 2000

// An Area is where a fleet works.
type Area struct {
	middle client.Point
	units  []client.Point // none if the fleet is new
}

// Of returns the area of the units that are known or, if none has a position, of those that are to be added.
func Of(known, added []client.Point) (a Area) {
	placed := func(points []client.Point) []client.Point {
		return slices.DeleteFunc(slices.Clone(points), func(p client.Point) bool { return p == client.Point{} })
	}
	if a.units = placed(known); len(a.units) > 0 {
		added = known
	}
	var lats, lons []float64
	for _, p := range placed(added) {
		lats, lons = append(lats, p.Lat), append(lons, p.Lon)
	}
	if lats != nil {
		slices.Sort(lats)
		slices.Sort(lons)
		a.middle = client.Point{Lat: lats[len(lats)/2], Lon: lons[len(lons)/2]}
	}
	return a
}

// IsUsualMove reports whether a unit can get from one place to another without a second look.
func IsUsualMove(from, to client.Point) bool {
	return from == to || to != client.Point{} && within(farKM, from, to)
}

func within(km uint32, a, b client.Point) bool {
	return geo.PointAt(a.Lat, a.Lon).IsWithin(1000*km, geo.PointAt(b.Lat, b.Lon))
}

// Doubt says why a position can hardly be meant, or returns nil.
func (a Area) Doubt(p client.Point) error {
	if p == (client.Point{}) {
		return errors.New("0,0 is in the ocean, and is what a tracker reports when it has no fix")
	} else if a.middle == (client.Point{}) || within(farKM, a.middle, p) {
		return nil
	}
	far := fmt.Sprintf("%v,%v is over %d km from", p.Lat, p.Lon, farKM)
	for _, meant := range []client.Point{{Lat: p.Lat, Lon: -p.Lon}, {Lat: -p.Lat, Lon: p.Lon}, {Lat: -p.Lat, Lon: -p.Lon}, {Lat: p.Lon, Lon: p.Lat}} {
		if -90 <= meant.Lat && meant.Lat <= 90 && within(farKM/2, a.middle, meant) {
			return fmt.Errorf("%s most of the fleet, and may be a slip for %v,%v", far, meant.Lat, meant.Lon)
		}
	}
	if len(a.units) > 0 && !slices.ContainsFunc(a.units, func(unit client.Point) bool { return within(farKM, unit, p) }) {
		return fmt.Errorf("%s every unit of the fleet", far)
	}
	return nil
}
