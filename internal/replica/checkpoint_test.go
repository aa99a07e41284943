package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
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

// commitTo runs n random writes on the primary's state, and applies their results to all.
func commitTo(t testing.TB, from, n int, primary *booking.State, others ...*booking.State) {
	rng, trimmer := rand.New(rand.NewPCG(uint64(from), 1)), new(booking.Trimmer)
	states := append(others, primary)
	for i := from; i < from+n; i++ {
		id, body := checkpointID(i), randomRequest(rng, i).Encode()
		verdict, _ := primary.Execute(id, body)
		primary.Undo(0)
		for _, s := range others {
			if got, _ := s.Execute(id, body); got != verdict {
				t.Fatalf("%s: verdict %q, want %q", id, got, verdict)
			}
			s.Undo(0)
		}
		trimmedBody, trimmedVerdict, err := trimmer.Trim(body, verdict)
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range states {
			s.Apply(uint64(i+1), id, trimmedBody, trimmedVerdict, booking.Fingerprint(body))
		}
	}
}

func encoded(t testing.TB, s *Checkpoint) []byte {
	var file bytes.Buffer
	if err := s.Encode(&file); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestAStateFromACheckpointGoesOnLikeTheOriginal(t *testing.T) {
	const writes = 5000
	original := booking.NewState()
	commitTo(t, 0, writes, original)
	saved := &Checkpoint{bayou.Checkpoint[*booking.State]{
		State: original.Detach(), Commit: writes, Digest: bayou.Digest{7}, Vector: bayou.Vector{1: writes - 1, 2: 1},
	}}
	loaded, err := DecodeCheckpoint(encoded(t, saved))
	if err != nil {
		t.Fatal(err)
	}
	if loaded.at.Commit != saved.at.Commit || loaded.at.Digest != saved.at.Digest || !reflect.DeepEqual(loaded.at.Vector, saved.at.Vector) {
		t.Fatalf("loaded %+v, saved %+v", loaded, saved)
	}

	commitTo(t, writes, writes, original, loaded.at.State)
	for i := range 2 * writes {
		view := func(s *booking.State) []any {
			known, _ := s.Lookup(checkpointID(i))
			booked, _ := s.Booking(checkpointID(i))
			return []any{known, booked, s.Sum()}
		}
		if got, want := view(loaded.at.State), view(original); !reflect.DeepEqual(got, want) {
			t.Fatalf("%s: got %+v, want %+v", checkpointID(i), got, want)
		}
	}
}

func FuzzDecodeCheckpoint(f *testing.F) {
	state := booking.NewState()
	commitTo(f, 0, 30, state)
	f.Add(encoded(f, &Checkpoint{bayou.Checkpoint[*booking.State]{State: state, Vector: bayou.Vector{1: 30}}}))
	f.Fuzz(func(t *testing.T, data []byte) { _, _ = DecodeCheckpoint(data) })
}
