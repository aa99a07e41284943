package booking

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking/condition"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
)

const (
	seasonFleet    = 4900
	seasonBookings = 2_000_000
	seasonTail     = 200_000
	seasonStart    = 30_240_000
	seasonQuarters = 150 * 24 * 4
)

// A season is traffic of about the size and shape of lab/bench/README.md: a history
// that leaves 2 million live bookings, and a tail of the full mix to run on top of it.
type season struct {
	*rand.Rand
	fleet    []schema.Resource
	hot      *rand.Zipf
	counters [2400]int
	booked   []string

	history, tail []entry
}

var seasonOnce *season

func theSeason(b *testing.B) *season {
	if seasonOnce != nil {
		return seasonOnce
	}
	s := &season{Rand: rand.New(rand.NewPCG(4, 0))}
	s.hot = rand.NewZipf(s.Rand, 1.01, 200, seasonFleet-1)
	var fires [35][2]float64
	for i := range fires {
		fires[i] = [2]float64{38 + 10*s.Float64(), -124 + 12*s.Float64()}
	}
	p := newPrimary()
	commit := func(r Request) {
		e := s.write(b, p, r)
		e.Body = ""
		s.history = append(s.history, e)
	}
	for i := range seasonFleet {
		fire := fires[s.IntN(1+s.IntN(len(fires)))]
		at := geo.PointAt(fire[0]+0.1*s.NormFloat64(), fire[1]+0.14*s.NormFloat64())
		kind := oneOf(s.Rand, "aircraft", "tender", "tender", "tender", "tender")
		s.fleet = append(s.fleet, schema.Resource{ID: fmt.Sprint("T-", i), Kind: kind, At: at, Tags: []string{"type1"}, InService: true})
		commit(Request{Op: Put, By: dispatcher, Resource: s.fleet[i]})
	}
	for len(s.booked) < seasonBookings {
		commit(s.book())
	}
	for range seasonTail {
		s.tail = append(s.tail, s.write(b, p, s.mixed()))
	}
	seasonOnce = s
	return s
}

func (s *season) write(b *testing.B, p *primary, r Request) entry {
	client := s.IntN(len(s.counters))
	if camp := client % 35; r.Op == Book { // a token to each replica, and each tablet books for two crews
		r.By.Name = fmt.Sprint("laptop-", client%595)
		r.Crew, r.Incident = fmt.Sprint("Engine ", camp, "-", (client/35+s.IntN(2))%35), fmt.Sprint("Ridge ", camp, "-", s.IntN(6))
	}
	w := p.accept("", r)
	if s.IntN(20) == 0 {
		w.ID = fmt.Sprintf("%016x%020x", s.Uint64(), s.Uint64())
	} else {
		s.counters[client]++
		w.ID = fmt.Sprintf("tablet-%d:%d", client, s.counters[client])
	}
	e, _ := p.commit(b, w)
	if _, ok := p.Booking(w.ID); ok {
		s.booked = append(s.booked, w.ID)
	}
	return e
}

func (s *season) needs() []Need {
	needs := make([]Need, 1)
	if s.IntN(20) == 0 {
		needs = make([]Need, 2+s.IntN(2))
	}
	for i := range needs {
		r := s.fleet[s.hot.Uint64()]
		start := schema.Minute(seasonStart + 15*s.IntN(seasonQuarters))
		fallbacks := []Fallback{{Kind: r.Kind, WithinM: 20_000}, {Shift: 60}, {Resource: oneOf(s.Rand, s.fleet...).ID}}
		s.Shuffle(len(fallbacks), func(i, j int) { fallbacks[i], fallbacks[j] = fallbacks[j], fallbacks[i] })
		needs[i] = Need{Resource: r.ID, Window: schema.Window{Start: start, End: start + schema.Minute(15*(2+s.IntN(23)))}, Else: fallbacks[:1+s.IntN(3)]}
	}
	return needs
}

func (s *season) book() Request {
	return Request{Op: Book, Needs: s.needs(), By: dispatcher}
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
	r.At.Lat += s.Int32N(geo.Degree/10) - geo.Degree/20
	return Request{Op: Put, By: dispatcher, Resource: r}
}

func (s *season) load(b *testing.B) *primary {
	p := newPrimary()
	var err error
	p.commits, err = applyAll(p.Tables, 1, s.history)
	must(b, err)
	return p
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
	s, before := theSeason(b), liveHeap()
	var p *primary
	for b.Loop() {
		p = s.load(b)
	}
	perWrite(b, len(s.history))
	b.ReportMetric(float64(len(s.history)), "writes")
	b.ReportMetric(liveHeap()-before, "heap-MB")
	runtime.KeepAlive(p)
}

// replay decides writes on an overlay and applies them to it. It returns their work.
func replay(rules *Rules, o *state.Overlay, tail []entry) (total int) {
	for _, e := range tail {
		result, work := rules.Decide(o, e.Write)
		o.Apply(uint64(e.Stream), e.Seq, e.ID, result)
		total += work
	}
	return total
}

// benchmarkTail decides and applies writes as the primary does, and as a replica does for which
// they are tentative. Each round starts with nothing remembered.
func benchmarkTail(b *testing.B, base *primary, tail []entry) {
	run := func(name string, round func() (kept any, work int)) {
		b.Run(name, func(b *testing.B) {
			var kept any
			var work int
			before := liveHeap()
			for b.Loop() {
				kept, work = round()
			}
			perWrite(b, len(tail))
			b.ReportMetric(float64(work)/float64(len(tail)), "work/write")
			b.ReportMetric(liveHeap()-before, "heap-MB")
			runtime.KeepAlive(kept)
		})
	}
	run("tables", func() (_ any, total int) {
		p := &primary{Tables: base.Fork(), commits: base.commits}
		for _, e := range tail {
			_, work := p.commit(b, e.Write)
			total += work
		}
		return p, total
	})
	run("overlay", func() (any, int) {
		o := base.Overlay()
		return o, replay(new(Rules), o, tail)
	})
}

func BenchmarkDecide(b *testing.B) {
	s := theSeason(b)
	benchmarkTail(b, s.load(b), s.tail)
}

// BenchmarkShortTail rebuilds a few tentative writes, as a connected replica does after each block.
func BenchmarkShortTail(b *testing.B) {
	s := theSeason(b)
	p := s.load(b)
	o := p.Overlay()
	for b.Loop() {
		o.Reset()
		replay(&p.rules, o, s.tail[:100])
	}
	perWrite(b, 100)
}

func BenchmarkUndo(b *testing.B) {
	s := theSeason(b)
	p := s.load(b)
	o := p.Overlay()
	for b.Loop() {
		b.StopTimer()
		replay(&p.rules, o, s.tail)
		b.StartTimer()
		o.Undo(0)
	}
	perWrite(b, seasonTail)
}

func BenchmarkFork(b *testing.B) {
	p := theSeason(b).load(b)
	for b.Loop() {
		p.Fork()
	}
}

// BenchmarkFullFleet runs a backlog that falls back on the nearest tender within 300 km, when
// 4,000 tenders are nearly all taken for two weeks.
func BenchmarkFullFleet(b *testing.B) {
	const fleet, minutes, backlog = 4000, 14 * 24 * 60, 50_000
	rng := rand.New(rand.NewPCG(7, 0))
	quarter := func() (int, int) { return 15 * rng.IntN(minutes/15), 15 }
	for _, c := range []struct {
		name      string
		hold, ask func() (offset, length int) // a hold's offset is from the end of the last
	}{
		{"one long hold", func() (int, int) { return 0, minutes }, quarter},
		{"short holds", func() (int, int) { return 0, 15 * (1 + rng.IntN(8)) }, quarter},
		{"nearly full", func() (int, int) { return 15 * (rng.IntN(14) / 13), 15 * (1 + rng.IntN(8)) }, quarter},
		{"odd minutes", func() (int, int) { return rng.IntN(10), 10 + rng.IntN(110) },
			func() (int, int) { return rng.IntN(minutes - 240), 15 + rng.IntN(225) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			p := newPrimary()
			book := func(n, start, length int, fallbacks ...Fallback) Request {
				w := schema.Window{Start: schema.Minute(seasonStart + start), End: schema.Minute(seasonStart + start + length)}
				return Request{Op: Book, By: ana, Needs: []Need{{Resource: fmt.Sprint("T-", n), Window: w, Else: fallbacks}}}
			}
			for n := range fleet {
				p.write(b, fmt.Sprint("put:", n), putAt(fmt.Sprint("T-", n), 42+4*rng.Float64(), -124+7*rng.Float64()))
				for end := 0; end < minutes; {
					gap, length := c.hold()
					p.commit(b, p.accept(fmt.Sprint("hq:", p.commits), book(n, end+gap, length)))
					end += gap + length
				}
			}
			tail := make([]entry, backlog)
			for i := range tail {
				start, length := c.ask()
				r := book(rng.IntN(fleet), start, length, Fallback{Kind: "tender", WithinM: 300_000})
				tail[i].Write = &bayou.Write{Name: bayou.Name{Stream: 2, Seq: uint64(i + 1)}, ID: fmt.Sprint("e41:", i), Body: r.Encode()}
			}
			benchmarkTail(b, p, tail)
		})
	}
}

// BenchmarkFruitlessBatch runs a batch whose three searches ask for a tag that no tender has.
func BenchmarkFruitlessBatch(b *testing.B) {
	for _, c := range []struct {
		name string
		tags func(int) []string
	}{{"same tags", func(int) []string { return mixedTags(9) }}, {"mixed tags", mixedTags}, {"unique tags", uniqueTags}} {
		b.Run(c.name, func(b *testing.B) {
			p, tail := wideFleet(b, c.tags), make([]entry, 1000)
			r := bookElse(slices.Repeat([]Fallback{searchWhere(`tags.exists(t, t.startsWith("type1"))`)}, 3)...)
			r.Needs[0].Else[1].Shift, r.Needs[0].Else[2].Shift = 60, 120
			for i := range tail {
				tail[i].Write = p.accept(fmt.Sprint("plan:", i), r)
			}
			benchmarkTail(b, p, tail)
		})
	}
}

// BenchmarkCostliest times writes that ask for as much as a body can, with nothing remembered.
// It keeps the work figures honest: WorkMax should take no more than about 150 ms.
func BenchmarkCostliest(b *testing.B) {
	const crowded = 1000 // from this minute on, every tender has many short holds
	p := wideFleet(b, uniqueTags)
	for n := range wideFleetSize {
		for i := range 8 {
			r := Request{Op: Book}
			for j := range NeedsMax {
				start := schema.Minute(crowded + 90*(i*NeedsMax+j))
				r.Needs = append(r.Needs, Need{Resource: fmt.Sprint("T-", n), Window: schema.Window{Start: start, End: start + 90}})
			}
			p.commit(b, p.accept(fmt.Sprint("hq:", p.commits), r))
		}
	}
	where := func(format string) func(int) Fallback {
		return func(i int) Fallback { return searchWhere(fmt.Sprintf(format, i)) }
	}
	for name, search := range map[string]func(i int) Fallback{
		"held": func(i int) Fallback {
			return Fallback{Kind: "tender", WithinM: WithinMaxM, Shift: int32(crowded + i*301%22000)}
		},
		"tags":     func(int) Fallback { return Fallback{Kind: "tender", WithinM: WithinMaxM, Tags: []string{"x"}} },
		"compile":  where(`kind == "%d"`),
		"id":       where(`id == "%d"`),
		"loop":     where(`tags.exists(t, t.startsWith("air%d"))`),
		"literals": where(`[1,2,3,4,5,6,7,8].all(a, [1,2,3,4,5,6,7,8].all(b, true` + strings.Repeat("&&true", 20) + `)) && id == "%d"`),
		"distance": where(`distance_km < -%d`),
		"pattern":  where(`id.matches("(.?){40}x%d")`),
	} {
		r := Request{Op: Book}
		for len(r.Needs) < NeedsMax {
			need := bookElse().Needs[0]
			for len(need.Else) < FallbacksMax-1 {
				need.Else = append(need.Else, search(len(r.Needs)*FallbacksMax+len(need.Else)))
			}
			need.Else = append(need.Else, Fallback{Resource: fmt.Sprint("T-", 100+len(r.Needs))})
			if r.Needs = append(r.Needs, need); len(r.Encode()) > BodyMax {
				r.Needs = r.Needs[:len(r.Needs)-1]
				break
			}
		}
		must(b, r.Validate())
		b.Run(name, func(b *testing.B) {
			var work int
			for b.Loop() {
				b.StopTimer()
				for i := range 1000 { // these push the write's conditions out of the cache
					must(b, condition.CheckWhere(fmt.Sprint("lat > ", i)))
				}
				b.StartTimer()
				_, work = new(Rules).Decide(p.Overlay(), p.accept("costly", r))
			}
			b.ReportMetric(float64(work), "work")
		})
	}
}
