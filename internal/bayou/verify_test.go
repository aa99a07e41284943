package bayou

import (
	"errors"
	"testing"
	"time"

	"emberline/internal/state"
)

func TestVerifyExcusesNoFork(t *testing.T) {
	entries := []Entry{{Name: Name{Stream: 1, Seq: 1}, ID: "a:1", Result: (&state.Result{Outcome: state.Rejected}).Encode()}}
	commit := func(b Block) error {
		_, err := NewLog(nil, 2, nil, func() time.Duration { return 0 }).Commit(b) // commits need no rules
		return err
	}
	var start Digest
	elsewhere := Digest{1}
	for name, b := range map[string]Block{
		"a wrong digest":     Block{First: 1, Entries: entries, Digest: elsewhere}.Verify(start),
		"of a different log": Block{First: 1, Entries: entries, Digest: elsewhere.chain(entries)}.Verify(elsewhere),
	} {
		if err := commit(b); !errors.Is(err, ErrFork) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	if err := commit(Block{First: 1, Entries: entries, Digest: start.chain(entries)}.Verify(start)); err != nil {
		t.Error(err)
	}
}
