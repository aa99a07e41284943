package api

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/client"
)

func numbered(id, resource string, from, to int, owner, incident, number string) client.Write {
	w := book(id, resource, from, to)
	w.Book.For, w.Book.Incident, w.Book.Request = owner, incident, number
	return w
}

func idsOf(bookings []client.Booking) (ids []string) {
	for _, b := range bookings {
		ids = append(ids, b.ID)
	}
	return ids
}

func TestBookingsWithOneOwnerAndNumberAtOneTimeAreListedTogether(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	past := func(w client.Write) client.Write {
		need := &w.Book.Needs[0]
		need.Start, need.End = need.Start.AddDate(-75, 0, 0), need.End.AddDate(-75, 0, 0)
		return w
	}
	for _, r := range must(s.SubmitBatch(ctx, []client.Write{
		numbered("a:1", "T-1", 10, 12, "ana", "Cedar", "E-7"), numbered("a:2", "T-2", 11, 13, "ana", "Pine", "e-7"),
		numbered("a:3", "T-1", 13, 14, "ana", "Birch", "E-7"),                                                // after both
		numbered("b:2", "T-2", 1, 2, "ana", "Pine", "b:1"), numbered("b:1", "T-1", 1, 2, "ana", "Cedar", ""), // an id serves as a number
		numbered("c:1", "T-1", 3, 4, "ana", "Cedar", "E-8"), numbered("c:2", "T-2", 3, 4, "ben", "Pine", "E-8"), // two owners
		past(numbered("d:1", "T-1", 3, 4, "ana", "Cedar", "E-9")), past(numbered("d:2", "T-2", 3, 4, "ana", "Pine", "E-9")),
		numbered("e:1", "T-1", 20, 22, "ana", "Cedar", "E-1"), numbered("e:2", "T-2", 21, 22, "ben", "Cedar", "E-1 (double 1)"),
	}, final)) {
		same(t, r.ID+" "+string(r.Outcome), r.ID+" booked")
	}
	list := func(f client.UnfilledFilter, opts ...client.Option) (lines []string) {
		doubles, more, err := s.Doubles(ctx, f, opts...)
		same(t, err, nil)
		for _, d := range doubles {
			lines = append(lines, fmt.Sprint(d.Owner, " ", d.Request, " ", idsOf(d.Bookings)))
		}
		return append(lines, fmt.Sprint(more, " more"))
	}
	same(t, list(client.UnfilledFilter{}), []string{"ana b:1 [b:1 b:2]", "ana E-7 [a:1 a:2]", "ana E-1 [e:1 e:2]", "0 more"})
	same(t, list(client.UnfilledFilter{}, client.PageSize(1)), []string{"ana b:1 [b:1 b:2]", "2 more"})
	same(t, list(client.UnfilledFilter{Incident: "pine", Kind: "Tender"}), []string{"ana b:1 [b:1 b:2]", "ana E-7 [a:1 a:2]", "0 more"})
	same(t, list(client.UnfilledFilter{Owner: "ben"}), []string{"ana E-1 [e:1 e:2]", "0 more"})
	same(t, list(client.UnfilledFilter{Kind: "helicopter"}), []string{"0 more"})

	must(s.Submit(ctx, client.Write{Cancel: &client.Cancel{Booking: "a:2"}}, final))
	same(t, list(client.UnfilledFilter{Incident: "Pine"}), []string{"ana b:1 [b:1 b:2]", "0 more"})
}

func TestARequestNamesTheBookingsThatMayHaveFilledIt(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	must(s.SubmitBatch(ctx, []client.Write{
		book("rival:1", "T-1", 1, 9),
		numbered("a:1", "T-2", 1, 2, "ana", "Pine", "E-7"), numbered("a:2", "T-1", 1, 3, "ana", "Cedar", "E-7"),
		numbered("b:1", "T-2", 3, 4, "ana", "Pine", "E-8"), numbered("b:2", "T-1", 4, 5, "ana", "Cedar", "E-8"), // at another time
		numbered("c:1", "T-2", 6, 7, "ben", "Pine", "E-9"), numbered("c:2", "T-1", 6, 7, "ana", "Cedar", "E-9"), // another owner's
	}, final))
	var lines []string
	for _, u := range must(client.Collect(s.Unfilled(ctx, client.UnfilledFilter{}, client.PageSize(1)))) {
		lines = append(lines, fmt.Sprint(u.Request, " ", idsOf(u.MayBeFilledBy)))
	}
	same(t, lines, []string{"E-7 [a:1]", "E-8 []", "E-9 []"})
}

// Everybody's doubles come from an index, and one owner's from a look at all its bookings. They must agree however the bookings came about.
func TestTheIndexOfDoublesFollowsEveryChange(t *testing.T) {
	s, ctx, rng := newVoter(t), t.Context(), rand.New(rand.NewPCG(66, 1))
	owners, found := []string{"ana", "ben"}, 0
	for n := range 600 {
		from, near := 2*(n/6), fmt.Sprint("w:", n+rng.IntN(9)-5)
		number := []string{"", "", near, fmt.Sprint("E-", n/4)}[rng.IntN(4)]
		writes := []client.Write{numbered(fmt.Sprint("w:", n), fmt.Sprint("T-", 1+n%3), from+n%6/3, from+n%6/3+1, owners[rng.IntN(2)], fmt.Sprint("Fire ", n), number)}
		if rng.IntN(3) == 0 {
			writes = append(writes, client.Write{Amend: &client.Amend{Booking: near, For: owners[rng.IntN(2)]}})
		}
		if must(s.SubmitBatch(ctx, writes)); rng.IntN(5) > 0 {
			continue
		}
		if rng.IntN(2) == 0 {
			s.commit(put("T-1", 44.01))
		}
		all, _, _ := s.Doubles(ctx, client.UnfilledFilter{})
		var indexed, scanned []string
		for _, owner := range owners {
			own, _, _ := s.Doubles(ctx, client.UnfilledFilter{Owner: owner})
			for _, d := range own {
				scanned = append(scanned, fmt.Sprint(idsOf(d.Bookings)))
			}
		}
		for _, d := range all {
			indexed = append(indexed, fmt.Sprint(idsOf(d.Bookings)))
		}
		same(t, slices.Sorted(slices.Values(indexed)), slices.Sorted(slices.Values(scanned)))
		found = len(all)
	}
	if found < 5 {
		t.Errorf("only %d doubles came about", found)
	}
}
