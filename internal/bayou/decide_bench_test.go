package bayou_test

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/traffic"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/spill"
	"emberline/internal/store"
)

var (
	recording   = flag.String("recording", "", "a folder from emberlab bench settle --record, whose return BenchmarkDecide decides")
	recordedMax = flag.Int("writes", 300_000, "the most writes of that return that it takes")
	madeMix     = flag.String("mix", "usual", "without a recording, the traffic of the return that it makes")
)

// A memoryPast is a log with its bodies.
type memoryPast struct {
	entries []bayou.Entry
	bodies  []string
}

func (p *memoryPast) Recall(c bayou.CSN) (id, body, result string, err error) {
	return p.entries[c-1].ID, p.bodies[c-1], p.entries[c-1].Result, nil
}

func (p *memoryPast) Repeats(c bayou.CSN, r bayou.Request) (bool, error) {
	return booking.HashOf(p.bodies[c-1]) == r.Hash, nil
}

// draft returns one that goes on from a copy of the log, and that copy.
func (p memoryPast) draft(t testing.TB, spilling spill.Policy, rules laneRules, lanes bayou.Lanes) (*bayou.Draft, *memoryPast) {
	tables := state.New()
	tables.SetSpilling(spilling)
	_, err := tables.ApplyAll(1, len(p.entries), (&bayou.Block{Entries: p.entries}).Entry)
	stopAt(t, err)
	p.entries, p.bodies = slices.Clip(p.entries), slices.Clip(p.bodies)
	draft := bayou.DraftOn(tables, rules, &p)
	draft.UseLanes(lanes, rules)
	return draft, &p
}

// decide adds what a draft makes of some batches.
func (p *memoryPast) decide(t testing.TB, draft *bayou.Draft, batches [][]*bayou.Write, now time.Time) {
	for _, writes := range batches {
		for block, err := range draft.BatchOf(writes, now).Decide() {
			stopAt(t, err)
			p.entries = append(p.entries, block.Entries...)
			for _, r := range block.Requests {
				p.bodies = append(p.bodies, r.Body)
			}
		}
	}
}

// A recordedReturn is a voter's log up to the return of some camps, and the writes that it committed next.
type recordedReturn struct {
	memoryPast
	writes []*bayou.Write
	now    time.Time
}

func stopAt(b testing.TB, err error) {
	if err != nil {
		b.Helper()
		b.Fatal(err)
	}
}

// makeReturn has all camps of a world write blind after some history. Their backlogs then commit in turns.
func makeReturn(mix string, world traffic.Config, history, backlog int) *recordedReturn {
	const turn = 100
	var err error
	if world.Habits, err = traffic.HabitsNamed(mix); err != nil {
		panic(err)
	}
	s, r := seasonOf(world, history), &recordedReturn{now: noon, writes: make([]*bayou.Write, world.Camps*backlog)}
	for _, b := range s.history {
		r.entries = append(r.entries, b.Entries...)
	}
	r.bodies = make([]string, len(r.entries))
	for camp := range world.Camps {
		laptop, crews := s.replica(bayou.Stream(2+camp), stopped), s.answeredCrews(camp, 4)
		for i := range backlog {
			r.writes[(i/turn*world.Camps+camp)*turn+i%turn] = crews(laptop, time.Duration(i)*time.Second)
		}
	}
	return r
}

// openCopy opens the voter's folder from one stage of the recording.
func openCopy(b *testing.B, stage string) *store.Folder {
	voters, _ := filepath.Glob(filepath.Join(*recording, stage, "voter-*"))
	if len(voters) == 0 {
		b.Fatalf("%s has no voter's folder under %s", *recording, stage)
	}
	dir := b.TempDir()
	stopAt(b, os.CopyFS(dir, os.DirFS(voters[0])))
	data, err := os.ReadFile(filepath.Join(dir, "emberline.json"))
	stopAt(b, err)
	var label struct{ Cluster, Replica string }
	stopAt(b, json.Unmarshal(data, &label))
	f, err := store.Open(dir, label.Cluster, label.Replica, math.MaxInt)
	stopAt(b, err)
	return f
}

func loadReturn(b *testing.B) *recordedReturn {
	r, before, after := new(recordedReturn), openCopy(b, "before"), openCopy(b, "after")
	defer before.Close()
	defer after.Close()
	for block, err := range after.History.Replay(0, bayou.Digest{}) {
		stopAt(b, err)
		for i, e := range block.Kept().Entries {
			c := block.First + bayou.CSN(i)
			sent, err := after.History.Request(c)
			if stopAt(b, err); c <= before.History.Synced() {
				r.entries, r.bodies = append(r.entries, e), append(r.bodies, sent.Body)
			} else if len(r.writes) == *recordedMax {
				return r
			} else if e.ID != "" { // the log lacks the id of a declined write
				var req booking.Request
				var res schema.Result
				stopAt(b, req.Decode(sent.Body))
				stopAt(b, res.Decode(e.Result))
				r.now = time.Unix(int64(res.At), 0)
				r.writes = append(r.writes, &bayou.Write{Name: e.Name, Stamp: bayou.Stamp(req.Accepted) << bayou.StampCounterBits, ID: e.ID, Body: sent.Body})
			}
		}
	}
	return r
}

// measure returns a hash of all results and of the state after them.
func (r *recordedReturn) measure(b *testing.B, lanes int) string {
	const batchWrites = 1024
	folder, err := store.Open(b.TempDir(), "cluster", "voter", math.MaxInt)
	stopAt(b, err)
	defer folder.Close()
	rules := new(counted)
	draft, past := r.draft(b, spill.Policy{File: folder.SpillFile}, rules, onGoroutines(lanes))
	past.entries, past.bodies = slices.Grow(past.entries, len(r.writes)), slices.Grow(past.bodies, len(r.writes))

	self, err := process.NewProcess(int32(os.Getpid()))
	stopAt(b, err)
	used := func() float64 { t, _ := self.Times(); return t.User + t.System }
	var heap [2]runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&heap[0])
	pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("stage", "decide")))
	began, usedBefore := time.Now(), used()
	past.decide(b, draft, slices.Collect(slices.Chunk(r.writes, batchWrites)), r.now)
	n := float64(len(r.writes))
	b.ReportMetric(time.Since(began).Seconds()*1e6/n, "µs/write")
	b.ReportMetric((used()-usedBefore)*1e6/n, "cpu-µs/write")
	pprof.SetGoroutineLabels(b.Context())
	runtime.ReadMemStats(&heap[1])
	b.ReportMetric(float64(heap[1].Mallocs-heap[0].Mallocs)/n, "allocs/write")
	b.ReportMetric(float64(heap[1].TotalAlloc-heap[0].TotalAlloc)/n, "B/write")
	b.ReportMetric(100*float64(rules.decided)/n, "%serial")
	b.ReportMetric(0, "ns/op")

	hash := sha256.New()
	for _, e := range past.entries[len(r.entries):] {
		fmt.Fprintln(hash, e.Name, e.ID, e.Result)
	}
	return fmt.Sprintf("%.6x/%x", hash.Sum(nil), draft.Sum())
}

// BenchmarkDecide times Batch.Decide on a return, without lanes and with some. It prints a hash of the results, which no change for speed may alter.
func BenchmarkDecide(b *testing.B) {
	var r *recordedReturn
	if *recording != "" {
		r = loadReturn(b)
	} else {
		r = makeReturn(*madeMix, traffic.Config{Seed: 7, Camps: 20}, 200_000, 10_000)
	}
	var serial string
	for _, lanes := range []int{0, 1, 2, 3, 4, 6, 8} {
		b.Run(fmt.Sprint("lanes=", lanes), func(b *testing.B) {
			for b.Loop() {
				hash := r.measure(b, lanes)
				b.Logf("%d writes after %d commits: %s", len(r.writes), len(r.entries), hash)
				if lanes == 0 {
					serial = hash
				} else if serial != "" && hash != serial {
					b.Fatalf("the serial results have the hash %s", serial)
				}
			}
		})
	}
}
