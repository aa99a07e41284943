package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

func TestWritesCommitInTheMiddleOfALongReadWhichDoesNotSeeThem(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	must(s.SubmitBatch(ctx, []client.Write{book("a:1", "T-1", 1, 2), book("a:2", "T-2", 1, 2)}, final))
	all := state.Filter{Window: schema.Window{End: schema.MinuteMax}}
	for i, view := range []replica.View{replica.Committed, replica.Tentative} {
		var written chan struct{}
		calls, counts, gaveUp := 0, map[int]bool{}, false
		err := s.server.Node.Read(ctx, new(session.Session), view, func(r state.Reader) {
			if calls++; calls == 3 { // the first two are cut short
				written = make(chan struct{})
				go func() {
					defer close(written)
					must(s.Submit(ctx, book(fmt.Sprint("b:", i), "T-1", 3+i, 4+i), final))
				}()
			}
			for done, began := false, time.Now(); !done && !gaveUp; gaveUp = time.Since(began) > time.Minute {
				select {
				case <-written:
					done = true
				default:
				}
				page, _ := r.Bookings(all, paging.Cursor{}, 10)
				counts[len(page)] = true
			}
		})
		same(t, []any{err, calls, gaveUp, counts}, []any{nil, 3, false, map[int]bool{2 + i: true}})
	}
}

// spendATurn makes a read long.
func spendATurn(view state.Reader) { view.Spend(state.TurnWork + 1) }

// takePlaces takes the places for long reads, until free is called.
func (s *site) takePlaces() (free func()) {
	var budgets []*node.Budget
	for range node.LongReadsMax {
		ctx, budget := s.server.Node.WithBudget(s.t.Context())
		same(s.t, s.server.Node.Read(ctx, new(session.Session), replica.Committed, spendATurn), nil)
		budgets = append(budgets, budget)
	}
	return func() {
		for _, b := range budgets {
			b.End()
		}
	}
}

// newBusyVoter has so many units and changes that the map, a report of the fleet and ana's changes are long reads.
func newBusyVoter(t *testing.T) (s *site, fleet []client.Move) {
	s = newVoter(t)
	var writes []client.Write
	for n := range 5000 {
		writes, fleet = append(writes, put(fmt.Sprint("U-", n), 44)), append(fleet, client.Move{Resource: fmt.Sprint("u-", n), Lat: 44, Lon: -121.31})
	}
	for n := range 12_000 {
		writes = append(writes, numbered("", fmt.Sprint("U-", n%5000), n/5000, n/5000+1, "ana", "", ""))
	}
	s.commit(writes...)
	return s, fleet
}

func TestALongReadEndsWhenItsClientHasGone(t *testing.T) {
	s := newVoter(t)
	gone, leave := context.WithCancel(t.Context())
	ctx, budget := s.server.Node.WithBudget(gone)
	defer budget.End()
	turns := 0
	err := s.server.Node.Read(noWait(ctx), new(session.Session), replica.Committed, func(view state.Reader) {
		for ; turns < 100; turns++ {
			if spendATurn(view); turns == 3 {
				leave()
			}
		}
	})
	if err != context.Canceled || turns != 4 {
		t.Errorf("it ended with %v after %d turns", err, turns)
	}
}

func TestLongReadsWaitInABoundedQueueWhichTheyLeaveWithTheirClients(t *testing.T) {
	s, _ := newBusyVoter(t)
	free := s.takePlaces()
	gone, leave := context.WithCancel(t.Context())
	var queued, ended sync.WaitGroup
	for range node.QueuedReadsMax {
		ctx, budget := s.server.Node.WithBudget(gone)
		budget.BeforeWaiting = queued.Done
		queued.Add(1)
		ended.Go(func() {
			if err := s.server.Node.Read(ctx, new(session.Session), replica.Committed, spendATurn); err != context.Canceled {
				t.Errorf("a read in the queue ended with %v", err)
			}
		})
	}
	queued.Wait()
	s.raw("GET /v1/changes", "").want(t, http.StatusServiceUnavailable, "")
	s.raw("GET /v1/resources/U-1/bookings", "").want(t, http.StatusOK, "")
	leave()
	ended.Wait()
	free()
	s.raw("GET /v1/changes", "").want(t, http.StatusOK, "")
}

func TestReportsWarnedWritesAndStreamsDoNotWaitBehindLongReads(t *testing.T) {
	s, fleet := newBusyVoter(t)
	var crowding []client.Write
	for n := range 200 {
		w := client.Write{Book: new(client.Book)}
		for i := range booking.NeedsMax {
			w.Book.Needs = append(w.Book.Needs, client.Need{Resource: "T-1", Start: minute(64*n + 2*i), End: minute(64*n + 2*i + 1)})
		}
		crowding = append(crowding, w)
	}
	s.commit(append(crowding, client.Write{PutLimit: &client.PutLimit{ID: "month", Kind: "tender", Hours: 10, InHours: 31 * 24}})...)
	free := s.takePlaces()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	crowded := client.Write{Book: &client.Book{Needs: []client.Need{{Resource: "T-1", Start: minute(1), End: minute(2)}}, Override: "lives at risk"}}
	same(t, must(s.Submit(ctx, crowded)).Outcome, client.Booked) // its warnings would be a long read
	same(t, must(s.ReportPositions(ctx, append(fleet, client.Move{Resource: "none", Lat: 1, Lon: 1}))).Unknown, []string{"none"})

	ana := follow(t, s, client.Follow{Changes: &client.Filter{Owner: "ana"}, Status: true})
	for range 2 {
		same(t, ana().Kind, client.EventStatus) // while its look is in the queue
	}
	same(t, follow(t, s, client.Follow{Changes: &client.Filter{Owner: "ben"}})().Kind, client.EventChanges)
	for free(); ana().Kind != client.EventChanges; {
	}
}

func TestASearchWhoseConditionIsTooCostlyIsRefused(t *testing.T) {
	s := newVoter(t)
	s.commit(costlyUnits()...)
	search := "GET /v1/availability?kind=tender&lat=44&lon=-121.31&start=2099-01-01T00:00:00Z&end=2099-01-02T00:00:00Z&where=" + url.QueryEscape(slowCondition)
	s.raw(search+"&within_km=100", "").want(t, http.StatusBadRequest, "where")
	s.raw(search+"&within_km=0.01", "").want(t, http.StatusOK, "")
}
