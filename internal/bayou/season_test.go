package bayou_test

import (
	"math"
	"sync"
	"time"

	"emberline/client"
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
	for _, w := range append(s.Fleet(), s.History(seasonBookings)...) {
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
	var r booking.Request
	switch {
	case w.Book != nil:
		r = booking.Request{Op: booking.Book, Needs: needsOf(w.Book.Needs), Crew: w.Book.Crew, Incident: w.Book.Incident, Note: w.Book.Note}
	case w.Amend != nil:
		r = booking.Request{Op: booking.Amend, Booking: w.Amend.Booking, Needs: needsOf(w.Amend.Needs)}
	case w.Cancel != nil:
		r = booking.Request{Op: booking.Cancel, Booking: w.Cancel.Booking}
	default:
		p := w.PutResource
		r = booking.Request{Op: booking.Put, Resource: booking.Resource{
			ID: p.ID, Kind: p.Kind, At: booking.PointAt(p.Lat, p.Lon), Tags: p.Tags, InService: p.InService,
		}}
	}
	r.By = dispatcher
	return r.Encode()
}

func needsOf(given []client.Need) (needs []booking.Need) {
	for _, n := range given {
		need := booking.Need{Resource: n.Resource, Window: booking.Window{Start: booking.MinuteOf(n.Start), End: booking.MinuteOf(n.End)}}
		for _, f := range n.Else {
			fallback := booking.Fallback{
				Resource: f.Resource, Kind: f.Kind, WithinM: uint32(math.Round(1000 * f.WithinKM)),
				Tags: f.Tags, Where: f.Where, Shift: f.ShiftMinutes,
			}
			if f.Near != nil {
				fallback.Near = new(booking.PointAt(f.Near.Lat, f.Near.Lon))
			}
			need.Else = append(need.Else, fallback)
		}
		needs = append(needs, need)
	}
	return needs
}
