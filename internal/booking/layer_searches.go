package booking

import (
	"math"
	"slices"
)

// draftsPerPage trades the pages that a put passes over against the searches that it
// looks at needlessly.
const draftsPerPage = 128

// A draftPage holds the searches of drafts that were added one after another. They are
// mostly neighbours in the order too, so a put can pass over most pages.
type draftPage struct {
	first, last Position
	added, left int
	searches    []draftSearch
}

type draftSearch struct {
	area
	draft *draft
}

func (l *Layer) enpage(d *draft) {
	if len(l.pages) == 0 || l.pages[len(l.pages)-1].added == draftsPerPage {
		l.pages = append(l.pages, &draftPage{first: d.at, last: d.at})
	}
	p := l.pages[len(l.pages)-1]
	if precedes(d.at, p.first) {
		p.first = d.at
	}
	if precedes(p.last, d.at) {
		p.last = d.at
	}
	d.page, p.added, p.left = p, p.added+1, p.left+1
}

func (l *Layer) unpage(d *draft) {
	if d.page.left--; d.page.left == 0 {
		i := slices.Index(l.pages, d.page)
		l.pages = slices.Delete(l.pages, i, i+1)
	}
	d.page = nil
}

// keepSearches records the areas that the run has searched.
//
// A resource outside an area can't change what is found, but it can widen the sweep, and
// so the work. If the widest sweeps that the fleet allows might use up the budget, the
// verdict depends on every resource of the kind.
func (l *Layer) keepSearches(d *draft) {
	m := &l.merge
	nearLimit := m.work+len(m.searched)*(1+l.sizeBound/placesPerWork) > m.budget
	for _, a := range m.searched {
		if nearLimit {
			a.radius = math.MaxUint64
		}
		d.page.searches, d.searched = append(d.page.searches, draftSearch{a, d}), true
	}
}

func (l *Layer) dropSearches(d *draft) {
	if p := d.page; d.searched {
		l.steps += len(p.searches)
		p.searches, d.searched = slices.DeleteFunc(p.searches, func(s draftSearch) bool { return s.draft == d }), false
	}
}

// touchSearches touches the drafts that searched round a resource, or as far as either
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
			if (moved && s.anchor == n || s.reaches(was) || s.reaches(is)) && seen.has(s.draft.at) {
				l.touch(s.draft)
			}
		}
	}
}

func (a *area) reaches(m *member) bool {
	return m != nil && distanceOfChord(magnitude(a.centre.z-m.vector.z)) <= a.radius &&
		a.centre.distanceTo(m.vector) <= a.radius && m.InService && m.Kind == a.kind
}
