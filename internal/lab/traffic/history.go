package traffic

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"emberline/client"
)

const (
	historyClientsPerCamp = 16
	// clashesMax is how many clashes in a row show that the season is full.
	clashesMax = 100_000
)

// History returns plain bookings that don't clash, so that committing them in any order
// leaves live reservations. Clients made afterwards amend and cancel some of them. It panics
// if the season has no room for that many.
//
// Spread evenly among them are cancelled further bookings, each followed by its cancel.
// The two are never parted by a batch of even length.
func (w *World) History(live, cancelled int) []client.Write {
	rng := rand.New(rand.NewPCG(w.seed, 1))
	authors := make([]*Client, historyClientsPerCamp*len(w.camps))
	for i := range authors {
		authors[i] = w.NewClient(i / historyClientsPerCamp)
	}
	taken := make([]bool, len(w.resources)*w.steps)
	writes := make([]client.Write, 0, live+2*cancelled)
	for clashes := 0; live+cancelled > 0; clashes++ {
		if clashes > clashesMax {
			panic(fmt.Sprintf("traffic: the season is full with %d bookings to go", live))
		}
		home := w.campRanks.draw(rng)
		b := booked{resource: w.wanted(rng, home), window: w.window(rng)}
		steps := taken[b.resource*w.steps+int(b.window.start):][:b.window.length]
		if slices.Contains(steps, true) {
			continue
		}
		clashes = 0

		doomed := cancelled > 0 && len(writes)%2 == 0 && rng.IntN(cancelled+live/2) < cancelled
		author := authors[home*historyClientsPerCamp+rng.IntN(historyClientsPerCamp)]
		b.id = author.nextID()
		writes = append(writes, author.bookPlainly(rng, home, b))
		if doomed {
			cancelled--
			writes = append(writes, client.Write{ID: author.nextID(), Cancel: &client.Cancel{Booking: b.id}})
			continue
		}
		live--
		for i := range steps {
			steps[i] = true
		}
		w.camps[home].history = append(w.camps[home].history, b)
	}
	return writes
}

func (c *Client) bookPlainly(rng *rand.Rand, home int, b booked) client.Write {
	start, end := b.window.times()
	return client.Write{ID: b.id, Book: &client.Book{
		Needs:    []client.Need{{Resource: c.world.resources[b.resource].id, Start: start, End: end}},
		Crew:     c.crew(home),
		Incident: c.world.camps[home].incidents.draw(rng),
	}}
}
