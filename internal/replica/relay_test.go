package replica

import (
	"errors"
	"testing"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// A block's seal doesn't cover its requests, so a stolen server could otherwise rewrite them.
func TestAVoterBehindACampTakesOnlyRequestsThatAVoterHasSigned(t *testing.T) {
	primary := newTestPrimary()
	primary.Accept("hq:1", cancelBody, time.Unix(1e9, 0))
	block := primary.commitAll()[0]
	block.Requests = []bayou.Request{{Body: cancelBody}}
	for _, forged := range []bool{false, true} {
		g := newVoterAmong(t, "second", "third")
		camp := g.reach(wire.Member{Name: "relay", Site: "afar", Role: wire.Camp}, wire.Status{Hops: 2, Primary: "second"})
		g.pass(4*time.Second, func() { g.say(camp, wire.Status{Commit: 1, Hops: 2, Primary: "second"}) })
		if asked := only[wire.Fetch](g.sent(camp)); len(asked) != 1 {
			t.Fatalf("it has asked %+v", asked)
		}
		answer := wire.Fetched{Block: wire.AppendWithRequests(nil, block), Sealer: somePrimaryKey}
		if answer.Signature = somePrimary.Sign(answer.Statement()); forged {
			answer.Block[len(answer.Block)-1]++
		}
		if err := g.deliver(camp, answer); errors.Is(err, auth.ErrForged) != forged || (g.db.head() == 0) != forged {
			t.Errorf("forged is %v, and it is at commit %d after %v", forged, g.db.head(), err)
		}
	}
}

func TestACampFetchesRequestsForNoLaptop(t *testing.T) {
	g := install(t, server).switchOn()
	up := g.reach(office, wire.Status{Commit: 1, Hops: 1, Primary: office.Name})
	g.say(g.greeted(thief), wire.Fetch{}, wire.Fetch{Path: wire.Path{keyOf("second")}})
	if asked := only[wire.Fetch](g.sent(up)); len(asked) > 0 {
		t.Errorf("it has asked %+v", asked)
	}
}

// It may be the next primary, and would then commit later writes without these.
func TestAVoterThatHasPassedARangeOnIsNotTakenToHoldIt(t *testing.T) {
	g := newVoterAmong(t, "second", "third")
	l := g.greeted(wire.Member{Name: "second", Site: "afar", Role: wire.Voter})
	w := honestWrite(7, 1)
	g.say(l, wire.After{Path: wire.Path{keyOf(server.Name)}}, wire.Writes{w})
	if g.pass(voterPatience, nil); len(g.offeredOn(l)) != 1 {
		t.Error("it is never sent the write")
	}
}
