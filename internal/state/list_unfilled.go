package state

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"

	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
	"emberline/internal/state/paging"
	"emberline/internal/state/register"
)

// An Unfilled is a request that no active booking fills. If several owners need a unit under one number,
// it is described by the row that comes first in the list.
type Unfilled struct {
	Request string
	schema.Labels
	schema.Shortage // its Booking is that book
	Tentative       bool
	Priority        uint8              // of its incident
	Registered      *register.Incident // that its label stands for, or nil
}

// An UnfilledFilter selects requests. What is empty matches any.
type UnfilledFilter struct {
	schema.Labels
	Kind string // of the first choice of any need
}

// An unfilledSearch finds one page of them.
type unfilledSearch struct {
	*view
	UnfilledFilter // with keys in place of its names
	tables         *Tables
	index          *shortageIndex
	now            schema.Minute
	kinds          kindSet
	owners         []int8 // by owner: 1 if the filter selects it, -1 if not, and 0 if that is yet to be seen

	loose  []*looseShortage
	byHash map[uint64][]*looseShortage // those of the owners that the filter selects
}

// An openRow is the row of a request that needs time which is still to come, with the keys of its book and its labels.
type openRow struct {
	schema.RequestRow
	book   ids.Key
	labels names.Owner
}

// workPerShortage is what it takes to read a request's row.
const workPerShortage = 60

// Unfilled implements Reader.
func (v *view) Unfilled(f UnfilledFilter, now schema.Minute, after paging.Cursor, limit int) (page []Unfilled, next *paging.Cursor) {
	s := v.searchUnfilled(f, now)
	described := map[uint64]*openRow{} // by request; nil if there is nothing more to list
	var listed paging.Cursor           // the place of the last shortage on the page
	for w := range s.byPriority(after) {
		first, known := described[w.Item.request]
		if !known {
			if s.spend(1); s.isFilled(w.Item) {
				continue
			}
			first = s.describing(w.Item.request)
			described[w.Item.request] = first
		}
		if first == nil || first.book != w.Item.book || shortageRank(&first.RequestRow.Shortage) != w.Item.rank {
			continue
		}
		described[w.Item.request] = nil
		if u, filled := s.spell(first); !filled && len(page) == limit {
			return page, &listed
		} else if !filled {
			page, listed = append(page, *u), w.Cursor
		}
	}
	return page, nil
}

// priorityShift is where a cursor has the priority of its request's incident, above the shortage's own rank.
const priorityShift = 40

// byPriority yields the candidates after a cursor in the order of the list: the urgent ones and then the others, each by the
// priority of their incidents. The index knows no priorities, since those change. So this goes through it once for each that is in use.
func (s *unfilledSearch) byPriority(after paging.Cursor) iter.Seq[paging.Ranked[*shortageSummary]] {
	var used [register.PriorityMax + 1]bool // by Incident.Standing
	for _, i := range s.register.Incidents() {
		used[i.Standing()] = true
	}
	began := new(register.Incident{Priority: uint8(after.Rank >> priorityShift)}).Standing()
	if after == (paging.Cursor{}) {
		began = 0
	}
	after.Rank %= 1 << priorityShift
	if used[register.PriorityMax] = true; !slices.Contains(used[:register.PriorityMax], true) && began%register.PriorityMax == 0 {
		return s.inOrder(after)
	}
	return func(yield func(paging.Ranked[*shortageSummary]) bool) {
		for half := after.Rank &^ (routine - 1); half <= routine; half, began = half+routine, 0 {
			for standing := began; standing <= register.PriorityMax; standing, after = standing+1, (paging.Cursor{}) {
				if !used[standing] {
					continue
				}
				for w := range s.inOrder(paging.Cursor{Rank: max(after.Rank, half), Tie: after.Tie}) {
					if w.Rank >= half+routine {
						break
					}
					has := s.incidentOf(w.Item.owner).Standing()
					if w.Rank |= uint64(standing+1) % (register.PriorityMax + 1) << priorityShift; has == standing && !yield(w) {
						return
					}
				}
			}
		}
	}
}

// inOrder yields the candidates after a cursor, in the order of their ranks.
func (s *unfilledSearch) inOrder(after paging.Cursor) iter.Seq[paging.Ranked[*shortageSummary]] {
	return func(yield func(paging.Ranked[*shortageSummary]) bool) {
		var tied []paging.Ranked[*shortageSummary]
		flush := func() bool {
			slices.SortFunc(tied, func(a, b paging.Ranked[*shortageSummary]) int { return strings.Compare(a.Tie, b.Tie) })
			stopped := slices.ContainsFunc(tied, func(w paging.Ranked[*shortageSummary]) bool { return !yield(w) })
			tied = tied[:0]
			return !stopped
		}
		for w := range s.candidates(after.Rank) {
			if len(tied) > 0 && tied[0].Rank != w.rank && !flush() {
				return
			}
			s.spend(2)
			if id := s.names.ids.ID(w.book); w.rank > after.Rank || id > after.Tie {
				tied = append(tied, paging.Ranked[*shortageSummary]{Cursor: paging.Cursor{Rank: w.rank, Tie: id}, Item: w})
			}
		}
		flush()
	}
}

func (v *view) searchUnfilled(f UnfilledFilter, now schema.Minute) *unfilledSearch {
	f.Crew, f.Incident = names.LabelKey(f.Crew), names.LabelKey(f.Incident)
	f.Kind, now = fold.Key(f.Kind), max(now, v.season.Before)
	s := &unfilledSearch{view: v, UnfilledFilter: f, now: now, kinds: math.MaxUint32, byHash: map[uint64][]*looseShortage{}}
	var overlaid []looseShortage
	switch rows := v.rows.(type) {
	case *Tables:
		s.tables = rows
	case *Overlay:
		s.tables, overlaid = rows.base, rows.shortages
	}
	if s.index = s.tables.shortageIndex(now, len(s.tables.shortages.Places())); f.Kind != "" && s.index.knowsKinds(v.fleet) {
		s.kinds = s.index.kindSet(f.Kind)
	}
	if f.Labels != (schema.Labels{}) {
		s.owners = make([]int8, v.names.owners.Len()+1)
	}
	for row := range shortageRows(strings.Clone(s.tables.shortages.Latest())) {
		s.addLoose(&looseShortage{shortageRow: row})
	}
	for i := range overlaid {
		s.addLoose(&overlaid[i])
	}
	return s
}

func (s *unfilledSearch) addLoose(w *looseShortage) {
	if s.Owner != "" && s.names.owners.Name(w.shortageRow.owner) != s.Owner {
		return // a withdrawal may be under another crew's label, but is never another owner's
	}
	if request := w.request; w.kinds == 0 {
		s.spend(workPerShortage / 4)
		s.foldAhead(&w.shortageRow, new(schema.Shortage))
		w.shortageSummary = s.summarize(s.index, &w.shortageRow, new(schema.Shortage))
		w.request = cmp.Or(request, w.request)
		w.kinds, w.sibling = math.MaxUint32, ids.None // the summary outlasts this index and this fleet
	}
	s.spend(1)
	s.loose, s.byHash[w.request] = append(s.loose, w), append(s.byHash[w.request], w)
}

// candidates yields the shortages from a rank on that may be open and selected, in the order of their ranks.
func (s *unfilledSearch) candidates(from uint64) func(yield func(*shortageSummary) bool) {
	x := s.index
	var unranked []*shortageSummary
	mayList := func(w *shortageSummary) bool {
		return w.end > s.now && w.kinds&s.kinds != 0 && w.rank >= from && s.selects(w.owner) && (w.replacedIn == 0 || int(w.replacedIn) > len(s.tables.shortages.Places()))
	}
	for _, w := range s.loose {
		if mayList(&w.shortageSummary) {
			unranked = append(unranked, &w.shortageSummary)
		}
	}
	// Wants lie at random in the order of rank, so a filter that selects few is quicker without it.
	ranked, first, end := x.byRank[x.firstFrom(x.byRank, from):], len(x.byRank), len(x.shortages) // other readers may add more
	if few := s.selectsFew(mayList); few && s.owners == nil {
		ranked, first = nil, 0
	} else if few {
		ranked, first = nil, end
		for o, i := range x.byOwner {
			for ; i > 0 && s.selects(names.Owner(o)); i = x.shortages[i-1].ownersLast {
				s.spend(1)
				if w := &x.shortages[i-1].shortageSummary; mayList(w) {
					unranked = append(unranked, w)
				}
			}
		}
	}
	for i := first; i < end; i++ {
		if i%ids.PageSize == 0 {
			s.spend(workPerPage)
		}
		if w := &x.shortages[i]; mayList(&w.shortageSummary) {
			unranked = append(unranked, &w.shortageSummary)
		}
	}
	slices.SortFunc(unranked, func(a, b *shortageSummary) int { return cmp.Compare(a.rank, b.rank) })
	return func(yield func(*shortageSummary) bool) {
		for _, i := range ranked {
			s.spend(1)
			w := &x.shortages[i]
			for ; len(unranked) > 0 && unranked[0].rank < w.rank; unranked = unranked[1:] {
				if !yield(unranked[0]) {
					return
				}
			}
			if mayList(&w.shortageSummary) && !yield(&w.shortageSummary) {
				return
			}
		}
		slices.Values(unranked)(yield)
	}
}

// selectsFew reports whether fewer than one in 32 of a sample of the index pass a test.
func (s *unfilledSearch) selectsFew(passes func(*shortageSummary) bool) bool {
	const samples = 512
	shortages, passed := s.index.shortages, 0
	for i := 0; i < samples && len(shortages) > 0; i++ {
		if w := &shortages[i*len(shortages)/samples]; passes(&w.shortageSummary) {
			passed++
		}
	}
	return passed < samples/32
}

func (s *unfilledSearch) selects(o names.Owner) bool {
	if s.owners == nil {
		return true
	} else if s.owners[o] == 0 {
		has := func(kind names.LabelKind, key string) bool { return key == "" || s.names.owners.Key(o, kind) == key }
		s.owners[o] = -1
		if has(names.ByOwner, s.Owner) && has(names.ByCrew, s.Crew) && has(names.ByIncident, s.Labels.Incident) {
			s.owners[o] = 1
		}
	}
	return s.owners[o] > 0
}

// isFilled finds most of the requests that are filled, without reading from the spill file.
func (s *unfilledSearch) isFilled(w *shortageSummary) bool {
	if w.sibling == ids.None {
		return false
	}
	row := schema.Row{Labels: s.names.owners.Labels(w.owner)}
	if s.serves(w.sibling, row.Incident) {
		return true
	} else if !s.names.numbered {
		return false
	}
	row.ID, row.Request = s.names.ids.ID(w.sibling), s.rows.extra(ledger.Requests, w.sibling)
	filler, filled := s.rival(&row, true)
	if filled && s.tables.holder(filler).Is(ledger.Active) {
		w.sibling = filler
	}
	return filled
}

// open returns the open rows that the owners whom the filter may select have under one number, in the order of the list.
func (s *unfilledSearch) open(request uint64) (open []openRow) {
	read := map[string]bool{}
	add := func(w *shortageSummary) {
		name := s.names.owners.Name(w.owner)
		if read[name] {
			return
		}
		number, labels := strings.Clone(s.numberOf(w.book)), s.names.owners.Labels(w.owner)
		s.spend(workPerShortage)
		s.spendOnNames(number, labels.Incident)
		q := s.Request(number, labels)
		read[name] = q.IsStored()
		for _, q.Shortage = range append(q.Others, q.Shortage) {
			// Ahead of the log, a row may name a book that is missing, or whose id a different book has won.
			if book, r := s.find(q.Booking); q.IsOpen(s.now) && r.HasRow() && s.requestOf(&shortageRow{booking: book, owner: w.owner}) == request {
				open = append(open, openRow{q, book, s.names.owners.Label(names.Labels{Labels: q.Labels})})
			}
		}
	}
	for _, w := range s.byHash[request] {
		add(&w.shortageSummary)
	}
	for x, i := s.index, s.index.latest(request); i >= 0; i = x.previous(i) {
		s.spend(1)
		if w := &x.shortages[i]; int(w.batch) < len(s.tables.shortages.Places()) {
			add(&w.shortageSummary)
		}
	}
	slices.SortFunc(open, func(a, b openRow) int {
		return cmp.Or(cmp.Compare(shortageRank(&a.RequestRow.Shortage), shortageRank(&b.RequestRow.Shortage)), strings.Compare(a.Booking, b.Booking))
	})
	return open
}

// describing returns the first of those that the filter selects, or nil.
func (s *unfilledSearch) describing(request uint64) *openRow {
	ofKind := func(slot schema.Slot) bool {
		kind, _ := s.kindAsked(slot)
		s.spendOnNames(slot.Resource)
		return kind == s.Kind
	}
	for _, q := range s.open(request) {
		// A book that has been revived has its unit, whatever its labels are by now.
		if s.selects(q.labels) && s.rows.record(q.book).Status != schema.StatusActive && (s.Kind == "" || slices.ContainsFunc(q.Asked, ofKind)) {
			return &q
		}
	}
	return nil
}

func (s *unfilledSearch) spell(q *openRow) (u *Unfilled, filled bool) {
	number := strings.Clone(s.numberOf(q.book))
	rival, filled := s.rival(&schema.Row{Labels: q.Labels, Request: number}, true)
	u = &Unfilled{Request: number, Labels: q.Labels, Shortage: q.Shortage, Tentative: q.Setter != "" || rival != ids.None}
	if u.Registered = s.incidentOf(q.labels); u.Registered != nil {
		u.Priority = u.Registered.Priority
	}
	return u, filled
}

// openShortages returns the needs of all requests that reach into open time, filled or not. Every replica gives the same order.
func (t *Tables) openShortages() (rows []shortageRow) {
	s, requests := t.searchUnfilled(UnfilledFilter{}, 0), []uint64(nil)
	for w := range s.candidates(0) {
		requests = append(requests, w.request)
	}
	slices.Sort(requests)
	for _, request := range slices.Compact(requests) {
		for _, q := range s.open(request) {
			q.Booking = ""
			rows = append(rows, shortageRow{q.book, q.labels, string(q.Shortage.Append(nil))})
		}
	}
	return rows
}
