// Package paging cuts a list into pages without sorting all of it. The caller offers its items to a Shortlist in any order,
// each with a rank, and gets the first few after a Cursor. The memory that this takes follows the page, and not the list.
package paging

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// A Cursor is a place in a list, which means the same at every replica. The zero value is the start.
type Cursor struct {
	Rank uint64 // most lists are in order of time, which this stands for
	Tie  string
}

// A Shortlist finds the first few items after a cursor.
type Shortlist[T any] struct {
	after Cursor
	limit int
	tie   func(T) string // may be slow, and so is asked only of those that could be on the page

	items []Ranked[T]
	bound uint64 // no item of a higher rank is wanted
	room  int    // how many items may gather before the next trim
}

// A Ranked is an item with its place.
type Ranked[T any] struct {
	Cursor
	Item T
}

// New takes the size of a page, and a function that orders the items of one rank.
func New[T any](after Cursor, limit int, tie func(T) string) *Shortlist[T] {
	return &Shortlist[T]{after: after, limit: limit + 1, tie: tie, bound: math.MaxUint64, room: 2 * (limit + 1)}
}

// tiesMax is how many items may be kept only because their ties are not known yet.
const tiesMax = 1024

// From returns the lowest rank that may be on the page.
func (s *Shortlist[T]) From() uint64 { return s.after.Rank }

// Bound returns the highest. It falls as items are added.
func (s *Shortlist[T]) Bound() uint64 { return s.bound }

// Wants reports whether an item of a rank may be on the page.
func (s *Shortlist[T]) Wants(rank uint64) bool { return s.after.Rank <= rank && rank <= s.bound }

// Add offers an item.
func (s *Shortlist[T]) Add(rank uint64, item T) {
	if !s.Wants(rank) || rank == s.after.Rank && s.tie(item) <= s.after.Tie {
		return
	}
	if s.items = append(s.items, Ranked[T]{Cursor{Rank: rank}, item}); len(s.items) >= s.room {
		if s.trim(); len(s.items) > s.limit+tiesMax {
			s.breakTies()
		}
		s.room = 2 * len(s.items)
	}
}

// trim keeps the first items by rank, and all that tie with the last of those.
func (s *Shortlist[T]) trim() {
	if len(s.items) > s.limit {
		slices.SortFunc(s.items, func(a, b Ranked[T]) int { return cmp.Compare(a.Rank, b.Rank) })
		s.bound = s.items[s.limit-1].Rank
		s.items = slices.DeleteFunc(s.items, func(r Ranked[T]) bool { return r.Rank > s.bound })
	}
}

// breakTies puts the items in order, and keeps only the first.
func (s *Shortlist[T]) breakTies() {
	for i := range s.items {
		if s.items[i].Tie == "" {
			s.items[i].Tie = s.tie(s.items[i].Item)
		}
	}
	slices.SortFunc(s.items, func(a, b Ranked[T]) int { return cmp.Or(cmp.Compare(a.Rank, b.Rank), strings.Compare(a.Tie, b.Tie)) })
	s.items = s.items[:min(len(s.items), s.limit)]
}

// Page returns the items in order, and the cursor of the last if the list goes on.
func (s *Shortlist[T]) Page() (items []T, next *Cursor) {
	s.trim()
	s.breakTies()
	if len(s.items) >= s.limit {
		s.items = s.items[:s.limit-1]
		next = &s.items[len(s.items)-1].Cursor
	}
	for _, r := range s.items {
		items = append(items, r.Item)
	}
	return items, next
}
