package e2e

import (
	"testing"

	"emberline/internal/lab/cluster"
)

// The laptops of a camp gather round the first by name, so that one has nobody to look up to.
func TestLaptopComesHomeToACampWithoutServerOrUplink(t *testing.T) {
	laptops := []string{"camp-1-laptop-1", "camp-1-laptop-2", "camp-1-laptop-3"}
	for _, traveller := range laptops {
		t.Run(traveller, func(t *testing.T) {
			l := up(t, cluster.Spec{Voters: 1, Camps: 2, Laptops: len(laptops)})
			l.awaitNeighboursSaved(laptops)
			l.must(l.Move(t.Context(), traveller, "camp-2"))
			l.submit(l.at(traveller), bookTender("away:1"))
			l.settle()
			l.must(l.Cut("camp-1"))
			l.must(l.Kill(campServer))
			l.must(l.Move(t.Context(), traveller, "camp-1"))
			l.submit(l.at(traveller), bookTender("home:1"))
			for _, name := range laptops {
				l.awaitResult(name, "home:1", "tentative booked T-22/2")
			}
		})
	}
}

func TestLaptopsAtNewAddressesMeetThroughTheOneThatStayed(t *testing.T) {
	laptops := []string{"camp-1-laptop-1", "camp-1-laptop-2", "camp-1-laptop-3"}
	l := up(t, cluster.Spec{Voters: 1, Camps: 1, Laptops: len(laptops)})
	l.awaitNeighboursSaved(laptops)
	l.must(l.Cut("camp-1"))
	l.must(l.Kill(campServer))
	l.must(l.Kill(laptops[1]))
	l.must(l.Move(t.Context(), laptops[0], "camp-1"))
	l.must(l.Move(t.Context(), laptops[1], "camp-1"))
	l.submit(l.at(laptops[0]), bookTender("e41:1"))
	for _, name := range laptops {
		l.awaitResult(name, "e41:1", "tentative booked T-14/0")
	}
}

// awaitNeighboursSaved writes at each laptop, which also syncs what it has learnt of the others.
func (l *lab) awaitNeighboursSaved(laptops []string) {
	for _, name := range laptops {
		l.awaitLinked(name, campServer, true)
	}
	for _, name := range laptops {
		l.submit(l.at(name), bookFlights(name, 1)[0])
	}
	l.settle()
	for _, name := range laptops {
		l.awaitSaved(name)
	}
}
