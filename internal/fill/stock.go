package fill

import (
	"cmp"
	"math"
	"slices"

	"emberline/internal/booking"
	"emberline/internal/booking/condition"
	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/register"
)

// A Stock is some requests, and the calendars of the units that might fill them. It shares nothing with a view.
type Stock struct {
	terms     Terms
	requests  [][]need
	owners    []string
	standings []uint8          // of their incidents
	ranked    bool             // some of those have a priority
	pools     map[string]*pool // by the key of a kind
	units     map[string]*unit
	demands   map[string]*demand // by the wanted tags
	tags      []string           // every spelling that the pools have
	screen    condition.Screen
	spent     map[string]int // by owner, the work of conditions beyond the usual
}

// A need is what is still to come of one of a request's needs.
type need struct {
	schema.Window
	wanted string           // the unit that it names, if any
	search booking.Fallback // for units like its first choice
	pool   *pool            // nil if it names a unit that the fleet lacks
}

// A unit is a resource that is in service.
type unit struct {
	schema.Resource
	position geo.Vector
	busy     calendar
	covered  []schema.Window // by the site's own holds
	limits   []*register.Limit
	workload calendar // its bookings and offers, if it has limits
	claims   []claim  // only if the stock is ranked
	closed   calendar // likewise: what no divert can free
	pool     *pool
	index    int // in the pool
}

// What Take costs, in the units of a state.Meter.
const (
	workPerNeed    = 5
	workPerUnit    = 5
	workPerClaim   = 2
	windowsPerWork = 64 // that are moved in a calendar
	unitsAtOnce    = 256
)

// Take copies from a view what it takes to make offers to some requests, which are in the order of their claims to a unit.
func Take(view state.Reader, requests []*state.Unfilled, terms Terms) *Stock {
	terms.Now = max(terms.Now, view.Season().Before)
	s := &Stock{terms: terms, requests: make([][]need, len(requests)), pools: map[string]*pool{}, units: map[string]*unit{}, demands: map[string]*demand{}, spent: map[string]int{}}
	for i, u := range requests {
		incident := u.Registered
		s.owners = append(s.owners, u.Owner)
		s.standings, s.ranked = append(s.standings, incident.Standing()), s.ranked || incident.Standing() < register.PriorityMax
		for _, n := range booking.NeedsOf(&u.Shortage) {
			if n.Resource == "" && n.Else[0].Near == nil && incident != nil {
				n.Else[0].Near = new(incident.At)
			}
			if n.Start = max(n.Start, terms.Now); n.Start < n.End {
				view.Spend(workPerNeed)
				s.requests[i] = append(s.requests[i], s.takeNeed(view, n))
			}
		}
	}
	for after := ""; len(s.pools) > 0; {
		resources := view.Resources(after, unitsAtOnce)
		if len(resources) == 0 {
			break
		}
		for _, r := range resources {
			if view.Spend(fold.Cost(r.Kind)); r.InService {
				s.takeUnit(view, r)
			}
		}
		after = resources[len(resources)-1].ID
	}
	return s
}

func (s *Stock) takeNeed(view state.Reader, asked booking.Need) need {
	n := need{Window: asked.Window}
	if asked.Resource == "" {
		n.search = asked.Else[0]
		n.search.Shift, n.search.Until = 0, 0
	} else {
		n.wanted, _ = view.Spelling(asked.Resource)
		r, _, known := view.Resource(n.wanted)
		if !known {
			return n
		} else if asked.Place != (geo.Point{}) {
			r.At = asked.Place
		}
		n.search = booking.Fallback{Kind: r.Kind, Tags: r.Tags, Near: &r.At}
		if len(asked.Else) > 0 { // the crew has said what it would take instead
			n.search.Tags, n.search.Where = asked.Else[0].Tags, asked.Else[0].Where
		}
	}
	if n.search.Near == nil {
		return n
	}
	n.search.WithinM = max(n.search.WithinM, s.terms.WithinM)
	view.Spend(fold.Cost(n.search.Kind))
	kind := fold.Key(n.search.Kind)
	if s.pools[kind] == nil {
		s.pools[kind] = &pool{span: n.Window, south: math.MaxInt64, north: math.MinInt64}
	}
	n.pool = s.pools[kind]
	south, north := latitudesOf(&n.search)
	n.pool.span, n.pool.south, n.pool.north = n.pool.span.Spanning(n.Window), min(n.pool.south, south), max(n.pool.north, north)
	return n
}

func (s *Stock) takeUnit(view state.Reader, r schema.Resource) {
	p := s.pools[fold.Key(r.Kind)]
	if p == nil || int64(r.At.Lat) < p.south || int64(r.At.Lat) > p.north {
		return
	}
	u := &unit{Resource: r, pool: p, limits: view.LimitsOn(nil, r.ID)}
	if u.busy = view.Booked(nil, r.ID, p.span, "", nil); s.ranked {
		u.claims = make([]claim, len(u.busy))
		for i, visit := range view.Visits(r.ID, p.span) {
			view.Spend(workPerClaim)
			u.claims[i] = claim{visit.Window, visit.Booking(), visit.Incident.Standing()}
		}
	}
	if len(u.limits) > 0 {
		reach := schema.DutyReach(p.span, slices.MaxFunc(u.limits, func(a, b *register.Limit) int { return cmp.Compare(a.Per, b.Per) }).Per, view.Season().Before)
		u.workload = calendar(schema.WorkloadOf(view.Booked(nil, r.ID, reach, "", nil), reach))
	}
	shut := func(w schema.Window) {
		view.Spend(1 + len(u.busy)/windowsPerWork)
		u.busy.add(w)
		u.closed.add(w)
	}
	for _, w := range view.ServiceWindows(r.ID) {
		if w.Overlaps(p.span) {
			shut(w.Window)
		}
	}
	for _, h := range view.HoldsOn(r.ID, p.span) {
		if h.Site == s.terms.Site {
			u.covered = append(u.covered, h.Window)
		} else if h.Binds() {
			shut(h.Window)
		}
	}
	p.units, s.units[r.ID] = append(p.units, u), u
	view.Spend(workPerUnit)
}

// arrange does the part of taking stock that needs no view.
func (s *Stock) arrange() {
	spellings := map[string]bool{}
	for _, p := range s.pools {
		p.arrange()
		for _, tags := range p.tagLists {
			for _, tag := range tags {
				spellings[tag] = true
			}
		}
	}
	for tag := range spellings {
		s.tags = append(s.tags, tag)
	}
	slices.Sort(s.tags)
}

func (u *unit) isFree(w schema.Window) bool {
	_, clashes := u.busy.clash(w)
	return !clashes && u.allows(u.workload, w)
}

// allows reports whether the unit's duty limits let it add a window to a workload that has no part of it.
func (u *unit) allows(load calendar, w schema.Window) bool {
	for _, l := range u.limits {
		near := append(append(make([]schema.Window, 0, 16), schema.Workload(load).Around(w, l.Per)...), w)
		if most, _ := schema.WorkloadOf(near, schema.Window{End: schema.MinuteMax}).Peak(w, l.Per); most > l.Most {
			return false
		}
	}
	return true
}

func (u *unit) isCovered(w schema.Window) bool {
	return slices.ContainsFunc(u.covered, func(hold schema.Window) bool { return hold.Contains(w) })
}
