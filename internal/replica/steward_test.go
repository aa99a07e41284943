package replica

import (
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// The camp relies on its hold a minute after the last word, whatever has happened at the office.
func TestARestartOfEveryVoterDoesNotPutAHoldOff(t *testing.T) {
	g := newVoterAmong(t)
	g.run()
	camp := g.greeted(wire.Member{Name: "camp-server", Site: "camp", Role: wire.Camp})
	hold := booking.Request{Op: booking.PutHold, Hold: &state.HoldTerms{ID: "ridge", Site: "camp", Resources: []string{"T-14"}, Window: state.Window{End: 1000}}}
	g.submit(new(Session), Submission{ID: "put", Body: byAdmin(putOfT14)}, Submission{ID: "hold", Body: byAdmin(hold)})
	g.run()
	g.drop(camp)
	expect := func(after time.Duration, inForce bool, when string) {
		t.Helper()
		g.pass(after, nil)
		if h := g.db.log.Tables().Hold("ridge"); h == nil || h.InForce != inForce {
			t.Fatalf("%s the hold is %+v", when, h)
		}
	}
	expect(23*time.Second, false, "28 s after the last word")
	g.restart()
	expect(12*time.Second, false, "before a camp that is in reach would have dialed again")
	expect(8*time.Second, true, "48 s after the last word")
}
