package booking

import (
	"fmt"
	"testing"
)

// A hold is not access control; see the rule for thieves in spec/limits.md.
func TestACopyOfTheStateIsEnoughToMakeACoveredTicket(t *testing.T) {
	f, theirs := newFire(t), wants("AB60-120").from(ben)
	forged := heldCamp(f).send("b:1", theirs, "booked A60-120") // that takes the tables, and no key
	other := f.leave("other")
	theirs.UseTicket(f.Tables, "b:1", forged)
	other.answer("b:1", theirs)
	e, _ := f.decide(other.waiting[0])
	equal(t, "another site's book inside the hold", outline(decoded(t, e.result)), "booked A60-120")
}

// Their books may yet arrive; see spec/threats.md.
func TestCancelsOfUnknownBookingsOutlastArchives(t *testing.T) {
	f := newFire(t)
	for i := range 100 {
		f.write(t, fmt.Sprint("a:", i+1), ending(fmt.Sprint("nothing-", i), ana))
	}
	f.now = 5000
	f.forget(1440)
	f.forget(2880)
	equal(t, "the cancel stands", f.Standing("nothing-7").IsCancelledFor(ana.Name), true)
}
