package replica

import (
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

// Writes that were lost with their laptops stay in a session. They must not crowd out the one that is on its way.
func TestAnAmendGuardsAgainstItsSessionsLatestWriteHoweverManyWereLost(t *testing.T) {
	for _, latest := range []bayou.Name{{Stream: 1, Seq: 1}, {Stream: 1 << 60, Seq: 1}, {Stream: 1000, Seq: 2}} {
		var lost Session
		for i := range 2 * booking.AfterMax {
			lost.wrote(bayou.Name{Stream: bayou.Stream(1000 + i), Seq: 1})
		}
		s := lost.Clone()
		s.wrote(latest)
		s.Join(lost) // the answer to a request that overlapped

		amend, accepted := booking.Request{Op: booking.Amend, Booking: "e41:1"}, booking.Request{}
		if err := accepted.Decode(booking.Accepted(amend.Encode(), "camp", s.Writes)); err != nil || !slices.Contains(accepted.After, latest) {
			t.Errorf("it guards against %v, and not %v (%v)", accepted.After, latest, err)
		}
	}
}
