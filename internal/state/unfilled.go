package state

import (
	"cmp"
	"iter"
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
	UnfilledFilter // with keys in place of its names
	tables         *Tables
	index          *wantIndex
	now            Minute
	kinds          kindSet
	owners         []int8 // by owner: 1 if the filter selects it, -1 if not, and 0 if that is yet to be seen

	loose   []*looseWant
	byHash  map[uint64][]*looseWant // those of the owners that the filter selects
	batches map[int32]string        // that have been read
	work    int
}

// An openWant is one that has been read, and is neither over, replaced nor withdrawn.
type openWant struct {
	wantRow
	Want
}

// A search stops after unfilledWorkMax, in units of 100 ns, since any number of wants may turn out to be closed or of another kind.
const (
	unfilledWorkMax = 1_500_000
	workPerWant     = 10
)

// Unfilled implements Reader.
func (v *view) Unfilled(f UnfilledFilter, now Minute, after Cursor, limit int) (page []Unfilled, next *Cursor) {
	s := v.searchUnfilled(f, now)
	described := map[uint64]*openWant{} // by request; nil if there is nothing more to list
	var listed, passed Cursor           // the places of the last want on the page, and of the last that was looked at
	for w := range s.inOrder(after) {
		if s.work > unfilledWorkMax && w.Cursor != passed {
			return page, &passed
		}
		passed = w.Cursor
		first, known := described[w.item.request]
		if !known {
			s.work += 1 + fold.Work(s.names.owners.labels(w.item.owner).Incident, s.rows.extra(requests, w.item.book))
			if s.isFilled(w.item) {
				continue
			}
			first = s.describing(w.item.request)
			described[w.item.request] = first
		}
		if first == nil || first.booking != w.item.book || first.rank() != w.Rank {
			continue
		}
		described[w.item.request] = nil
		if u, filled := s.spell(first); !filled && len(page) == limit {
			return page, &listed
		} else if !filled {
			page, listed = append(page, *u), passed
		}
	}
	return page, nil
}

// inOrder yields the candidates after a cursor, in the order of the list.
func (s *unfilledSearch) inOrder(after Cursor) iter.Seq[ranked[*wantSummary]] {
	return func(yield func(ranked[*wantSummary]) bool) {
		var tied []ranked[*wantSummary]
		flush := func() bool {
			slices.SortFunc(tied, func(a, b ranked[*wantSummary]) int { return strings.Compare(a.Tie, b.Tie) })
			stopped := slices.ContainsFunc(tied, func(w ranked[*wantSummary]) bool { return !yield(w) })
			tied = tied[:0]
			return !stopped
		}
		for w := range s.candidates(after.Rank) {
			if len(tied) > 0 && tied[0].Rank != w.rank && !flush() {
				return
			}
			if id := s.names.ids.id(w.book); w.rank > after.Rank || id > after.Tie {
				tied = append(tied, ranked[*wantSummary]{Cursor{w.rank, id}, w})
			}
		}
		flush()
	}
}

func (v *view) searchUnfilled(f UnfilledFilter, now Minute) *unfilledSearch {
	f.Crew, f.Incident = labelKey(f.Crew), labelKey(f.Incident)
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
		has := func(kind labelKind, key string) bool { return key == "" || s.names.owners.key(o, kind) == key }
		s.owners[o] = -1
		if has(byOwner, s.Owner) && has(byCrew, s.Crew) && has(byIncident, s.Incident) {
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
		s.work += workPerWant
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
		s.work += 1 + fold.Work(slot.Resource)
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
