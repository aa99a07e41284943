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
	write  *tentativeWrite
	passed int // resources that have been put into the area since, and found held
}

const (
	// passedMax bounds the marks, and the work, that a search gains without running again.
	passedMax = 32
	// workPerPassMax is the most that a merge spends on a resource that is held.
	workPerPassMax = workPerCheck + TagsMax*(1+TagsMax/tagPairsPerWork)

	// everywhere is the radius of a search that depends on every resource of its kind.
	everywhere distance = math.MaxUint64
)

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
// so the work. So can one that is held. If the most that they may add would use up the
// budget, the verdict depends on every resource of the kind.
func (l *Layer) keepSearches(tw *tentativeWrite) {
	m := &l.merge
	nearLimit := m.work+len(m.searched)*(1+l.sizeBound/placesPerWork+passedMax*workPerPassMax) > m.budget
	for _, a := range m.searched {
		if nearLimit {
			a.radius = everywhere
		}
		tw.page.searches, tw.searched = append(tw.page.searches, writeSearch{area: a, write: tw}), true
	}
}

func (l *Layer) dropSearches(tw *tentativeWrite) {
	if p := tw.page; tw.searched {
		l.steps += len(p.searches)
		p.searches, tw.searched = slices.DeleteFunc(p.searches, func(s writeSearch) bool { return s.write == tw }), false
	}
}

// touchSearches touches the writes whose searches may end otherwise, now that a resource has
// another version. A search that had turned the old one down doesn't miss it.
func (l *Layer) touchSearches(n resourceNumber, seen stretch, was, is *member) {
	moved := was == nil || is == nil || was.At != is.At
	l.steps += len(l.pages)
	for _, p := range l.pages {
		if !precedes(seen.after, p.last) || precedes(seen.upTo, p.first) {
			continue
		}
		l.steps += len(p.searches)
		for i := range p.searches {
			switch s := &p.searches[i]; {
			case moved && s.anchor == n || s.found == n || s.radius == everywhere && (s.reaches(was) || s.reaches(is)):
				if seen.has(s.write.at) {
					l.touch(s.write)
				}
			case s.reaches(is) && s.write.queued == 0 && seen.has(s.write.at):
				l.consider(s, n)
			}
		}
	}
}

// consider shows a search a resource that has been put into its area. The resources that move
// most are the busiest, and one check is much cheaper than the whole merge.
func (l *Layer) consider(s *writeSearch, n resourceNumber) {
	l.steps += workPerCheck * stepsPerWork
	if s.passed++; s.passed > passedMax || l.holderFor(s.write, n, s.window, s.self) == noKey {
		l.touch(s.write)
	}
}

func (a *area) reaches(m *member) bool {
	return m != nil && distanceOfChord(magnitude(a.centre.z-m.vector.z)) <= a.radius &&
		a.centre.distanceTo(m.vector) <= a.radius && m.InService && m.Kind == a.kind
}
