package sim

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// Two of the thief's twins differ only in when they were accepted, and the ledger first sees their commit without a body.
func TestTheFirstVoterSaysWhichOfTwoLikeTwinsHasCommitted(t *testing.T) {
	for chosen := range 2 {
		w := newWorld(1, Options{})
		l, sub := w.ledger, w.requests.fleet()[0]
		var twins [2]*bayou.Write
		for i := range twins {
			r := requestOf(&bayou.Write{Body: sub.Body})
			r.Accepted = uint32(epoch.Unix()) + uint32(i)
			twins[i] = &bayou.Write{Name: bayou.Name{Stream: 1, Seq: 1}, ID: sub.ID, Body: r.Encode()}
			l.acceptStolen(twins[i])
		}
		var primary booking.Rules
		primary.Tick(epoch)
		result, _ := primary.Decide(state.New(), twins[chosen])
		hash := primary.Hash(sub.Body)
		if err := l.commit(&bayou.Entry{Name: twins[0].Name, ID: sub.ID, Result: result}, bayou.Request{Hash: hash}); err != nil {
			t.Fatal(err)
		}
		voter := &process{world: w, machine: &machine{role: wire.Voter}}
		if voter.checkRequest(l.at(1), bayou.Request{Hash: hash, Body: twins[chosen].Body}); w.err != nil {
			t.Errorf("twin %d is refused: %v", chosen, w.err)
		}
		if voter.checkRequest(l.at(1), bayou.Request{Hash: hash, Body: twins[1-chosen].Body}); w.err == nil {
			t.Error("two voters may have different bodies")
		}
	}
}
