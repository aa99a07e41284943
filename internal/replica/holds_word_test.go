package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/wire"
)

// These tests follow a voter's word of a camp through a suspend or a restart.

// suspend moves the wall clock on, and leaves the monotonic one where it is.
func (g *rig) suspend(d time.Duration) {
	wall := g.Wall
	g.setWall(func() time.Time { return wall().Add(d) })
}

func TestAPrimaryThatWasSuspendedPutsASilentCampsHoldInForceBeforeAllElse(t *testing.T) {
	for name, oldWord := range map[string]bool{"with nothing to read": false, "with old word in a connection": true} {
		t.Run(name, func(t *testing.T) {
			g := voterThatLostItsCamp(t)
			l := g.greeted(wire.Member{Name: "camp-server", Site: "camp", Role: wire.Camp})
			heartbeat := func() { g.say(l, wire.Status{Follow: true, Hops: 1}) }
			if g.pass(3*time.Second, heartbeat); oldWord {
				g.suspend(2 * time.Minute)
				g.holds.HearSites(wire.Sites{{Name: "camp", Key: keyOf("camp-server"), Server: true}})
				heartbeat()
				g.pass(time.Second, nil)
				g.drop(l) // no link outlives a suspend
			} else {
				g.drop(l)
				g.suspend(2 * time.Minute)
			}
			g.submit(new(Session), Submission{ID: "office:1", Body: byAdmin(cancelOfOld)})
			g.expectHold(20*time.Second, true, "20 s after waking")
			tables := g.db.log.Tables()
			switched, _ := tables.Lookup(tables.Hold("ridge").Version)
			if office, _ := tables.Lookup("office:1"); office.Commit < switched.Commit {
				t.Errorf("the office's write is commit %d, and the switch %d", office.Commit, switched.Commit)
			}
		})
	}
}

func TestAClockThatIsSetAheadPutsNoHoldInForce(t *testing.T) {
	g := voterThatLostItsCamp(t)
	l := g.greeted(wire.Member{Name: "camp-server", Site: "camp", Role: wire.Camp})
	g.suspend(45 * time.Second)
	g.pass(5*time.Second, func() { g.say(l, wire.Status{Follow: true, Hops: 1}) })
	if why := g.report().Status().Stalled; why != "" {
		t.Errorf("after 5 s it says %q", why)
	}
	g.pass(30*time.Second, func() { g.say(l, wire.Status{Follow: true, Hops: 1}) })
	g.expectHold(0, false, "with the camp in touch")
}

// threeVotersWithADarkCamp has a hold that is still dormant.
func threeVotersWithADarkCamp(t *testing.T) *heldCamp {
	c := newHeldCamp(t, "hq voter office\neast voter office\nwest voter office\npost camp ridge\n")
	c.link(false, 2*time.Second)
	return c
}

func TestAVoterHasWordOfADarkCampAsSoonAsItSaysThatCommitsFlow(t *testing.T) {
	c := threeVotersWithADarkCamp(t)
	for _, name := range []string{"west", "east", "hq"} {
		m := c.machine(name)
		c.crash(m)
		c.start(m)
		for began := c.now; m.report().Status().Stalled != "" || m.holds.Explain() != ""; c.run(planEvery) {
			if s := m.report().Status(); s.Stalled == "" || c.now-began > 10*time.Second || m.voter.fed() && strings.Contains(s.Stalled, "word of") {
				t.Fatalf("%s says %q, and as the primary would say %q", name, s.Stalled, m.holds.Explain())
			}
		}
	}
}

func TestEveryVoterThatLacksWordOfACampSaysSo(t *testing.T) {
	c := threeVotersWithADarkCamp(t)
	voters := []*machine{c.machine("hq"), c.machine("east"), c.machine("west")}
	for _, m := range voters {
		c.crash(m)
	}
	for _, m := range voters {
		c.start(m)
	}
	for end := c.now + 14*time.Second; c.now < end; c.run(planEvery) {
		if i := slices.IndexFunc(voters, func(m *machine) bool { return m.report().Status().Stalled == "" }); i >= 0 {
			t.Fatalf("%s says that commits flow", voters[i].Self.Name)
		}
	}
}
