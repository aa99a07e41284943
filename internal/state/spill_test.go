package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/state/spill"
)

// A countingSpillFile counts reads.
type countingSpillFile struct {
	items []string
	reads int
}

func (s *countingSpillFile) Put(data []byte) uint64 {
	s.items = append(s.items, string(data))
	return uint64(len(s.items))
}

func (s *countingSpillFile) Get(place uint64) string {
	s.reads++
	return s.items[place-1]
}

// A churn is uneven traffic that leaves few of its writes live. Clients differ a thousandfold in
// how busy they are, busy ones are replaced now and then, and half of the amends and cancels are
// of bookings of any age.
type churn struct {
	*rand.Rand
	tables    *Tables
	spillFile *countingSpillFile
	busy      *rand.Zipf
	clients   [2400]struct{ life, counter int }
	uuidPct   int
	live      []string
	commits   uint64
	minute    schema.Minute

	want map[string]*fate // if it is to be checked
}

// A fate is what the tables should say of an id.
type fate struct {
	Known
	by, version string // if it made a booking
	active      bool
}

const churnFleet = 4900

func newChurn(tb testing.TB, uuidPct int, want map[string]*fate) *churn {
	c := &churn{Rand: rand.New(rand.NewPCG(7, 0)), tables: New(), spillFile: new(countingSpillFile), uuidPct: uuidPct, want: want}
	c.busy = rand.NewZipf(c.Rand, 1.2, 8, uint64(len(c.clients)-1))
	c.tables.SetSpilling(spill.Policy{File: c.spillFile})
	for i := range churnFleet {
		c.commit(tb, fmt.Sprint("fleet:", i), schema.Result{Outcome: schema.Applied, By: "office", Effects: []schema.Effect{put(fmt.Sprint("T-", i))}})
	}
	return c
}

func (c *churn) commit(tb testing.TB, id string, r schema.Result) {
	c.commits++
	if err := c.tables.Apply(c.commits, 1, c.commits, id, r.Encode()); err != nil {
		tb.Fatal(err)
	}
	if c.want == nil {
		return
	}
	if r.Outcome == schema.Conflict {
		c.want[id].Conflicts = append(c.want[id].Conflicts, c.commits)
		return
	}
	c.want[id] = &fate{Known: Known{Commit: c.commits}}
	for _, e := range r.Effects {
		switch {
		case e.Status == schema.StatusRefused:
		case e.Booking == "" && e.Kind == schema.PutBooking:
			c.want[id].by, c.want[id].version, c.want[id].active = r.By, id, true
		case e.Kind == schema.PutBooking:
			c.want[e.Booking].version, c.want[e.Booking].active = id, len(e.Slots) > 0
		}
	}
}

func (c *churn) newID() (id, by string) {
	n := c.busy.Uint64()
	by = fmt.Sprint("crew-", n)
	if c.IntN(100) < c.uuidPct {
		return schema.UUID(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.Uint64()), c.Uint64())).String(), by
	}
	client := &c.clients[n]
	if c.IntN(2000) == 0 {
		client.life, client.counter = client.life+1, 0
	}
	if client.counter++; c.IntN(100) == 0 {
		client.counter++ // a request that was never sent
	}
	return fmt.Sprintf("tablet-%d-%d:%d", n, client.life, client.counter), by
}

func (c *churn) slots() []schema.Slot {
	const start = 30_000_000
	c.minute++ // no two windows of a resource overlap, as each has a minute of its own
	return []schema.Slot{{Resource: fmt.Sprint("T-", c.IntN(churnFleet)), Window: schema.Window{Start: start + c.minute, End: start + c.minute + 1}}}
}

// run commits writes, in the course of which so many more bookings become live.
func (c *churn) run(tb testing.TB, writes, live int) {
	before := len(c.live)
	for i := range writes {
		id, by := c.newID()
		r, roll := schema.Result{Outcome: schema.Applied, By: by}, c.IntN(100)
		switch {
		case len(c.live) <= before+i*live/writes:
			r.Outcome, r.Effects, c.live = schema.Booked, []schema.Effect{book(c.slots()...)}, append(c.live, id)
		case roll < 25:
			r.Outcome, r.Cause, r.Effects = schema.Rejected, schema.CauseHeld, []schema.Effect{{Kind: schema.PutBooking, Status: schema.StatusRefused, Changed: true, Known: true}}
		default:
			last := len(c.live) - 1
			n := last - c.IntN(expect.OneOf(c.Rand, len(c.live), min(len(c.live), 1000)))
			if r.By = c.tables.Standing(c.live[n]).Owner; roll < 55 {
				r.Outcome, r.Effects = schema.Booked, []schema.Effect{edit(c.live[n], c.slots()...)}
			} else {
				r.Effects, c.live[n], c.live = []schema.Effect{edit(c.live[n])}, c.live[last], c.live[:last]
			}
		}
		c.commit(tb, id, r)
	}
}

func (c *churn) check(t *testing.T, tables *Tables) {
	t.Helper()
	for id, want := range c.want {
		known, _ := tables.Lookup(id)
		b, _ := tables.Booking(id)
		got := fate{Known: known, by: b.By, version: b.Version, active: len(b.Slots) > 0}
		if got.Commit != want.Commit || len(got.Conflicts) != len(want.Conflicts) || got.by != want.by || got.version != want.version ||
			got.active != want.active || b.Cancelled != (want.by != "" && !want.active) {
			t.Fatalf("%s: got %+v, want %+v", id, got, *want)
		}
	}
}

// heap returns the bytes that the tables take without their spill file, and uses them up.
func (c *churn) heap() float64 {
	measure := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	c.spillFile.items = nil
	with := measure()
	c.tables = nil
	without := measure()
	runtime.KeepAlive(c)
	return with - without
}

func TestSpilledIDsKeepTheirAnswers(t *testing.T) {
	long.Only(t)
	c := newChurn(t, 20, map[string]*fate{})
	c.run(t, 150_000, 40_000)
	earlier := &churn{tables: c.tables.Detach(), want: map[string]*fate{}}
	for id, f := range c.want {
		earlier.want[id] = new(*f)
	}
	for i := 0; i < churnFleet; i += 7 { // these are in the spill file by now
		c.commit(t, fmt.Sprint("fleet:", i), schema.Result{Outcome: schema.Conflict})
	}
	c.run(t, 100_000, 0)
	c.check(t, c.tables)
	earlier.check(t, earlier.tables)

	var file bytes.Buffer
	expect.Equal(t, "error", c.tables.WriteCheckpoint(&file), nil)
	var err error
	c.tables, err = LoadCheckpoint(&io.LimitedReader{R: &file, N: int64(file.Len())}, spill.Policy{})
	expect.Equal(t, "error", err, nil)
	c.run(t, 50_000, 0)
	c.check(t, c.tables)
}

func TestNewIDsAndLiveBookingsNeedNoSpillFile(t *testing.T) {
	const writes = 200_000
	c := newChurn(t, 20, nil)
	c.run(t, writes, writes/5)
	for _, id := range c.live {
		c.tables.Standing(id)
	}
	for i := range churnFleet {
		c.tables.Claims(fmt.Sprint("T-", i), schema.Window{Start: 0, End: schema.MinuteMax}, writes)
	}
	// Two UUIDs may have the same hash.
	if len(c.spillFile.items) == 0 || c.spillFile.reads > 10 {
		t.Errorf("%d reads of the %d things in the spill file", c.spillFile.reads, len(c.spillFile.items))
	}
}

func TestDeadWritesTakeLittleMemory(t *testing.T) {
	long.Only(t)
	const live, dead = 200_000, 800_000
	heap := func(writes int) float64 {
		c := newChurn(t, 5, nil)
		c.run(t, writes, live)
		return c.heap()
	}
	if each := (heap(live+dead) - heap(live)) / dead; each > 4 {
		t.Errorf("a dead write takes %.1f bytes of memory", each)
	}
}

// BenchmarkChurn reports the heap of 2 million live bookings, alone and among dead writes.
func BenchmarkChurn(b *testing.B) {
	for _, uuidPct := range []int{5, 100} {
		for _, writes := range []int{2e6, 10e6} {
			b.Run(fmt.Sprintf("uuids=%d%%/writes=%d", uuidPct, writes), func(b *testing.B) {
				for b.Loop() {
					c := newChurn(b, uuidPct, nil)
					c.run(b, writes, 2e6)
					spilled := 0
					for _, item := range c.spillFile.items {
						spilled += len(item)
					}
					b.ReportMetric(float64(spilled)/1e6, "shelf-MB")
					b.ReportMetric(float64(c.spillFile.reads), "shelf-reads")
					b.ReportMetric(c.heap()/1e6, "heap-MB")
				}
			})
		}
	}
}
