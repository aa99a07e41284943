package replica

import (
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/wire"
)

func (c *heldCamp) restartAt(name, site string) {
	m := c.machine(name)
	c.crash(m)
	m.cfg.Self.Site = site
	c.start(m)
}

// retireLaptop does all that the command does.
func (c *heldCamp) retireLaptop(name, site string) {
	c.t.Helper()
	m := c.machine(name)
	m.cfg.Retiring = true
	c.restartAt(name, site)
	c.run(2 * time.Second)
	m.step(Call(func(sv *Service) error { sv.Retire(); return nil }))
	if c.run(6 * time.Second); m.report().HoldToLeave() != "" {
		c.t.Fatalf("%s has not left the hold %+v", name, m.db.log.Tables().Hold("ridge"))
	}
	c.crash(m)
	m.cfg.Retiring = false
}

func TestALaptopGivesCoversOnlyOnceAnOfficeHasHeardOfIt(t *testing.T) {
	c := newHeldCamp(t, ridge+"new laptop ridge off\n")
	c.link(false, longDark)
	c.start(c.machine("new"))
	c.restartAt("post", "ridge")
	c.run(20 * time.Second)
	c.book("new", false)
	c.book("e41", true)
	c.link(true, longLight)
	c.expectAwaited()
	c.link(false, longDark)
	c.book("new", true)
}

func TestASpareServerBorrowsNoHold(t *testing.T) {
	c := newHeldCamp(t, ridge+"spare camp ridge off\n")
	c.link(false, longDark)
	c.start(c.machine("spare"))
	c.run(20 * time.Second)
	c.book("spare", false)
}

// The office last heard of it elsewhere, and so would not name it to a wiped server.
func TestALaptopThatComesBackToItsDarkCampGivesNoCovers(t *testing.T) {
	c := newHeldCamp(t, ridge)
	c.link(false, longDark)
	for _, site := range []string{"office", "ridge", "ridge"} {
		c.restartAt("e41", site)
		c.run(20 * time.Second)
	}
	c.book("e41", false)
	c.link(true, longLight)
	c.link(false, longDark)
	c.book("e41", true)
}

func TestAHoldWaitsForNoLaptopThatHasBeenRetired(t *testing.T) {
	for _, site := range []string{"ridge", "office"} {
		t.Run("at "+site+", before its server restarts", func(t *testing.T) {
			c := newHeldCamp(t, ridge)
			c.retireLaptop("e41", site)
			c.restartAt("hq", "office")
			c.crash(c.machine("post"))
			c.run(longLight)
			c.expectAwaited("post")
			c.start(c.machine("post"))
			c.run(longLight)
			c.expectAwaited()
		})
	}
	t.Run("after it has borrowed", func(t *testing.T) {
		c := newHeldCamp(t, ridge)
		c.link(false, longDark)
		c.book("e41", true)
		c.restartAt("e41", "office")
		c.run(10 * time.Second)
		c.retireLaptop("e41", "office")
		c.link(true, longLight)
		c.expectAwaited()
	})
}

func TestARetiredLaptopThatIsStartedAgainGivesNoCovers(t *testing.T) {
	c := newHeldCamp(t, ridge)
	c.link(false, longDark)
	c.machine("e41").step(Call(func(sv *Service) error { sv.Retire(); return nil }))
	c.run(time.Second)
	c.restartAt("e41", "ridge")
	c.run(20 * time.Second)
	c.book("e41", false)
}

func TestOnlyItsOwnSitesServerCanSayThatALaptopIsRetired(t *testing.T) {
	for _, stolen := range []wire.Member{{Name: "stolen", Site: "ridge", Role: wire.Laptop}, {Name: "stolen", Site: "valley", Role: wire.Camp}} {
		t.Run(stolen.Site, func(t *testing.T) {
			c := newHeldCamp(t, ridge)
			c.link(false, longDark)
			c.loseLaptopWithACover()
			hq := c.machine("hq")
			hq.say(hq.greeted(stolen), wire.Census{{Name: "e41", Site: "ridge", Role: wire.Laptop, Level: booking.KeepersLevel, Retired: keyOf("e41")}})
			c.link(true, longLight)
			c.expectAwaited("post", "e41")
		})
	}
}

func TestARetiredLaptopsFolderGivesCoversUnderANewKey(t *testing.T) {
	c := newHeldCamp(t, ridge+"e42 laptop ridge off\n")
	c.retireLaptop("e41", "ridge")
	old, again := c.machine("e41"), c.machine("e42")
	again.tailDisk, again.historyDisk = *old.tailDisk.Clone(), *old.historyDisk.Clone()
	c.start(again)
	c.run(longLight)
	c.link(false, longDark)
	c.book("e42", true)
	c.crash(again)
	c.link(true, longLight)
	c.expectAwaited("post", "e42")
}
