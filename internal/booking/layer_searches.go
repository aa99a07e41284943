package booking

import (
	"math"
	"slices"
)

// writesPerPage trades the pages that a put passes over against the searches that it
// looks at needlessly.
const writesPerPage = 128

// A writePage holds the searches of writes that were added one after another. They are
// mostly neighbours in the order too, so a put can pass over most pages.
type writePage struct {
	first, last Position
	added, left int
	searches    []writeSearch
}

type writeSearch struct {
	area
	write *tentativeWrite
}

func (l *Layer) enpage(tw *tentativeWrite) {
	if len(l.pages) == 0 || l.pages[len(l.pages)-1].added == writesPerPage {
		l.pages = append(l.pages, &writePage{first: tw.at, last: tw.at})
	}
	p := l.pages[len(l.pages)-1]
	if precedes(tw.at, p.first) {
		p.first = tw.at
	}
	if precedes(p.last, tw.at) {
		p.last = tw.at
	}
	tw.page, p.added, p.left = p, p.added+1, p.left+1
}

func (l *Layer) unpage(tw *tentativeWrite) {
	if tw.page.left--; tw.page.left == 0 {
		i := slices.Index(l.pages, tw.page)
		l.pages = slices.Delete(l.pages, i, i+1)
	}
	tw.page = nil
}

// keepSearches records the areas that the execution has searched.
//
// A resource outside an area can't change what is found, but it can widen the sweep, and
// so the work. If the widest sweeps that the fleet allows might use up the budget, the
// verdict depends on every resource of the kind.
func (l *Layer) keepSearches(tw *tentativeWrite) {
	m := &l.merge
	nearLimit := m.work+len(m.searched)*(1+l.sizeBound/placesPerWork) > m.budget
	for _, a := range m.searched {
		if nearLimit {
			a.radius = math.MaxUint64
		}
		tw.page.searches, tw.searched = append(tw.page.searches, writeSearch{a, tw}), true
	}
}

func (l *Layer) dropSearches(tw *tentativeWrite) {
	if p := tw.page; tw.searched {
		l.steps += len(p.searches)
		p.searches, tw.searched = slices.DeleteFunc(p.searches, func(s writeSearch) bool { return s.write == tw }), false
	}
}

// touchSearches touches the writes that searched round a resource, or as far as either
// of its versions.
func (l *Layer) touchSearches(n resourceNumber, seen stretch, was, is *member) {
	moved := was == nil || is == nil || was.At != is.At
	l.steps += len(l.pages)
	for _, p := range l.pages {
		if !precedes(seen.after, p.last) || precedes(seen.upTo, p.first) {
			continue
		}
		l.steps += len(p.searches)
		for i := range p.searches {
			s := &p.searches[i]
			if (moved && s.anchor == n || s.reaches(was) || s.reaches(is)) && seen.has(s.write.at) {
				l.touch(s.write)
			}
		}
	}
}

func (a *area) reaches(m *member) bool {
	return m != nil && distanceOfChord(magnitude(a.centre.z-m.vector.z)) <= a.radius &&
		a.centre.distanceTo(m.vector) <= a.radius && m.InService && m.Kind == a.kind
}
