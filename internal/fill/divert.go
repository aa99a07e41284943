package fill

import (
	"slices"

	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/register"
)

// A Diversion is how a request that nothing free can fill could be filled at the cost of less important incidents.
type Diversion struct {
	Parts    []Part
	Bookings []string // that it would end
}

// diversionsMax is how many requests are looked at for those. A dispatcher weighs each by hand.
const diversionsMax = 200

// A claim is one slot of a unit, with the state.Incident.Standing of its booking.
type claim struct {
	schema.Window
	Booking  string
	standing uint8
}

// suggestDiversions comes after all offers have been made, and leaves those alone. No booking is suggested twice.
func (s *Stock) suggestDiversions(offers []Offer) {
	for _, o := range offers {
		for _, p := range o.Parts {
			s.units[p.Unit].closed.add(p.Need.Window)
		}
	}
	ended, left := map[string]bool{}, diversionsMax
	for i := 0; i < len(offers) && left > 0; i++ {
		if len(offers[i].Parts) == 0 && len(s.requests[i]) > 0 && s.standings[i] < register.PriorityMax {
			s.withinBudget(i, func() { offers[i].Divert, left = s.diversionFor(s.requests[i], s.standings[i], ended), left-1 })
		}
	}
}

func (s *Stock) diversionFor(needs []need, standing uint8, ended map[string]bool) *Diversion {
	var d Diversion
	loads := map[*unit]calendar{} // as the parts so far leave them
	for i := range needs {
		n := &needs[i]
		if n.pool == nil {
			break
		}
		q := s.queryFor(n)
		u, bookings, load := q.nearestToDivert(standing, ended, loads)
		if u == nil {
			break
		}
		u.closed.add(n.Window)
		load.add(n.Window)
		loads[u] = load
		d.Parts = append(d.Parts, Part{Unit: u.ID, Metres: q.from.DistanceTo(u.position).Metres(), Need: booking.Need{Resource: u.ID, Window: n.Window}})
		d.Bookings = append(d.Bookings, bookings...)
	}
	slices.Sort(d.Bookings)
	if d.Bookings = slices.Compact(d.Bookings); len(d.Parts) < len(needs) || len(d.Bookings) == 0 || len(d.Bookings) > booking.DivertMax {
		for _, p := range d.Parts {
			s.units[p.Unit].closed.remove(p.Need.Window)
		}
		return nil
	}
	for _, id := range d.Bookings {
		ended[id] = true
	}
	for _, p := range d.Parts { // a later suggestion must hold whether or not this one is taken, so the losers' time counts on
		if u := s.units[p.Unit]; len(u.limits) > 0 {
			u.workload.add(p.Need.Window)
		}
	}
	return &d
}

// nearestToDivert returns the unit whose most important booking in the way is the least important, and of those the nearest.
// It also returns those bookings, and the unit's workload without them. Some units may have other workloads than in the stock.
func (q *query) nearestToDivert(standing uint8, ended map[string]bool, loads map[*unit]calendar) (best *unit, bookings []string, rest calendar) {
	var bestCost uint8
	var least geo.Distance
	for i, u := range q.pool.units {
		distance := q.from.DistanceTo(u.position)
		if _, closed := u.closed.clash(q.Window); closed || distance > q.reach || !q.suits[q.pool.glances[i].tags] {
			continue
		}
		cost := uint8(register.PriorityMax + 1)
		for _, c := range u.claims {
			if c.Overlaps(q.Window) && ended[c.Booking] {
				cost = 0
			} else if c.Overlaps(q.Window) {
				cost = min(cost, c.standing)
			}
		}
		if better := best == nil || cost > bestCost || cost == bestCost && distance < least; cost <= standing || !better {
			continue
		}
		load, drafted := loads[u]
		if !drafted {
			load = slices.Clone(u.workload)
		}
		var inWay []string
		for _, c := range u.claims {
			if c.Overlaps(q.Window) {
				inWay, load = append(inWay, c.Booking), load.without(schema.Window{Start: max(c.Start, q.now), End: c.End})
			}
		}
		if u.allows(load, q.Window) && q.admits(u, distance) {
			best, bookings, rest, bestCost, least = u, inWay, load, cost, distance
		}
	}
	return best, bookings, rest
}
