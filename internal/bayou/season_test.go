package bayou_test

import (
	"sync"
	"time"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/traffic"
	"emberline/internal/wire"
)

const (
	seasonCamps    = 35
	seasonBookings = 2_000_000
)

type realLog = bayou.Log[*booking.State, *booking.Layer]

// A season is the benchmarks' world, with the blocks of its history.
type season struct {
	*traffic.World
	history []bayou.Block
}

var theSeason = sync.OnceValue(func() *season {
	s := &season{World: traffic.NewWorld(traffic.Config{Seed: 7, Camps: seasonCamps})}
	primary := s.replica(1)
	for _, w := range append(s.Fleet(), s.History(seasonBookings, 0)...) {
		primary.Accept(w.ID, bodyOf(w), noon)
	}
	s.history = commitAll(primary, primary.NewDraft(new(rules)))
	return s
})

// replica returns a log that holds the history.
func (s *season) replica(stream bayou.Stream) *realLog {
	l := bayou.NewLog(new(rules), booking.NewState(), stream, nil, stopped)
	for _, b := range s.history {
		mustCommit(l, b)
	}
	return l
}

// crews returns a source of writes from so many new clients of one camp.
func (s *season) crews(camp, clients int) func(*realLog, time.Duration) *bayou.Write {
	var all []*traffic.Client
	for range clients {
		all = append(all, s.NewClient(camp))
	}
	turn := 0
	return func(l *realLog, now time.Duration) *bayou.Write {
		turn++
		w := all[turn%clients].Next()
		return l.Accept(w.ID, bodyOf(w), noon.Add(now))
	}
}

func commitAll(primary *realLog, draft *bayou.Draft) (blocks []bayou.Block) {
	for primary.Untaken(draft) > 0 {
		for b := range draft.Execute(primary.Take(draft, wire.BatchBytesMax)) {
			blocks = append(blocks, mustCommit(primary, b))
		}
	}
	return blocks
}

// mustCommit returns the block trimmed.
func mustCommit(l *realLog, b bayou.Block) bayou.Block {
	_, trimmed, err := l.Commit(b)
	if err != nil {
		panic(err)
	}
	return bayou.Block{First: b.First, Entries: trimmed, Digest: b.Digest}
}

func bodyOf(w client.Write) string {
	r, err := api.RequestOf(&w, client.Author{Name: dispatcher.Name, Rights: "dispatcher"})
	if err != nil {
		panic(err)
	}
	return r.Encode()
}
