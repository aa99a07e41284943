package api

import (
	"fmt"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/node"
	"emberline/internal/trust"
)

func TestCrewChangesOnlyItsOwnBookings(t *testing.T) {
	c := newCluster(t)
	s := c.voter(node.Config{KeepLog: 10})
	as := func(name, path, body string) reply {
		token := must(c.authority.Token(name, trust.Crew, time.Time{}))
		return s.raw("POST /v1/writes"+path+"?wait=committed&timeout=20s", body, "Authorization", "Bearer "+token)
	}
	const needs = `"needs": [{"resource": %q, "start": "2027-08-03T14:00:00Z", "end": "2027-08-03T18:00:00Z"}]`
	books := func(id, resource string) string { return fmt.Sprintf(`{"id": %q, "book": {`+needs+`}}`, id, resource) }
	amends := func(id string) string { return fmt.Sprintf(`{"amend": {"booking": %q, `+needs+`}}`, id, "T-1") }
	cancels := func(id string) string { return fmt.Sprintf(`{"cancel": {"booking": %q}}`, id) }
	batch := func(first, second string) string { return `{"writes": [` + first + `,` + second + `]}` }

	as("e41", "", books("e41:1", "T-1")).want(t, 200, "")
	as("h7", "", amends("e41:1")).want(t, 403, "amend.booking")
	as("h7", "", cancels("e41:1")).want(t, 403, "cancel.booking")
	as("h7", "", cancels("e41:2")).want(t, 200, "") // not made yet, so it is for the rules to judge
	as("e41", "", books("e41:2", "T-3")).want(t, 200, "")
	same(t, must(s.Booking(t.Context(), "e41:2")).Status, client.Active)
	// Repeating another's write counts as a retry, and must not make it one's own.
	as("h7", "/batch", batch(books("e41:1", "T-1"), cancels("e41:1"))).want(t, 403, "writes[1].cancel.booking")
	as("h7", "/batch", batch(books("h7:1", "T-2"), cancels("h7:1"))).want(t, 200, "")
	as("h7", "", books("h7:2", "T-1")).want(t, 200, "") // rejected
	as("h7", "", cancels("h7:2")).want(t, 200, "")

	// The owner outlives the truncation of the write.
	filler := make([]client.Write, 2*bayou.BlockEntriesMax)
	for i := range filler {
		filler[i] = put("T-3", 44.03)
	}
	must(s.SubmitBatch(t.Context(), filler, final))
	if must(s.Status(t.Context())).Truncated < bayou.BlockEntriesMax {
		t.Fatal("nothing was truncated")
	}
	as("h7", "", cancels("e41:1")).want(t, 403, "cancel.booking")
	as("e41", "", amends("e41:1")).want(t, 200, "")
	same(t, must(s.Booking(t.Context(), "e41:1")).Status, client.Active)
	as("e41", "", cancels("e41:1")).want(t, 200, "")
	same(t, must(s.Booking(t.Context(), "e41:1")).Status, client.Cancelled)
}
