package booking

import (
	"errors"
	"fmt"
	"testing"

	"emberline/internal/knownbug"
)

func symptomIf(shows bool, what string) error {
	if shows {
		return errors.New(what)
	}
	return nil
}

func TestACopyOfTheStateForgesNoCoveredTicket(t *testing.T) {
	f, theirs := newFire(t), wants("AB60-120").from(ben)
	forged := heldCamp(f).send("b:1", theirs, "booked A60-120") // that takes the tables, and no key
	other := f.leave("other")
	theirs.UseTicket(f.Tables, "b:1", forged)
	other.answer("b:1", theirs)
	e, _ := f.decide(other.waiting[0])
	knownbug.Stands(t, "access-1", symptomIf(outline(decoded(t, e.result)) == "booked A60-120", "another site has booked inside the hold"))
}

func TestCancelsOfMadeUpBookingsLeaveTheBase(t *testing.T) {
	f := newFire(t)
	for i := range 100 {
		f.write(t, fmt.Sprint("a:", i+1), ending(fmt.Sprint("nothing-", i), ana))
	}
	f.now = 5000
	f.forget(1440)
	f.forget(2880)
	knownbug.Stands(t, "access-3", symptomIf(f.Standing("nothing-7").IsCancelledFor(ana.Name), "they are still there after two archives"))
}
