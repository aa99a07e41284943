package booking

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
)

const (
	seasonFleet    = 4900
	seasonBookings = 2_000_000
	seasonTail     = 200_000
	seasonStart    = 30_240_000
	seasonQuarters = 150 * 24 * 4
)

type write struct{ id, body, verdict string }

// A season is traffic of about the size and shape of docs/benchmarks.md: a history
// that leaves 2 million live bookings, and a tail of the full mix to run on top of it.
type season struct {
	*rand.Rand
	fleet    []Resource
	hot      *rand.Zipf
	counters [2400]int
	booked   []string

	history []write // trimmed
	tail    []write
}

var theSeason = sync.OnceValue(func() *season {
	s := &season{Rand: rand.New(rand.NewPCG(4, 0))}
	s.hot = rand.NewZipf(s.Rand, 1.01, 200, seasonFleet-1)
	var fires [35][2]float64
	for i := range fires {
		fires[i] = [2]float64{38 + 10*s.Float64(), -124 + 12*s.Float64()}
	}
	state := NewState()
	var trimmer Trimmer
	commit := func(r Request) {
		w := s.write(state, r)
		state.Undo(0)
		var err error
		if w.body, w.verdict, err = trimmer.Trim(w.body, w.verdict); err != nil {
			panic(err)
		}
		s.history = append(s.history, w)
		state.Apply(uint64(len(s.history)), w.id, w.body, w.verdict, 1)
	}
	for i := range seasonFleet {
		fire := fires[s.IntN(1+s.IntN(len(fires)))]
		at := PointAt(fire[0]+0.1*s.NormFloat64(), fire[1]+0.14*s.NormFloat64())
		kind := oneOf(s.Rand, "aircraft", "tender", "tender", "tender", "tender")
		s.fleet = append(s.fleet, Resource{fmt.Sprint("T-", i), kind, at, []string{"type1"}, true})
		commit(Request{Op: Put, By: dispatcher, Resource: s.fleet[i]})
	}
	for len(s.booked) < seasonBookings {
		commit(s.book())
	}
	for range seasonTail {
		s.tail = append(s.tail, s.write(state, s.mixed()))
	}
	return s
})

func (s *season) write(state *State, r Request) write {
	client := s.IntN(len(s.counters))
	w := write{body: r.Encode()}
	if s.IntN(20) == 0 {
		w.id = fmt.Sprintf("%016x%020x", s.Uint64(), s.Uint64())
	} else {
		s.counters[client]++
		w.id = fmt.Sprintf("tablet-%d:%d", client, s.counters[client])
	}
	w.verdict, _ = state.Execute(w.id, w.body)
	if _, ok := state.Booking(w.id); ok {
		s.booked = append(s.booked, w.id)
	}
	return w
}

func (s *season) needs() []Need {
	needs := make([]Need, 1)
	if s.IntN(20) == 0 {
		needs = make([]Need, 2+s.IntN(2))
	}
	for i := range needs {
		r := s.fleet[s.hot.Uint64()]
		start := Minute(seasonStart + 15*s.IntN(seasonQuarters))
		fallbacks := []Fallback{{Kind: r.Kind, WithinM: 20_000}, {Shift: 60}, {Resource: oneOf(s.Rand, s.fleet...).ID}}
		s.Shuffle(len(fallbacks), func(i, j int) { fallbacks[i], fallbacks[j] = fallbacks[j], fallbacks[i] })
		needs[i] = Need{r.ID, Window{start, start + Minute(15*(2+s.IntN(23)))}, fallbacks[:1+s.IntN(3)]}
	}
	return needs
}

func (s *season) book() Request {
	return Request{Op: Book, Needs: s.needs(), Crew: "Engine 41", Incident: "Cedar Ridge", By: dispatcher}
}

func (s *season) mixed() Request {
	recent := s.booked[len(s.booked)-1-s.IntN(seasonTail)]
	switch n := s.IntN(100); {
	case n < 55:
		return s.book()
	case n < 75:
		return Request{Op: Amend, Booking: recent, Needs: s.needs()}
	case n < 95:
		return Request{Op: Cancel, Booking: recent}
	}
	r := oneOf(s.Rand, s.fleet...)
	r.At.Lat += s.Int32N(degree/10) - degree/20
	return Request{Op: Put, By: dispatcher, Resource: r}
}

func (s *season) load() *State {
	state := NewState()
	commit := uint32(0)
	for batch := range slices.Chunk(s.history, 128) {
		prefetchAll(state, batch)
		for _, w := range batch {
			commit++
			state.Apply(uint64(commit), w.id, w.body, w.verdict, commit*0x9e3779b1|1)
		}
	}
	return state
}

func perWrite(b *testing.B, writes int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*writes), "ns/write")
}

func liveHeap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / 1e6
}

// BenchmarkApply builds the whole state, as a replica does that catches up from nothing.
func BenchmarkApply(b *testing.B) {
	s, before := theSeason(), liveHeap()
	var state *State
	for b.Loop() {
		state = s.load()
	}
	perWrite(b, len(s.history))
	b.ReportMetric(float64(len(s.history)), "writes")
	b.ReportMetric(liveHeap()-before, "heap-MB")
	runtime.KeepAlive(state)
}

func BenchmarkExecute(b *testing.B) {
	s := theSeason()
	state, total := s.load(), 0
	for b.Loop() {
		for _, w := range s.tail {
			_, work := state.Execute(w.id, w.body)
			total += work
		}
		b.StopTimer()
		state.Undo(0)
		b.StartTimer()
	}
	perWrite(b, seasonTail)
	b.ReportMetric(float64(total)/float64(b.N*seasonTail), "work/write")
}

func BenchmarkUndo(b *testing.B) {
	s := theSeason()
	state := s.load()
	for b.Loop() {
		b.StopTimer()
		for _, w := range s.tail {
			state.Execute(w.id, w.body)
		}
		b.StartTimer()
		state.Undo(0)
	}
	perWrite(b, seasonTail)
}

func BenchmarkFork(b *testing.B) {
	state := theSeason().load()
	for b.Loop() {
		state.Fork()
	}
}

// BenchmarkTailOnFork also reports what the copies and the undo log add to the heap.
func BenchmarkTailOnFork(b *testing.B) {
	s := theSeason()
	state := s.load()
	before := liveHeap()
	var fork *State
	for b.Loop() {
		fork = state.Fork()
		for _, w := range s.tail {
			fork.Execute(w.id, w.body)
		}
	}
	perWrite(b, seasonTail)
	b.ReportMetric(liveHeap()-before, "heap-MB")
	runtime.KeepAlive([]*State{state, fork})
}

func BenchmarkTrim(b *testing.B) {
	s := theSeason()
	var trimmer Trimmer
	for b.Loop() {
		for _, w := range s.tail {
			if _, _, err := trimmer.Trim(w.body, w.verdict); err != nil {
				b.Fatal(err)
			}
		}
	}
	perWrite(b, seasonTail)
}

// BenchmarkCostliest times writes that use up their budget, to keep the work figures honest.
func BenchmarkCostliest(b *testing.B) {
	state := wideFleet()
	for name, f := range map[string]Fallback{
		"tags":     {Kind: "tender", WithinM: WithinMaxM, Tags: []string{"absent"}},
		"constant": searchWhere(`false`),
		"loop":     searchWhere(`tags.exists(t, t.startsWith("air"))`),
		"literals": searchWhere(`[1,2,3,4,5,6,7,8].all(a, [1,2,3,4,5,6,7,8].all(b, true` + strings.Repeat("&&true", 20) + `)) && false`),
		"distance": searchWhere(`distance_km < 0`),
		"pattern":  searchWhere(`id.matches("(.?){40}x")`),
	} {
		r := bookElse(append(slices.Repeat([]Fallback{f}, FallbacksMax-1), searchWhere(""))...)
		r.Needs = slices.Repeat(r.Needs, min(NeedsMax, BodyMax/len(r.Encode())))
		must(b, r.Validate())
		b.Run(name, func(b *testing.B) {
			var work int
			for b.Loop() {
				_, work = state.Execute("costly", r.Encode())
				state.Undo(len(state.undo.frames) - 1)
			}
			b.ReportMetric(float64(work), "work")
		})
	}
}
