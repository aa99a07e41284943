package torture

import "testing"

func TestOnlyAWaitForCampsIsForced(t *testing.T) {
	const (
		forCamps = "This voter has started without a primary, so it waits until 2 of the 2 camp servers say that they know of nothing later than the voters do."
		restored = "Too many voters were restored, moved or started empty (voter-1) for the rest to tell what has been committed."
		advice   = " Only if no machine out of reach is running as a voter, an administrator can end the wait with `emberline voters force"
	)
	for stalled, want := range map[string]bool{
		forCamps + advice + " --give-up camp-2`.":          true,
		forCamps + advice + " --give-up camp-1,camp-2`.":   true,
		forCamps + advice + " --give-up camp-1,office-1`.": false,
		forCamps + advice + "`.":                           false,
		restored + advice + " --give-up camp-2`.":          false,
		forCamps: false,
		"":       false,
	} {
		if got := advisesForce(stalled, []string{"camp-1", "camp-2"}); got != want {
			t.Errorf("got %t for %q", got, stalled)
		}
	}
}
