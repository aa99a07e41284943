package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/link"
	"emberline/internal/lab/traffic"
	"emberline/internal/release"
)

var darkWrites = flag.Int("dark-writes", 5000, "the backlog of the dark camp in TestUpgradeUnderLoadWithACampDark")

// A crowd sends the benchmarks' traffic to some computers, and remembers what was acknowledged. Its
// clients go on to the next computer while one restarts, but no write may be refused.
type crowd struct {
	mu    sync.Mutex
	acked []client.Write
	stop  func()
}

func startCrowd(t *testing.T, world *traffic.World, computers ...*computer) *crowd {
	ctx, cancel := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	c := &crowd{stop: func() { cancel(); senders.Wait() }}
	t.Cleanup(c.stop)
	for i, at := range computers {
		next := computers[(i+1)%len(computers)]
		api := client.New(client.Config{URLs: []string{"http://" + at.api, "http://" + next.api}, Token: computers[0].token(), Attempts: 100})
		device := world.NewClient(0)
		senders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				w := device.Next()
				if _, err := api.Submit(ctx, w); err == nil {
					c.mu.Lock()
					c.acked = append(c.acked, client.Write{ID: w.ID})
					c.mu.Unlock()
				} else if ctx.Err() == nil {
					t.Errorf("%s was refused: %v", w.ID, err)
				}
			}
		})
	}
	return c
}

func TestUpgradeUnderLoadWithACampDark(t *testing.T) {
	forEachRelease(t, func(t *testing.T, _, commit string) {
		a, server, laptop := foundWith(t, buildCommit(t, commit))
		b, c := a.enrolsVoter("b"), a.enrolsVoter("c")
		a.awaitGroup("a b c")
		world := traffic.NewWorld(traffic.Config{Seed: 1, Camps: 2, Days: 2 + *darkWrites/5000})
		darkServer := a.enrols("dark-server", "--role", "camp", "--site", "camp-2")
		darkLaptop := darkServer.enrols("h7")
		lit, dark := []*computer{a, b, c, server, laptop}, []*computer{darkServer, darkLaptop}
		a.commits(world.Fleet()...)
		expectAgreement(slices.Concat(lit, dark), nil)

		network := link.New()
		t.Cleanup(network.Close)
		geo, _ := link.Named("geo")
		uplink, err := network.AddSite("camp-2", link.Camp, geo)
		a.must(err)
		_, err = network.AddSite("rest", link.Office, link.Profile{})
		a.must(errors.Join(err, network.Cut("camp-2")))
		for _, each := range lit {
			a.must(network.Place(each.peer, "rest"))
		}
		for _, each := range dark {
			a.must(network.Place(each.peer, "camp-2"))
			each.switchOff()
			each.switchOn("--proxy", uplink)
		}
		restart := func(each *computer, flags ...string) {
			each.switchOff()
			each.binary = emberline
			each.switchOn(flags...)
		}

		load := startCrowd(t, world, lit...)
		var backlog []client.Write
		for _, each := range dark {
			device, api := world.NewClient(1), client.New(client.Config{URLs: []string{"http://" + each.api}, Token: a.token(), Attempts: 1, NoKeep: true})
			for range *darkWrites / len(dark) / 500 {
				batch := make([]client.Write, 500)
				for i := range batch {
					batch[i] = device.Next()
				}
				_, err := api.SubmitBatch(t.Context(), batch)
				a.must(err)
				backlog = append(backlog, batch...)
			}
		}
		for _, each := range lit {
			restart(each)
			each.commits(cancelOf("", "nothing"))
		}
		eventually(t, func() error { _, err := a.try("", "upgrade", "--yes"); return err })

		// The dark camp will meet effects that it doesn't know, and bookings that have been diverted.
		season := client.Need{Resource: "T-1", Start: traffic.SeasonStart, End: traffic.SeasonStart.Add(time.Hour)}
		laptop.await("at the new level", func(s client.Status) bool { return s.Level == s.LevelMax })
		laptop.commits(bookTender("e41:1"))
		a.commits(
			client.Write{PutHold: &client.PutHold{ID: "ridge", Site: "camp-1", Resources: []string{"T-1"}, Start: season.Start, End: season.End, When: client.Always}},
			client.Write{OutOfService: &client.Downtime{Resource: "T-2", Start: season.Start, End: season.End}},
			client.Write{Book: &client.Book{Needs: bookTender("").Book.Needs, Divert: []string{"e41:1"}}},
		)
		darkServer.await("still dark", func(s client.Status) bool { return s.Tentative == len(backlog) && s.Level < uint8(release.LevelMax) })

		healed := time.Now()
		a.must(network.Heal("camp-2"))
		for _, last := range []client.Write{backlog[len(backlog)/2-1], backlog[len(backlog)-1]} {
			eventually(t, func() error {
				_, err := a.user().Result(t.Context(), last.ID, client.View(client.Committed))
				return err
			})
		}
		t.Logf("the camp's %d writes committed %v after its link came back", len(backlog), time.Since(healed).Round(time.Millisecond))
		darkServer.await("in need of an upgrade", func(s client.Status) bool { return s.UpgradeNeeded })
		for _, each := range dark {
			restart(each, "--proxy", uplink)
		}
		load.stop()
		expectAgreement(slices.Concat(lit, dark), slices.Concat(backlog, load.acked))
		t.Logf("%d other writes were acknowledged meanwhile", len(load.acked))
		for entry, err := range a.user().Results(t.Context(), 0, client.PageSize(10_000)) {
			if a.must(err); entry.Result.Cause == client.AboveLevel || entry.Result.Outcome == client.Conflict {
				t.Fatalf("commit %d is %+v", entry.Commit, entry.Result)
			}
		}
		// With a long backlog the voters have dropped the first bodies, and then no fault is the best there is.
		if said, err := a.try("", "audit"); err != nil && !strings.Contains(fmt.Sprint(said, err), "no fault was found") {
			t.Fatal(err)
		}
	})
}
