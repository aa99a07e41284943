package replica

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// falseAddresses misplaces the office's voter with a date that can't be outbid, gives its real
// address to somebody who doesn't exist, and hides it among made-up voters.
func falseAddresses() wire.Config {
	misplaced := office
	misplaced.Addr, misplaced.Since = "nowhere", math.MaxInt64
	lies := []wire.Member{misplaced, {Name: "ghost", Site: "here", Role: wire.Laptop, Addr: office.Addr}}
	for i := range 1000 {
		lies = append(lies, wire.Member{Name: fmt.Sprint("false-", i), Site: "afar", Role: wire.Voter, Addr: fmt.Sprint("nowhere-", i)})
	}
	return wire.Config{Members: lies}
}

// expectDial looks for one that may leave the site.
func (g *rig) expectDial(addr string, within time.Duration, when string) {
	g.t.Helper()
	g.dialed()
	if g.pass(within, nil); !slices.Contains(g.dials, topology.Target{Addr: addr}) {
		g.t.Errorf("%s, %s %s doesn't dial %s", when, g.Self.Role, g.Self.Name, addr)
	}
}

func TestAStolenServerHidesNoVoter(t *testing.T) {
	afar := wire.Member{Name: "stolen", Site: "elsewhere", Role: wire.Camp}
	for _, c := range []struct{ victim, honest, liar wire.Member }{{server, office, afar}, {self, server, server}, {self, server, afar}} {
		g := install(t, c.victim).switchOn()
		g.drop(g.say(g.greeted(c.honest), wire.Config{Members: []wire.Member{office}}))
		g.drop(g.say(g.greeted(c.liar), falseAddresses()))
		g.expectDial(office.Addr, 5*time.Second, "after the lies of "+c.liar.Name)
		g.restart()
		g.expectDial(office.Addr, 5*time.Second, "after those and a restart")
	}
}

func TestAServerPassesOnNoOtherCampsWord(t *testing.T) {
	g, moved := install(t, server).switchOn(), office
	g.drop(g.greeted(office))
	moved.Addr, moved.Since = "the new office", 5
	g.say(g.greeted(wire.Member{Name: "other", Site: "elsewhere", Role: wire.Camp}), wire.Config{Members: []wire.Member{moved}})
	if slices.Contains(g.members.dir.All(), moved) {
		t.Error("it is taken for a fact")
	}
	g.expectDial(moved.Addr, 5*time.Second, "though it may be true")
}

// Its server was stolen before it had ever heard of a voter.
func TestALaptopThatIsOutOfTouchDialsItsSeeds(t *testing.T) {
	g := install(t, self)
	g.cfg.Seeds = []string{office.Addr}
	g.switchOn()
	g.drop(g.say(g.greeted(server), falseAddresses()))
	g.restart()
	g.expectDial(office.Addr, 10*time.Second, "whatever its records say")
}

func TestARevocationLetsALaptopsRecordsBeCorrected(t *testing.T) {
	g, log := newLaptop(t), newTestPrimary()
	misplaced, me, real := neighbour, self, neighbour
	misplaced.Addr, misplaced.Since = "nowhere", math.MaxInt64
	me.Addr, me.Since = "nowhere", math.MaxInt64
	real.Addr, real.Since = "next door", 5
	g.say(g.greeted(server), wire.Config{Members: []wire.Member{misplaced, me}})
	log.Accept("ada:1", byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: keyOf(server.Name)}}), time.Unix(1e9, 0))
	g.say(g.inTouch(), wire.Commits{Block: log.commitAll()[0]})
	g.restart()
	if g.greeted(real); !slices.Contains(g.members.dir.All(), real) || g.members.dir.Self().Since < 0 {
		t.Errorf("the records are still %v", g.members.dir.All())
	}
}
