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

// History returns n plain bookings that don't clash, so that committing them
// in any order leaves n reservations. Clients made afterwards amend and cancel
// some of them. It panics if the season has no room for that many.
func (w *World) History(n int) []client.Write {
	rng := rand.New(rand.NewPCG(w.seed, 1))
	authors := make([]*Client, historyClientsPerCamp*len(w.camps))
	for i := range authors {
		authors[i] = w.NewClient(i / historyClientsPerCamp)
	}
	taken := make([]bool, len(w.resources)*w.steps)
	writes := make([]client.Write, 0, n)
	for clashes := 0; len(writes) < n; clashes++ {
		if clashes > clashesMax {
			panic(fmt.Sprintf("traffic: the season is full after %d of %d bookings", len(writes), n))
		}
		home := w.campRanks.draw(rng)
		b := booked{resource: w.wanted(rng, home), window: w.window(rng)}
		steps := taken[b.resource*w.steps+int(b.window.start):][:b.window.length]
		if slices.Contains(steps, true) {
			continue
		}
		for i := range steps {
			steps[i] = true
		}
		clashes = 0

		author := authors[home*historyClientsPerCamp+rng.IntN(historyClientsPerCamp)]
		b.id = author.nextID()
		w.camps[home].history = append(w.camps[home].history, b)
		start, end := b.window.times()
		writes = append(writes, client.Write{ID: b.id, Book: &client.Book{
			Needs:    []client.Need{{Resource: w.resources[b.resource].id, Start: start, End: end}},
			Crew:     author.crew(home),
			Incident: w.camps[home].incidents.draw(rng),
		}})
	}
	return writes
}
