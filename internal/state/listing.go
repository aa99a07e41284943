package state

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Lists of bookings and of changes have no index, since every commit would have to keep one up.
// A page is one pass over packed rows, which keeps only the first few in order.
// journal/lists-without-an-index.md has the figures.

// A Filter selects bookings. A label that is empty matches any.
type Filter struct {
	Labels
	Window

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

type ranked[T any] struct {
	Cursor
	item T
}

func newShortlist[T any](after Cursor, limit int, tie func(T) string) *shortlist[T] {
	return &shortlist[T]{after: after, limit: limit + 1, tie: tie, bound: math.MaxUint64, room: 2 * (limit + 1)}
}

func (s *shortlist[T]) wants(rank uint64) bool { return s.after.Rank <= rank && rank <= s.bound }

func (s *shortlist[T]) add(rank uint64, item T) {
	if !s.wants(rank) || rank == s.after.Rank && s.tie(item) <= s.after.Tie {
		return
	}
	if s.items = append(s.items, ranked[T]{Cursor{Rank: rank}, item}); len(s.items) >= s.room {
		s.trim()
		s.room = 2 * len(s.items)
	}
}

// trim keeps the first items by rank, and all that tie with the last of those.
func (s *shortlist[T]) trim() {
	if len(s.items) > s.limit {
		slices.SortFunc(s.items, func(a, b ranked[T]) int { return cmp.Compare(a.Rank, b.Rank) })
		s.bound = s.items[s.limit-1].Rank
		s.items = slices.DeleteFunc(s.items, func(r ranked[T]) bool { return r.Rank > s.bound })
	}
}

// page returns the items in order, and the cursor of the last if the list goes on.
func (s *shortlist[T]) page() (items []T, next *Cursor) {
	s.trim()
	for i := range s.items {
		s.items[i].Tie = s.tie(s.items[i].item)
	}
	slices.SortFunc(s.items, func(a, b ranked[T]) int { return cmp.Or(cmp.Compare(a.Rank, b.Rank), strings.Compare(a.Tie, b.Tie)) })
	if len(s.items) >= s.limit {
		s.items = s.items[:s.limit-1]
		next = &s.items[len(s.items)-1].Cursor
	}
	for _, r := range s.items {
		items = append(items, r.item)
	}
	return items, next
}

// Bookings implements Reader.
func (v *view) Bookings(f Filter, after Cursor, limit int) (page []Booking, next *Cursor) {
	// A record has the start of a slot but not its end. A resource's slots never overlap, so those
	// that reach into the window are the ones from some start on.
	opens := make([]Minute, len(v.fleet.members))
	var claims []claim
	for n := range opens {
		opens[n] = f.Start
		if claims = v.rows.appendClaims(claims[:0], resourceNumber(n), Window{f.Start, f.Start + 1}, 1); len(claims) > 0 {
			opens[n] = claims[0].Start
		}
	}
	chosen := make([]bool, len(opens))
	for _, id := range f.Resources {
		if n, ok := v.fleet.numbers.find(id); ok {
			chosen[n] = true
		}
	}
	counts := func(n resourceNumber) bool { return len(f.Resources) == 0 || chosen[n] }
	list := newShortlist(after, limit, v.names.ids.id)
	wanted := func(s slotRef) bool {
		return (f.Steady || list.wants(uint64(s.start))) && counts(s.resource) && s.start < f.End && s.start >= opens[s.resource]
	}
	for k, s := range v.rows.slotsWhere(v.names.owners.matching(f.Labels), wanted) {
		// A booking with several slots takes the place of the first that is in the window.
		earlier := func(g grant) bool {
			return counts(g.resource) && g.Overlaps(f.Window) && (g.Start < s.start || g.Start == s.start && g.resource < s.resource)
		}
		r, rank := v.rows.record(k), uint64(s.start)
		if f.Steady {
			rank = v.steadyRank(k, r)
		}
		if list.wants(rank) && (!r.mayHaveSeveral() || !slices.ContainsFunc(v.slotsOf(k, r), earlier)) {
			list.add(rank, k)
		}
	}
	keys, next := list.page()
	for _, k := range keys {
		page = append(page, v.booking(v.names.ids.id(k), k, v.rows.record(k)))
	}
	return page, next
}

// steadyRank orders bookings by the commits that made them. Those that have none yet come first, so a booking
// can only move ahead of a reader, and never behind.
func (v *view) steadyRank(k key, r record) uint64 {
	if r.is(known) && !r.is(tentative) {
		return 1<<32 + uint64(r.order)
	}
	return xxhash.Sum64String(v.names.ids.id(k)) >> 32
}

func (r record) mayHaveSeveral() bool { return r.is(several) }

// slotsOf returns the slots of k in scratch space.
func (v *view) slotsOf(k key, r record) []grant {
	v.slots = v.rows.appendSlots(v.slots[:0], k, r)
	return v.slots
}

func (t *Tables) slotsWhere(owners ownerSet, wanted func(slotRef) bool) iter.Seq2[key, slotRef] {
	return func(yield func(key, slotRef) bool) {
		for n := range t.ledger.chunks {
			c, first := &t.ledger.chunks[n], key(n*chunkSize)
			for i, r := range c.bookings(owners) {
				if s := r.firstSlot(); wanted(s) && !yield(first+i, s) {
					return
				}
			}
			for _, s := range c.slots {
				if wanted(s.value) && owners.has(c.get(s.key-first).owner) && !yield(s.key, s.value) {
					return
				}
			}
		}
	}
}

func (o *Overlay) slotsWhere(owners ownerSet, wanted func(slotRef) bool) iter.Seq2[key, slotRef] {
	return func(yield func(key, slotRef) bool) {
		for k, s := range o.base.slotsWhere(owners, wanted) {
			if o.version(k) == nil && !yield(k, s) {
				return
			}
		}
		for v := range o.versions.all {
			for _, g := range o.grantedTo(v) {
				s := slotRef{g.Start, g.resource, g.choice}
				if owners.has(v.owner) && wanted(s) && o.version(v.key) == v && !yield(v.key, s) {
					return
				}
			}
		}
	}
}
