package api

import (
	"slices"
	"testing"

	"emberline/client"
)

func TestLoneReplicasThatNeedSomebodyAreKeptFirst(t *testing.T) {
	fleet := []client.Replica{
		{Name: "a-fine", Lone: true, LevelMax: 4, Tentative: 2, WaitedS: 1},
		{Name: "b-retired", Lone: true, Retired: true, SilentS: 9000},
		{Name: "c-off", Lone: true, LevelMax: 4, SilentS: 100},
		{Name: "d-server"},
		{Name: "e-off-for-long", Lone: true, LevelMax: 4, SilentS: 900},
		{Name: "f-too-old", Lone: true, LevelMax: 3},
		{Name: "g-off-with-writes", Lone: true, LevelMax: 4, SilentS: 30, Tentative: 1},
	}
	for limit, want := range []string{"d", "dg", "dfg", "defg", "cdefg", "acdefg", "abcdefg", "abcdefg"} {
		var got string
		for _, r := range limitLone(slices.Clone(fleet), limit, 4) {
			got += r.Name[:1]
		}
		if got != want {
			t.Errorf("a limit of %d keeps %s, want %s", limit, got, want)
		}
	}
}
