package api

import (
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/node"
)

func TestWriteThatLosesItsIDIsNotToldTheWinnersResult(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	office := c.voter(node.Config{})
	winner := must(office.Submit(ctx, book("rival:1", "T-1", 1, 2), final))

	laptop := c.start("laptop", "laptop", node.Config{})
	answer := make(chan []client.Result)
	go func() {
		results, err := laptop.SubmitBatch(ctx, []client.Write{book("rival:1", "T-2", 1, 2), book("own:1", "T-3", 1, 2)}, client.WaitCommitted(time.Minute))
		if err != nil {
			t.Error(err)
		}
		answer <- results
	}()
	for must(laptop.Status(ctx)).Tentative < 2 {
		time.Sleep(10 * time.Millisecond)
	}
	c.start("camp", "camp", node.Config{Join: []string{laptop.peer, office.peer}})

	same(t, <-answer, []client.Result{
		{ID: "rival:1", State: client.Committed, Commit: winner.Commit + 1, Outcome: client.Conflict, Reason: "a different write came first under this id", Slots: []client.Slot{}},
		{ID: "own:1", State: client.Committed, Commit: winner.Commit + 2, Outcome: client.Booked, Slots: []client.Slot{{Resource: "T-3", Start: hour(1), End: hour(2)}}},
	})
}
