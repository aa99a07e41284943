package state

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/spill"
)

var theTender = schema.Target{Table: schema.ResourceTable, ID: "T"}

// edited commits a put of the tender by ana, which sets some parts.
func edited(t *testing.T, s *Tables, id string, parts schema.Parts, lines ...schema.Line) {
	t.Helper()
	seq := s.Passed(1) + 1
	expect.Equal(t, "error", s.Apply(seq, 1, seq, id, resultOf(put("T"), schema.Effect{Kind: schema.Order, Parts: parts, Lines: lines})), nil)
}

// everyForm returns the tables as they are, from a checkpoint, and from a base.
func everyForm(t *testing.T, s *Tables) []*Tables {
	t.Helper()
	var saved bytes.Buffer
	expect.Equal(t, "error", s.WriteCheckpoint(&saved), nil)
	restarted, err := LoadCheckpoint(&io.LimitedReader{R: &saved, N: int64(saved.Len())}, spill.Policy{})
	expect.Equal(t, "error", err, nil)
	archived := s.Fork()
	commit(t, archived, schema.Effect{Kind: schema.Archive, Before: 100})
	return []*Tables{s, restarted, loaded(t, rowsOf(archived))}
}

func TestWhatAnEditFollows(t *testing.T) {
	s := New()
	edited(t, s, "tablet:9", 1)
	edited(t, s, "tablet:5", 2)
	edited(t, s, "phone:1", 4, schema.Line{ID: 7, Epoch: 3})
	edited(t, s, "a-uuid", 8, schema.Line{ID: 8, Epoch: 2}, schema.Line{ID: 9, Epoch: 2})
	for _, s := range everyForm(t, s) {
		for _, c := range []struct {
			by, id string
			lines  []schema.Line
			want   schema.Parts
		}{
			{"ana", "tablet:4", nil, 1 | 2},
			{"ana", "tablet:6", nil, 1},
			{"ana", "tablet:10", nil, 0},
			{"ben", "tablet:4", []schema.Line{{ID: 7, Epoch: 0}}, 0},
			{"ana", "radio:1", []schema.Line{{ID: 7, Epoch: 2}}, 4},
			{"ana", "radio:1", []schema.Line{{ID: 7, Epoch: 3}}, 0},
			{"ana", "radio:1", []schema.Line{{ID: 6, Epoch: 0}}, 0},
			{"ana", "phone:2", []schema.Line{{ID: 7, Epoch: 0}}, 0}, // counters outrank lines
			{"ana", "other-uuid", []schema.Line{{ID: 7, Epoch: 0}, {ID: 9, Epoch: 1}}, 4 | 8},
		} {
			got, _ := s.Superseded(theTender, c.by, c.id, c.lines)
			expect.Equal(t, fmt.Sprintf("the parts of %+v", c), got, c.want)
		}
	}
}

// A tracker reports one position after another, each under a new UUID.
func TestALineTakesNoMoreRoomAsItGrows(t *testing.T) {
	s := New()
	for epoch := range uint64(1000) {
		edited(t, s, fmt.Sprint("uuid-", epoch), 1, schema.Line{ID: 7, Epoch: epoch})
	}
	parts, looked := s.Superseded(theTender, "ana", "late", []schema.Line{{ID: 7, Epoch: 998}})
	expect.Equal(t, "parts, and entries looked at", []int{int(parts), looked}, []int{1, 1})
}

func TestAFenceOfLevelTwoStillSupersedes(t *testing.T) {
	s := New()
	commit(t, s, put("T"), schema.Effect{Kind: schema.AddFence, Fence: schema.Fence{Target: theTender, UpTo: []schema.Position{{Stream: 7, Seq: 300}}}})
	for _, s := range everyForm(t, s) {
		for seq, want := range map[uint64]bool{1: true, 300: true, 301: false} {
			parts, _ := s.Superseded(theTender, "ana", "late", []schema.Line{{ID: 7, Epoch: seq}})
			expect.Equal(t, fmt.Sprint("write ", seq, " is superseded"), parts != 0, want)
		}
	}
}

// The answer is checked against every earlier edit.
func TestARowForgetsNoEdit(t *testing.T) {
	type edit struct {
		client, counter int
		parts           schema.Parts
		schema.Line
	}
	random, s := rand.New(rand.NewPCG(1, 2)), New()
	draw := func() edit {
		lines := []uint64{3, 4000}[random.IntN(2)] // a few lines have many CLIENTs
		return edit{random.IntN(1500), 1 + random.IntN(1_000_000), 1 << random.IntN(3), schema.Line{ID: random.Uint64N(lines), Epoch: random.Uint64N(3 + 600/lines)}}
	}
	id := func(e edit) string { return fmt.Sprint("c", e.client, ":", e.counter) }
	var all []edit
	for range 4000 {
		e := draw()
		all = append(all, e)
		edited(t, s, id(e), e.parts, e.Line)
	}
	for _, s := range everyForm(t, s) {
		for range 3000 {
			late, want := draw(), schema.Parts(0)
			if s.Base() != 0 && late.Epoch == 0 {
				continue // see firstEdits
			}
			for _, e := range all {
				if e.client == late.client && e.counter > late.counter || e.client != late.client && e.ID == late.ID && e.Epoch > late.Epoch {
					want |= e.parts
				}
			}
			if got, looked := s.Superseded(theTender, "ana", id(late), []schema.Line{late.Line}); got != want || looked > 500 {
				t.Fatalf("%+v: got the parts %b after %d entries, want %b", late, got, looked, want)
			}
		}
	}
}
