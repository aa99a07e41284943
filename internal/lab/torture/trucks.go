package torture

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
)

// Beside the faults that are dealt, each truck drives in and out of its satellites' sight, and is switched off and on.

const (
	// A truck is left alone for up to driveMax, and is then dark or off for up to haltMax.
	driveMax, haltMax = 40 * time.Second, 15 * time.Second
	// pollTrucksEvery keeps the lookout from being most of their load.
	pollTrucksEvery = time.Second
)

// fleetFaults join the deck of a lab that has trucks.
var fleetFaults = []fault{
	{name: "cut most trucks", choose: freeTrucks, do: (*attack).cutAll, onSite: true},
	{name: "cut most trucks and kill primary", choose: freeTrucks, do: (*attack).cutAllAndFailOver, onSite: true},
	{name: "kill most trucks", choose: freeTrucks, do: (*attack).crash},
}

// freeTrucks returns those that no other fault has just now. A truck and its site have one name, and so one claim.
func freeTrucks(a *attack) []cluster.Replica {
	replicas := a.lab.Replicas()
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(replicas, func(r cluster.Replica) bool { return !r.Lone() || a.claimed[r.Name] })
}

func (a *attack) cutAll() { a.whileCut(a.linger) }

func (a *attack) cutAllAndFailOver() { a.whileCut(a.failOver) }

func (a *attack) whileCut(do func()) {
	a.eachTarget(func(site string) { a.must(a.lab.Cut(site)) })
	do()
	a.eachTarget(func(site string) { a.must(a.lab.Heal(site)) })
	a.record(history.Remark, a.targets[0].Site, "healed, with the other trucks")
}

// drive gives a truck its own faults until stop is closed, and counts each.
func (v *vandal) drive(ctx context.Context, stop <-chan struct{}, truck cluster.Replica, rng *rand.Rand, count func(fault string)) {
	a := &attack{vandal: v, ctx: ctx, stop: stop, rng: rng, targets: []cluster.Replica{truck}}
	halt := func() { sleep(stop, between(rng, 0, haltMax)) }
	for sleep(stop, between(rng, 0, driveMax)) {
		if !v.claim(truck.Name) {
			continue
		}
		switch rng.IntN(4) {
		case 0:
			count("truck is dark")
			v.must(v.lab.Cut(truck.Site))
			halt()
			a.heal()
		case 1:
			count("truck flaps")
			for range 3 {
				a.cut()
				sleep(stop, between(rng, 0, time.Second))
			}
		case 2: // no packet tells the voters
			count("truck loses power")
			v.must(v.lab.Cut(truck.Site))
			v.kill(truck.Name)
			halt()
			a.heal()
			v.start(ctx, truck.Name)
		case 3: // with writes that only it has, and it starts before its dish does
			count("truck loses power while dark")
			v.must(v.lab.Cut(truck.Site))
			a.linger()
			a.crash()
			a.linger()
			a.heal()
		}
		v.release(truck.Name)
	}
}
