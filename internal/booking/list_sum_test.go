package booking

import (
	"reflect"
	"testing"

	"emberline/internal/long"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// A stream of changes has an event only if the sum differs.
func TestTheSumOfAListOfChangesDiffersWheneverTheListDoes(t *testing.T) {
	long.Only(t)
	var last state.ChangeList
	lastSeed := ^uint64(0)
	randomViews(t, func(seed uint64, _ *crowd, _ *branch, view state.Reader) {
		list := view.Changes(state.Filter{Window: allTime, Joined: true, ByPriority: true, SumsBlame: true}, 0, paging.Cursor{}, 1000)
		for i := range list.Changes {
			c := &list.Changes[i]
			c.Head, c.Answers, c.Joined = 0, nil, nil // which only go into its mark
		}
		if seed == lastSeed && list.Sum == last.Sum {
			equal(t, "the length", len(list.Changes), len(last.Changes))
			for i, c := range list.Changes {
				if !reflect.DeepEqual(c, last.Changes[i]) {
					t.Errorf("seed %d: the sum is the same for\n%+v and\n%+v", seed, last.Changes[i], c)
				}
			}
		}
		last, lastSeed = list, seed
	})
}
