package replica

import (
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica/notes"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// These tests change a camp's machines under its hold.

func (c *heldCamp) atOffice(id string, r booking.Request) {
	c.machine("hq").submit(new(Session), Submission{ID: id, Body: byAdmin(r)})
}

func (c *heldCamp) revoke(name string) {
	c.atOffice("revoke:"+name, booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: keyOf(name)}})
}

func (c *heldCamp) startAtOffice(name string) {
	m := c.machine(name)
	m.cfg.Seeds = []string{"hq"}
	c.start(m)
}

// loseLaptopWithACover leaves a covered booking on e41 alone, which is then off.
func (c *heldCamp) loseLaptopWithACover() {
	c.t.Helper()
	c.machine("e41").withheld = []string{"writes"}
	c.book("e41", true)
	c.crash(c.machine("e41"))
}

func (c *heldCamp) retire(name string) {
	c.t.Helper()
	m := c.machine(name)
	c.crash(m)
	m.cfg.Retiring = true
	c.start(m)
	if c.run(15 * time.Second); m.report().HoldToLeave() != "" {
		c.t.Fatalf("%s has not left the hold %+v", name, m.db.log.Tables().Hold("ridge"))
	}
	c.crash(m)
}

func TestARevocationEndsTheWaitForALaptop(t *testing.T) {
	for _, namer := range []string{"the switch", "a wiped server"} {
		t.Run("named by "+namer, func(t *testing.T) {
			c := newHeldCamp(t, ridge)
			if c.crash(c.machine("post")); namer == "a wiped server" {
				c.wipe("post")
				c.crash(c.machine("e41"))
			}
			c.run(longLight)
			c.crash(c.machine("e41"))
			c.start(c.machine("post"))
			c.run(longLight)
			c.expectAwaited("post", "e41")
			c.revoke("e41")
			c.run(10 * time.Second)
			c.expectAwaited()
		})
	}
}

func TestAKeeperWaitsForNoWriteOfARevokedReplica(t *testing.T) {
	c := newHeldCamp(t, ridge)
	c.link(false, longDark)
	c.machine("post").withheld = []string{"app.by=e41:1"}
	c.book("e41", true)
	c.crash(c.machine("e41"))
	c.link(true, longLight)
	c.expectAwaited("post")
	c.revoke("e41")
	c.run(longLight)
	c.expectAwaited()
}

func TestAHoldWaitsForNoLaptopThatAThiefHasMadeUp(t *testing.T) {
	c := newHeldCamp(t, "hq voter office\npost camp ridge\n")
	c.crash(c.machine("post"))
	c.run(10 * time.Second)
	hq, ghost := c.machine("hq"), wire.Report{Name: "ghost", Role: wire.Laptop, Level: booking.KeepersLevel, Key: keyOf("ghost"), Linked: true}
	hq.say(hq.greeted(wire.Member{Name: "stolen", Site: "ridge", Role: wire.Laptop}), wire.Census{ghost})
	c.run(20 * time.Second)
	c.revoke("stolen")
	c.wipe("post")
	c.start(c.machine("post"))
	c.run(longLight)
	c.expectAwaited()
}

func TestAServerThatIsPutBackToACopyCallsOnEveryLaptop(t *testing.T) {
	for _, when := range []string{"before", "in"} {
		t.Run("from "+when+" the outage", func(t *testing.T) {
			c := newHeldCamp(t, ridge)
			post := c.machine("post")
			if c.crash(c.machine("e41")); when == "in" {
				c.link(false, longDark)
			}
			tail, history, mark := post.tailDisk.Clone(), post.historyDisk.Clone(), post.cfg.Mark
			c.start(c.machine("e41"))
			c.link(false, longDark)
			c.loseLaptopWithACover()
			c.crash(post)
			post.tailDisk, post.historyDisk, post.cfg.Mark = *tail.Clone(), *history.Clone(), mark
			c.start(post)
			c.link(true, longLight)
			c.expectAwaited("post", "e41")
		})
	}
}

func TestARestoredServerCoversNothingUntilItHasBeenInTouch(t *testing.T) {
	c := newHeldCamp(t, ridge)
	c.link(false, longDark)
	post := c.machine("post")
	c.crash(post)
	post.reclaim() // which notes what a restore does
	c.start(post)
	c.run(longDark)
	if hold := post.db.log.Tables().Hold("ridge"); post.holds.Entitled(hold) {
		t.Errorf("it relies on the book %s", post.Tail.Note(notes.Keeper))
	}
	c.link(true, longLight)
	c.expectAwaited()
	c.link(false, longDark)
	c.book("e41", true)
}

func TestASpareFromTheShelfCallsOnEveryLaptop(t *testing.T) {
	c := newHeldCamp(t, ridge+"spare camp ridge off\n")
	c.crash(c.machine("post"))
	c.crash(c.machine("e41"))
	c.startAtOffice("spare")
	c.run(8 * time.Second)
	c.crash(c.machine("spare"))
	c.start(c.machine("post"))
	c.start(c.machine("e41"))
	c.run(10 * time.Second)
	c.link(false, longDark)
	c.loseLaptopWithACover()
	c.crash(c.machine("post"))
	c.revoke("post")
	c.start(c.machine("spare"))
	c.link(true, longLight)
	c.expectAwaited("spare", "e41")
}

func TestASecondServerCallsOnEveryLaptopOnceTheFirstIsRevoked(t *testing.T) {
	c := newHeldCamp(t, ridge+"second camp ridge\n")
	c.link(false, longDark)
	c.loseLaptopWithACover()
	c.crash(c.machine("post"))
	c.link(true, longLight)
	c.revoke("post")
	c.run(longLight)
	c.expectAwaited("second", "e41")
}

func TestRaisingTheLevelInAnOutageForgetsNoBorrower(t *testing.T) {
	c := newHeldCampAt(t, ridge, 3)
	c.link(false, longDark)
	c.loseLaptopWithACover()
	c.atOffice("raise", booking.Request{Op: booking.Upgrade, Level: booking.KeepersLevel})
	c.run(5 * time.Second)
	c.link(true, longLight)
	c.expectAwaited("post", "e41")
}

func TestARetiredServerIsNotWaitedFor(t *testing.T) {
	for _, state := range []string{"dormant", "in force"} {
		t.Run("the hold is "+state, func(t *testing.T) {
			c := newHeldCamp(t, ridge+"spare camp ridge off\n")
			if state == "in force" {
				c.link(false, longDark)
				c.loseLaptopWithACover()
				c.link(true, beat)
			}
			c.retire("post")
			c.startAtOffice("spare")
			if c.run(longLight); state == "in force" {
				c.expectAwaited("e41", "spare")
				c.machine("e41").withheld = nil
				c.start(c.machine("e41"))
			}
			c.run(longLight)
			c.expectAwaited()
			c.link(false, longDark)
			c.book("e41", true)
		})
	}
}

func TestALaptopIsNotRetiredBeforeItHasSeenWhetherItIsCalled(t *testing.T) {
	for _, site := range []string{"ridge", "office"} {
		t.Run("at "+site, func(t *testing.T) { retireALaggingLaptop(t, site) })
	}
}

func retireALaggingLaptop(t *testing.T, site string) {
	c := newHeldCamp(t, ridge)
	post, laptop := c.machine("post"), c.machine("e41")
	c.crash(laptop)
	c.crash(post)
	c.run(longLight)
	c.start(post)
	c.run(longLight)
	c.expectAwaited("post", "e41")

	laptop.cfg.Retiring, laptop.cfg.Self.Site = true, site
	c.start(laptop)
	if c.run(beat); laptop.report().HoldToLeave() == "" {
		t.Errorf("at commit %d of %d it has no hold to leave", laptop.db.head(), post.db.head())
	}
	c.retire("e41")
	c.run(10 * time.Second)
	c.expectAwaited()
}

func TestASpareThatHasBorrowedTakesOverFromARetiredServer(t *testing.T) {
	c := newHeldCamp(t, ridge+"spare camp ridge off\n")
	c.link(false, longDark)
	c.start(c.machine("spare"))
	c.run(20 * time.Second)
	c.crash(c.machine("e41"))
	c.link(true, longLight)
	c.retire("post")
	c.run(longLight)
	c.link(false, longDark)
	c.book("spare", true)
	c.revoke("e41")
	c.link(true, longLight)
	c.expectAwaited()
}

func TestAServerDoesNotCallOnAnotherThatHasBeenRetired(t *testing.T) {
	c := newHeldCamp(t, ridge+"second camp ridge\n")
	c.link(false, longDark)
	c.link(true, beat)
	c.retire("post")
	c.run(2 * longLight)
	c.expectAwaited()
}

func TestAReplacementGivesCoversWhileTheDeadServerIsAwaited(t *testing.T) {
	for _, gap := range []time.Duration{time.Second, longLight} {
		t.Run("after "+gap.String(), func(t *testing.T) {
			c := newHeldCamp(t, ridge+"spare camp ridge off\n")
			c.crash(c.machine("post"))
			c.run(gap)
			c.startAtOffice("spare")
			c.run(2 * longLight)
			c.expectAwaited("post", "spare")
			c.link(false, longDark)
			c.book("e41", true)
			c.revoke("post")
			c.link(true, longLight)
			c.expectAwaited()

			c.crash(c.machine("e41")) // the old server is no longer a reason to call on every laptop
			c.link(false, longDark)
			c.link(true, longLight)
			c.expectAwaited()
		})
	}
}

func TestACampThatIsCutOffAsItGetsItsHoldCovers(t *testing.T) {
	for _, at := range []string{"mill", "hq"} {
		t.Run("put at "+at, func(t *testing.T) {
			t.Parallel()
			c := &heldCamp{network: &network{t: t, cuts: map[[2]string]bool{}, streams: map[bayou.Stream]string{}}}
			c.found("hq voter office\nmill camp valley\npost camp ridge off\n", 0)
			post := c.machine("post")
			if at == "hq" { // which has enrolled the server, and has had no link with it yet
				c.machine("hq").step(Enrolled{certified(post.cfg.Self), "ridge"})
			} else { // which has only heard of the server
				c.start(post)
				c.run(5 * time.Second)
			}
			c.machine(at).submit(new(Session), Submission{ID: "put", Body: byAdmin(holdForRidge)})
			if !post.up {
				c.start(post)
			}
			for !post.db.loaded || post.db.log.Tables().HoldCount() == 0 {
				c.run(beat)
			}
			c.cuts[sitesOf("ridge", "valley")] = true
			c.link(false, longDark)
			c.book("post", true)
			c.link(true, longLight)
			c.expectAwaited()
			if k := c.machine("hq").db.log.Tables().Hold("ridge").Keepers; len(k) != 1 || k[0].Key != post.Credential {
				t.Errorf("the keepers are %+v", k)
			}
		})
	}
}

func TestAHoldThatWasReliedOnComesIntoForceThoughItsServerHasForgotten(t *testing.T) {
	for _, fate := range []string{"put back", "put back to before the hold was put again", "wiped"} {
		t.Run(fate, func(t *testing.T) {
			c := newHeldCamp(t, ridge)
			hq, post := c.machine("hq"), c.machine("post")
			tail, history, mark := post.tailDisk.Clone(), post.historyDisk.Clone(), post.cfg.Mark
			if fate != "put back" {
				c.putHold()
			}
			c.crash(hq)
			c.run(longDark + 10*time.Second)
			c.loseLaptopWithACover()
			if c.wipe("post"); fate != "wiped" {
				post.tailDisk, post.historyDisk, post.cfg.Mark = *tail.Clone(), *history.Clone(), mark
			}
			c.start(hq)
			c.start(post)
			c.run(beat)
			c.atOffice("office:1", cancelOfOld)
			c.run(longLight)
			c.expectAwaited("post", "e41")
			tables := hq.db.log.Tables()
			if office, _ := tables.Lookup("office:1"); office.Place() < tables.Hold("ridge").Engaged {
				t.Errorf("the office's write is commit %d, ahead of the switch", office.Commit)
			}
		})
	}
}

func TestAShortPowerCutAtBothEndsLeavesAHoldDormant(t *testing.T) {
	c := newHeldCamp(t, ridge)
	opened := c.machine("hq").db.log.Tables().Hold("ridge").Version
	for ran := 25 * time.Second; ran <= 70*time.Second; ran += 15 * time.Second {
		c.run(ran)
		c.crash(c.machine("hq"))
		c.crash(c.machine("post"))
		c.run(30 * time.Second)
		c.start(c.machine("hq"))
		c.start(c.machine("post"))
	}
	if c.run(longLight); c.machine("hq").db.log.Tables().Hold("ridge").Version != opened {
		t.Error("the hold has been switched")
	}
}
