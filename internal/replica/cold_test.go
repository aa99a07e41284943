package replica

import (
	"slices"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/schema"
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
