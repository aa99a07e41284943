package state

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// scan answers a query without the band, the heap or the index.
func scan(r Reader, q Query) (ids []string) {
	away := func(r Resource) Distance { return q.Near.vector().distanceTo(r.At.vector()) }
	free := slices.DeleteFunc(r.Resources("", FleetMax), func(m Resource) bool {
		return away(m) > reach(q.WithinM) || r.Obstacle(m.ID, q.Window, q.Except) != CauseNone
	})
	slices.SortStableFunc(free, func(a, b Resource) int { return cmp.Compare(away(a), away(b)) })
	for _, m := range free {
		ids = append(ids, m.ID)
	}
	return ids
}

func drain(s *Search) (ids []string) {
	for c, ok := s.Next(); ok; c, ok = s.Next() {
		ids = append(ids, c.ID)
	}
	return ids
}

// The fleet is crowded, so searches fill the index. Claims then come and go under it in every way.
func TestSearchAgreesWithAScan(t *testing.T) {
	for seed := range uint64(2) {
		rng := rand.New(rand.NewPCG(seed, 0))
		window := func() Window {
			step := oneOf(rng, 1, 5, 15, 240)
			start := step * rng.IntN(2000/step)
			return Window{Minute(start), Minute(start + step*(1+rng.IntN(oneOf(rng, 2, 20))))}
		}
		point := func() Point { return PointAt(44+float64(rng.IntN(20))/100, -121+float64(rng.IntN(20))/100) }
		s := New()
		o := s.Overlay()
		var bookings []string
		var mostTiles [2]int
		depth := 0
		for step := range 6000 {
			tentative := step/500%2 == 1
			r, v, side := Reader(s), &s.view, 0
			if tentative {
				r, v, side = o, &o.view, 1
			}
			id, resource, self := fmt.Sprint("w:", step), fmt.Sprint("T-", rng.IntN(80+step/300)), ""
			if len(bookings) > 0 && rng.IntN(4) == 0 {
				self = oneOf(rng, bookings...)
			}
			q := Query{Kind: "tender", Near: new(point()), WithinM: oneOf[uint32](rng, 15_000, 99_000), Window: window(), Except: self}
			equal(t, fmt.Sprintf("seed %d, step %d, %+v", seed, step, q), drain(r.Search(q)), scan(r, q))
			mostTiles[side] = max(mostTiles[side], len(v.taken.tiles))

			slots := []Slot{{resource, window(), 0}}
			var e Effect
			switch obstacle := r.Obstacle(resource, slots[0].Window, self); {
			case obstacle == CauseUnknownResource || rng.IntN(50) == 0:
				e = put(resource)
				e.Resource.At = point()
			case obstacle == CauseNone && self == "":
				e, bookings = book(slots...), append(bookings, id)
			case !r.Standing(self).Active:
				e = Effect{Kind: AddFence}
			case obstacle == CauseNone:
				e = Effect{Kind: SetSlots, Booking: self, Slots: slots}
			default:
				e = Effect{Kind: CancelBooking, Booking: self}
			}
			if !tentative {
				equal(t, "error", s.Apply(uint64(step+1), 1, uint64(step+1), id, resultOf(e)), nil)
				o.Reset()
				depth = 0
				continue
			}
			o.Apply(1, uint64(step+1), id, resultOf(e))
			if depth++; rng.IntN(30) == 0 {
				depth = max(depth-rng.IntN(20), 0)
				o.Undo(depth)
			}
		}
		equal(t, "both had an index", min(mostTiles[0], mostTiles[1]) > 10, true)
	}
}

func fullFleet(t *testing.T, size int) *Tables {
	s := New()
	for n := range size {
		e := put(fmt.Sprint("T-", n))
		e.Resource.At = PointAt(44+float64(n%70)/100, -121+float64(n/70)/100)
		commit(t, s, e)
		commit(t, s, book(Slot{e.Resource.ID, Window{0, MinuteMax}, 0}))
	}
	return s
}

func TestSearchesOfAFullFleetLearnWhatIsTaken(t *testing.T) {
	s := fullFleet(t, 2000)
	for _, r := range []Reader{s, s.Overlay()} {
		var work []int
		for start := Minute(0); start < 45; start += 15 {
			search := r.Search(Query{Kind: "tender", Around: "T-0", WithinM: 300_000, Window: Window{start, start + 15}})
			equal(t, "free", drain(search), nil)
			equal(t, "breadth", search.Breadth(), 2000)
			work = append(work, search.Work())
		}
		if work[2] > work[0]/20 {
			t.Errorf("the searches took %v of work", work)
		}
	}
}

func TestTheIndexIsBounded(t *testing.T) {
	s := fullFleet(t, 40)
	for day := range Minute(1500) {
		s.Free(Query{Kind: "tender", Near: new(PointAt(44, -121)), WithinM: 300_000, Window: Window{day * 1440, day*1440 + 60}}, nil, Rank{}, 1)
	}
	equal(t, "tiles", len(s.taken.tiles), takenWordsMax/1024)
	commit(t, s, edit("w:2"))
	equal(t, "free after a cancel", len(s.Free(Query{Kind: "tender", Near: new(PointAt(44, -121)), WithinM: 300_000, Window: Window{1499 * 1440, 1499*1440 + 60}}, nil, Rank{}, 9)), 1)
}

func TestATileThatNoSearchUsesIsDropped(t *testing.T) {
	var x takenIndex
	var used, unused probe
	early, late := Window{End: 60}, Window{Start: 60_000, End: 60_060}
	x.probe(&unused, late, 10, true)
	for range dropIdleEvery {
		x.probe(&used, early, 10, true)
		used[0].learned++
		x.forget([]grant{{Window: early}, {Window: late}})
	}
	equal(t, "tiles", x.order, []tileID{used[0].id})
	equal(t, "the tile in use", x.tiles[used[0].id] == used[0].tile && len(x.tiles) == 1, true)
}
