package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// voterThatLostItsCamp returns a primary, 5 s after its last word from a camp that has the dormant hold "ridge".
func voterThatLostItsCamp(t *testing.T) *rig {
	g := newVoterAmong(t)
	g.run()
	camp := g.greeted(wire.Member{Name: "camp-server", Site: "camp", Role: wire.Camp})
	hold := booking.Request{Op: booking.PutHold, Hold: &state.HoldTerms{ID: "ridge", Site: "camp", Resources: []string{"T-14"}, Window: state.Window{End: 1000}}}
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
	g.Rand = dice() // so the first switch has an id that is taken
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
