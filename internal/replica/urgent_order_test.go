package replica

import (
	"testing"

	"emberline/internal/booking"
	"emberline/internal/schema"
)

func TestAnUrgentWriteQueuesForAnOutageThatKeepsItFromAUnit(t *testing.T) {
	outage := booking.Request{Op: booking.OutOfService, Resource: schema.Resource{ID: "T-14"}, Window: schema.Window{Start: 60, End: 120}}
	for _, keep := range []bool{false, true} {
		g, book := laptopAfter(t).early(), bookingAt(60)
		book.Keep, book.Needs[0].Else = keep, []booking.Fallback{{Shift: 600}}
		g.submit(new(Session), sending("outage", outage))
		if why := g.submit(new(Session), urgently("new", book)).queued; (why == "") != keep {
			t.Errorf("with keep %t, the reason to queue is %q", keep, why)
		}
	}
}

func TestAnUrgentEditQueuesForTheFailedAmendThatItNames(t *testing.T) {
	for _, version := range []string{"failed", "old"} {
		g, failing, amend := laptopAfter(t, bookingT14).early(), bookingAt(200), bookingAt(300)
		failing.Op, failing.Booking, failing.Needs[0].Resource = booking.Amend, "old", "T-99"
		amend.Op, amend.Booking, amend.IfVersion = booking.Amend, "old", version
		g.submit(new(Session), sending("failed", failing))
		if why := g.submit(new(Session), urgently("new", amend)).queued; (why == "") != (version == "old") {
			t.Errorf("with the version %s, the reason to queue is %q", version, why)
		}
	}
}
