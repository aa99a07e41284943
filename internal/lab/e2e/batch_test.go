package e2e

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
)

// The test goes by the order of commits. It allows no election, since a new primary may get the neighbour's
// write before the rest of the batch, which that neighbour has never seen.
func TestOtherSitesPassACostlyBatchAndItsOwnSiteDoesNot(t *testing.T) {
	long.Only(t)
	for name, c := range map[string]struct{ origin, neighbour, elsewhere string }{
		"from a camp":    {campServer, campLaptop, "voter-3"},
		"from an office": {"voter-1", "", campServer},
	} {
		t.Run(name, func(t *testing.T) {
			l := upAlone(t, cluster.Spec{Voters: 5, Camps: 1, Laptops: 1})
			for _, r := range l.Replicas() {
				if r.Name != c.origin && r.Site == l.replica(c.origin).Site {
					c.neighbour = r.Name
				}
			}
			l.addDozers(1000)
			var costly []client.Write
			for i := range 100 {
				condition := fmt.Sprintf(`tags.exists(a, tags.exists(b, a + b == id)) || lat > %d`, 100+i)
				costly = append(costly, costlyBooking(fmt.Sprint("plan:", i), 4, func() string { return condition }))
			}

			// Its answer waits a while for the replay, and the others must not.
			var batch sync.WaitGroup
			defer batch.Wait()
			origin := l.at(c.origin)
			batch.Go(func() {
				if _, err := origin.SubmitBatch(t.Context(), costly); err != nil {
					t.Error(err)
				}
			})
			l.awaitStatus(c.elsewhere, "past the batch's first write", func(s client.Status) bool { return s.Commit > uint64(len(fleet())+1000) })
			stranger, neighbour := bookTender("stranger:1"), cancelOf("neighbour:1", costly[len(costly)-1].ID)
			l.submit(l.at(c.elsewhere), stranger)
			// The batch takes several messages, and a neighbour that has not seen it may get in between.
			l.awaitStatus(l.primary(), "holding the whole batch", func(s client.Status) bool {
				return int(s.Commit)+s.Tentative > len(fleet())+1000+len(costly)
			})
			l.submit(l.at(c.neighbour), neighbour)

			var order []uint64
			for _, w := range append(costly, neighbour) {
				order = append(order, l.final(l.at(l.primary()), w.ID).Commit)
			}
			if !slices.IsSorted(order) {
				t.Errorf("the site's own writes have the commits %v", order)
			}
			if got, last := l.final(l.at(c.elsewhere), stranger.ID).Commit, order[len(costly)-1]; got > last {
				t.Errorf("the other site's write is commit %d, after the whole batch, which ends at %d", got, last)
			}
		})
	}
}

func (l *lab) addDozers(count int) {
	var puts []client.Write
	for i := range count {
		puts = append(puts, client.Write{PutResource: &client.Resource{
			ID: fmt.Sprint("D-", i), Kind: "dozer", Lat: 44, Lon: -121, Tags: strings.Split("abcdefgh", ""), InService: true,
		}})
	}
	l.submitAll(l.at("voter-1"), puts)
	l.settle()
}

// The batch takes many messages, and its replica is killed as soon as another has the first.
func TestBatchThatHasBegunToLeaveSurvivesAKillWhole(t *testing.T) {
	long.Only(t)
	for _, where := range []string{"a laptop", "the primary"} {
		t.Run(where, func(t *testing.T) {
			l := up(t, cluster.Spec{Voters: 3, Camps: 1, Laptops: 1})
			victim, witness := campLaptop, campServer
			if where == "the primary" {
				victim, witness = l.primary(), "voter-1"
				if victim == witness {
					witness = "voter-2"
				}
			}
			flights, crew, before := bulkyFlights("e41", client.BatchMax), l.at(victim), l.status(witness).Commit
			var batch sync.WaitGroup
			batch.Go(func() { _, _ = crew.SubmitBatch(t.Context(), flights) }) // it may get no answer
			l.awaitClosely(witness, func(s client.Status) bool { return s.Tentative > 0 || s.Commit > before })
			l.must(l.Kill(victim))
			batch.Wait()
			l.start(victim)
			l.expectCommittedOnce(flights...)
		})
	}
}

// awaitClosely asks without a pause.
func (l *lab) awaitClosely(name string, holds func(client.Status) bool) {
	l.t.Helper()
	for deadline := time.Now().Add(patience); !holds(l.status(name)); {
		if time.Now().After(deadline) {
			l.t.Fatalf("%s still says %+v", name, l.status(name))
		}
	}
}
