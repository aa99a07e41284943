package api

import (
	"fmt"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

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
	const needs = `"needs": [{"resource": %q, "start": "2099-08-03T14:00:00Z", "end": "2099-08-03T18:00:00Z"}]`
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

func TestABookingChangesHands(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	ana, ben, dee := c.as(office, "ana", trust.Crew), c.as(office, "ben", trust.Crew), c.as(office, "dee", trust.Dispatcher)
	mine := func(s *site) int { return len(must(client.Collect(s.Bookings(ctx, client.Filter{Mine: true})))) }
	w := book("hq:1", "T-1", 4, 8)
	w.Book.For, w.Book.Crew, w.Book.Incident, w.Book.Note = "ana", "E-41", "Cedar Ridge", "east flank"
	ana.raw("POST /v1/writes", string(must(json.Marshal(w)))).want(t, 403, "book.for")
	must(dee.Submit(ctx, w, final))
	same(t, []any{mine(ana), mine(dee), brief(ana.changes(client.Filter{}))}, []any{1, 0, "hq:1 gained [] [T-1@4] assigned dee"})

	release := client.Write{ID: "ana:1", Release: &client.Release{Booking: w.ID, At: hour(6)}}
	released := must(ana.Submit(ctx, release, final))
	same(t, []any{released.Outcome, released.Booking, released.Slots}, []any{client.Applied, w.ID, []client.Slot{{Resource: "T-1", Start: hour(4), End: hour(6)}}})

	must(dee.Submit(ctx, client.Write{Amend: &client.Amend{Booking: w.ID, For: "ben", Crew: new(""), Note: new("west flank")}}, final))
	b := must(ben.Booking(ctx, w.ID))
	same(t, []any{b.Owner, b.By, b.Crew, b.Incident, b.Note, b.Slots}, []any{"ben", "dee", "", "Cedar Ridge", "west flank", released.Slots})
	same(t, []any{mine(ana), mine(ben), ana.changes(client.Filter{})[0].Cause}, []any{0, 1, client.Reassigned})

	// The former owner's retry still gets its result, but a new edit is refused.
	same(t, must(ana.Submit(ctx, release)), released)
	ana.raw("POST /v1/writes", `{"release": {"booking": "hq:1"}}`).want(t, 403, "release.booking")
	ben.raw("POST /v1/writes", `{"amend": {"booking": "hq:1"}}`).want(t, 400, "amend.needs")
	ben.raw("POST /v1/writes", `{"amend": {"booking": "hq:1", "needs": [], "crew": "H-7"}}`).want(t, 400, "amend.needs")
	ben.raw("POST /v1/writes", `{"release": {"booking": "hq:1", "at": "2099-08-03T05:00:30Z"}}`).want(t, 400, "release.at")
}
