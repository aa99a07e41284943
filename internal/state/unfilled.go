package state

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"emberline/internal/fold"
)

// An Unfilled is a request that no active booking fills. If several of its books got nothing,
// it is described by the one that comes first in the list, and of those by the earliest.
type Unfilled struct {
	Request string
	Labels
	Want      // its Booking is that book
	Tentative bool
}

// An UnfilledFilter selects requests. What is empty matches any.
type UnfilledFilter struct {
	Labels
	Kind string // of the first choice of any need
}

// An unfilledSearch finds one page of them.
type unfilledSearch struct {
	*view
	UnfilledFilter
	tables *Tables
	index  *wantIndex
	now    Minute
	kinds  kindSet
	owners []int8 // by owner: 1 if the filter selects it, -1 if not, and 0 if that is yet to be seen

	loose   []*looseWant
	byHash  map[uint64][]*looseWant // those of the owners that the filter selects
	batches map[int32]string        // that have been read
}

// An openWant is one that has been read, and is neither over, replaced nor withdrawn.
type openWant struct {
	wantRow
	Want
}

// Unfilled implements Reader.
func (v *view) Unfilled(f UnfilledFilter, now Minute, after Cursor, limit int) (page []Unfilled, next *Cursor) {
	s, list := v.searchUnfilled(f, now), newShortlist(after, limit, func(u *Unfilled) string { return u.Booking })
	done := map[uint64]bool{}
	for w := range s.candidates(after.Rank) {
		if len(list.items) > limit && w.rank > list.items[len(list.items)-1].Rank {
			break
		} else if done[w.request] || s.isFilled(w) {
			continue
		}
		first := s.describing(w.request)
		if done[w.request] = first == nil || first.rank() <= w.rank; first == nil || first.rank() != w.rank {
			continue
		}
		if u, filled := s.spell(first); !filled {
			list.add(w.rank, u)
		}
	}
	found, next := list.page()
	for _, u := range found {
		page = append(page, *u)
	}
	return page, next
}

func (v *view) searchUnfilled(f UnfilledFilter, now Minute) *unfilledSearch {
	f.Kind, now = fold.Key(f.Kind), max(now, v.season.Before)
	s := &unfilledSearch{view: v, UnfilledFilter: f, now: now, kinds: math.MaxUint32, byHash: map[uint64][]*looseWant{}, batches: map[int32]string{}}
	var overlaid []looseWant
	switch rows := v.rows.(type) {
	case *Tables:
		s.tables = rows
	case *Overlay:
		s.tables, overlaid = rows.base, rows.wants
	}
	if s.index = s.tables.wantIndex(now, len(s.tables.wants.batches)); f.Kind != "" && s.index.knowsKinds(v.fleet) {
		s.kinds = s.index.kindSet(f.Kind)
	}
	if f.Labels != (Labels{}) {
		s.owners = make([]int8, v.names.owners.names.len()+1)
	}
	for _, row := range wantRows(string(s.tables.wants.open)) {
		s.addLoose(&looseWant{wantRow: row, write: noKey})
	}
	for i := range overlaid {
		s.addLoose(&overlaid[i])
	}
	return s
}

func (s *unfilledSearch) addLoose(w *looseWant) {
	if s.Owner != "" && s.names.owners.name(w.wantRow.owner) != s.Owner {
		return // a withdrawal may be under another crew's label, but is never another owner's
	}
	if request := w.request; w.kinds == 0 {
		w.wantSummary = s.summarize(s.index, &w.wantRow, new(Want))
		w.request = cmp.Or(request, w.request)
		w.kinds, w.sibling = math.MaxUint32, noKey // the summary outlasts this index and this fleet
	}
	s.loose, s.byHash[w.request] = append(s.loose, w), append(s.byHash[w.request], w)
}

// candidates yields the wants from a rank on that may be open and selected, in the order of their ranks.
func (s *unfilledSearch) candidates(from uint64) func(yield func(*wantSummary) bool) {
	x := s.index
	var unranked []*wantSummary
	mayList := func(w *wantSummary) bool {
		return w.end > s.now && w.kinds&s.kinds != 0 && w.rank >= from && s.selects(w.owner) && (w.withdrawnIn == 0 || int(w.withdrawnIn) > len(s.tables.wants.batches))
	}
	for _, w := range s.loose {
		if mayList(&w.wantSummary) {
			unranked = append(unranked, &w.wantSummary)
		}
	}
	// Wants lie at random in the order of rank, so a filter that selects few is quicker without it.
	ranked, first := x.byRank[x.firstFrom(x.byRank, from):], len(x.byRank)
	if few := s.selectsFew(mayList); few && s.owners == nil {
		ranked, first = nil, 0
	} else if few {
		ranked, first = nil, len(x.wants)
		for o, i := range x.byOwner {
			for ; i > 0 && s.selects(owner(o)); i = x.wants[i-1].ownersLast {
				if w := &x.wants[i-1].wantSummary; mayList(w) {
					unranked = append(unranked, w)
				}
			}
		}
	}
	for i := first; i < len(x.wants); i++ {
		if w := &x.wants[i]; mayList(&w.wantSummary) {
			unranked = append(unranked, &w.wantSummary)
		}
	}
	slices.SortFunc(unranked, func(a, b *wantSummary) int { return cmp.Compare(a.rank, b.rank) })
	return func(yield func(*wantSummary) bool) {
		for _, i := range ranked {
			w := &x.wants[i]
			for ; len(unranked) > 0 && unranked[0].rank < w.rank; unranked = unranked[1:] {
				if !yield(unranked[0]) {
					return
				}
			}
			if mayList(&w.wantSummary) && !yield(&w.wantSummary) {
				return
			}
		}
		slices.Values(unranked)(yield)
	}
}

// selectsFew reports whether fewer than one in 32 of a sample of the index pass a test.
func (s *unfilledSearch) selectsFew(passes func(*wantSummary) bool) bool {
	const samples = 512
	wants, passed := s.index.wants, 0
	for i := 0; i < samples && len(wants) > 0; i++ {
		if w := &wants[i*len(wants)/samples]; passes(&w.wantSummary) {
			passed++
		}
	}
	return passed < samples/32
}

func (s *unfilledSearch) selects(o owner) bool {
	if s.owners == nil {
		return true
	} else if s.owners[o] == 0 {
		l := s.names.owners.labels(o)
		s.owners[o] = -1
		if (s.Owner == "" || s.Owner == l.Owner) && (s.Crew == "" || fold.Same(s.Crew, l.Crew)) && (s.Incident == "" || fold.Same(s.Incident, l.Incident)) {
			s.owners[o] = 1
		}
	}
	return s.owners[o] > 0
}

// isFilled finds most of the requests that are filled, without reading from the shelf.
func (s *unfilledSearch) isFilled(w *wantSummary) bool {
	if w.sibling == noKey {
		return false
	}
	row := Row{Labels: s.names.owners.labels(w.owner)}
	if s.serves(w.sibling, row.Incident) {
		return true
	} else if !s.names.numbered {
		return false
	}
	row.ID, row.Request = s.names.ids.id(w.sibling), s.rows.extra(requests, w.sibling)
	filler, filled := s.rival(&row)
	if filled && s.tables.holder(filler).is(active) {
		w.sibling = filler
	}
	return filled
}

// rowsOf returns the view's wants and withdrawals of a request, the latest first.
func (s *unfilledSearch) rowsOf(request uint64) (rows []wantRow) {
	for _, w := range slices.Backward(s.byHash[request]) {
		if w.write == noKey || s.known(w.write, s.rows.record(w.write)).Place() == w.place { // or else its receipt has come
			rows = append(rows, w.wantRow)
		}
	}
	x := s.index
	for i := x.latest(request); i >= 0; i = x.previous(i) {
		if w := &x.wants[i]; int(w.batch) < len(s.tables.wants.batches) {
			if s.batches[w.batch] == "" {
				s.batches[w.batch] = s.tables.ledger.Shelf.Get(x.batches[w.batch])
			}
			in := ReadRow(s.batches[w.batch][w.offset:])
			rows = append(rows, in.wantRow())
		}
	}
	slices.SortStableFunc(rows, func(a, b wantRow) int { return cmp.Compare(b.place, a.place) })
	return rows
}

// open returns the open wants of a request, the latest first.
func (s *unfilledSearch) open(request uint64) (open []openWant) {
	replaced, withdrawn := map[key]bool{}, map[string]bool{}
	for _, row := range s.rowsOf(request) {
		w, in, name := openWant{wantRow: row}, ReadRow(row.fields), s.names.owners.name(row.owner)
		if in.want(&w.Want); len(w.Asked) == 0 {
			withdrawn[name] = true
		} else if !withdrawn[name] && !replaced[w.booking] && EndOf(w.Asked) > s.now && s.stands(&w) {
			open = append(open, w)
		}
		replaced[w.booking] = true
	}
	return open
}

// stands reports whether a want's booking has not been made after all. A book that only repeated another, by naming
// its id, is withdrawn with that one.
func (s *unfilledSearch) stands(w *openWant) bool {
	if w.Cause == CauseFilled {
		if _, repeated := s.find(s.numberOf(w.booking)); repeated.status == StatusCancelled {
			return false
		}
	}
	r := s.rows.record(w.booking)
	return r.hasRow() && r.status >= StatusDiverted && (r.status == StatusDiverted) == (w.Cause == CauseDiverted)
}

// describing returns the open want that stands for a request among those that the filter selects, or nil.
func (s *unfilledSearch) describing(request uint64) (first *openWant) {
	ofKind := func(slot Slot) bool {
		kind, _ := s.kindAsked(slot)
		return kind == s.Kind
	}
	open := s.open(request)
	for i := range open {
		if w := &open[i]; s.selects(w.owner) && (s.Kind == "" || slices.ContainsFunc(w.Asked, ofKind)) && (first == nil || w.rank() <= first.rank()) {
			first = w
		}
	}
	return first
}

func (s *unfilledSearch) spell(w *openWant) (u *Unfilled, filled bool) {
	row := Row{ID: s.names.ids.id(w.booking), Labels: s.names.owners.labels(w.owner), Request: strings.Clone(s.rows.extra(requests, w.booking))}
	rival, filled := s.rival(&row)
	w.Booking = row.ID
	return &Unfilled{cmp.Or(row.Request, row.ID), row.Labels, w.Want, w.place > s.head || rival != noKey}, filled
}

// openWants returns all the wants that reach into open time and are not withdrawn, filled or not. Every replica gives the same order.
func (t *Tables) openWants() (rows []wantRow) {
	s, requests := t.searchUnfilled(UnfilledFilter{}, 0), []uint64(nil)
	for w := range s.candidates(0) {
		requests = append(requests, w.request)
	}
	slices.Sort(requests)
	for _, request := range slices.Compact(requests) {
		for _, w := range slices.Backward(s.open(request)) {
			rows = append(rows, w.wantRow)
		}
	}
	return rows
}
