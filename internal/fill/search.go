package fill

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"emberline/internal/booking"
	"emberline/internal/booking/condition"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// A pool is the units of one kind, from south to north.
type pool struct {
	span         schema.Window // of all needs for the kind
	south, north int64         // the latitudes that those reach
	units        []*unit
	glances      []glance   // one for each unit
	tagLists     [][]string // the different ones that the units have
	covered      bool       // the site holds some unit
}

// A glance is enough to pass over most units without reading their calendars.
type glance struct {
	// clash is the last entry of its calendar that stood in a need's way. Requests come by start, so it mostly stands in the next one's too.
	clash schema.Window
	lat   int32
	tags  int32 // in tagLists
}

func (p *pool) arrange() {
	slices.SortStableFunc(p.units, func(a, b *unit) int { return cmp.Compare(a.At.Lat, b.At.Lat) })
	lists := map[string]int32{}
	for i, u := range p.units {
		key := strings.Join(u.Tags, "\n")
		if _, known := lists[key]; !known {
			lists[key], p.tagLists = int32(len(p.tagLists)), append(p.tagLists, u.Tags)
		}
		u.index, u.position, p.covered = i, u.At.Vector(), p.covered || len(u.covered) > 0
		p.glances = append(p.glances, glance{lat: u.At.Lat, tags: lists[key]})
	}
}

func (p *pool) forgetClash(u *unit) { p.glances[u.index].clash = schema.Window{} }

// degreeMinM is a little less than the length of a degree of latitude.
const degreeMinM = 111_000

// latitudesWithin returns how far north or south a place can be that is within so many metres, in the units of a state.Point.
func latitudesWithin(metres uint32) int64 { return (int64(metres) + 1) * geo.Degree / degreeMinM }

func latitudesOf(search *booking.Fallback) (south, north int64) {
	lat, reach := int64(search.Near.Lat), latitudesWithin(search.WithinM)
	return lat - reach, lat + reach
}

// A query finds units for one need.
type query struct {
	*need
	from      geo.Vector
	reach     geo.Distance
	fallback  booking.Fallback // that finds the same units
	condition string           // the request's own
	screen    *condition.Screen
	suits     []bool // by the pool's tag lists
	own       *unit  // the one that the need names, if that is still in service and within reach
	heldFirst bool
	now       schema.Minute
}

func (s *Stock) queryFor(n *need) *query {
	q := &query{need: n, now: s.terms.Now, from: n.search.Near.Vector(), reach: geo.Reach(n.search.WithinM), fallback: n.search, condition: n.search.Where}
	q.screen = &s.screen
	s.screen.Start(q.condition, s.screen.Left())
	d := s.demandFor(n.search.Tags, q.condition != "")
	q.suits, q.heldFirst = d.suitsIn(n.pool), s.terms.CutOff && n.pool.covered
	q.fallback.Tags, q.fallback.Where = d.tags, cmp.Or(q.condition, d.where)
	if u := s.units[n.wanted]; u != nil && q.from.DistanceTo(u.position) <= q.reach {
		q.own = u
	}
	return q
}

func (q *query) admits(u *unit, distance geo.Distance) bool {
	admits, _ := q.screen.Admits(&u.Resource, distance)
	return admits
}

// best returns the unit that the rules would give to a book of the need's own unit with the query's fallback, or nil.
func (q *query) best(w schema.Window) *unit {
	choose := func(onlyCovered bool) *unit {
		if q.own != nil && q.own.isFree(w) && (!onlyCovered || q.own.isCovered(w)) {
			return q.own
		}
		return q.nearest(w, onlyCovered)
	}
	if q.heldFirst {
		if u := choose(true); u != nil {
			return u
		}
	}
	return choose(false)
}

// nearest goes north and then south from the need's latitude, as far as a unit could still beat the best so far.
func (q *query) nearest(w schema.Window, onlyCovered bool) (best *unit) {
	glances, lat := q.pool.glances, q.search.Near.Lat
	middle := sort.Search(len(glances), func(i int) bool { return glances[i].lat >= lat })
	least, band := q.reach, latitudesWithin(q.search.WithinM)
	for _, step := range [...]int{1, -1} {
		for i := middle + min(step, 0); i >= 0 && i < len(glances); i += step {
			g := &glances[i]
			if (int64(g.lat)-int64(lat))*int64(step) > band {
				break
			} else if g.clash.Overlaps(w) || !q.suits[g.tags] {
				continue
			}
			u := q.pool.units[i]
			distance := q.from.DistanceTo(u.position)
			if distance > least || best != nil && distance == least && u.ID > best.ID || onlyCovered && !u.isCovered(w) {
				continue
			}
			if clash, clashes := u.busy.clash(w); clashes {
				g.clash = clash
			} else if u.allows(u.workload, w) && q.admits(u, distance) {
				best, least, band = u, distance, latitudesWithin(distance.Metres())
			}
		}
	}
	return best
}
