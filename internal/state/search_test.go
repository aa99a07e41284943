package state

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/taken"
)

// scan answers a query without the band, the heap or the index.
func scan(r Reader, q Query) (ids []string) {
	away := func(r schema.Resource) geo.Distance { return q.Near.Vector().DistanceTo(r.At.Vector()) }
	free := slices.DeleteFunc(r.Resources("", FleetMax), func(m schema.Resource) bool {
		return away(m) > geo.Reach(q.WithinM) || r.Obstacle(m.ID, q.Window, q.Except) != schema.CauseNone
	})
	slices.SortStableFunc(free, func(a, b schema.Resource) int { return cmp.Compare(away(a), away(b)) })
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
		window := func() schema.Window {
			step := expect.OneOf(rng, 1, 5, 15, 240)
			start := step * rng.IntN(2000/step)
			return schema.Window{Start: schema.Minute(start), End: schema.Minute(start + step*(1+rng.IntN(expect.OneOf(rng, 2, 20))))}
		}
		point := func() geo.Point { return geo.PointAt(44+float64(rng.IntN(20))/100, -121+float64(rng.IntN(20))/100) }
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
				self = expect.OneOf(rng, bookings...)
			}
			q := Query{Kind: "tender", Near: new(point()), WithinM: expect.OneOf[uint32](rng, 15_000, 99_000), Window: window(), Except: self}
			expect.Equal(t, fmt.Sprintf("seed %d, step %d, %+v", seed, step, q), drain(r.Search(q)), scan(r, q))
			mostTiles[side] = max(mostTiles[side], v.taken.Tiles())

			slots := []schema.Slot{{Resource: resource, Window: window(), Choice: 0}}
			var e schema.Effect
			switch obstacle := r.Obstacle(resource, slots[0].Window, self); {
			case obstacle == schema.CauseUnknownResource || rng.IntN(50) == 0:
				e = put(resource)
				e.Resource.At = point()
			case obstacle == schema.CauseNone && self == "":
				e, bookings = book(slots...), append(bookings, id)
			case !r.Standing(self).Active:
				e = schema.Effect{Kind: schema.AddFence}
			case obstacle == schema.CauseNone:
				e = schema.Effect{Kind: schema.SetSlots, Booking: self, Slots: slots}
			default:
				e = schema.Effect{Kind: schema.CancelBooking, Booking: self}
			}
			if !tentative {
				expect.Equal(t, "error", s.Apply(uint64(step+1), 1, uint64(step+1), id, resultOf(e)), nil)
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
		expect.Equal(t, "both had an index", min(mostTiles[0], mostTiles[1]) > 10, true)
	}
}

func fullFleet(t *testing.T, size int) *Tables {
	s := New()
	for n := range size {
		e := put(fmt.Sprint("T-", n))
		e.Resource.At = geo.PointAt(44+float64(n%70)/100, -121+float64(n/70)/100)
		commit(t, s, e)
		commit(t, s, book(schema.Slot{Resource: e.Resource.ID, Window: schema.Window{Start: 0, End: schema.MinuteMax}, Choice: 0}))
	}
	return s
}

func TestSearchesOfAFullFleetLearnWhatIsTaken(t *testing.T) {
	s := fullFleet(t, 2000)
	for _, r := range []Reader{s, s.Overlay()} {
		var work []int
		for start := schema.Minute(0); start < 45; start += 15 {
			search := r.Search(Query{Kind: "tender", Around: "T-0", WithinM: 300_000, Window: schema.Window{Start: start, End: start + 15}})
			expect.Equal(t, "free", drain(search), nil)
			expect.Equal(t, "breadth", search.Breadth(), 2000)
			work = append(work, search.Work())
		}
		if work[2] > work[0]/20 {
			t.Errorf("the searches took %v of work", work)
		}
	}
}

func TestTheIndexIsBounded(t *testing.T) {
	s := fullFleet(t, 40)
	for day := range schema.Minute(1500) {
		s.Free(Query{Kind: "tender", Near: new(geo.PointAt(44, -121)), WithinM: 300_000, Window: schema.Window{Start: day * 1440, End: day*1440 + 60}}, nil, Rank{}, 1)
	}
	expect.Equal(t, "tiles", s.taken.Tiles(), taken.WordsMax/1024)
	commit(t, s, edit("w:2"))
	expect.Equal(t, "free after a cancel", len(s.Free(Query{Kind: "tender", Near: new(geo.PointAt(44, -121)), WithinM: 300_000, Window: schema.Window{Start: 1499 * 1440, End: 1499*1440 + 60}}, nil, Rank{}, 9)), 1)
}
