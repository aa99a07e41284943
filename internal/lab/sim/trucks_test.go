package sim

import (
	"slices"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/long"
)

func TestSeedsWithTrucksAndRestoredVoters(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s := Sweep(1, share(2, 12), Options{Trucks: true, Rebuild: true})
	for _, f := range s.Failures {
		t.Errorf("seed %d with --trucks --rebuild: %s", f.Seed, f.Violation)
	}
	if exhaustive() && s.Tally["fault: a forced election"] == 0 {
		t.Error("no seed had a forced election")
	}
}

// A site is empty once its truck has driven to another's, as in seed 7100318.
func TestACrewFollowsATruckThatHasLeftItsSite(t *testing.T) {
	t.Parallel()
	f := newFieldWith(t, 1, scenario{Voters: 1, Camps: 2, Trucks: true}).begin()
	f.submit(f.machines[0],
		client.Write{ID: "desk:1", PutResource: f.requests.place(resourceID(0), true)},
		client.Write{ID: "desk:2", Book: &client.Book{Needs: []client.Need{{Resource: resourceID(0), Start: epoch.Add(time.Hour), End: epoch.Add(2 * time.Hour)}}}})
	f.drain()
	f.Think = time.Second
	left, truck := f.camps()[0], f.camps()[0].server
	truck.bounce(func() { truck.site = f.camps()[1] })

	f.handSlotTo(left)
	f.until("the crew that takes the slot", 2*time.Second, func() bool {
		return slices.ContainsFunc(f.clients, func(c *crew) bool { return c.name == "relief-0" && c.at == truck })
	})
}
