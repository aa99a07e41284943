package bayou_test

import (
	"slices"
	"sync"
	"time"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/traffic"
)

const (
	seasonCamps    = 35
	seasonBookings = 2_000_000
)

// A season is the benchmarks' world, with the blocks of its history.
type season struct {
	*traffic.World
	history []bayou.Block
}

var theSeason = sync.OnceValue(func() *season { return newSeason("usual", seasonBookings) })

func newSeason(mix string, bookings int) *season {
	habits, err := traffic.HabitsNamed(mix)
	if err != nil {
		panic(err)
	}
	return seasonOf(traffic.Config{Seed: 7, Camps: seasonCamps, Habits: habits}, bookings)
}

func seasonOf(world traffic.Config, bookings int) *season {
	s := &season{World: traffic.NewWorld(world)}
	primary := s.replica(1, stopped)
	for _, w := range slices.Concat(s.Fleet(), s.History(bookings, 0), s.Rules()) {
		primary.Accept(w.ID, bodyOf(w), noon)
	}
	s.history = commitAll(primary, bayou.NewDraft(primary, new(booking.Rules), nil))
	return s
}

func stopped() time.Duration { return 0 }

// replica returns a log that holds the history.
func (s *season) replica(stream bayou.Stream, now func() time.Duration) *bayou.Log {
	l := bayou.NewLog(new(booking.Rules), stream, nil, now)
	for _, b := range s.history {
		mustCommit(l, b)
	}
	return l
}

// clients returns a source of writes from so many new clients of one camp.
func (s *season) clients(camp, clients int) func() client.Write {
	var all []*traffic.Client
	for range clients {
		all = append(all, s.NewClient(camp))
	}
	turn := 0
	return func() client.Write {
		turn++
		return all[turn%clients].Next()
	}
}

// crews has a log accept each of those.
func (s *season) crews(camp, clients int) func(*bayou.Log, time.Duration) *bayou.Write {
	next := s.clients(camp, clients)
	return func(l *bayou.Log, now time.Duration) *bayou.Write {
		w := next()
		return l.Accept(w.ID, bodyOf(w), noon.Add(now))
	}
}

// answeredCrews is crews whose writes record what they were shown.
func (s *season) answeredCrews(camp, clients int) func(*bayou.Log, time.Duration) *bayou.Write {
	next, rules := s.clients(camp, clients), new(booking.Rules)
	return func(l *bayou.Log, now time.Duration) *bayou.Write {
		w, view, name := next(), l.View(), l.Own()
		for view.Look(); view.Busy() || view.Stale(); view.Look() {
			if view.Work(); view.Stale() {
				view.Rebase()
			}
		}
		var r booking.Request
		if err := r.Decode(bodyOf(w)); err != nil {
			panic(err)
		}
		name.Seq++
		rules.Offer(view.Next(), name, w.ID, &r, booking.Setting{})
		return l.Accept(w.ID, r.Encode(), noon.Add(now))
	}
}

func commitAll(primary *bayou.Log, draft *bayou.Draft) (blocks []bayou.Block) {
	for primary.Uncommitted() > 0 {
		for b, err := range draft.Take(noon).Execute() {
			if err != nil {
				panic(err)
			}
			blocks = append(blocks, mustCommit(primary, b))
		}
	}
	return blocks
}

// mustCommit returns the block as a camp gets it.
func mustCommit(l *bayou.Log, b bayou.Block) bayou.Block {
	if _, err := l.Commit(b); err != nil {
		panic(err)
	}
	return bayou.Join([]bayou.Block{b})
}

func bodyOf(w client.Write) string {
	r, err := api.RequestOf(client.Entry{Write: &w, By: &client.Author{Name: dispatcher.Name, Rights: "dispatcher"}})
	if err != nil {
		panic(err)
	}
	return r.Encode()
}
