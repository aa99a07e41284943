package api

import (
	"testing"

	"emberline/internal/schema"
	"emberline/internal/state"
)

func TestArchivedTimeIsNotOffered(t *testing.T) {
	tables, archive := state.New(), schema.Result{Outcome: schema.Applied, By: "root", Effects: []schema.Effect{{Kind: schema.Archive, Before: 100}}}
	if err := tables.Apply(1, 1, 1, "root:1", archive.Encode()); err != nil {
		t.Fatal(err)
	}
	for start, want := range map[schema.Minute]bool{99: false, 100: true} {
		if got := available(tables, "camp", schema.Window{Start: start, End: 200})(&schema.Resource{ID: "T"}, 0); got != want {
			t.Errorf("from minute %d, offered is %t", start, got)
		}
	}
}
