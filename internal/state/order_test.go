package state

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
)

var theTender = Target{ResourceTable, "T"}

// edited commits a put of the tender by ana, which sets some parts.
func edited(t *testing.T, s *Tables, id string, parts Parts, lines ...Line) {
	t.Helper()
	seq := s.Passed(1) + 1
	equal(t, "error", s.Apply(seq, 1, seq, id, resultOf(put("T"), Effect{Kind: Order, Parts: parts, Lines: lines})), nil)
}

// everyForm returns the tables as they are, from a checkpoint, and from a base.
func everyForm(t *testing.T, s *Tables) []*Tables {
	t.Helper()
	var saved bytes.Buffer
	equal(t, "error", s.WriteCheckpoint(&saved), nil)
	restarted, err := LoadCheckpoint(&io.LimitedReader{R: &saved, N: int64(saved.Len())}, Shelving{})
	equal(t, "error", err, nil)
	archived := s.Fork()
	commit(t, archived, Effect{Kind: Archive, Before: 100})
	return []*Tables{s, restarted, loaded(t, rowsOf(archived))}
}

func TestWhatAnEditFollows(t *testing.T) {
	s := New()
	edited(t, s, "tablet:9", 1)
	edited(t, s, "tablet:5", 2)
	edited(t, s, "phone:1", 4, Line{7, 3})
	edited(t, s, "a-uuid", 8, Line{8, 2}, Line{9, 2})
	for _, s := range everyForm(t, s) {
		for _, c := range []struct {
			by, id string
			lines  []Line
			want   Parts
		}{
			{"ana", "tablet:4", nil, 1 | 2},
			{"ana", "tablet:6", nil, 1},
			{"ana", "tablet:10", nil, 0},
			{"ben", "tablet:4", []Line{{7, 0}}, 0},
			{"ana", "radio:1", []Line{{7, 2}}, 4},
			{"ana", "radio:1", []Line{{7, 3}}, 0},
			{"ana", "radio:1", []Line{{6, 0}}, 0},
			{"ana", "phone:2", []Line{{7, 0}}, 0}, // counters outrank lines
			{"ana", "other-uuid", []Line{{7, 0}, {9, 1}}, 4 | 8},
		} {
			got, _ := s.Superseded(theTender, c.by, c.id, c.lines)
			equal(t, fmt.Sprintf("the parts of %+v", c), got, c.want)
		}
	}
}

// A tracker reports one position after another, each under a new UUID.
func TestALineTakesNoMoreRoomAsItGrows(t *testing.T) {
	s := New()
	for epoch := range uint64(1000) {
		edited(t, s, fmt.Sprint("uuid-", epoch), 1, Line{7, epoch})
	}
	parts, looked := s.Superseded(theTender, "ana", "late", []Line{{7, 998}})
	equal(t, "parts, and entries looked at", []int{int(parts), looked}, []int{1, 1})
}

func TestAFenceOfLevelTwoStillSupersedes(t *testing.T) {
	s := New()
	commit(t, s, put("T"), Effect{Kind: AddFence, Fence: Fence{theTender, []Position{{7, 300}}}})
	for _, s := range everyForm(t, s) {
		for seq, want := range map[uint64]bool{1: true, 300: true, 301: false} {
			parts, _ := s.Superseded(theTender, "ana", "late", []Line{{7, seq}})
			equal(t, fmt.Sprint("write ", seq, " is superseded"), parts != 0, want)
		}
	}
}

// The answer is checked against every earlier edit.
func TestARowForgetsNoEdit(t *testing.T) {
	type edit struct {
		client, counter int
		parts           Parts
		Line
	}
	random, s := rand.New(rand.NewPCG(1, 2)), New()
	draw := func() edit {
		lines := []uint64{3, 4000}[random.IntN(2)] // a few lines have many CLIENTs
		return edit{random.IntN(1500), 1 + random.IntN(1_000_000), 1 << random.IntN(3), Line{random.Uint64N(lines), random.Uint64N(3 + 600/lines)}}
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
			late, want := draw(), Parts(0)
			if s.Base() != 0 && late.Epoch == 0 {
				continue // see firstEdits
			}
			for _, e := range all {
				if e.client == late.client && e.counter > late.counter || e.client != late.client && e.ID == late.ID && e.Epoch > late.Epoch {
					want |= e.parts
				}
			}
			if got, looked := s.Superseded(theTender, "ana", id(late), []Line{late.Line}); got != want || looked > 500 {
				t.Fatalf("%+v: got the parts %b after %d entries, want %b", late, got, looked, want)
			}
		}
	}
}
