package booking

import (
	"maps"
	"slices"
	"sort"
)

// A layerFleet has every resource that is committed or that a write puts. It numbers
// them in its own way, since a commit can add one ahead of those that writes have added.
type layerFleet struct {
	resources []*resource
	fromBase  []resourceNumber // by a resource's number in the committed state
	puts      []putRef         // by position
	missed    timeline         // the writes that looked for a resource that wasn't there

	// index is the fleet as of cursor, for searches, which move the cursor to where they
	// run. It has no calendars, and a resource that isn't there yet is out of service.
	index  fleet
	cursor Position
	seeks  uint64

	// sizeBound is a size that the fleet has not outgrown; see keepSearches.
	sizeBound int
}

// A resource is all that a layer knows of one: its versions, its tentative holds, and
// which writes found it free, held or out of service.
type resource struct {
	committed *member        // nil while it is only tentative
	base      resourceNumber // of committed
	puts      []putRef       // by position
	indexed   *member
	seek      uint64 // the last that looked at it

	holds                          timeline
	foundFree, foundHeld, foundOut timeline
}

type putRef struct {
	*tentativeWrite
	number resourceNumber
}

const sizeBoundMin = 1024

var allTime = Window{End: MinuteMax}

func newLayerFleet(base *fleet) layerFleet {
	f := layerFleet{
		index:     fleet{members: slices.Clone(base.members), numbers: maps.Clone(base.numbers), byID: slices.Clone(base.byID), kinds: base.cloneKinds()},
		cursor:    end,
		sizeBound: max(sizeBoundMin, 2*len(base.members)),
	}
	members, resources := slices.Clone(base.members), make([]resource, len(base.members))
	for i := range members {
		n := resourceNumber(i)
		resources[n] = resource{committed: &members[n], indexed: &members[n], base: n}
		f.resources, f.fromBase = append(f.resources, &resources[n]), append(f.fromBase, n)
	}
	return f
}

// putsBefore counts the puts that precede p.
func putsBefore(puts []putRef, p Position) int {
	if len(puts) == 0 || precedes(puts[len(puts)-1].at, p) {
		return len(puts)
	}
	return sort.Search(len(puts), func(i int) bool { return !precedes(puts[i].at, p) })
}

// memberAt returns nil if the resource is not in the fleet at p.
func (r *resource) memberAt(p Position) *member {
	if i := putsBefore(r.puts, p); i > 0 {
		return r.puts[i-1].put
	}
	return r.committed
}

// seenFrom returns the stretch from p to the put at index next.
func (r *resource) seenFrom(p Position, next int) stretch {
	if next < len(r.puts) {
		return stretch{p, r.puts[next].at}
	}
	return stretch{p, end}
}

// number returns a resource's number, which it makes if there is none.
func (l *Layer) number(id string) resourceNumber {
	if n, ok := l.index.numbers[id]; ok {
		return n
	}
	l.index.add(newMember(&Resource{ID: id}, &member{}))
	l.resources = append(l.resources, &resource{})
	if len(l.resources) > l.sizeBound {
		l.sizeBound *= 2
		l.touchAll()
	}
	return resourceNumber(len(l.resources) - 1)
}

// memberFor returns the version that the write puts, which is the same in every execution.
func (l *Layer) memberFor(tw *tentativeWrite, r *Resource) *member {
	if tw.put != nil {
		return tw.put
	}
	tw.resource = l.number(r.ID)
	m := newMember(r, &l.index.members[tw.resource])
	m.tentative = true
	return &m
}

// setPut makes m, or nothing, the version that the write puts.
func (l *Layer) setPut(tw *tentativeWrite, m *member) {
	if tw.put == m {
		return
	}
	n, r := tw.resource, l.resources[tw.resource]
	i, all := putsBefore(r.puts, tw.at), putsBefore(l.puts, tw.at)
	if earlier := r.memberAt(tw.at); m != nil {
		l.spreadMember(n, r.seenFrom(tw.at, i), earlier, m)
		r.puts, l.puts = slices.Insert(r.puts, i, putRef{tw, n}), slices.Insert(l.puts, all, putRef{tw, n})
		l.steps += len(l.puts) - all
	} else {
		l.spreadMember(n, r.seenFrom(tw.at, i+1), tw.put, earlier)
		r.puts, l.puts = withoutPut(r.puts, i), withoutPut(l.puts, all)
		l.steps += all
	}
	tw.put = m
	l.reindex(n)
}

// withoutPut closes the gap from the front, which is where commits take writes from.
func withoutPut(puts []putRef, i int) []putRef {
	copy(puts[1:], puts[:i])
	puts[0] = putRef{}
	return puts[1:]
}

// adoptMember takes over a resource that a commit may have put.
func (l *Layer) adoptMember(id string) {
	base, ok := l.base.fleet.numbers[id]
	if !ok {
		return
	}
	n := l.number(id)
	r, m := l.resources[n], l.base.fleet.members[base]
	if r.committed == nil {
		l.fromBase = append(l.fromBase, n)
		l.watched.add(base)
	}
	l.spreadMember(n, r.seenFrom(beginning, 0), r.committed, &m)
	r.committed, r.base = &m, base
	l.reindex(n)
}

// spreadMember touches the writes that saw one version of a resource where there now is
// another. Either may be nil. A mere move disturbs only searches.
func (l *Layer) spreadMember(n resourceNumber, seen stretch, was, is *member) {
	cameOrWent := was == nil || is == nil
	if !precedes(seen.after, l.last) || !cameOrWent && was.equal(is) {
		return
	}
	if cameOrWent && len(l.resources) > FleetMax {
		l.touchAll() // it may decide whether another put finds room
	}
	if cameOrWent {
		l.touchReaders(&l.missed, allTime, seen)
	}
	if r := l.resources[n]; cameOrWent || was.InService != is.InService {
		for _, t := range []*timeline{&r.foundFree, &r.foundHeld, &r.foundOut} {
			l.touchReaders(t, allTime, seen)
		}
	}
	l.touchSearches(n, seen, was, is)
}

func (m *member) equal(o *member) bool {
	return m.At == o.At && m.Kind == o.Kind && m.InService == o.InService && slices.Equal(m.Tags, o.Tags)
}

func (l *Layer) reindex(n resourceNumber) {
	r := l.resources[n]
	m := r.memberAt(l.cursor)
	if m == r.indexed {
		return
	}
	if r.indexed = m; m == nil {
		m = &member{Resource: Resource{ID: l.index.members[n].ID}, idHash: l.index.members[n].idHash}
	}
	l.index.replace(n, *m)
	l.steps += 2 * stepsPerWork
}

// indexAt moves the cursor to p.
func (l *Layer) indexAt(p Position) *fleet {
	from, to := putsBefore(l.puts, l.cursor), putsBefore(l.puts, p)
	passed := l.puts[min(from, to):max(from, to)]
	l.cursor = p
	l.seeks++
	l.steps += len(passed)
	for _, put := range passed {
		if r := l.resources[put.number]; r.seek != l.seeks {
			r.seek = l.seeks
			l.reindex(put.number)
		}
	}
	return &l.index
}

// The rest is how the executing write sees the fleet; see scene.

func (l *Layer) forSearch() *fleet { return l.indexAt(l.executing.at) }

func (l *Layer) named(id string) (resourceNumber, *member) {
	if n, ok := l.index.numbers[id]; ok {
		if m := l.resources[n].memberAt(l.executing.at); m != nil {
			return n, m
		}
	}
	l.missed.add(Window{End: 1}, l.executing)
	return 0, nil
}

func (l *Layer) inService(n resourceNumber, m *member) bool {
	if !m.InService {
		l.resources[n].foundOut.add(Window{End: 1}, l.executing)
	}
	return m.InService
}

func (l *Layer) hasRoomFor(id string) bool {
	r := l.resources[l.number(id)]
	if len(l.resources) <= FleetMax || r.memberAt(l.executing.at) != nil {
		return true
	}
	size := 0
	for _, other := range l.resources {
		if other.memberAt(l.executing.at) != nil {
			size++
		}
	}
	l.steps += len(l.resources)
	return size < FleetMax
}
