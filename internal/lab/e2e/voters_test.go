package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/knownbug"
	"emberline/internal/long"
	"emberline/internal/trust"
)

// A load writes at one computer without pause, and waits for each commit.
type load struct {
	at   *computer
	stop func()

	mu      sync.Mutex
	finals  []client.Result
	last    time.Time
	longest time.Duration // between two commits, since the last call of gap
}

const loadWriters = 4

func (c *computer) startLoad() *load {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writers sync.WaitGroup
	l := &load{at: c, last: time.Now(), stop: func() { cancel(); writers.Wait() }}
	c.t.Cleanup(l.stop)
	for i := range loadWriters {
		user := c.user()
		writers.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				w := bookFlights("load", 1)[0]
				w.ID = fmt.Sprintf("load-%d:%d", i, n)
				r, err := user.Submit(ctx, w, client.WaitCommitted(patience))
				if err == nil && r.State == client.Committed {
					l.note(r)
				} else if ctx.Err() == nil {
					c.t.Errorf("%s: %s, %v", w.ID, describe(r), err)
					return
				}
			}
		})
	}
	return l
}

func (l *load) note(r client.Result) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.finals, l.longest, l.last = append(l.finals, r), max(l.longest, time.Since(l.last)), time.Now()
}

// through does something, waits until commits go on, and logs the longest gap between them.
func (l *load) through(what string, do func()) {
	l.at.t.Helper()
	flows := func() {
		count := func() int { l.mu.Lock(); defer l.mu.Unlock(); return len(l.finals) }
		want := count() + 5*loadWriters
		eventually(l.at.t, func() error {
			if count() < want {
				return fmt.Errorf("%s: nothing commits", what)
			}
			return nil
		})
	}
	flows()
	l.mu.Lock()
	l.longest = 0
	l.mu.Unlock()
	do()
	flows()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.at.t.Logf("%s: at most %v between commits", what, l.longest.Round(time.Millisecond))
}

// expectKept stops the load, and checks that each computer has every result that was called final.
func (l *load) expectKept(computers ...*computer) {
	t := l.at.t
	t.Helper()
	l.stop()
	highest := slices.MaxFunc(l.finals, func(a, b client.Result) int { return int(a.Commit) - int(b.Commit) }).Commit
	for _, c := range computers {
		c.await("caught up", func(s client.Status) bool { return s.Ready && s.Commit >= highest && s.Alarm == "" })
		entries, err := client.Collect(c.user().Results(t.Context(), 0, client.PageSize(10_000)))
		c.must(err)
		for _, r := range l.finals {
			if got := entries[r.Commit-1].Result; got.ID != r.ID || got.Outcome != r.Outcome {
				t.Fatalf("commit %d was %+v, and is now %+v", r.Commit, r, got)
			}
		}
	}
}

// awaitGroup takes the names in order, as in "a b c:learner".
func (c *computer) awaitGroup(want string) {
	c.t.Helper()
	c.await("in the group "+want, func(s client.Status) bool {
		var names []string
		for _, v := range s.Voters {
			names = append(names, strings.TrimSuffix(strings.TrimSuffix(v.Name+":"+v.Standing, ":voter"), ":primary"))
		}
		slices.Sort(names)
		return strings.Join(names, " ") == want && s.Primary != ""
	})
}

func (c *computer) enrolsVoter(name string, flags ...string) *computer {
	c.t.Helper()
	return c.enrols(append(flags, name, "--role", "voter", "--site", "office-"+name)...)
}

// makesPrimary hands over, and asks again while the heir is still catching up.
func (c *computer) makesPrimary(name string) {
	c.t.Helper()
	eventually(c.t, func() error { _, err := c.try("", "handover", name); return err })
}

// removes asks again while the primary can't count on the others yet.
func (c *computer) removes(name string) {
	c.t.Helper()
	eventually(c.t, func() error {
		_, err := c.try("", "voters", "remove", name)
		if err != nil && !strings.Contains(err.Error(), "can't count on") {
			c.t.Fatal(err)
		}
		return err
	})
}

// threeVoters returns a, which holds the authority, b and c, and a load at a camp server in the given site.
func threeVoters(t *testing.T, site string) (a, b, c *computer, l *load) {
	a = foundCluster(t, "--name", "a")
	a.commits(fleet()...)
	l = a.enrols("server", "--role", "camp", "--site", site).startLoad()
	l.through("a learner", func() { b = a.enrolsVoter("b"); a.awaitGroup("a b:learner") })
	l.through("growing to three", func() { c = a.enrolsVoter("c"); a.awaitGroup("a b c") })
	return a, b, c, l
}

func TestGroupGrowsAndOutlivesItsFirstVoters(t *testing.T) {
	long.Only(t)
	a, b, c, l := threeVoters(t, "camp-1")
	var d, e *computer
	l.through("growing to five", func() { d, e = a.enrolsVoter("d"), a.enrolsVoter("e"); a.awaitGroup("a b c d e") })

	a.makesPrimary("a")
	l.through("removing the primary", func() { a.removes("a") })
	a.awaitGroup("a:removed b c d e")
	a.commits(bookTender("a:1"))
	a.refuses("not in the commit group", "handover")
	l.at.await("relying on the others", func(s client.Status) bool {
		return !slices.ContainsFunc(s.Links, func(l client.Link) bool { return l.Peer == "a" })
	})
	a.switchOff()

	l.through("retiring a voter", func() { b.shutDown(); b.run("retire") })
	l.at.awaitGroup("c d e")
	l.through("losing another", c.switchOff)
	l.expectKept(d, e, l.at)
}

func TestASuccessorRefusesItsOwnRemovalByNameAndCanRetire(t *testing.T) {
	long.Only(t)
	a, _, old, _ := threeVoters(t, "camp-1")
	old.switchOff()
	a.removes("c")
	c := a.enrolsVoter("c", "--replace")
	a.awaitGroup("a b c")
	c.awaitGroup("a b c")
	c.refuses("has been removed already", "voters", "remove", "c", "--token", a.token())
	c.switchOff()
	c.run("retire")
	a.awaitGroup("a b")
}

func TestDeadVoterIsReplaced(t *testing.T) {
	long.Only(t)
	a, b, old, l := threeVoters(t, "camp-1")
	old.switchOff()
	a.refuses("can't count on c", "voters", "remove", "b")
	l.at.refuses("lacks the rights", "voters", "remove", "c")

	var c *computer
	l.through("replacing a dead voter", func() {
		c = a.enrolsVoter("c", "--replace")
		a.awaitGroup("a b c c:waiting")
		a.removes("c")
		a.awaitGroup("a b c")
	})
	a.refuses("has been removed already", "voters", "remove", "c")
	a.refuses("has been removed already", "voters", "remove", "--lost", "c")
	if _, err := a.user().RemoveVoter(t.Context(), "c"); !errors.Is(err, client.ErrConflict) {
		t.Fatalf("the API answers a repeated removal with %v", err)
	}
	if _, err := a.user().RemoveVoter(t.Context(), old.key()); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("the API answers the key of a removed voter with %v", err)
	}
	a.makesPrimary("c")
	l.through("losing another", b.switchOff) // so the new c counts

	// The old machine comes back. Its write commits, but it makes no majority with a.
	old.switchOn()
	old.commits(bookTender("old:1"))
	l.expectKept(a, c, old, l.at)
	c.switchOff()
	user := old.user()
	r, err := user.Submit(t.Context(), bookTender("old:2"), client.WaitCommitted(2*time.Second))
	if err != nil || r.State == client.Committed {
		t.Fatalf("with one voter of three: %s, %v", describe(r), err)
	}
	b.switchOn()
	c.switchOn()
	old.final(user, r.ID)
}

func TestEmptyVotersMakeNoMajority(t *testing.T) {
	a, b, c, l := threeVoters(t, "camp-1")
	l.expectKept(a, b, c)
	for _, each := range []*computer{a, b, c} {
		each.switchOff()
	}
	a.switchOn()

	// New keys under the old names have no vote.
	heirs := []*computer{a.enrolsVoter("b", "--replace"), a.enrolsVoter("c", "--replace")}
	r, err := a.user().Submit(t.Context(), bookTender("a:1"), client.WaitCommitted(2*time.Second))
	if err != nil || r.State == client.Committed {
		t.Fatalf("with one voter of three: %s, %v", describe(r), err)
	}
	for _, heir := range heirs {
		heir.switchOff()
	}

	// Nor do the old keys without their data.
	for _, each := range []*computer{b, c} {
		each.must(os.RemoveAll(filepath.Join(each.home, "data")))
		each.switchOn()
	}
	a.await("refusing to go on", func(s client.Status) bool {
		return strings.Contains(s.Stalled, "started empty (b and c)") && s.Primary == ""
	})
}

// commitsForgedRevocation is for the machine that has the authority.
func (c *computer) commitsForgedRevocation(key string) {
	c.t.Helper()
	authority, err := trust.LoadAuthority(filepath.Join(c.home, "identity"))
	c.must(err)
	id := c.forgeRevocation(authority, c.token(), key, c.peer)
	eventually(c.t, func() error { _, err := c.user().Result(c.t.Context(), id); return err })
	c.expect(c.final(c.user(), id), "committed applied")
}

func TestALaptopRefusesToRevokeAVoterOfWhichItHasHeard(t *testing.T) {
	a := foundCluster(t, "--name", "a")
	server := a.enrols("server", "--role", "camp", "--site", "ridge")
	laptop := server.enrols("e41")
	laptop.commits(bookTender("e41:1"))
	revoke := func(key string) error {
		_, err := laptop.as(a.token()).Submit(t.Context(), client.Write{Revoke: &client.Revoke{Replica: key}})
		return err
	}
	if err := revoke(a.key()); !errors.Is(err, client.ErrConflict) {
		t.Fatalf("a laptop answers the revocation of the primary with %v", err)
	}

	laptop.switchOff()
	server.switchOff()
	b := a.enrolsVoter("b")
	a.awaitGroup("a b:learner")
	a.switchOff()
	b.switchOff()
	laptop.switchOn()
	var taken error
	if err := revoke(b.key()); err == nil {
		taken = errors.New("the revocation of a member is stored")
	} else if !errors.Is(err, client.ErrConflict) {
		t.Fatal(err)
	}
	knownbug.Stands(t, "seat-1", taken)
}

func TestRevokedVoterCountsUntilItIsRemoved(t *testing.T) {
	a, b, c, l := threeVoters(t, "camp-1")
	a.refuses("first run `emberline voters remove b`", "revoke", "replica", "b")
	key := a.keyKnownTo(a.user(), "b")
	for _, at := range []*computer{a, b, l.at} {
		at.await("told who votes", func(s client.Status) bool { return len(s.Voters) == 3 })
		if _, err := at.as(a.token()).Submit(t.Context(), client.Write{Revoke: &client.Revoke{Replica: key}}); !errors.Is(err, client.ErrConflict) {
			t.Fatalf("the API answers the revocation of a voter with %v", err)
		}
	}
	a.commitsForgedRevocation(key)

	l.through("losing another", c.switchOff) // so b still counts
	b.commits(bookTender("b:1"))
	b.expectDenied(b.final(b.user(), "b:1"), client.DeniedReplica)
	c.switchOn()
	l.through("removing it", func() { a.removes(key) })
	b.await("turned away", func(s client.Status) bool { return s.Revoked && len(s.Links) == 0 })
	l.expectKept(a, c, l.at)
}

func TestPrimaryIsHandedOver(t *testing.T) {
	a, b, c, l := threeVoters(t, "office-1") // a far link would hide the gaps behind its own
	l.through("nothing", func() { time.Sleep(500 * time.Millisecond) })
	for _, heir := range []string{"b", "c", "a", "b"} {
		l.through("a handover to "+heir, func() { a.makesPrimary(heir) })
		a.await("following "+heir, func(s client.Status) bool { return s.Primary == heir })
	}
	l.through("shutting the primary down", b.shutDown)
	b.switchOn()
	a.makesPrimary("c")
	l.through("killing the primary", c.switchOff)
	l.expectKept(a, b, l.at)
}

// The simulation holds the gaps to their limit, and this only logs them.
func TestVotersRestartInTurnWhileEveryCampIsDark(t *testing.T) {
	long.Only(t)
	for _, sites := range [][]string{{"office-1", "office-1", "office-2"}, {"office-1", "office-2", "office-3"}} {
		t.Run("last in "+sites[2], func(t *testing.T) {
			a := foundCluster(t, "--name", "a", "--site", sites[0])
			a.commits(fleet()...)
			voters := []*computer{a, a.enrols("b", "--role", "voter", "--site", sites[1]), a.enrols("c", "--role", "voter", "--site", sites[2])}
			a.awaitGroup("a b c")
			camps := []*computer{a.enrols("ridge", "--role", "camp", "--site", "ridge"), a.enrols("valley", "--role", "camp", "--site", "valley")}
			l := a.enrols("desk", "--site", sites[0]).startLoad()
			if sites[0] == sites[1] {
				a.await("ready to break a tie", func(s client.Status) bool { return strings.Contains(s.Outlives, "2 of the 2 camp") })
			}
			for _, camp := range camps {
				camp.switchOff()
			}
			for i := range 2 * len(voters) {
				v := voters[i%len(voters)]
				l.through(fmt.Sprint("stopping voter ", i%len(voters)+1), v.shutDown)
				l.through("starting it", func() {
					v.switchOn()
					v.await("following a primary", func(s client.Status) bool { return s.Primary != "" })
				})
			}
			l.expectKept(voters...)
		})
	}
}

func TestFirstVoterRestoredFromItsDaysAloneCommitsNothingAlone(t *testing.T) {
	a := foundCluster(t, "--name", "a")
	a.commits(fleet()...)
	backup := filepath.Join(t.TempDir(), "a.backup")
	a.run("backup", backup)
	b, c := a.enrolsVoter("b"), a.enrolsVoter("c")
	a.awaitGroup("a b c")
	b.commits(bookTender("b:1"))

	for _, each := range []*computer{a, b, c} {
		each.switchOff()
	}
	a.must(os.RemoveAll(filepath.Join(a.home, "data")))
	a.run("restore", backup)
	a.switchOn()
	user := a.user()
	a.submit(user, bookTender("a:1"))
	a.await("waiting for the others", func(s client.Status) bool { return strings.Contains(s.Stalled, "must hear from") })
	b.switchOn()
	c.switchOn()
	a.expect(a.final(user, "a:1"), "committed booked T-22/2")
}

// The laptop has only ever had a link to its server, so no voter has told it who votes.
func TestLaptopWithoutItsServerReachesARevokedVoterThatIsTheOnlyOne(t *testing.T) {
	a := foundCluster(t, "--name", "a")
	a.commits(fleet()...)
	server := a.enrols("server", "--role", "camp", "--site", "camp-1")
	a.commitsForgedRevocation(a.keyKnownTo(a.user(), "a"))
	server.commits(bookFlights("server", 1)...)
	a.shutDown()
	laptop := server.enrols("e41")
	laptop.await("caught up", func(s client.Status) bool { return s.Ready })
	laptop.shutDown()
	server.switchOff()

	a.switchOn()
	laptop.switchOn()
	user := laptop.user()
	laptop.submit(user, bookTender("e41:1"))
	laptop.expect(laptop.final(user, "e41:1"), "committed booked T-14/0")
}
