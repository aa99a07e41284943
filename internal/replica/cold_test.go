package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/replica/highwater"
	"emberline/internal/schema"
	"emberline/internal/store/storetest"
	"emberline/internal/wire"
)

// awaitedAfter starts the only voter again, and returns the sites that it still waits for after a while.
func (n *network) awaitedAfter(m *machine, reboot bool) []string {
	must(m.Tail.Flush())
	if n.crash(m); reboot {
		m.cfg.Counter = commit.Counter{}
	}
	n.start(m)
	n.run(time.Minute)
	return m.voter.group.AwaitedSites()
}

func TestOnlyARebootWaitsForSitesAndNotForRevokedOnes(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nserver camp ridge\ne41 laptop ridge\nvalley camp valley\nscout laptop lookout\nt1 laptop t1\n")
	m, others := n.hosts[0], n.hosts[1:]
	n.run(20 * time.Second)
	for _, o := range others {
		n.crash(o)
	}
	m.submit(new(Session), Submission{ID: "ada:1", Body: byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: keyOf("server")}})})
	n.run(20 * time.Second)
	if got := n.awaitedAfter(m, false); got != nil {
		t.Fatalf("after a restart it waits for %q", got)
	}
	n.mustCommit(m, "hq:1")
	if got := n.awaitedAfter(m, true); !slices.Equal(got, []string{"lookout", "t1", "valley"}) {
		t.Fatalf("after a reboot it waits for %q", got)
	}
	for _, name := range []string{"scout", "t1", "valley"} {
		n.start(n.machine(name))
		n.run(20 * time.Second)
		n.crash(n.machine(name))
	}
	n.mustCommit(m, "hq:2")
}

func TestColdVotersHearATruckThatStandsInACamp(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nserver camp ridge\nt1 laptop t1\n")
	m, truck := n.hosts[0], n.machine("t1")
	n.run(20 * time.Second)
	n.crash(truck)
	truck.cfg.Self.Site = "ridge"
	n.start(truck)
	n.run(20 * time.Second)
	if got := n.awaitedAfter(m, true); got != nil {
		t.Errorf("it waits for %q", got)
	}
}

// A snapshot may be from between a camp's enrolment and its first link.
func TestColdVotersWaitForACampThatTheyHaveOnlyEnrolled(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\n")
	m := n.hosts[0]
	m.step(Enrolled{Key: certified(server), Site: server.Site})
	m.submit(new(Session), Submission{ID: "ada:1", Body: byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: keyOf("other")}})})
	n.run(5 * time.Second)
	if got := n.awaitedAfter(m, true); !slices.Equal(got, []string{server.Site}) {
		t.Fatalf("it waits for %q", got)
	}
	n.forceIfAdvised(m)
	m.submit(new(Session), Submission{ID: "ada:2", Body: byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: keyOf(server.Name)}})})
	n.run(5 * time.Second)
	if got := n.awaitedAfter(m, true); got != nil {
		t.Errorf("after the revocation it waits for %q", got)
	}
}

func TestColdVotersWaitForTheSuccessorOfARevokedServer(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"server", "spare"} {
		n := founded(t, "a voter a\nserver camp ridge\n")
		m := n.hosts[0]
		n.run(20 * time.Second)
		n.crash(n.machine("server"))
		successor := certified(server)
		successor.Name, successor.ID = name, keyOf("successor")
		m.step(Enrolled{Key: successor, Site: "ridge"})
		m.submit(new(Session), Submission{ID: "ada:1", Body: byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: keyOf("server")}})})
		n.run(20 * time.Second)
		if got := n.awaitedAfter(m, true); !slices.Equal(got, []string{"ridge"}) {
			t.Errorf("with a successor named %s it waits for %q", name, got)
		}
	}
}

// The last commit is a mere proposal at the voters that still have it, and they don't suffice.
func TestAPowerCutThatTakesOneOfficesDiskNeedsNoForce(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter north\nb voter north\nc voter south\nserver camp ridge\nvalley camp valley\n")
	n.run(20 * time.Second)
	camp, voters := n.machine("server"), n.hosts[:3]
	n.submit(voters[0], "e41:1 book T-14")
	var disks []*storetest.Memory
	for camp.report().CommitOf("e41:1") == 0 {
		if !slices.ContainsFunc(voters, func(m *machine) bool { return m.db.head() > camp.db.head() }) {
			disks = []*storetest.Memory{voters[0].historyDisk.Clone(), voters[1].historyDisk.Clone(), new(storetest.Memory)}
		}
		n.run(time.Millisecond)
	}
	for i, m := range voters {
		n.crash(m)
		m.historyDisk, m.cfg.Counter, m.cfg.Mark, m.cfg.Roster = *disks[i].Clone(), commit.Counter{}, highwater.Mark{}, m.members.roster
	}
	for _, m := range voters {
		n.start(m)
	}
	n.mustCommit(camp, "e41:2")
}

func TestColdVotersWaitForAnEnrolledSpareBesideTheServerInReach(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"server", "spare"} {
		n := founded(t, "a voter a\nserver camp ridge\n")
		n.run(20 * time.Second)
		spare := certified(server)
		spare.Name, spare.ID = name, keyOf("second")
		n.hosts[0].step(Enrolled{Key: spare, Site: "ridge"})
		if got := n.awaitedAfter(n.hosts[0], true); !slices.Equal(got, []string{"ridge"}) {
			t.Errorf("with a spare named %s it waits for %q", name, got)
		}
		if why := n.hosts[0].report().Status().Stalled; !strings.Contains(why, "revoked: "+name) {
			t.Errorf("it says: %s", why)
		}
	}
}

func TestAServersOldMachineDoesNotAnswerForItsReplacement(t *testing.T) {
	g := newVoterAmong(t, "east", "west")
	east := g.greeted(eastVoter)
	for _, key := range []string{server.Name, "new"} {
		g.say(east, wire.Census{wordOf(server, key)})
		g.pass(time.Minute, func() { g.say(east, wire.Status{Hops: 3}) })
	}
	g.say(g.greeted(server), wire.Status{})
	sites := host{g.voter}.Sites()
	s := sites[slices.IndexFunc(sites, func(s commit.Site) bool { return s.Name == server.Site })]
	if untold := slices.DeleteFunc(slices.Clone(s.Servers), func(l string) bool { return slices.Contains(s.Told, l) }); len(untold) != 1 || len(s.Servers) != 2 {
		t.Errorf("of %q it has heard %q", s.Servers, s.Told)
	}
	if listed := slices.DeleteFunc(ByName(g.report().Replicas()), func(e FleetEntry) bool { return e.Name != server.Name }); len(listed) != 2 {
		t.Errorf("the list has %+v", listed)
	}
}

func TestAServerThatHasJustComeBackIsHeardOnceItsLaptopsCanHaveFoundIt(t *testing.T) {
	t.Parallel()
	for _, voterKnowsIt := range []bool{true, false} {
		n := founded(t, "a voter a\nserver camp ridge\ne41 laptop ridge off\n")
		m, server := n.hosts[0], n.machine("server")
		if n.run(20 * time.Second); !voterKnowsIt {
			n.crash(m)
		}
		n.start(n.machine("e41"))
		n.run(20 * time.Second)
		must(server.Tail.Flush())
		n.crash(n.machine("e41"))
		n.crash(server)
		n.cuts[sitesOf("a", "ridge")] = true
		n.start(server)
		n.awaitedAfter(m, true)
		clear(n.cuts)
		if n.run(5 * time.Second); !slices.Equal(m.voter.group.AwaitedSites(), []string{"ridge"}) {
			t.Errorf("with a laptop that it knows (%t) it waits for %q", voterKnowsIt, m.voter.group.AwaitedSites())
		}
		n.run(laptopsReturnIn)
		n.mustCommit(m, "hq:1")
	}
}

// The second server links to a voter only for moments.
func TestColdVotersHearACampWithTwoServersAndALaptopThatIsOff(t *testing.T) {
	t.Parallel()
	for _, voters := range []string{"a voter a\n", threeVoters} {
		n := founded(t, voters+"server camp ridge\nspare camp ridge\ne41 laptop ridge\n")
		n.run(20 * time.Second)
		n.crash(n.machine("e41"))
		for _, m := range n.hosts[:len(n.hosts)-3] {
			n.crash(m)
			m.cfg.Counter = commit.Counter{}
			n.start(m)
		}
		n.mustCommit(n.hosts[0], "hq:1")
	}
}

func TestAForceWaitsForAServerToNameItsLaptops(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nserver camp ridge\ne41 laptop ridge off\n")
	m, server := n.hosts[0], n.machine("server")
	n.run(20 * time.Second)
	n.crash(m)
	n.start(n.machine("e41"))
	n.run(20 * time.Second)
	must(server.Tail.Flush())
	n.crash(n.machine("e41"))
	n.crash(server)
	n.awaitedAfter(m, true)
	n.start(server)
	if err := n.force(m, ""); err == nil || !strings.Contains(err.Error(), "laptops that can't be asked: e41") {
		t.Errorf("the force gives %v", err)
	}
}

func TestAServerNamesItsLaptopsAfterARestart(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nserver camp ridge\ne41 laptop ridge\n")
	m := n.machine("server")
	n.run(20 * time.Second)
	n.crash(n.machine("e41"))
	must(m.Tail.Flush())
	n.crash(m)
	n.start(m)
	if n.run(5 * time.Second); !slices.ContainsFunc(m.census.Reports(), func(r wire.Report) bool { return r.Name == "e41" && !r.Linked }) {
		t.Errorf("it reports %+v", m.census.Reports())
	}
}

func TestAServerRemembersThatALaptopHasRetired(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nserver camp ridge\ne41 laptop ridge\n")
	m, laptop := n.machine("server"), n.machine("e41")
	n.run(20 * time.Second)
	laptop.step(Call(func(sv *Service) error { sv.Retire(); return nil }))
	n.run(6 * time.Second)
	n.crash(laptop)
	must(m.Tail.Flush())
	n.crash(m)
	n.start(m)
	if n.run(5 * time.Second); len(m.census.Laptops()) != 0 {
		t.Errorf("it would have a force name %+v", m.census.Laptops())
	}
}

func TestColdVotersWaitForARetiredServerOnlyIfItHasRunAgain(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nserver camp ridge\n")
	m := n.machine("server")
	n.run(20 * time.Second)
	for _, retiring := range []bool{true, false} {
		n.crash(m)
		m.cfg.Retiring = retiring
		n.start(m)
		if n.run(2 * time.Second); retiring {
			m.step(Call(func(sv *Service) error { sv.Retire(); return nil }))
		}
		n.run(6 * time.Second)
		n.crash(m)
		if got := n.awaitedAfter(n.hosts[0], true); (got == nil) != retiring {
			t.Errorf("after a run with retiring=%v it waits for %q", retiring, got)
		}
	}
	if busy := (wire.Report{Role: wire.Camp, Key: keyOf("server"), Retired: keyOf("server"), Tentative: 1}); !hasLeft(busy) {
		t.Error("a retired server counts for the writes that its laptops were sending through it")
	}
}

func TestColdVotersWaitForAVoterThatWasOutOfReachAtItsRemoval(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter office\nb voter office\nc voter office\n")
	n.run(20 * time.Second)
	n.crash(n.machine("c"))
	n.run(20 * time.Second)
	a, b := n.machine("a"), n.machine("b")
	a.step(Call(func(*Service) error { _, err := a.voter.group.Admin().Begin(commit.Remove, "c"); return err }))
	n.run(20 * time.Second)
	n.crash(b)
	b.cfg.Counter = commit.Counter{}
	n.start(b)
	if got := n.awaitedAfter(a, true); !a.members.roster.HasRemoved(keyOf("c")) || !slices.Equal(got, []string{"office"}) {
		t.Errorf("it waits for %q, with the roster %+v", got, a.members.roster)
	}
}

func TestColdVotersWaitForARemovedVoterThatRanOnUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nb voter b\n")
	m, removed := n.hosts[0], n.hosts[1]
	n.run(20 * time.Second)
	m.step(Call(func(*Service) error { _, err := m.voter.group.Admin().Begin(commit.Remove, "b"); return err }))
	n.run(20 * time.Second)
	if got := n.awaitedAfter(m, true); got != nil {
		t.Fatalf("with all in reach it waits for %q", got)
	}
	n.crash(removed)
	if got := n.awaitedAfter(m, true); !slices.Equal(got, []string{"b"}) {
		t.Fatalf("it waits for %q", got)
	}
	n.forceIfAdvised(m)
	m.submit(new(Session), Submission{ID: "ada:1", Body: byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: keyOf("b")}})})
	n.run(20 * time.Second)
	if got := n.awaitedAfter(m, true); got != nil {
		t.Errorf("after the revocation it waits for %q", got)
	}
}
