//go:build unix

package e2e

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
)

// With a long tail, late writes roll the view back, and it is redone in slices. A stream that
// looks between two slices must still hear of every result that changes. That is a race, so the
// test has several streams and several rounds.
func TestOpenStreamMissesNoChangeWhileALongTailIsRedone(t *testing.T) {
	long.Only(t)
	const one, two = campLaptop, "camp-1-laptop-2"
	const streams, rounds, lateWrites, tenders = 8, 25, 6000, 50
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: 2})
	var fleet []client.Write
	for n := range tenders {
		tender := client.Resource{ID: fmt.Sprint("W-", n), Kind: "water", Lat: 44 + float64(n)/1000, Lon: -121.3, InService: true}
		fleet = append(fleet, client.Write{PutResource: &tender})
	}
	l.submitAll(l.at("voter-1"), fleet)
	l.settle()
	l.must(l.Cut("camp-1"))
	l.leaveTail(campServer, 2)
	l.awaitTentative(one, 2*client.BatchMax)
	l.awaitTentative(two, 2*client.BatchMax)

	// A stream that broke would repeat every result when it resumed, and so hide a miss.
	ctx, stop := context.WithCancel(t.Context())
	var listeners sync.WaitGroup
	defer listeners.Wait()
	defer stop()
	var heard [streams]sync.Map
	l.submit(l.at(two), cancelOf("e41:0", "nothing"))
	for i := range heard {
		listener := l.at(two)
		follow := client.Follow{After: "0", Prefix: "e41:", Interrupted: func(err error) { t.Errorf("a stream broke: %v", err) }}
		listeners.Go(func() {
			for event := range listener.Events(ctx, follow) {
				heard[i].Store(event.Result.ID, event.Result.Outcome)
			}
		})
	}
	allHear := func(id string, want client.Outcome) {
		t.Helper()
		eventually(t, func() error {
			for i := range heard {
				if got, _ := heard[i].Load(id); got != want {
					return fmt.Errorf("the last word of stream %d on %s is %v, want %s", i, id, got, want)
				}
			}
			return nil
		})
	}
	allHear("e41:0", client.Applied) // so all are open

	changed := 0
	for round := 1; round <= rounds; round++ {
		start := afternoon.AddDate(round, 0, 0)
		book := func(id string, otherwise ...client.Fallback) client.Write {
			need := client.Need{Resource: "W-0", Start: start, End: start.Add(time.Hour), Else: otherwise}
			return client.Write{ID: id, Book: &client.Book{Needs: []client.Need{need}}}
		}
		late := make([]client.Write, lateWrites)
		for n := range late {
			late[n] = book(fmt.Sprintf("h7-%d:%d", round, n), client.Fallback{Kind: "water", WithinKM: 20})
		}
		// The first laptop's writes are to reach the second one late, however long they take to accept.
		l.must(errors.Join(l.Pause(campServer), l.Pause(two)))
		l.submitAll(l.at(one), late)
		l.must(errors.Join(l.Pause(one), l.Resume(two)))
		time.Sleep(1050 * time.Millisecond) // the stamps of a long tail count whole seconds
		mine := fmt.Sprint("e41:", round)
		told := l.submit(l.at(two), book(mine))
		l.must(errors.Join(l.Resume(one), l.Resume(campServer)))
		l.awaitResult(two, mine, "tentative rejected")
		if told.Outcome == client.Booked {
			changed++
			allHear(mine, client.Rejected)
		}
	}
	if changed == 0 {
		t.Fatal("no result changed, so nothing was tested")
	}
}
