//go:build ignore

package booking

import (
	"cmp"
	"slices"
	"strings"
)

// WorkMax is the budget of one merge, in units of about 100 ns. It pays for trying an
// ordinary condition on each of 5,000 resources, with room to spare. A write that runs
// out is rejected with CauseTooCostly and changes nothing, whatever fallbacks it had left:
// skipping a search would grant something that the crew ranked lower. Work is counted and
// never timed, so all replicas agree on it.
const WorkMax = 1_000_000

// What the steps of a write cost, in the units of WorkMax.
const (
	workPerWrite     = 5
	workPerCheck     = 2 // one resource against its calendar and the request's other needs
	workPerSearch    = 3
	workPerCondition = 10
	workPerCELUnit   = 2
	workPerMeasure   = 10 // distance_km
	placesPerWork    = 4  // measured by a sweep
	tagPairsPerWork  = 16

	// Compiling is charged to the budget as if nothing were cached, which replicas can't
	// agree on. It is reported as work only if this State has not met the condition lately.
	workPerCompile     = 1000
	workPerCompileByte = 100
)

// A grant is a slot in the terms of one State.
type grant struct {
	Window
	resource resourceNumber
	choice   uint8
}

func anyOverlaps(grants []grant, n resourceNumber, w Window) bool {
	return slices.ContainsFunc(grants, func(g grant) bool { return g.resource == n && g.Overlaps(w) })
}

// A merge looks for slots for one request's needs. It changes nothing in the fleet.
type merge struct {
	scene    scene
	fleet    *fleet // set by a search
	self     key    // the booking being amended, whose slots count as free
	grants   []grant
	searched []area

	work     int
	compiled []string // conditions that have been charged for
	budget   int

	recent    map[string]bool // conditions that are most likely still cached
	compiling int             // the work of compiling the others

	sweep     sweep
	candidate candidate
}

func (m *merge) start(s scene, self key) {
	m.scene, m.self, m.work, m.compiling, m.budget = s, self, 0, 0, WorkMax
	m.grants, m.searched, m.compiled = m.grants[:0], m.searched[:0], m.compiled[:0]
}

// spent returns the work to report.
func (m *merge) spent() int { return workPerWrite + m.work + m.compiling }

func (m *merge) exhausted() bool { return m.work > m.budget }

// fill takes the needs in order, all or none, and writes the result to v.
func (m *merge) fill(needs []Need, v *Verdict) {
	v.Outcome = Booked
	for i := range needs {
		pick, cause, ok := m.fillNeed(&needs[i])
		if !ok {
			*v = Verdict{Outcome: Rejected, Cause: cause, Need: uint8(i), Picks: v.Picks[:0]}
			return
		}
		if v.Cause == CauseNone && cause != CauseNone {
			v.Cause, v.Need = cause, uint8(i)
		}
		v.Picks = append(v.Picks, pick)
	}
}

// fillNeed grants the first choice that passes the check. The cause is why the very first failed.
func (m *merge) fillNeed(n *Need) (Pick, Cause, bool) {
	cause := CauseNone
	if n.Resource != "" {
		if cause = m.tryNamed(n.Resource, n.Window, 0); cause == CauseNone {
			return Pick{}, cause, true
		}
	}
	for i := range n.Else {
		if pick, ok := m.tryFallback(n, uint8(i+1)); ok {
			return pick, cause, true
		}
		if m.exhausted() {
			return Pick{}, CauseTooCostly, false
		}
		cause = cmp.Or(cause, CauseNoneNearby)
	}
	return Pick{}, cause, false
}

func (m *merge) tryFallback(n *Need, choice uint8) (Pick, bool) {
	f := &n.Else[choice-1]
	w, ok := n.shifted(f.Shift)
	if !ok {
		return Pick{}, false
	}
	if !f.searches() {
		return Pick{Choice: choice}, m.tryNamed(cmp.Or(f.Resource, n.Resource), w, choice) == CauseNone
	}
	found, ok := m.search(f, n.Resource, w)
	if !ok {
		return Pick{}, false
	}
	m.grants = append(m.grants, grant{w, found, choice})
	return Pick{choice, m.fleet.members[found].ID}, true
}

// tryNamed runs the dependency check, and grants the slot if it passes.
func (m *merge) tryNamed(id string, w Window, choice uint8) Cause {
	n, member := m.scene.named(id)
	if member == nil {
		return CauseUnknownResource
	}
	if !m.scene.inService(n, member) {
		return CauseOutOfService
	}
	cause := m.clash(n, w)
	if cause == CauseNone {
		m.grants = append(m.grants, grant{w, n, choice})
	}
	return cause
}

func (m *merge) clash(n resourceNumber, w Window) Cause {
	m.work += workPerCheck
	if m.scene.holder(n, w, m.self) != noKey {
		return CauseHeld
	}
	if anyOverlaps(m.grants, n, w) {
		return CauseOwnNeed
	}
	return CauseNone
}

// search finds the nearest resource that f accepts and that is free for w.
func (m *merge) search(f *Fallback, wanted string, w Window) (found resourceNumber, ok bool) {
	a := area{kind: f.Kind, window: w, self: m.self, anchor: noResource, found: noResource}
	if f.Near != nil {
		a.centre = f.Near.vector()
	} else if n, member := m.scene.named(wanted); member != nil {
		a.centre, a.anchor = member.vector, n
	} else {
		return 0, false
	}
	var where condition // compiled when a candidate first gets that far
	m.fleet = m.scene.forSearch()
	m.sweep.start(m.fleet, f.Kind, a.centre, f.WithinM)
	for !ok && !m.exhausted() {
		n, more := m.sweep.next()
		if !more {
			a.radius = m.sweep.reach
			break
		}
		found, a.radius = n.resource, n.distance
		ok = m.hasTags(found, f.Tags) && m.clash(found, w) == CauseNone
		if ok && f.Where != "" {
			if where == (condition{}) {
				where = m.compile(f.Where)
			}
			ok = m.satisfies(n, where)
		}
	}
	if ok {
		a.found = found
	}
	m.searched = append(m.searched, a)
	m.work += workPerSearch + m.sweep.width()/placesPerWork
	return found, ok && !m.exhausted()
}

func (m *merge) hasTags(n resourceNumber, wanted []string) bool {
	for _, tag := range wanted {
		tags := m.fleet.members[n].Tags
		m.work += 1 + len(tags)/tagPairsPerWork
		if !slices.Contains(tags, tag) {
			return false
		}
	}
	return true
}

func (m *merge) compile(source string) condition {
	if !slices.Contains(m.compiled, source) {
		m.compiled = append(m.compiled, source)
		cost := workPerCompile + workPerCompileByte*len(source)
		m.budget -= cost
		if !m.recent[source] {
			if m.recent == nil || len(m.recent) == conditionsCachedMax/2 {
				m.recent = map[string]bool{}
			}
			m.recent[strings.Clone(source)] = true
			m.compiling += cost
		}
	}
	return conditionFor(source)
}

func (m *merge) satisfies(n neighbour, where condition) bool {
	m.candidate = candidate{Resource: &m.fleet.members[n.resource].Resource, distance: n.distance}
	ok, cost := where.admits(&m.candidate)
	m.work += workPerCondition + cost*workPerCELUnit + m.candidate.measured*workPerMeasure
	return ok
}
