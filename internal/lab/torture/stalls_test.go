package torture

import (
	"testing"
	"time"

	"emberline/client"
)

func TestStallsCountOnlyPausesBeyondAnElection(t *testing.T) {
	var m stallMeter
	var commit uint64
	for now := pollEvery; now <= 100*time.Second; now += pollEvery {
		s := now.Seconds()
		// A pause of 0.9 s, and one of 31 s whose last 10 s have a majority.
		if (s <= 10 || s >= 11) && (s <= 50 || s > 81) {
			commit++
		}
		m.look(now, commit, s <= 50 || s > 71)
	}
	if got, want := *m.result(), (Stalls{Share: 0.3, AtMajority: 0.1, LongestS: 10}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAMajorityIsOfSoundVotersThatAreLinked(t *testing.T) {
	view := func(b, c bool) []client.Voter {
		return []client.Voter{
			{Name: "a", Standing: client.StandingVoter, Linked: true}, {Name: "b", Standing: client.StandingVoter, Linked: b},
			{Name: "c", Standing: client.StandingVoter, Linked: c}, {Name: "d", Standing: client.StandingLearner, Linked: true},
		}
	}
	other := []client.Voter{{Name: "x"}}
	for name, c := range map[string]struct {
		views map[string][]client.Voter
		want  bool
	}{
		"two that are linked":      {map[string][]client.Voter{"a": view(true, false), "b": other}, true},
		"two that are not":         {map[string][]client.Voter{"a": view(false, true), "b": other}, false},
		"links to the unsound":     {map[string][]client.Voter{"a": view(true, true), "b": nil}, false},
		"a voter and a learner":    {map[string][]client.Voter{"a": view(false, false), "d": other}, false},
		"two that a learner joins": {map[string][]client.Voter{"d": view(true, false), "a": other, "b": other}, false},
	} {
		if got := linkedMajority(c.views); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
