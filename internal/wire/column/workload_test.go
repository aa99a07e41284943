package column_test

import (
	"fmt"
	"go/build"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/traffic"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
)

// A device is a client at one replica. It returns the ID of each request.
type device struct {
	site   string
	stream bayou.Stream
	next   func() (string, booking.Request)
}

// A workload is a deployment whose last camp is cut off.
type workload struct {
	rng          *rand.Rand
	tables       *state.Tables
	away, others []device
	run          int // requests that one of the others sends at a time
	seqs, lines  bayou.Vector
	places       map[*device]schema.Line
	commit       uint64
	rules        booking.Rules
}

func newWorkload(run int) *workload {
	return &workload{rng: rand.New(rand.NewPCG(1, 2)), tables: state.New(), run: run, seqs: bayou.Vector{}, lines: bayou.Vector{}, places: map[*device]schema.Line{}}
}

// season is the traffic of emberlab bench at size small.
func season(history int) *workload { return seasonOf(traffic.Config{}, history) }

func badDay(history int) *workload {
	habits, err := traffic.HabitsNamed("bad-day")
	if err != nil {
		panic(err)
	}
	return seasonOf(traffic.Config{Habits: habits}, history)
}

func seasonOf(config traffic.Config, history int) *workload {
	const camps, replicas, seats = 3, 5, 4
	config.Seed, config.Camps = 1, camps
	w, world := newWorkload(20), traffic.NewWorld(config)
	for _, write := range slices.Concat(world.Fleet(), world.History(history, 0)) {
		id, r := requestOf(write)
		w.decide(&bayou.Write{ID: id, Body: r.Encode()})
	}
	for camp := traffic.Office; camp < camps; camp++ {
		for range replicas {
			stream := bayou.Stream(w.rng.Uint64())
			for range seats {
				c := world.NewClient(camp)
				w.others = append(w.others, device{fmt.Sprint("camp-", camp), stream, func() (string, booking.Request) { return requestOf(c.Next()) }})
			}
		}
	}
	w.away, w.others = w.others[len(w.others)-replicas*seats:], w.others[:len(w.others)-replicas*seats]
	return w
}

func requestOf(w client.Write) (string, booking.Request) {
	r, err := api.RequestOf(client.Entry{Write: &w, By: &client.Author{Name: "lab", Rights: "admin"}})
	if err != nil {
		panic(err)
	}
	return w.ID, r
}

// agency differs from season wherever it can: every ID is a UUID, every client is its own
// author, notes are English prose, times are to the minute and near the present, places
// have seven decimals, many writes are puts, and 2,400 clients take turns on 600 streams.
func agency(tb testing.TB) *workload {
	const camps, replicas, seats, resources, crews = 30, 20, 4, 200, 40
	book, err := os.ReadFile(filepath.Join(build.Default.GOROOT, "src", "testdata", "Isaac.Newton-Opticks.txt"))
	if err != nil {
		tb.Skip(err)
	}
	w := newWorkload(1)
	a := &agencyOffice{rng: w.rng, prose: strings.Fields(string(book)), now: schema.MinuteOf(time.Date(2031, 7, 1, 0, 0, 0, 0, time.UTC))}
	for camp := range camps {
		c := &agencyCamp{name: fmt.Sprintf("CA-%c%cU", 'A'+camp%26, 'K'+camp/26)}
		for i := range resources {
			kind := []string{"engine", "water tender", "dozer", "helicopter", "hand crew"}[i%5]
			c.fleet = append(c.fleet, schema.Resource{
				ID: fmt.Sprintf("%s/%s/%04d", c.name, kind[:3], a.rng.IntN(50)*resources+i), Kind: kind, InService: true,
				At:   geo.Point{Lat: int32(35e7 + camp*3e6 + a.rng.IntN(2e6)), Lon: int32(-120e7 + a.rng.IntN(2e6))},
				Tags: []string{fmt.Sprint("type ", 1+a.rng.IntN(6))},
			})
			w.decide(&bayou.Write{ID: a.uuid(), Body: (&booking.Request{Op: booking.Put, Resource: c.fleet[i], By: schema.Author{Rights: schema.Dispatcher}}).Encode()})
		}
		for range replicas {
			stream := bayou.Stream(a.rng.Uint64())
			for range seats {
				author, crew := fmt.Sprintf("user%d@fire.example", a.rng.IntN(1e6)), fmt.Sprint(c.name, " strike team ", a.rng.IntN(crews))
				w.others = append(w.others, device{c.name, stream, func() (string, booking.Request) { return a.request(c, author, crew) }})
			}
		}
	}
	w.away, w.others = w.others[:replicas*seats], w.others[replicas*seats:]
	return w
}

type agencyOffice struct {
	rng   *rand.Rand
	prose []string
	now   schema.Minute
}

type agencyCamp struct {
	name  string
	fleet []schema.Resource
	ids   []string
	needs []booking.Need
}

func (a *agencyOffice) uuid() string {
	return fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x",
		a.rng.Uint32(), a.rng.IntN(1<<16), a.rng.IntN(1<<12), 0x8000|a.rng.IntN(1<<14), a.rng.Uint64N(1<<48))
}

func (a *agencyOffice) request(c *agencyCamp, author, crew string) (string, booking.Request) {
	id, r, rng := a.uuid(), booking.Request{By: schema.Author{Name: author, Rights: schema.Dispatcher}}, a.rng
	a.now += schema.Minute(rng.IntN(5) / 4)
	resource := &c.fleet[rng.IntN(len(c.fleet))]
	earlier := len(c.ids) - 1 - int(rng.ExpFloat64()*100)
	switch roll := rng.IntN(100); {
	case roll < 25:
		resource.At.Lat += rng.Int32N(2e5) - 1e5
		resource.At.Lon += rng.Int32N(2e5) - 1e5
		r.Op, r.Resource = booking.Put, *resource
	case roll < 35 && earlier >= 0:
		r.Op, r.Booking = booking.Cancel, c.ids[earlier]
	case roll < 50 && earlier >= 0:
		c.needs[earlier].End += schema.Minute(rng.IntN(120))
		r.Op, r.Booking, r.Needs = booking.Amend, c.ids[earlier], c.needs[earlier:earlier+1]
	default:
		start := a.now + schema.Minute(rng.IntN(3*24*60))
		need := booking.Need{Resource: resource.ID, Window: schema.Window{Start: start, End: start + schema.Minute(20+rng.IntN(700))}}
		if rng.IntN(2) == 0 {
			need.Else = []booking.Fallback{{Kind: resource.Kind, WithinM: uint32(1+rng.IntN(60)) * 1609}}
		}
		r.Needs, r.Crew, r.Incident = []booking.Need{need}, crew, fmt.Sprint(c.name, "-00", 4100+rng.IntN(4))
		if rng.IntN(2) == 0 {
			r.Note = strings.Join(a.prose[rng.IntN(len(a.prose)-20):][:4+rng.IntN(16)], " ")
		}
		c.ids, c.needs = append(c.ids, id), append(c.needs, need)
	}
	return id, r
}

// writes draws n writes in runs from the devices, stamped as if they took 36 hours.
func (w *workload) writes(devices []device, n, run int) []*bayou.Write {
	ws := make([]*bayou.Write, n)
	stamp, gap := bayou.Stamp(1.8e9)<<bayou.StampCounterBits, float64(36*time.Hour/time.Second)/float64(n)
	var d *device
	for i := range ws {
		if i%run == 0 {
			d = &devices[w.rng.IntN(len(devices))]
		}
		tick := stamp>>bayou.StampCounterBits + bayou.Stamp(w.rng.ExpFloat64()*gap+0.5)
		stamp = max(stamp+1, tick<<bayou.StampCounterBits)
		w.seqs[d.stream]++
		id, r := d.next()
		r.Site, r.Accepted, r.Keep = d.site, uint32(tick), len(r.Needs) > 0
		if r.Op.IsEdit() {
			r.Lines = []schema.Line{w.place(d, &devices[0] == &w.away[0], id)}
		}
		ws[i] = &bayou.Write{Name: bayou.Name{Stream: d.stream, Seq: w.seqs[d.stream]}, Stamp: stamp, ID: id, Body: r.Encode()}
	}
	return ws
}

// place gives an edit its line. A session that is cut off stays on one, and any other begins one with each edit.
func (w *workload) place(d *device, cutOff bool, id string) schema.Line {
	l, begun := w.places[d]
	if !begun || !cutOff {
		w.lines[d.stream]++
		l = schema.Line{ID: schema.LineID(uint64(d.stream), w.lines[d.stream]), Epoch: 1}
	} else if !schema.IsCounted(id) {
		l.Epoch++
	}
	w.places[d] = l
	return l
}

// offer returns a write with the answer that a view gives it.
func (w *workload) offer(view state.Reader, write *bayou.Write, reach booking.Reach) (_ *bayou.Write, result string) {
	var r booking.Request
	if err := r.Decode(write.Body); err != nil {
		panic(err)
	}
	w.rules.Tick(time.Unix(0, 0))
	result, _ = w.rules.Offer(view, write.Name, write.ID, &r, booking.Setting{Reach: reach})
	return &bayou.Write{Name: write.Name, Stamp: write.Stamp, ID: write.ID, Body: r.Encode()}, result
}

// offered returns writes as a camp that is cut off accepts them.
func (w *workload) offered(plain []*bayou.Write) (ws []*bayou.Write) {
	view := w.tables.Overlay()
	for _, write := range plain {
		shown, result := w.offer(view, write, booking.CutOff)
		view.Apply(uint64(shown.Stream), shown.Seq, shown.ID, result)
		ws = append(ws, shown)
	}
	return ws
}

// inTouch commits writes that were each answered just before.
func (w *workload) inTouch(plain []*bayou.Write) (entries []bayou.Entry) {
	for _, write := range plain {
		shown, _ := w.offer(w.tables, write, 0)
		entries = append(entries, w.decide(shown))
	}
	return entries
}

// decide commits a write.
func (w *workload) decide(write *bayou.Write) bayou.Entry {
	w.rules.Tick(time.Unix(1.8e9+int64(w.commit/3000), 0))
	result, _ := w.rules.Decide(w.tables, write)
	w.commit++
	if err := w.tables.Apply(w.commit, uint64(write.Stream), write.Seq, write.ID, result); err != nil {
		panic(err)
	}
	return bayou.Entry{Name: write.Name, ID: write.ID, Result: result}
}

func (w *workload) entries(ws []*bayou.Write) []bayou.Entry {
	entries := make([]bayou.Entry, len(ws))
	for i, write := range ws {
		entries[i] = w.decide(write)
	}
	return entries
}
