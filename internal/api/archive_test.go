package api

import (
	"testing"

	"emberline/internal/state"
)

func TestArchivedTimeIsNotOffered(t *testing.T) {
	tables, archive := state.New(), state.Result{Outcome: state.Applied, By: "root", Effects: []state.Effect{{Kind: state.Archive, Before: 100}}}
	if err := tables.Apply(1, 1, 1, "root:1", archive.Encode()); err != nil {
		t.Fatal(err)
	}
	for start, want := range map[state.Minute]bool{99: false, 100: true} {
		if got := available(tables, "camp", state.Window{Start: start, End: 200})(&state.Resource{ID: "T"}, 0); got != want {
			t.Errorf("from minute %d, offered is %t", start, got)
		}
	}
}
