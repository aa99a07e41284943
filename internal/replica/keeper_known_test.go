package replica

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/knownbug"
	"emberline/internal/state"
)

// holdUnless returns the symptom of a bug, unless the office's hold is as it should be.
func (c *heldCamp) holdUnless(right func(*state.Hold) bool, symptom string) error {
	if h := c.machine("hq").db.log.Tables().Hold("ridge"); !right(h) {
		return fmt.Errorf("%s: %+v", symptom, h)
	}
	return nil
}

func isInForce(h *state.Hold) bool { return h.InForce }

func TestACampWithTwoServersHasKeepersAsSoonAsItHasItsHold(t *testing.T) {
	t.Parallel()
	c := &heldCamp{network: &network{t: t, cuts: map[[2]string]bool{}, streams: map[bayou.Stream]string{}}}
	c.found(ridge+"second camp ridge off\n", 0)
	c.startAtOffice("second")
	c.run(10 * time.Second)
	for _, server := range []string{"post", "second"} {
		c.machine(server).withheld = []string{"writes"} // or a join that is on its way would outlast the cut
	}
	for c.atOffice("put", holdForRidge); c.machine("post").db.log.Tables().HoldCount() == 0; {
		c.run(beat)
	}
	c.link(false, longDark)
	knownbug.Stands(t, "cover-2", c.holdUnless(func(h *state.Hold) bool { return len(booking.Servers(c.machine("hq").db.log.Tables(), h)) > 0 }, "nobody may cover"))
}

func TestAHoldWaitsForALaptopThatOnlyTheLostServerHadMet(t *testing.T) {
	c := newHeldCamp(t, "hq voter office\npost camp ridge\ne41 laptop ridge off\n")
	c.link(false, longDark)
	c.start(c.machine("e41"))
	c.run(20 * time.Second)
	c.loseLaptopWithACover()
	c.wipe("post")
	c.start(c.machine("post"))
	c.link(true, longLight)
	knownbug.Stands(t, "cover-3", c.holdUnless(isInForce, "the hold is stood down without the laptop"))
}

func TestAHoldThatWasReliedOnComesIntoForceThoughItsServerIsPutBack(t *testing.T) {
	c := newHeldCamp(t, ridge)
	post := c.machine("post")
	tail, history, mark := post.tailDisk.Clone(), post.historyDisk.Clone(), post.cfg.Mark
	c.crash(c.machine("hq"))
	c.run(longDark + 10*time.Second)
	c.loseLaptopWithACover()
	c.crash(post)
	post.tailDisk, post.historyDisk, post.cfg.Mark = *tail.Clone(), *history.Clone(), mark
	c.start(c.machine("hq"))
	c.start(post)
	c.run(longLight)
	knownbug.Stands(t, "cover-4", c.holdUnless(isInForce, "the hold is dormant, with a covered booking on a laptop"))
}
