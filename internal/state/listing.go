package state

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"emberline/internal/schema"
)

// A Filter selects bookings. A label that is empty matches any.
type Filter struct {
	schema.Labels
	schema.Window

	// Joined is only for a list of changes, which then has one for each request that was lost and has been filled again.
	Joined bool
	// These are only for a list of changes too. It leaves out those that a dispatcher has told, and goes by the priority of incidents first.
	Untold, ByPriority bool

	// These are only for a list of bookings.
	Resources []string // if there are any, only their slots count
	Steady    bool     // the list is in an order that no amend changes, and not by start
}

// A Cursor is a place in a list, which means the same at every replica. The zero value is the start.
type Cursor struct {
	Rank uint64 // most lists are in order of time, which this stands for
	Tie  string
}

// A shortlist finds the first few items after a cursor.
type shortlist[T any] struct {
	after Cursor
	limit int
	tie   func(T) string // may be slow, and so is asked only of those that could be on the page

	items []ranked[T]
	bound uint64 // no item of a higher rank is wanted
	room  int    // how many items may gather before the next trim
}

// A ranked is an item with its place.
type ranked[T any] struct {
	Cursor
	item T
}

// newShortlist takes the size of a page, and a function that orders the items of one rank.
func newShortlist[T any](after Cursor, limit int, tie func(T) string) *shortlist[T] {
	return &shortlist[T]{after: after, limit: limit + 1, tie: tie, bound: math.MaxUint64, room: 2 * (limit + 1)}
}

// From returns the lowest rank that may be on the page.
func (s *shortlist[T]) From() uint64 { return s.after.Rank }

// Bound returns the highest. It falls as items are added.
func (s *shortlist[T]) Bound() uint64 { return s.bound }

// wants reports whether an item of a rank may be on the page.
func (s *shortlist[T]) wants(rank uint64) bool { return s.after.Rank <= rank && rank <= s.bound }

// add offers an item.
func (s *shortlist[T]) add(rank uint64, item T) {
	if !s.wants(rank) || rank == s.after.Rank && s.tie(item) <= s.after.Tie {
		return
	}
	if s.items = append(s.items, ranked[T]{Cursor{Rank: rank}, item}); len(s.items) >= s.room {
		if s.trim(); len(s.items) > s.limit+tiesMax {
			s.breakTies()
		}
		s.room = 2 * len(s.items)
	}
}

// tiesMax is how many items may be kept only because their ties are not known yet.
const tiesMax = 1024

// trim keeps the first items by rank, and all that tie with the last of those.
func (s *shortlist[T]) trim() {
	if len(s.items) > s.limit {
		slices.SortFunc(s.items, func(a, b ranked[T]) int { return cmp.Compare(a.Rank, b.Rank) })
		s.bound = s.items[s.limit-1].Rank
		s.items = slices.DeleteFunc(s.items, func(r ranked[T]) bool { return r.Rank > s.bound })
	}
}

// breakTies puts the items in order, and keeps only the first.
func (s *shortlist[T]) breakTies() {
	for i := range s.items {
		if s.items[i].Tie == "" {
			s.items[i].Tie = s.tie(s.items[i].item)
		}
	}
	slices.SortFunc(s.items, func(a, b ranked[T]) int { return cmp.Or(cmp.Compare(a.Rank, b.Rank), strings.Compare(a.Tie, b.Tie)) })
	s.items = s.items[:min(len(s.items), s.limit)]
}

// page returns the items in order, and the cursor of the last if the list goes on.
func (s *shortlist[T]) page() (items []T, next *Cursor) {
	s.trim()
	s.breakTies()
	if len(s.items) >= s.limit {
		s.items = s.items[:s.limit-1]
		next = &s.items[len(s.items)-1].Cursor
	}
	for _, r := range s.items {
		items = append(items, r.item)
	}
	return items, next
}
