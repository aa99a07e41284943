package booking

import (
	"encoding/binary"
	"slices"

	"emberline/internal/fold"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
)

// A crew asks for a unit because of where it is. By the time that the write commits, the unit may have been sent to another fire.
// So the accepting replica records where each wanted unit was, as a hint, and substitutes are sought from there.
// journal/where-the-crew-asked.md has the reasons and the cost.

const (
	// PlaceGrid is what a place is rounded to, which moves it by up to 32 m. A coordinate then has placeBits.
	PlaceGrid  = geo.Degree / 2500
	placeBits  = 20
	placeBytes = 2 * placeBits / 8
	// placesMax is for the units of a large plan. Any more have no place.
	placesMax = 256
)

// OnGrid rounds a position to a place.
func OnGrid(p geo.Point) geo.Point {
	round := func(c int32) int32 { return (c + c%PlaceGrid) / PlaceGrid * PlaceGrid }
	return geo.Point{Lat: round(p.Lat), Lon: round(p.Lon)}
}

// A Place says where a wanted unit was when a request was accepted. The zero point stands for an unknown unit.
type Place struct {
	Resource string
	At       geo.Point
}

// Places returns one for each name that the needs of a request or of its steps want, in the order in which they first do.
func (r *Request) Places() []Place { return r.appendPlacesOf(nil) }

func (r *Request) appendPlacesOf(places []Place) []Place {
	for i := range r.Needs {
		if n := &r.Needs[i]; n.Resource != "" && len(places) < placesMax && indexOfPlace(places, n.Resource) < 0 {
			places = append(places, Place{n.Resource, n.Place})
		}
	}
	for i := range r.Steps {
		places = r.Steps[i].appendPlacesOf(places)
	}
	return places
}

func indexOfPlace(places []Place, resource string) int {
	return slices.IndexFunc(places, func(p Place) bool { return p.Resource == resource })
}

// SetPlaces gives the needs their places. It leaves alone the needs that r shares with other copies of the request.
func (r *Request) SetPlaces(places []Place) {
	r.Needs = slices.Clone(r.Needs)
	r.editSteps(func(s *Step) { s.Needs = slices.Clone(s.Needs) })
	r.assign(places)
}

func (r *Request) assign(places []Place) {
	for i := range r.Needs {
		if j := indexOfPlace(places, r.Needs[i].Resource); j >= 0 {
			r.Needs[i].Place = places[j].At
		}
	}
	for i := range r.Steps {
		r.Steps[i].assign(places)
	}
}

// locate records where a view has the wanted units, unless an earlier copy of the request has said.
func (r *Request) locate(view state.Reader) {
	places := r.appendPlacesOf(make([]Place, 0, 4))
	for i := range places {
		if p := &places[i]; p.At == (geo.Point{}) {
			id, _ := view.Spelling(p.Resource)
			unit, _, _ := view.Resource(id)
			p.At = OnGrid(unit.At)
		}
	}
	r.SetPlaces(places)
}

// appendPlaces appends nothing unless some place is known.
func (r *Request) appendPlaces(b []byte) []byte {
	row, known := b, false
	for _, p := range r.appendPlacesOf(make([]Place, 0, 4)) {
		field := func(c int32) uint64 { return uint64(c/PlaceGrid) % (1 << placeBits) }
		row = binary.LittleEndian.AppendUint64(row, field(p.At.Lat)<<placeBits|field(p.At.Lon))[:len(row)+placeBytes]
		known = known || p.At != geo.Point{}
	}
	if !known {
		return row[:len(b)]
	}
	return row
}

func (r *Request) readPlaces(value string) (sound bool) {
	places := r.appendPlacesOf(make([]Place, 0, 4))
	if len(value) != placeBytes*len(places) {
		return false
	}
	for i := range places {
		var word [8]byte
		copy(word[:placeBytes], value[placeBytes*i:])
		fields := int64(binary.LittleEndian.Uint64(word[:]))
		lat, lon := fields<<(64-2*placeBits)>>(64-placeBits)*PlaceGrid, fields<<(64-placeBits)>>(64-placeBits)*PlaceGrid
		if max(lat, -lat) > 90*geo.Degree || max(lon, -lon) > 180*geo.Degree {
			return false
		}
		places[i].At = geo.Point{Lat: int32(lat), Lon: int32(lon)}
		sound = sound || places[i].At != geo.Point{}
	}
	r.assign(places)
	return sound
}

// askedAt returns where a need's unit was when the crew asked, as exactly as that is known. It reports whether the unit has left since.
func (n *Need) askedAt(view state.Reader) (at geo.Point, left bool) {
	unit, _, _ := view.Resource(n.Resource)
	if n.Place == (geo.Point{}) || n.Place == OnGrid(unit.At) {
		return unit.At, false
	}
	return n.Place, true
}

// LacksPlace reports whether some need has a search with neither a place nor a wanted resource. Its request must then have AtIncident.
func LacksPlace(needs []Need) bool {
	return slices.ContainsFunc(needs, func(n Need) bool {
		return n.Resource == "" && slices.ContainsFunc(n.Else, func(f Fallback) bool { return f.Searches() && f.Near == nil })
	})
}

// incidentPlace returns where the incident is that a book or an amend leaves its booking with, or nil if that is not registered.
func (r *Request) incidentPlace(view state.Reader) *geo.Point {
	if len(view.Incidents()) == 0 {
		return nil
	}
	return placeOf(view, r.incident(view))
}

func (r *Request) incident(view state.Reader) string {
	if r.Op == Book || r.Sets&IncidentPart != 0 {
		return r.Incident
	}
	row, _ := view.Row(r.Booking)
	return row.Incident
}

func placeOf(view state.Reader, incident string) *geo.Point {
	if i := view.Incident(incident); i != nil {
		return &i.At
	}
	return nil
}

// located returns needs as their request keeps them. Each has the place at which it is to be filled: one that the crew has named,
// or else that of the incident. One that names a unit has no fallback but its demand.
func (e *requestEdit) located(needs []Need) []Need {
	needs, incident := slices.Clone(needs), placeOf(e.r, e.after.Incident)
	for i := range needs {
		n := &needs[i]
		if j := slices.IndexFunc(n.Else, func(f Fallback) bool { return f.Near != nil }); j >= 0 {
			n.Place = *n.Else[j].Near
		} else if incident != nil {
			n.Place = *incident
		} else {
			n.Place, _ = n.askedAt(e.r)
		}
		if n.Resource != "" {
			n.Else = n.demand(e.r)
			e.rs.merge.mended = e.rs.merge.mended || n.Else != nil
		}
	}
	return needs
}

// demand returns the last search for a unit of the wanted one's kind, if that asks for more than the wanted one's tags. It is the
// least that the crew would take in its place.
func (n *Need) demand(view state.Reader) []Fallback {
	for _, f := range slices.Backward(n.Else) {
		if !f.Searches() {
			continue
		}
		unit, _, _ := view.Resource(n.Resource)
		lacks := func(tag string) bool {
			return !slices.ContainsFunc(unit.Tags, func(t string) bool { return fold.Same(t, tag) })
		}
		if !fold.Same(f.Kind, unit.Kind) {
			continue
		} else if f.Where == "" && !slices.ContainsFunc(f.Tags, lacks) {
			break
		}
		f.Near, f.Shift, f.Until = nil, 0, 0
		return []Fallback{f}
	}
	return nil
}
