package api

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/trust"
)

func (s *site) commit(writes ...client.Write) {
	s.t.Helper()
	for batch := range slices.Chunk(writes, client.BatchMax) {
		must(s.SubmitBatch(s.t.Context(), batch, client.WaitCommitted(time.Minute)))
	}
}

// offered words each offer, with its times in hours.
func (s *site) offered(terms client.OfferTerms) (lines []string) {
	s.t.Helper()
	hours := func(start, end time.Time) string {
		return fmt.Sprint(start.Sub(hour(0)).Hours(), "-", end.Sub(hour(0)).Hours())
	}
	for _, o := range must(s.Offers(s.t.Context(), terms)).Offers {
		line := o.Request + ":"
		for _, u := range o.Units {
			line += fmt.Sprintf(" %s %s %.0fkm", u.Resource, hours(u.Start, u.End), u.DistanceKM)
		}
		for _, gap := range o.Gaps {
			line += " gap " + hours(gap.Start, gap.End)
		}
		lines = append(lines, line)
	}
	return lines
}

func tagged(w client.Write, tags ...string) client.Write {
	w.PutResource.Tags = tags
	return w
}

func TestEachUnitIsOfferedOnceAndUrgentRequestsComeFirst(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	s.commit(put("far", 46), book("x:1", "T-1", 0, 24), numbered("a:1", "T-1", 1, 5, "ana", "Cedar", "E-1"), numbered("a:2", "T-1", 2, 5, "ana", "Cedar", "E-2"),
		numbered("a:3", "T-1", 5, 6, "ben", "Pine", "E-3"))
	urgent := numbered("a:4", "T-1", 3, 5, "ben", "Pine", "E-4")
	urgent.Book.Note = "lives at risk"
	must(s.Submit(ctx, urgent, final, client.Urgent()))
	s.commit(client.Write{Move: &client.Move{Resource: "T-1", Lat: 46, Lon: -121.31}}) // the crews stay where they asked
	same(t, s.offered(client.OfferTerms{}), []string{"E-4: T-2 3-5 1km", "E-1: T-3 1-5 2km", "E-2:", "E-3: T-2 5-6 1km"})
	same(t, s.offered(client.OfferTerms{WithinKM: new(300.0)})[2], "E-2: far 2-5 221km")
	same(t, s.offered(client.OfferTerms{UnfilledFilter: client.UnfilledFilter{Incident: "cedar"}}), []string{"E-1: T-2 1-5 1km", "E-2: T-3 2-5 2km"})
	same(t, s.offered(client.OfferTerms{Request: "e-2"}), []string{"E-2: T-2 2-5 1km"})
	if text := s.raw("GET /v1/offers?incident_has=IN&most=1", "").text; !strings.Contains(text, `"fillable":2`) || !strings.Contains(text, "E-4") || strings.Contains(text, "E-3") {
		t.Errorf("part of a name gives %s", text)
	}
	s.raw("GET /v1/offers?within_km=-1", "").want(t, 400, "within_km")

	// Two dispatchers take the same offers at once, and one of them repeats that.
	offers := must(s.Offers(ctx, client.OfferTerms{})).Offers
	same(t, offers[0].Note, urgent.Book.Note)
	var both sync.WaitGroup
	for range 2 {
		both.Go(func() {
			must(client.New(client.Config{URLs: []string{s.url}, Token: s.token}).Fill(ctx, offers, final))
		})
	}
	both.Wait()
	for _, r := range must(s.Fill(ctx, offers, final)) {
		same(t, r.Cause, client.Filled)
	}
	var got []string
	for _, b := range must(client.Collect(s.Bookings(ctx, client.Filter{From: hour(1)})))[1:] {
		got = append(got, fmt.Sprint(b.Request, " ", b.Owner, " ", b.Slots[0].Resource))
	}
	same(t, got, []string{"E-1 ana T-3", "E-4 ben T-2", "E-3 ben T-2"})
	same(t, s.offered(client.OfferTerms{}), []string{"E-2:"})
}

func TestALongBookingKeepsTheRestAndFillsTheGap(t *testing.T) {
	s := newVoter(t)
	brief := book("x:1", "T-1", 100, 101)
	brief.Book.Needs[0].End = hour(100).Add(30 * time.Minute)
	s.commit(brief, numbered("a:1", "T-1", 0, 14*24, "ana", "Cedar", "E-1"))
	same(t, s.offered(client.OfferTerms{}), []string{"E-1: T-1 0-100 0km T-2 100-100.5 1km T-1 100.5-336 0km"})

	s.commit(book("x:2", "T-2", 100, 101), book("x:3", "T-3", 100, 101))
	same(t, s.offered(client.OfferTerms{}), []string{"E-1:"})
	same(t, s.offered(client.OfferTerms{Gaps: true}), []string{"E-1: T-1 0-100 0km T-1 100.5-336 0km gap 100-100.5"})

	s.commit(client.Write{Cancel: &client.Cancel{Booking: "x:3"}})
	offers := must(s.Offers(t.Context(), client.OfferTerms{})).Offers
	result := must(s.Fill(t.Context(), offers, final))[0]
	same(t, []any{offers[0].KeepsRest, result.Outcome, result.Cause, len(result.Slots), result.Slots[1].Resource}, []any{true, client.Booked, "", 3, "T-3"})

	// For one shift, one other unit is better than two changes of unit.
	s.commit(book("x:4", "T-1", 404, 405), numbered("a:2", "T-1", 400, 412, "ana", "Cedar", "E-2"))
	same(t, s.offered(client.OfferTerms{}), []string{"E-2: T-2 400-412 1km"})
}

func TestOffersHeedWhatTheRulesWould(t *testing.T) {
	s := newVoter(t)
	choosy := book("a:3", "", 5, 6, client.Fallback{Kind: "tender", Near: &client.Point{Lat: 44, Lon: -121.31}, WithinKM: 1, Where: `id == "T-5"`})
	both := numbered("a:4", "T-4", 7, 8, "ana", "Cedar", "E-4")
	both.Book.Needs = append(both.Book.Needs, client.Need{Resource: "unheard of", Start: hour(7), End: hour(8)})
	s.commit(tagged(put("T-4", 44), "type2", "4x4"), tagged(put("lesser", 44), "type3", "4x4"), tagged(put("broken", 44), "type2", "4x4"),
		tagged(put("held", 44), "type2", "4x4"), tagged(put("T-5", 44.1), "Type1", "4X4"), book("x:1", "T-4", 0, 24),
		client.Write{OutOfService: &client.Downtime{Resource: "broken", Start: hour(0), End: hour(24)}},
		client.Write{PutHold: &client.PutHold{ID: "ridge", Site: "camp-1", Resources: []string{"held"}, Start: hour(0), End: hour(24), When: client.Always}},
		numbered("a:1", "T-4", 1, 2, "ana", "Cedar", "E-1"),
		numbered("b:2", "T-1", 3, 4, "ana", "Pine", "E-2"), numbered("a:2", "T-4", 3, 4, "ana", "Cedar", "E-2"), // it may be filled already
		choosy, both, numbered("a:5", "T-4", 7, 9, "ana", "Cedar", "E-5"))
	same(t, s.offered(client.OfferTerms{}), []string{"E-1: T-5 1-2 11km", "E-2:", "a:3: T-5 5-6 11km", "E-4:", "E-5: T-5 7-9 11km"})
	same(t, s.offered(client.OfferTerms{Request: "a:2"}), []string{"E-2: T-5 3-4 11km"})

	// If the offered unit goes first, the book's fallback is as particular.
	offers := must(s.Offers(t.Context(), client.OfferTerms{})).Offers
	s.commit(book("x:2", "T-5", 1, 2), tagged(put("T-6", 44.2), "type1", "4x4"))
	var got []string
	for _, r := range must(s.Fill(t.Context(), offers, final)) {
		got = append(got, r.Slots[0].Resource)
	}
	same(t, got, []string{"T-6", "T-5", "T-5"})
}

func TestACrewIsOfferedUnitsOnlyForItsOwnRequests(t *testing.T) {
	c := newCluster(t)
	s := c.voter(node.Config{})
	s.commit(book("x:1", "T-1", 0, 24), numbered("a:1", "T-1", 1, 2, "ana", "Cedar", "E-1"), numbered("a:2", "T-1", 1, 2, "tester", "Cedar", "E-2"))
	crew := client.New(client.Config{URLs: []string{s.url}, Token: c.token(trust.Crew)})
	offers := must(crew.Offers(t.Context(), client.OfferTerms{})).Offers
	same(t, []any{len(offers), must(crew.Fill(t.Context(), offers, final))[0].Outcome}, []any{1, client.Booked})
	s.raw("GET /v1/offers?owner=ana", "", "Authorization", "Bearer "+c.token(trust.Crew)).want(t, 403, "owner")
}

// crowded gives a voter some tenders within a square of so many degrees, with a share of them booked for a week, and some requests that those refuse.
func crowded(s *site, rng *rand.Rand, units, requests int, degrees, booked float64) {
	var writes []client.Write
	for n := range units {
		w := tagged(put(fmt.Sprint("U-", n), 40+rng.Float64()*degrees), fmt.Sprint("type", 1+n%3))
		w.PutResource.Lon = -122 + rng.Float64()*degrees
		writes = append(writes, w)
	}
	taken := int(float64(units) * booked)
	for n := range taken * 7 {
		writes = append(writes, book("", fmt.Sprint("U-", n%taken), 24*(n/taken), 24*(n/taken)+20))
	}
	for n := range requests {
		from := 24*rng.IntN(7) + rng.IntN(19)
		writes = append(writes, numbered(fmt.Sprint("r:", n), fmt.Sprint("U-", rng.IntN(taken)), from, from+1+rng.IntN(12+n%20/19*100), fmt.Sprint("crew", n%500), fmt.Sprint("Fire ", n%20), fmt.Sprint("E-", n)))
	}
	s.commit(writes...)
}

// The rules are the judge: each book must get what was offered, and no request that is left may get anything.
func TestOffersAreWhatTheRulesGiveAndLeaveNothingThatCouldBeFilled(t *testing.T) {
	for seed := range uint64(3) {
		s, ctx := newVoter(t), t.Context()
		crowded(s, rand.New(rand.NewPCG(seed, 66)), 60, 400, 2, 0.7)
		all := must(s.Offers(ctx, client.OfferTerms{}))
		if all.Fillable < 50 || all.Unfillable < 50 {
			t.Fatalf("seed %d: %d can be filled, and %d can't", seed, all.Fillable, all.Unfillable)
		}
		var offered, got []string
		for _, o := range all.Offers {
			for _, u := range o.Units {
				offered = append(offered, fmt.Sprint(u.Resource, u.Start, u.End))
			}
		}
		for _, r := range must(s.Fill(ctx, all.Offers, final)) {
			for _, slot := range r.Slots {
				got = append(got, fmt.Sprint(slot.Resource, slot.Start, slot.End))
			}
		}
		same(t, got, offered)
		left := must(s.Offers(ctx, client.OfferTerms{}))
		same(t, []int{left.Fillable, left.Unfillable}, []int{0, all.Unfillable})
		for _, o := range left.Offers {
			need, wanted := o.Needs[0], must(s.Resource(ctx, o.Needs[0].Resource))
			for _, free := range must(client.Collect(s.Available(ctx, client.Search{Kind: "tender", Near: o.Places[0].Point, WithinKM: 100, Start: need.Start, End: need.End}))) {
				if free.Tags[0] <= wanted.Tags[0] {
					t.Errorf("seed %d: %s could have had %s", seed, o.Request, free.ID)
				}
			}
		}
	}
}

// BenchmarkOffers times a whole answer through HTTP, with 4,900 units, and the slowest short read beside it, which needs the lock.
func BenchmarkOffers(b *testing.B) {
	for _, c := range []struct {
		requests        int
		degrees, booked float64
	}{{350, 8, 0.5}, {20_000, 8, 0.5}, {20_000, 0.5, 0.5}, {20_000, 0.5, 0.99}} {
		b.Run(fmt.Sprintf("%d requests, %v degrees, %v booked", c.requests, c.degrees, c.booked), func(b *testing.B) {
			s := newVoter(b)
			crowded(s, rand.New(rand.NewPCG(1, 66)), 4900, c.requests, c.degrees, c.booked)
			var slowest time.Duration
			for b.Loop() {
				done := make(chan struct{})
				go func() {
					defer close(done)
					s.raw("GET /v1/offers", "").want(b, 200, "")
				}()
				for waiting := true; waiting; {
					began := time.Now()
					must(s.Resource(b.Context(), "T-1"))
					slowest = max(slowest, time.Since(began))
					select {
					case <-done:
						waiting = false
					case <-time.After(time.Millisecond):
					}
				}
			}
			b.ReportMetric(float64(slowest.Milliseconds()), "slowest-read-ms")
			b.ReportMetric(float64(must(s.Offers(b.Context(), client.OfferTerms{})).Fillable), "fillable")
		})
	}
}

// BenchmarkUnfilledAmidNumbers times everybody's first page beside 200,000 future bookings that have numbers, with a new one before each.
func BenchmarkUnfilledAmidNumbers(b *testing.B) {
	s := newVoter(b)
	crowded(s, rand.New(rand.NewPCG(1, 66)), 4900, 100, 8, 0.1)
	planned := func(n int) client.Write {
		return numbered("", fmt.Sprint("U-", n%4900), 200+n/4900, 201+n/4900, fmt.Sprint("crew", n%500), fmt.Sprint("Fire ", n%20), fmt.Sprint([]string{"shift:", "O-"}[n%2], n))
	}
	var writes []client.Write
	for n := range 200_000 {
		writes = append(writes, planned(n))
	}
	s.commit(writes...)
	began := time.Now()
	s.raw("GET /v1/unfilled", "").want(b, 200, "")
	first := time.Since(began)
	for n := len(writes); b.Loop(); n++ {
		b.StopTimer()
		s.commit(planned(n))
		b.StartTimer()
		s.raw("GET /v1/unfilled", "").want(b, 200, "")
	}
	b.ReportMetric(float64(first.Milliseconds()), "first-ms")
}
