package state_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/traffic"
	"emberline/internal/long"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
	"emberline/internal/state"
	"emberline/internal/state/paging"
	"emberline/internal/state/spill"
)

// A history is a log of the lab's traffic, as the rules decide it.
type history struct {
	tb      testing.TB
	rules   booking.Rules
	tables  *state.Tables
	seqs    bayou.Vector
	lines   int // of each edit
	entries []bayou.Entry
}

// newHistory has about so many commits after the fleet's. In each round two sides answer writes on views that lack
// each other's, so that some come out otherwise than they were shown.
func newHistory(tb testing.TB, mix string, lines, commits int) *history {
	const camps, clients, round = 3, 60, 20_000
	habits, err := traffic.HabitsNamed(mix)
	if err != nil {
		tb.Fatal(err)
	}
	h, world := &history{tb: tb, tables: state.New(), seqs: bayou.Vector{}, lines: lines}, traffic.NewWorld(traffic.Config{Seed: 1, Camps: camps, Habits: habits})
	raise := schema.Result{Outcome: schema.Applied, Effects: []schema.Effect{{Kind: schema.RaiseLevel, Level: release.LevelMax}}}
	h.commit(&bayou.Write{Name: bayou.Name{Stream: 99, Seq: 1}, ID: "level"}, raise.Encode())
	for _, w := range world.Fleet() {
		h.decide(h.accept(h.tables.Overlay(), 1, w))
	}
	var crews []*traffic.Client
	for i := range clients {
		crews = append(crews, world.NewClient(traffic.Office+i%(camps+1)))
	}
	rng := rand.New(rand.NewPCG(1, 2))
	for range commits / round / 2 {
		var writes []*bayou.Write
		for side := range 2 {
			view := h.tables.Overlay()
			for range round {
				n := 2*rng.IntN(clients/2) + side
				writes = append(writes, h.accept(view, bayou.Stream(2+n), crews[n].Next()))
			}
		}
		for _, w := range writes {
			h.decide(w)
		}
	}
	return h
}

func (h *history) accept(view *state.Overlay, stream bayou.Stream, w client.Write) *bayou.Write {
	r, err := api.RequestOf(client.Entry{Write: &w, By: &client.Author{Name: "lab", Rights: "admin"}})
	if err != nil {
		h.tb.Fatal(err)
	}
	h.seqs[stream]++
	name := bayou.Name{Stream: stream, Seq: h.seqs[stream]}
	if r.Site = fmt.Sprint("site-", stream%4); r.HasLines(release.LevelMax) {
		for n := range uint64(h.lines) {
			r.Lines = append(r.Lines, schema.Line{ID: schema.LineID(uint64(stream), 1+n), Epoch: name.Seq})
		}
	}
	h.rules.Tick(time.Unix(1.8e9, 0))
	if _, taken := view.Lookup(w.ID); !taken {
		result, _ := h.rules.Offer(view, name, w.ID, &r, booking.Setting{Reach: booking.CutOff})
		view.Apply(uint64(stream), name.Seq, w.ID, result)
	}
	return &bayou.Write{Name: name, ID: w.ID, Body: r.Encode()}
}

func (h *history) decide(w *bayou.Write) {
	result := (&schema.Result{Outcome: schema.Duplicate, By: "lab"}).Encode()
	if _, taken := h.tables.Lookup(w.ID); !taken {
		result, _ = h.rules.Decide(h.tables, w)
	}
	h.commit(w, result)
}

func (h *history) commit(w *bayou.Write, result string) {
	h.entries = append(h.entries, bayou.Entry{Name: w.Name, ID: w.ID, Result: result})
	if err := h.tables.Apply(uint64(len(h.entries)), uint64(w.Stream), w.Seq, w.ID, result); err != nil {
		h.tb.Fatal(err)
	}
}

// mustHave fails unless one in a hundred results has so many lines, and as many have each of some effects.
func (h *history) mustHave(lines int, kinds ...schema.EffectKind) {
	var r schema.Result
	counts := map[schema.EffectKind]int{}
	for _, e := range h.entries {
		if err := r.Decode(e.Result); err != nil {
			h.tb.Fatal(err)
		}
		for i := range r.Effects {
			if e := &r.Effects[i]; e.Kind != schema.Order || len(e.Lines) == lines {
				counts[e.Kind]++
			}
		}
	}
	for _, kind := range append(kinds, schema.Order) {
		if counts[kind] < len(h.entries)/100 {
			h.tb.Fatalf("only %d of %d results have effect %d", counts[kind], len(h.entries), kind)
		}
	}
}

// numbered returns the log in blocks, as a camp's server passes it on.
func (h *history) numbered() (blocks []*numbered.Commits) {
	var numberer numbered.Numberer
	for entries := range slices.Chunk(h.entries, bayou.BlockEntriesMax) {
		n := new(numbered.Commits)
		numberer.Number(n, len(entries), (&bayou.Block{Entries: entries}).Entry)
		blocks = append(blocks, n)
	}
	return blocks
}

// A roomySpillFile allocates nothing once it is made, as a file would not.
type roomySpillFile struct{ items []byte }

func (s *roomySpillFile) Put(data []byte) uint64 {
	place := uint64(len(s.items)+1)<<20 | uint64(len(data))
	s.items = append(s.items, data...)
	return place
}

func (s *roomySpillFile) Get(place uint64) string {
	return string(s.items[place>>20-1:][:place%(1<<20)])
}

func follow(tb testing.TB, t *state.Tables, blocks []*numbered.Commits) {
	for _, n := range blocks {
		if _, err := t.ApplyNumbered(t.Head()+1, n); err != nil {
			tb.Fatal(err)
		}
	}
}

func memoryNow() (m runtime.MemStats) {
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return m
}

// Every replica pays for every commit. Raise a figure here only for a row that is worth that.
func TestTheCostOfACommitDoesNotRise(t *testing.T) {
	long.Only(t)
	const commits, warmUp = 200_000, 10
	type load struct {
		mix   string
		lines int // sessions gather many while commits lag
	}
	for l, most := range map[load]struct{ spelledOut, longWay, allocations, allocated, kept float64 }{
		{"usual", 40}:  {0.001, 0.15, 0.44, 690, 178},
		{"usual", 1}:   {0.001, 0.15, 0.15, 80, 15.5},
		{"bad-day", 1}: {0.001, 0.15, 0.23, 170, 78.3},
	} {
		h := newHistory(t, l.mix, l.lines, commits)
		h.mustHave(l.lines, schema.PutNotice, schema.PutShortage, schema.PutResource)
		blocks, tables := h.numbered(), state.New()
		tables.SetSpilling(spill.Policy{File: &roomySpillFile{make([]byte, 0, 400*commits)}})
		follow(t, tables, blocks[:warmUp])
		head, spelledOut, shortCuts, before := tables.Head(), tables.SpelledOut(), tables.ShortCuts(), memoryNow()
		follow(t, tables, blocks[warmUp:])
		after := memoryNow()
		expect := func(what string, total uint64, most float64) {
			if each := float64(total) / float64(tables.Head()-head); each > most {
				t.Errorf("%+v: %s: %.4f for each commit, where the most was %.4f", l, what, each, most)
			}
		}
		expect("results that were read from their text", tables.SpelledOut()-spelledOut, most.spelledOut)
		expect("commits that missed the short cut", tables.Head()-head-(tables.ShortCuts()-shortCuts), most.longWay)
		if !long.Sweeps() {
			continue // the race detector changes what is allocated
		}
		expect("allocations", after.Mallocs-before.Mallocs, most.allocations)
		expect("bytes allocated", after.TotalAlloc-before.TotalAlloc, most.allocated)
		expect("bytes kept", after.HeapAlloc-before.HeapAlloc, most.kept)
		runtime.KeepAlive(blocks)
	}
}

func TestTheShortCutLeavesTheSameTables(t *testing.T) {
	for mix, lines := range map[string]int{"usual": 5, "bad-day": 1} {
		t.Run(mix, func(t *testing.T) {
			t.Parallel()
			h, short, general := newHistory(t, mix, lines, 40_000), state.New(), state.New()
			general.TakeTheLongWay()
			portray := func(s *state.Tables) (all []any) {
				follow(t, s, h.numbered())
				for _, e := range h.entries {
					row, _ := s.Row(e.ID)
					q := s.Request(e.ID, row.Labels)
					all = append(all, []any{row, s.Notice(e.ID, "lab"), s.TakenBy(e.ID), q.Shortage, append([]schema.KeptWord(nil), q.Words...)})
				}
				all = append(all, s.Sum(), s.History(h.entries[len(h.entries)/2].ID), s.Changes(state.Filter{Window: schema.Window{End: schema.MinuteMax}}, 0, paging.Cursor{}, 500).Changes)
				archive := schema.Result{Outcome: schema.Applied, Effects: []schema.Effect{{Kind: schema.Archive, Before: 1}}}
				if err := s.Apply(s.Head()+1, 98, 1, "archive", archive.Encode()); err != nil {
					t.Fatal(err)
				}
				for _, row := range s.Condense() { // it has the orders, the reaches and the wants
					all = append(all, string(row))
				}
				return all
			}
			got, want := portray(short), portray(general)
			if len(got) != len(want) || short.ShortCuts() < short.Head()/2 || general.ShortCuts() > 0 {
				t.Fatalf("%d and %d things, after %d and %d short cuts", len(got), len(want), short.ShortCuts(), general.ShortCuts())
			}
			for i := range got {
				if !reflect.DeepEqual(got[i], want[i]) {
					t.Fatalf("got %+v, want %+v", got[i], want[i])
				}
			}
		})
	}
}

// BenchmarkFollowNumbers times applying alone. The store's BenchmarkFollow has all else that a replica does for a commit.
func BenchmarkFollowNumbers(b *testing.B) {
	for _, mix := range []string{"usual", "bad-day"} {
		b.Run(mix, func(b *testing.B) {
			blocks, commits := newHistory(b, mix, 1, 1_000_000).numbered(), uint64(0)
			for b.Loop() {
				tables := state.New()
				follow(b, tables, blocks)
				commits += tables.Head()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(commits), "ns/commit")
		})
	}
}
