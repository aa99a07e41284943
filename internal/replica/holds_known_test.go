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
