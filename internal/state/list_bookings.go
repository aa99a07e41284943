package state

import (
	"iter"
	"math"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/schema"
	"emberline/internal/state/calendar"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/paging"
)

// A bookingSearch finds one page of bookings. There are three sources of candidates, which all give the same page.
type bookingSearch struct {
	*view
	Filter
	selection selection
	resources map[fleet.Number]bool // nil for all
	lengths   *slotLengths
	list      *paging.Shortlist[ids.Key]
}

// claimCost is how many keys of the index can be checked in the time of one claim or calendar, since those lie at random.
const claimCost = 4

// Bookings implements Reader.
func (v *view) Bookings(f Filter, after paging.Cursor, limit int) (page []Booking, next *paging.Cursor) {
	s := bookingSearch{view: v, Filter: f, selection: v.selection(f.Labels), lengths: v.slotLengths(), list: paging.New(after, limit, v.names.ids.ID)}
	if len(f.Resources) > 0 {
		s.resources = map[fleet.Number]bool{}
	}
	for _, id := range f.Resources {
		if n, ok := v.fleet.Find(id); ok {
			s.resources[n] = true
		}
	}
	budget := v.names.ids.Count() / claimCost
	if len(s.selection) > 0 {
		budget = s.selection[0].bookings.Len() / claimCost
	}
	if !s.byCalendars(budget) {
		if s.list = paging.New(after, limit, v.names.ids.ID); len(s.selection) > 0 {
			s.among(v.holdersIn(s.selection))
		} else {
			s.among(v.holders(s.orders))
		}
	}
	keys, next := s.list.Page()
	for _, k := range keys {
		page = append(page, v.booking(v.names.ids.ID(k), k, v.rows.record(k)))
	}
	return page, next
}

func (s *bookingSearch) counts(n fleet.Number) bool { return s.resources == nil || s.resources[n] }

// byCalendars reads each calendar only as far as the page can reach. It gives up once it has looked at so many claims and calendars.
func (s *bookingSearch) byCalendars(budget int) bool {
	rest := s.Window
	if s.resources == nil {
		budget -= s.fleet.Len()
	}
	if !s.Steady {
		rest.Start = schema.Minute(min(max(uint64(rest.Start), s.list.From()), uint64(rest.End)))
	} else if s.resources == nil && (s.Start == 0 || s.End == schema.MinuteMax) {
		return false // it would have to read most of every calendar
	}
	var claims []calendar.Claim
	for n := fleet.Number(0); int(n) < s.fleet.Len() && budget >= 0; n++ {
		for w, batch := rest, 2; s.counts(n) && w.Start < w.End && budget >= 0; batch = min(2*batch, 256) {
			claims = s.rows.appendClaims(claims[:0], n, w, batch)
			s.spend(1 + len(claims))
			for _, c := range claims {
				if s.Steady || s.list.Wants(uint64(c.Start)) {
					s.considerClaim(n, c)
					budget--
				}
			}
			if len(claims) < batch || !s.Steady && uint64(claims[batch-1].End) > s.list.Bound() {
				break
			}
			w.Start = claims[batch-1].End
		}
	}
	return budget >= 0
}

func (s *bookingSearch) considerClaim(n fleet.Number, c calendar.Claim) {
	s.spend(workPerRow)
	r := s.rows.holder(c.Booking)
	if !s.selection.has(r.Owner) {
		return
	}
	if r.Is(ledger.Several) {
		if first, _ := s.firstInWindow(c.Booking, r); first.Resource != n || first.Start != c.Start {
			return
		}
	}
	s.list.Add(s.rank(c.Booking, r, c.Start), c.Booking)
}

// among looks at some active bookings. Most are ruled out by their records alone.
func (s *bookingSearch) among(holders iter.Seq2[ids.Key, ledger.Record]) {
	for k, r := range holders {
		only := r.FirstSlot()
		switch {
		case r.Is(ledger.Several):
		case only.Start >= s.End || !s.lengths.mayReach(only, s.Start) || !s.list.Wants(s.rank(k, r, only.Start)) || !s.counts(only.Resource):
			continue
		case only.Start >= s.Start:
			s.list.Add(s.rank(k, r, only.Start), k)
			continue
		}
		s.spend(workPerRow)
		if first, ok := s.firstInWindow(k, r); ok {
			s.list.Add(s.rank(k, r, first.Start), k)
		}
	}
}

// firstInWindow returns the slot whose place a booking takes in the list.
func (s *bookingSearch) firstInWindow(k ids.Key, r ledger.Record) (first fleet.Slot, ok bool) {
	for _, g := range s.slotsOf(k, r) {
		if s.counts(g.Resource) && g.Overlaps(s.Window) && (!ok || g.Start < first.Start || g.Start == first.Start && g.Resource < first.Resource) {
			first, ok = g, true
		}
	}
	return first, ok
}

// steadyFinal is added to a commit for a rank.
const steadyFinal = 1 << 32

// rank orders a steady list by the commits that made the bookings. Those that have none yet come first, so a booking
// can only move ahead of a reader, and never behind.
func (s *bookingSearch) rank(k ids.Key, r ledger.Record, start schema.Minute) uint64 {
	if !s.Steady {
		return uint64(start)
	} else if r.Is(ledger.Known) && !r.Is(ledger.Tentative) {
		return steadyFinal + uint64(r.Order)
	}
	return xxhash.Sum64String(s.names.ids.ID(k)) >> 32
}

// orders returns the first and the last commit whose booking may still get onto the page.
func (s *bookingSearch) orders() (from, to uint32) {
	if !s.Steady {
		return anyOrder()
	}
	commit := func(rank uint64) uint32 { return uint32(min(max(rank, steadyFinal)-steadyFinal, math.MaxUint32)) }
	return commit(s.list.From()), commit(s.list.Bound())
}

// slotsOf returns the slots of k in scratch space.
func (v *view) slotsOf(k ids.Key, r ledger.Record) []fleet.Slot {
	v.slots = v.rows.appendSlots(v.slots[:0], k, r)
	return v.slots
}

// A Filter selects bookings. A label that is empty matches any.
type Filter struct {
	schema.Labels
	schema.Window

	// Joined is only for a list of changes, which then has one for each request that was lost and has been filled again.
	Joined bool
	// These are only for a list of changes too. It leaves out those that a dispatcher has told, and goes by the priority of incidents first.
	Untold, ByPriority bool
	// SumsBlame has the sum of a short list of changes include who is now in the way of each.
	SumsBlame bool

	// These are only for a list of bookings.
	Resources []string // if there are any, only their slots count
	Steady    bool     // the list is in an order that no amend changes, and not by start
}
