package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/long"
)

// newVoterField has three voters and two camps.
func newVoterField(t *testing.T, seed uint64, twoOffices bool) *field {
	return newFieldWith(t, seed, scenario{Voters: 3, Camps: 2, TwoOffices: twoOffices}).begin()
}

// longestGap writes at the voters that run until done holds, and returns the longest time without a commit.
func (f *field) longestGap(what string, done func() bool) (longest time.Duration) {
	head, at := f.ledger.head(), f.now
	f.until(what, time.Minute, func() bool {
		f.write(pick(f.chance, slices.DeleteFunc(f.voters(), func(m *machine) bool { return !running(m) || !m.process.reporter().Status().Ready })...))
		if longest = max(longest, f.now-at); f.ledger.head() > head {
			head, at = f.ledger.head(), f.now
		}
		return done()
	})
	return longest
}

// giveDormantHolds gives each camp a hold, which a primary must have in force before that camp relies on it.
func (f *field) giveDormantHolds() {
	for i, camp := range f.camps() {
		f.requests.sites = append(f.requests.sites, camp.name)
		hold := client.PutHold{ID: camp.name, Site: camp.name, Resources: []string{resourceID(i)}, Start: epoch, End: epoch.Add(100 * time.Hour), When: client.CutOff}
		f.submit(f.voters()[0], client.Write{ID: camp.name + ":1", PutResource: f.requests.place(resourceID(i), true)}, client.Write{ID: camp.name + ":2", PutHold: &hold})
	}
	f.drain()
	f.run(5 * time.Second)
}

func TestARollingRestartBesideDarkCampsStallsCommitsForAtMostTwoSeconds(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, c := range []struct{ twoOffices, holds bool }{{true, false}, {false, false}, {true, true}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			eachSeed(t, 3, func(t *testing.T, seed uint64) {
				f := newVoterField(t, seed, c.twoOffices)
				if f.roster().TwoOffices() != c.twoOffices {
					t.Fatalf("the roster is %+v", f.roster())
				}
				if c.holds {
					f.giveDormantHolds()
				}
				for _, camp := range f.camps() {
					camp.cut(forever)
				}
				turns, over := f.Perm(f.Voters), false
				var next func()
				next = func() {
					if len(turns) == 0 {
						f.after(3*time.Second, func() { over = true })
						return
					}
					m := f.voters()[turns[0]]
					turns = turns[1:]
					m.stop(10*time.Second, func() {
						f.after(f.between(100*ms, 8*time.Second), func() {
							m.start()
							f.after(time.Second, next)
						})
					})
				}
				f.after(f.between(0, 10*time.Second), next)
				gap := f.longestGap("the last restart", func() bool { return over })
				if t.Logf("at most %v between commits", gap); gap > 2*time.Second {
					t.Error("that is too long")
				}
			})
		})
	}
}

func TestAPrimaryWithASlowDiskHandsOver(t *testing.T) {
	long.Only(t)
	t.Parallel()
	eachSeed(t, 2, func(t *testing.T, seed uint64) {
		f := newVoterField(t, seed, false)
		slow := f.where(func(m *machine) bool { return m.name == f.voters()[0].process.group().Leader() })[0]
		slow.slowUntil, slow.slowSync = forever, 2*time.Second
		others := slices.DeleteFunc(f.voters(), func(m *machine) bool { return m == slow })
		f.load(others, 20, 20*time.Second)
		f.finals = nil
		if f.load(others, 20, 10*time.Second); len(f.finals) == 0 || slices.Max(f.finals) > time.Second {
			t.Errorf("writes took %v", f.finals)
		}
	})
}
