package phrase

import (
	"strings"
	"testing"

	"emberline/client"
)

func TestHealthDoesNotReassureWithoutCause(t *testing.T) {
	for want, s := range map[string]client.Status{
		"No bookings are taken, because its disk is full": {Refusing: "its disk is full", Stalled: "its disk is full", OldFolder: "commit 7"},
		"Don't book here: it is revoked":                  {Revoked: true, Stalled: "it is revoked"},
		"needs an operator":                               {Ready: true, Alarm: "two machines are both e41"},
	} {
		if said := Health(s); !strings.Contains(said, want) || strings.Contains(said, "still taken") || strings.Contains(said, "flowing") {
			t.Errorf("of %+v it says %q", s, said)
		}
	}
}
