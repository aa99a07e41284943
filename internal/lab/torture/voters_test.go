package torture

import (
	"fmt"
	"testing"
)

func TestOnlyAWaitForDarkCampsCountsAsAdviceToForce(t *testing.T) {
	const (
		forCamps = "This voter has started without a primary, so it waits until 2 of the 2 camp servers say that they know of nothing later than the voters do."
		dark     = " It is safe to bring back the links to camp-1, camp-2."
		restored = "Too many voters were restored, moved or started empty (voter-1) for the rest to tell what has been committed."
		force    = " Only if no machine out of reach is running as a voter, an administrator can end the wait with `emberline voters force --give-up camp-2,office-1`."
	)
	for stalled, want := range map[string]string{
		forCamps + dark + force: "[camp-1 camp-2] [camp-2 office-1]",
		forCamps + dark:         "[] []",
		forCamps + force:        "[] []",
		restored + force:        "[] []",
	} {
		if got := fmt.Sprint(readAdvice(stalled)); got != want {
			t.Errorf("got %s for %q", got, stalled)
		}
	}
}
