package api

import (
	"crypto/rand"
	"fmt"
	"hash/maphash"
	"strconv"
	"strings"

	"emberline/client"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A drawing remembers in which answer each unit last looked different. A unit's look also changes with the clock, with
// tentative writes and with reports that are in no log, so no commit number could serve as the cursor.
//
// After each answer the drawing is just what that answer's client has, so it doesn't matter in which order views arrive here.
type drawing struct {
	name    string // is drawn anew whenever earlier cursors are of no use
	answers uint64
	units   map[string]drawnUnit
}

type drawnUnit struct {
	sum, changed uint64
}

// A look is all that a map shows of a unit, but for its tags, which can't be compared.
type look struct {
	id, kind   string
	attributes schema.Attributes
	inService  bool
	outUntil   schema.Minute
	sighting
	claim          state.Claim
	crew, incident string
}

type mappedUnit struct {
	look
	tags []string
}

var lookSeed = maphash.MakeSeed()

func (u *mappedUnit) sum() uint64 {
	return maphash.Comparable(lookSeed, u.look) ^ maphash.String(lookSeed, strings.Join(u.tags, "\n"))
}

func (t *tracker) getMap(c *call) (any, error) {
	since, now := c.query.text(mapSinceParam), t.reads.now()
	var units []mappedUnit
	if err := t.reads.read(c, func(view state.Reader) { units = mapUnits(view, now) }); err != nil {
		return nil, err
	}
	barred := t.reads.node.Barred()
	t.mu.Lock()
	for i := range units {
		if r := t.latestOf(units[i].id, barred); r.outranks(units[i].sighting) {
			units[i].sighting = r.sighting
		}
	}
	changed, cursor, complete := t.drawn.redraw(units, since)
	t.mu.Unlock()
	answer := &client.FleetMap{Type: "FeatureCollection", Cursor: cursor, Complete: complete}
	for _, u := range changed {
		answer.Features = append(answer.Features, u.feature())
	}
	return answer, nil
}

const unitsAtOnce = 256

func mapUnits(view state.Reader, now schema.Minute) (units []mappedUnit) {
	present := schema.Window{Start: now, End: now + 1}
	for some := view.Resources("", unitsAtOnce); len(some) > 0; some = view.Resources(some[len(some)-1].ID, unitsAtOnce) {
		for _, r := range some {
			u := mappedUnit{look{id: r.ID, kind: r.Kind, attributes: r.Attributes, sighting: sighting{r.At, view.Sighted(r.ID)}}, r.Tags}
			u.inService = view.Obstacle(r.ID, present, "") != schema.CauseOutOfService
			for _, down := range view.ServiceWindows(r.ID) {
				if r.InService && down.Overlaps(present) {
					u.outUntil = max(u.outUntil, down.End)
				}
			}
			for _, claim := range view.Claims(r.ID, present, 1) {
				row, _ := view.Row(claim.Booking)
				u.claim, u.crew, u.incident = claim, row.Crew, row.Incident
			}
			units = append(units, u)
		}
	}
	return units
}

// redraw takes the whole fleet, and returns what a client with a cursor lacks of it.
func (d *drawing) redraw(units []mappedUnit, since string) (changed []*mappedUnit, cursor string, complete bool) {
	kept := 0
	for i := range units {
		if _, known := d.units[units[i].id]; known {
			kept++
		}
	}
	if d.name == "" || kept < len(d.units) { // a unit that was tentative has gone, which no feature can say
		*d = drawing{name: rand.Text(), units: make(map[string]drawnUnit, len(units))}
	}
	name, number, _ := strings.Cut(since, ".")
	has, err := strconv.ParseUint(number, 10, 64)
	complete = name != d.name || err != nil || has > d.answers
	d.answers++
	for i := range units {
		u := &units[i]
		drawn, known := d.units[u.id]
		if sum := u.sum(); !known || sum != drawn.sum {
			drawn = drawnUnit{sum, d.answers}
			d.units[u.id] = drawn
		}
		if complete || drawn.changed > has {
			changed = append(changed, u)
		}
	}
	return changed, fmt.Sprint(d.name, ".", d.answers), complete
}

func (u *mappedUnit) feature() client.Feature {
	lat, lon := u.place.Degrees()
	p := client.Mapped{ID: u.id, Kind: u.kind, Tags: u.tags, InService: u.inService, SeenAt: secondOf(u.at)}
	if u.outUntil != 0 {
		p.OutUntil = u.outUntil.Time()
	}
	if u.attributes != "" {
		p.Attributes = u.attributes.Map()
	}
	if u.claim.Booking != "" {
		p.Booking, p.State, p.Crew, p.Incident, p.Until = u.claim.Booking, stateOf(u.claim.Tentative), u.crew, u.incident, u.claim.End.Time()
	}
	return client.Feature{Type: "Feature", ID: u.id, Geometry: client.Geometry{Type: "Point", Coordinates: []float64{lon, lat}}, Properties: p}
}
