package census

import (
	"slices"
	"testing"
	"time"
)

func TestEveryIndexHasOneTurnInARound(t *testing.T) {
	for _, n := range []int{0, 1, 7, 16_384} {
		turns := make([]int, n)
		for at := time.Hour; at < time.Hour+loneLinksRound; at += 50 * time.Millisecond {
			for i := range turnsIn(at, at+50*time.Millisecond, loneLinksRound, n) {
				turns[i]++
			}
		}
		if slices.ContainsFunc(turns, func(count int) bool { return count != 1 }) || len(slices.Collect(turnsIn(0, time.Hour, loneLinksRound, n))) != n {
			t.Errorf("among %d, some have not had exactly one turn", n)
		}
	}
}
