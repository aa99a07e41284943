package replica

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/state/spill"
)

// checkpointID gives ids of both kinds, and every so often one that is in use.
func checkpointID(i int) string {
	switch i % 10 {
	case 0:
		return fmt.Sprint("loose-", i)
	case 1:
		return fmt.Sprint("a:", i/2)
	}
	return fmt.Sprint("a:", i)
}

// commitTo decides n random writes on each of the states, which must agree, and applies the results.
func commitTo(t testing.TB, from, n int, states ...*state.Tables) {
	rng, rules := rand.New(rand.NewPCG(uint64(from), 1)), new(booking.Rules)
	for i := from; i < from+n; i++ {
		w := &bayou.Write{Name: bayou.Name{Stream: 1, Seq: uint64(i + 1)}, ID: checkpointID(i), Body: randomRequest(rng, i).Encode()}
		var results []string
		for _, s := range states {
			result := rules.Repeat(s, w, false, nil)
			if _, taken := s.Lookup(w.ID); !taken {
				result, _ = rules.Decide(s, w)
			}
			results = append(results, result)
			if err := s.Apply(w.Seq, 1, w.Seq, w.ID, result); err != nil || result != results[0] {
				t.Fatalf("%s: the results are %q: %v", w.ID, results, err)
			}
		}
	}
}

func encoded(t testing.TB, s bayou.Checkpoint) []byte {
	var file bytes.Buffer
	if err := s.Encode(&file); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func decoded(file []byte) (bayou.Checkpoint, error) {
	return bayou.DecodeCheckpoint(&io.LimitedReader{R: bytes.NewReader(file), N: int64(len(file))}, 0, spill.Policy{})
}

func TestAStateFromACheckpointGoesOnLikeTheOriginal(t *testing.T) {
	const writes = 5000
	original := state.New()
	commitTo(t, 0, writes, original)
	saved := bayou.Checkpoint{
		Tables: original.Detach(), Point: bayou.Point{Commit: writes, Digest: bayou.Digest{7}}, Vector: bayou.Vector{1: writes - 1, 2: 1},
	}
	loaded, err := decoded(encoded(t, saved))
	if err != nil {
		t.Fatal(err)
	}
	if loaded.Commit != saved.Commit || loaded.Digest != saved.Digest || !reflect.DeepEqual(loaded.Vector, saved.Vector) {
		t.Fatalf("loaded %+v, saved %+v", loaded, saved)
	}

	commitTo(t, writes, writes, original, loaded.Tables)
	for i := range 2 * writes {
		view := func(s *state.Tables) []any {
			known, _ := s.Lookup(checkpointID(i))
			booked, _ := s.Booking(checkpointID(i))
			return []any{known, booked, s.Sum()}
		}
		if got, want := view(loaded.Tables), view(original); !reflect.DeepEqual(got, want) {
			t.Fatalf("%s: got %+v, want %+v", checkpointID(i), got, want)
		}
	}
}

func FuzzDecodeCheckpoint(f *testing.F) {
	tables := state.New()
	tables.SetSpilling(spill.Policy{Eager: true})
	commitTo(f, 0, 30, tables)
	f.Add(encoded(f, bayou.Checkpoint{Tables: tables, Vector: bayou.Vector{1: 30}}))
	f.Fuzz(func(t *testing.T, data []byte) { _, _ = decoded(data) })
}

// A checkpoint that is ahead of the saved history is of no use after a crash.
func TestACheckpointIsSavedOnlyOnceItsCommitsAre(t *testing.T) {
	g := install(t, self)
	g.cfg.CheckpointEvery = 4
	g.switchOn()
	for i := range 4 {
		g.submit(new(Session), Submission{ID: checkpointID(i), Body: cancelBody})
	}
	block := nextBlock(g.db.log)
	block.Seal.EndsSegment = true
	if g.commit(block); g.doOne(SavingCheckpoint) {
		t.Fatal("the checkpoint is saved before its commits")
	}
	if g.doOne(SavingHistory); !g.doOne(SavingCheckpoint) {
		t.Fatal("no checkpoint is saved")
	}
}

func TestACheckpointAtTheEndOfAFloodIsSavedOnceThatHasEbbed(t *testing.T) {
	g := install(t, self)
	g.cfg.CheckpointEvery = 4
	g.switchOn()
	for i := range 4 {
		g.submit(new(Session), Submission{ID: checkpointID(i), Body: cancelBody})
	}
	block := nextBlock(g.db.log)
	block.Seal.EndsSegment, g.db.flood.behindUntil = true, g.db.Now()+floodEbb
	g.commit(block)
	if g.doOne(SavingHistory); g.doOne(SavingCheckpoint) {
		t.Fatal("the checkpoint is saved while the camp settles")
	}
	if g.pass(floodEbb+time.Second, func() {}); g.db.checkpoints.waiting != nil {
		t.Fatal("no checkpoint is saved")
	}
}
