package replica

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/holds"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// voterThatLostItsCamp returns a primary, 5 s after its last word from a camp that has the dormant hold "ridge".
func voterThatLostItsCamp(t *testing.T) *rig {
	g := newVoterAmong(t)
	g.run()
	camp := g.greeted(wire.Member{Name: "camp-server", Site: "camp", Role: wire.Camp})
	hold := booking.Request{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "ridge", Site: "camp", Resources: []string{"T-14"}, Window: schema.Window{End: 1000}}}
	g.submit(new(Session), Submission{ID: "put", Body: byAdmin(putOfT14)}, Submission{ID: "hold", Body: byAdmin(hold)})
	g.run()
	g.drop(camp)
	return g
}

func (g *rig) expectHold(after time.Duration, inForce bool, when string) {
	g.t.Helper()
	g.pass(after, nil)
	if h := g.db.log.Tables().Hold("ridge"); h == nil || h.InForce != inForce {
		g.t.Fatalf("%s the hold is %+v", when, h)
	}
}

// The camp relies on its hold a minute after the last word, whatever has happened at the office.
func TestARestartOfEveryVoterDoesNotPutAHoldOff(t *testing.T) {
	g := voterThatLostItsCamp(t)
	g.expectHold(23*time.Second, false, "28 s after the last word")
	g.restart()
	g.expectHold(12*time.Second, false, "before a camp that is in reach would have dialed again")
	g.expectHold(8*time.Second, true, "48 s after the last word")
}

// A frozen machine hears nobody, so the silence says nothing of the camp.
func TestAPrimaryThatWakesFromAFreezeListensBeforeItPutsAHoldInForce(t *testing.T) {
	g := voterThatLostItsCamp(t)
	g.now += 40 * time.Second
	g.expectHold(12*time.Second, false, "before a camp that is in reach would have dialed again")
	g.expectHold(8*time.Second, true, "20 s after waking")
}

// A voter that is low on disk is no way to the primary, so the camp soon relies on its hold.
func TestACampThatIsHeardButHasNoWayGetsItsHold(t *testing.T) {
	for name, c := range map[string]struct {
		space   flush.Space
		absence wire.Absence
		inForce bool
	}{"it only has a backlog": {flush.Plenty, wire.Behind, false}, "the voter is low on disk": {flush.Low, wire.Behind, true}, "it says that it is cut off": {flush.Plenty, wire.CutOff, true}} {
		g := voterThatLostItsCamp(t)
		g.disk.SetSpace(c.space)
		l := g.greeted(wire.Member{Name: "camp-server", Site: "camp", Role: wire.Camp})
		g.pass(35*time.Second, func() { g.say(l, wire.Status{Hops: topology.NoRoute, Absence: c.absence}) })
		// A voter that is low on disk writes nothing, but the primary goes by what it has heard.
		if c.space != flush.Plenty {
			g.drop(l)
			g.disk.SetSpace(flush.Plenty)
			g.pass(2*time.Second, nil)
		}
		g.expectHold(0, c.inForce, "when "+name+",")
	}
}

func TestTakingIDsDoesNotPutAHoldOff(t *testing.T) {
	g := voterThatLostItsCamp(t)
	var guesses []Submission
	for seq := range 50 {
		id := fmt.Sprintf("hold.%016x:%d", uint64(g.db.log.Own().Stream), seq+10)
		guesses = append(guesses, Submission{ID: id, Body: byAdmin(cancelOfOld)})
	}
	g.submit(new(Session), guesses...)
	g.expectHold(30*time.Second, true, "35 s after the last word")
}

func TestASwitchThatFailedIsTriedAgain(t *testing.T) {
	g := voterThatLostItsCamp(t)
	dice := func() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }
	g.submit(new(Session), Submission{ID: fmt.Sprintf("hold.%016x", dice().Uint64()), Body: byAdmin(cancelOfOld)})
	g.expectHold(20*time.Second, false, "25 s after the last word")
	g.local.Rand = dice() // so the first switch has an id that is taken
	g.expectHold(10*time.Second, true, "35 s after the last word")
}

func TestAServerCannotPoseAsAnotherCamps(t *testing.T) {
	g := voterThatLostItsCamp(t)
	stolen := wire.Member{Name: "stolen", Site: "camp", Role: wire.Camp}
	l := g.greeted(stolen)
	l.CertifiedSite = "elsewhere"
	g.pass(40*time.Second, func() { g.say(l, wire.Status{Follow: true, Hops: 3}) })
	g.expectHold(0, true, "45 s after the last word of its own server")
}

// The primary hears nothing of the camp, so its hold is in force, and the camp's crews should be told so.
func TestALaptopsFalseWayDoesNotHideThatItsCampIsCutOff(t *testing.T) {
	for name, honest := range map[string]bool{"a false way": false, "a real one": true} {
		g, log := install(t, server).switchOn(), newTestPrimary()
		hold := booking.Request{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "ridge", Site: "here", Resources: []string{"T-14"}, Window: schema.Window{End: 1000}}}
		log.Accept("put", byAdmin(putOfT14), time.Unix(1e9, 0))
		log.Accept("hold", byAdmin(hold), time.Unix(1e9, 0))
		g.commit(log.commitAll()[0])
		if hub := g.hear(thief, allIsWell); honest {
			g.passWithBeacons(2*holds.CutOffAfter, hub, g.db.head())
		} else {
			g.pass(2*holds.CutOffAfter, func() { g.say(hub, allIsWell) })
		}
		s := g.report().Status()
		if cutOff := g.holds.Reach() == booking.CutOff; cutOff == honest || (s.OutOfTouch == 0) != honest || (s.Stalled == "") != honest {
			t.Errorf("with %s, it takes itself for cut off (%t), and says %v and %q", name, cutOff, s.OutOfTouch, s.Stalled)
		}
	}
}

// A server that waited for it would keep its camp's holds in force.
func TestAWriteThatFollowsNothingDoesNotKeepAServerBehind(t *testing.T) {
	g := serverBelowKeepers(t)
	g.say(g.greeted(thief), wire.Writes{honestWrite(7, 2)})
	if g.pass(2*holds.CutOffAfter, nil); g.holds.Reach() != booking.CutOff {
		t.Fatal("it is not cut off")
	}
	up := g.inTouch()
	if g.passWithBeacons(longGap, up, g.db.head()); g.absenceTold(up) != wire.Present {
		t.Error("it still waits for the write")
	}
}

// What a voter reads on waking has lain in its connections, and the camp may have been relying on its hold since.
func TestOldWordThatIsReadAfterAFreezeDoesNotPutAHoldOff(t *testing.T) {
	for name, tickFirst := range map[string]bool{"before the first tick": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			g := voterThatLostItsCamp(t)
			l := g.greeted(wire.Member{Name: "camp-server", Site: "camp", Role: wire.Camp})
			heartbeat := func() { g.say(l, wire.Status{Follow: true, Hops: 1}) }
			g.pass(3*time.Second, heartbeat)
			if g.now += 70 * time.Second; tickFirst {
				g.pass(planEvery, nil)
			}
			heartbeat()
			g.holds.HearSites(wire.Sites{{Name: "camp", Key: keyOf("camp-server"), Server: true}})
			if g.pass(5*time.Second, nil); g.holds.Explain() == "" {
				t.Error("commits don't wait for word of the camp")
			}
			g.expectHold(15*time.Second, true, "20 s after waking")
		})
	}
}

func TestANewPrimaryPutsASilentCampsHoldInForceBeforeAllElse(t *testing.T) {
	for name, stop := range map[string]func(*rig){"restart": (*rig).restart, "freeze": func(g *rig) { g.now += 2 * time.Minute }} {
		g := voterThatLostItsCamp(t)
		stop(g)
		g.submit(new(Session), Submission{ID: "office:1", Body: byAdmin(cancelOfOld)})
		g.pass(10*time.Second, nil)
		if why := g.report().Status().Stalled; !strings.Contains(why, "camp") {
			t.Errorf("after a %s it says %q", name, why)
		}
		g.expectHold(10*time.Second, true, "20 s after a "+name)
		tables := g.db.log.Tables()
		switched, _ := tables.Lookup(tables.Hold("ridge").Version)
		if office, _ := tables.Lookup("office:1"); office.Commit < switched.Commit {
			t.Errorf("after a %s the office's write is commit %d, and the switch %d", name, office.Commit, switched.Commit)
		}
	}
}

func TestANewPrimaryGoesOnAsSoonAsACampWithAHoldIsHeard(t *testing.T) {
	g := voterThatLostItsCamp(t)
	g.restart()
	g.submit(new(Session), Submission{ID: "office:1", Body: byAdmin(cancelOfOld)})
	g.pass(5*time.Second, nil)
	g.greeted(wire.Member{Name: "camp-server", Site: "camp", Role: wire.Camp})
	if g.expectHold(2*time.Second, false, "with the camp back"); g.db.log.Uncommitted() > 0 {
		t.Error("commits still wait")
	}
}
