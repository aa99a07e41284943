package state

import (
	"math"
	"slices"
	"sort"

	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/calendar"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/taken"
)

// A Query asks for the resources of a kind that are in service, within reach and free.
type Query struct {
	Kind    string   // in any spelling, like Tags
	Tags    []string // for Free and Search.LacksTag
	Near    *geo.Point
	Around  string // if Near is nil, the resource to measure from
	WithinM uint32
	schema.Window
	Except string   // a booking whose slots count as free
	Also   []string // more of those, which makes the search slower
}

// A Candidate is a resource that a search has found. The caller must not change it.
type Candidate struct {
	*schema.Resource
	Distance geo.Distance
	Held     bool // some hold has the resource, at some time
}

// A Search yields what a Query asks for, nearest first and ties by id. It widens a band of
// latitude only until nothing outside can beat the nearest inside. That takes a few
// multiplications for each place, and spares a look at any calendar out of turn.
type Search struct {
	sweep
	waiting []neighbour      // a heap of those in the band that are yet to be yielded
	skipped []uint64         // for each TagList, the last search that was told to skip it
	tags    []string         // the keys of those in the query
	number  uint64           // of this search
	claims  []calendar.Claim // scratch space
}

// A sweep is the part of a Search that starts afresh each time.
type sweep struct {
	view   *view
	kind   string // its fold.Key
	window schema.Window
	self   ids.Key
	except []ids.Key // self and the others, if there are others
	centre geo.Vector
	reach  geo.Distance

	places               fleet.Places
	south, middle, north int           // the band is places[south:north], and the centre is at middle
	reached              geo.Distance  // every nearer resource has been dealt with
	last                 fleet.TagList // of the last candidate

	probe   taken.Probe
	indexed bool // probe is set
	misses  int  // calendars that were not free
	stale   int  // neighbours that were dropped from the top of the heap since it was last sifted
	steps   int  // of about 5 ns
}

// A neighbour is a resource within reach of a search's centre.
type neighbour struct {
	distance geo.Distance
	resource fleet.Number
	tags     fleet.TagList
}

const (
	// strideMin is the fewest places that the band gains at a time.
	strideMin = 8

	// missesBeforeIndex is how many taken resources make a search turn to the index. Most searches
	// end sooner, and would only lose time over it.
	missesBeforeIndex = 32

	stepsPerWork  = 20
	stepsPerPush  = 2
	stepsPerPop   = 10
	stepsPerCheck = 16
)

// Search implements Reader.
func (v *view) Search(q Query) *Search {
	s := &v.search
	s.sweep, s.waiting, s.number = sweep{view: v, window: q.Window, self: v.keyOf(q.Except)}, s.waiting[:0], s.number+1
	if len(q.Also) > 0 {
		s.except = v.keysOf(q.Except, q.Also)
	}
	if q.Near != nil {
		s.centre = q.Near.Vector()
	} else if n, ok := v.fleet.Find(q.Around); ok {
		v.reads.Place(n)
		s.centre = v.fleet.Member(n).Vector
	} else {
		return s
	}
	s.kind = fold.Key(q.Kind)
	s.places, s.reach, s.tags = v.fleet.Places(s.kind), geo.Reach(q.WithinM), fleet.AppendKeys(s.tags[:0], q.Tags)
	s.middle = s.places.Rank(fleet.Place{Vector: s.centre})
	s.south, s.north = s.middle, s.middle
	if more := v.names.tagLists.Len() - len(s.skipped); more > 0 {
		s.skipped = append(s.skipped, make([]uint64, more)...)
	}
	s.useIndex(false)
	return s
}

func (s *Search) useIndex(needed bool) {
	v := s.view
	s.indexed = s.except == nil && v.taken.Probe(&s.probe, s.window, v.fleet.Len(), needed)
	if s.indexed && s.self != ids.None {
		v.slots = v.rows.appendSlots(v.slots[:0], s.self, v.rows.record(s.self))
		v.taken.Forget(v.slots)
	}
}

func (s *Search) next() (Candidate, bool) {
	v := s.view
	for s.widen(); len(s.waiting) > 0; s.widen() {
		n := s.pop()
		v.spend(2)
		if s.steps += stepsPerPop; s.excludes(n.resource, n.tags) {
			s.sift()
			continue
		}
		s.steps += stepsPerCheck
		if v.rows.claimant(n.resource, s.window, s.self) == ids.None || s.except != nil && !v.claimed(n.resource, s.window, s.except) {
			m := v.fleet.Member(n.resource)
			if s.steps += len(m.Windows) / 2; v.isDown(n.resource, s.window) {
				continue
			}
			s.reached, s.last = n.distance, n.tags
			return Candidate{&m.Resource, n.distance, len(m.Holds) > 0}, true
		}
		if s.misses++; !s.indexed && s.misses == missesBeforeIndex {
			s.useIndex(true)
		}
		if s.indexed {
			w, limit := s.probe.ToLearn(n.resource, s.window)
			s.claims = v.rows.appendClaims(s.claims[:0], n.resource, w, limit)
			s.probe.Learn(n.resource, s.claims, s.self)
			s.steps += stepsPerCheck + len(s.claims)*stepsPerPush
		}
	}
	s.reached = s.reach
	return Candidate{}, false
}

// LacksTag reports whether the last candidate lacks one of the query's tags.
func (s *Search) LacksTag() bool {
	has := s.view.names.tagLists.Keys(s.last)
	return slices.ContainsFunc(s.tags, func(tag string) bool { return !slices.Contains(has, tag) })
}

// SkipAlike leaves out, from now on, all resources with the same tags as the last candidate.
func (s *Search) SkipAlike() { s.skipped[s.last] = s.number }

// Breadth counts the resources of the kind, free or not, in the band of latitude that the search
// has had to cover. It bounds the search's work, and depends on the state alone.
func (s *Search) Breadth() int {
	beyond := func(i int) bool { return geo.DistanceOfChord(geo.Magnitude(s.places[i].Z-s.centre.Z)) > s.reached }
	return sort.Search(s.north-s.middle, func(i int) bool { return beyond(s.middle + i) }) +
		sort.Search(s.middle-s.south, func(i int) bool { return beyond(s.middle - 1 - i) })
}

// Work estimates what the search has really done, in units of 100 ns. It depends on what
// earlier searches have left in the index, so no result may depend on it.
func (s *Search) Work() int { return (s.steps + (s.north-s.south)/2) / stepsPerWork }

func (s *Search) excludes(n fleet.Number, tags fleet.TagList) bool {
	return s.skipped[tags] == s.number || s.indexed && s.probe.Has(n)
}

// widen grows the band until the top of the heap is the nearest that is left.
func (s *Search) widen() {
	for s.north-s.south < len(s.places) {
		southGap, northGap := uint64(math.MaxUint64), uint64(math.MaxUint64)
		if s.south > 0 {
			southGap = uint64(s.centre.Z - s.places[s.south-1].Z)
		}
		if s.north < len(s.places) {
			northGap = uint64(s.places[s.north].Z - s.centre.Z)
		}
		floor := geo.DistanceOfChord(min(southGap, northGap))
		if floor > s.reach || (len(s.waiting) > 0 && floor > s.waiting[0].distance) {
			return
		}
		var stride fleet.Places
		length := strideMin + (s.north-s.south)/8
		if southGap < northGap {
			stride = s.places[max(s.south-length, 0):s.south]
			s.south -= len(stride)
		} else {
			stride = s.places[s.north:min(s.north+length, len(s.places))]
			s.north += len(stride)
		}
		s.measure(stride)
	}
}

func (s *Search) measure(stride fleet.Places) {
	for i := 0; i < len(stride); i++ {
		if s.indexed {
			if i += s.probe.CountTaken(stride[i:]); i == len(stride) {
				return
			}
		}
		if p := &stride[i]; s.skipped[p.Tags] != s.number {
			if d := s.centre.DistanceTo(p.Vector); d <= s.reach {
				s.push(neighbour{d, p.Resource, p.Tags})
			}
			s.steps += stepsPerPush
		}
	}
}

// sift takes the excluded neighbours out of the heap, once that is cheaper than popping them.
func (s *Search) sift() {
	if s.stale++; s.stale*stepsPerPop < len(s.waiting) {
		return
	}
	all := s.waiting
	s.waiting, s.stale, s.steps = all[:0], 0, s.steps+len(all)
	for _, n := range all {
		if !s.excludes(n.resource, n.tags) {
			s.push(n)
		}
	}
}

func (s *Search) before(a, b neighbour) bool {
	if a.distance != b.distance {
		return a.distance < b.distance
	}
	return s.view.fleet.Member(a.resource).ID < s.view.fleet.Member(b.resource).ID
}

// push and pop are written out because container/heap would allocate for each neighbour.
func (s *Search) push(n neighbour) {
	s.waiting = append(s.waiting, n)
	h, i := s.waiting, len(s.waiting)-1
	for ; i > 0 && s.before(n, h[(i-1)/2]); i = (i - 1) / 2 {
		h[i] = h[(i-1)/2]
	}
	h[i] = n
}

func (s *Search) pop() neighbour {
	h, size := s.waiting, len(s.waiting)-1
	nearest, last := h[0], h[size]
	i := 0
	for child := 1; child < size; child = 2*i + 1 {
		if child+1 < size && s.before(h[child+1], h[child]) {
			child++
		}
		if !s.before(h[child], last) {
			break
		}
		h[i], i = h[child], child
	}
	h[i] = last
	s.waiting = h[:size]
	return nearest
}
