package api

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"emberline/client"
)

func TestAMirrorThatFollowsTheFeedHasEveryBooking(t *testing.T) {
	s, ctx, rng := newVoter(t), t.Context(), rand.New(rand.NewPCG(39, 4))
	mirror, since, made := map[string]client.Booking{}, uint64(0), 0
	for round := range 4 {
		writes := make([]client.Write, 200)
		for i := range writes {
			at, earlier := 2*rng.IntN(400), fmt.Sprint("b:", rng.IntN(made+1))
			switch w := book(fmt.Sprint("b:", made), "T-1", at, at+2); rng.IntN(8) {
			case 0:
				writes[i].Cancel = &client.Cancel{Booking: earlier}
			case 1:
				writes[i].Amend = &client.Amend{Booking: earlier, Needs: w.Book.Needs}
			case 2:
				writes[i].Amend = &client.Amend{Booking: earlier, Note: new(fmt.Sprint("changed in round ", round))}
			default:
				w.Book.Note, w.Book.Divert = fmt.Sprint("note ", made), []string{earlier}
				writes[i], made = w, made+1
			}
			if w := writes[i]; rng.IntN(5) == 0 && w.ID != earlier {
				writes[i] = client.AllOrNone(w.Step())
			}
		}
		must(s.SubmitBatch(ctx, writes, final))
		given := map[string]bool{}
		for more := true; more; {
			page := must(s.BookingsSince(ctx, since, client.PageSize(17)))
			for _, b := range page.Bookings {
				same(t, given[b.ID], false)
				mirror[b.ID], given[b.ID] = b, true
			}
			since, more = *page.Commit, page.Next != ""
		}
	}
	for i := range made {
		b, _ := s.Booking(ctx, fmt.Sprint("b:", i)) // one that was rejected is in neither
		same(t, mirror[fmt.Sprint("b:", i)], b)
	}
	same(t, len(mirror) > 200, true)
	same(t, must(s.BookingsSince(ctx, since)), client.BookingsPage{Bookings: []client.Booking{}, Commit: &since})
	s.raw("GET /v1/bookings?since=0&incident=Cedar", "").want(t, 400, "incident")
	s.raw("GET /v1/bookings?since=soon", "").want(t, 400, "since")
	s.raw("GET /v1/bookings?since=99999&timeout=1ms", "").want(t, 503, "")
}

func TestAHistoryHasEveryAttemptAndNoAcknowledgement(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	mine := book("a:1", "T-1", 1, 2)
	must(s.SubmitBatch(ctx, []client.Write{
		mine, book("a:2", "T-2", 1, 2), {ID: "a:3", Amend: &client.Amend{Booking: "a:2", Needs: mine.Book.Needs}},
		{OutOfService: &client.Downtime{Resource: "T-2", Start: hour(1), End: hour(2)}},
	}, final))
	changes := must(client.Collect(s.Changes(ctx, client.Filter{})))
	same(t, len(changes), 1)
	same(t, s.Acknowledge(ctx, changes), nil)
	must(s.Submit(ctx, client.Write{ID: "a:4", Cancel: &client.Cancel{Booking: "a:2"}}, final))
	var got []string
	for _, e := range must(client.Collect(s.History(ctx, "a:2", client.PageSize(2)))) {
		got = append(got, e.Write.ID+" "+string(e.Result.Outcome))
	}
	same(t, got, []string{"a:2 booked", "a:3 rejected", "a:4 applied"})
	s.raw("GET /v1/bookings/a:3/history", "").want(t, 404, "id")
}

func TestTheUnfilledListRefusesABadLimit(t *testing.T) {
	newVoter(t).raw("GET /v1/unfilled?limit=many", "").want(t, 400, "limit")
}
