package replica

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"emberline/internal/auth"
	"emberline/internal/booking"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/notes"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// restoreInPlace has the only voter count as restored, so that it waits for a force.
func (n *network) restoreInPlace(m *machine) {
	must(m.Tail.Flush())
	n.crash(m)
	m.reclaim()
	n.start(m)
	n.run(20 * time.Second)
}

func (n *network) mustRefuseForce(m *machine, why string) {
	m.t.Helper()
	if err := n.force(m, ""); err == nil || !strings.Contains(err.Error(), why) {
		m.t.Fatalf("the force gives %v", err)
	}
}

func TestASpareDoesNotSpeakForACampsOtherServer(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nserver camp ridge\nspare camp ridge\n")
	m := n.hosts[0]
	n.run(10 * time.Second)
	n.crash(n.machine("server"))
	n.restoreInPlace(m)
	n.mustRefuseForce(m, "ridge: heard only in part, with server out of reach")
	n.start(n.machine("server"))
	n.run(20 * time.Second)
	m.must(n.force(m, ""))
}

func TestAForceWaitsForNoRevokedServerThatWasListedWithoutItsKey(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nserver camp ridge\nspare camp ridge\n")
	m := n.hosts[0]
	n.run(10 * time.Second)
	n.crash(n.machine("server"))
	m.submit(new(Session), Submission{ID: "ada:1", Body: byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: keyOf("server")}})})
	n.run(time.Minute)
	n.crash(n.machine("spare"))
	n.start(n.machine("spare")) // so it can't report the key, since only a voter saves its census
	var entries map[string]map[string]json.RawMessage
	m.must(notes.Load(m.Tail, notes.Census, &entries))
	delete(entries["server"], "Key") // as release 0.3.0 saved it
	notes.Save(m.Tail, notes.Census, entries)
	n.restoreInPlace(m)
	m.must(n.force(m, ""))
}

func TestAServerThatIsLowOnDiskDoesNotSpeakForItsCamp(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nserver camp ridge\n")
	m, server := n.hosts[0], n.machine("server")
	n.run(10 * time.Second)
	server.db.setSpace(flush.Low)
	n.restoreInPlace(m)
	n.mustRefuseForce(m, "ridge: heard only in part")
	server.db.setSpace(flush.Plenty)
	n.run(10 * time.Second)
	m.must(n.force(m, ""))
}

func TestAForceMustNameASiteThatHasOnlySentFiles(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\n")
	m := n.hosts[0]
	m.call(func() {
		must(Courier{m.Replica}.BeginDelivery(auth.Key{Name: server.Name, Role: server.Role}, wire.Hello{Self: server}))
	})
	n.restoreInPlace(m)
	n.mustRefuseForce(m, server.Site+": not heard")
	n.forceIfAdvised(m)
	n.mustCommit(m, "hq:1")
}

func TestALaptopThatClaimsAnOfficesSitePutsNoServerThere(t *testing.T) {
	g := newVoterAmong(t)
	g.drop(g.greeted(server))
	g.pass(time.Minute, func() {})
	thief := g.greeted(wire.Member{Name: "thief", Site: g.Self.Site, Role: wire.Laptop})
	g.say(thief, wire.Census{{Name: server.Name, Role: wire.Camp}, {Name: "invented", Role: wire.Camp}})
	servers := host{g.voter}.servers()
	if len(servers) != 1 || len(servers[server.Site]) != 1 {
		t.Errorf("the servers are %v", servers)
	}
}

func TestAForceMustNameTheOfficeOfAReplacedMachineThatHasLaterCommits(t *testing.T) {
	t.Parallel()
	n := founded(t, "s1 voter south\n") // where its successor stands too, so that the office is heard
	old := n.hosts[0]
	backup := old.copied()
	n.mustCommit(old, "lost:1")
	n.run(3 * time.Second)
	n.crash(old)
	successor := n.rebuilt(backup, "b", fromBackup)
	n.start(successor)
	n.start(old)
	n.runRestarting(20 * time.Second)
	n.mustRefuseForce(successor, "south: heard, and has shown results up to commit")
}

func TestAForceNamesALaptopThatIsOff(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nserver camp ridge\ne41 laptop ridge\ne42 laptop ridge\n")
	m := n.hosts[0]
	n.run(10 * time.Second)
	n.crash(n.machine("e41"))
	n.restoreInPlace(m)
	n.mustRefuseForce(m, "laptops that can't be asked: e41). Bring them in reach, or lose those results with --give-up all:laptops")
	n.start(n.machine("e41"))
	n.run(20 * time.Second)
	m.must(n.force(m, ""))

	n.crash(n.machine("e42"))
	n.restoreInPlace(m)
	n.forceIfAdvised(m)
	if n.mustCommit(m, "hq:1"); len(m.voter.group.Record().GivenUp) > 0 {
		t.Errorf("it has given up %v for good", m.voter.group.Record().GivenUp)
	}
}
