package origin_test

import (
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/origin"
	"emberline/internal/state"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A voter has the middle of a run only on a stolen voter's word.
func TestNoRelayCanHideOnWhoseWordAVoterHasAWrite(t *testing.T) {
	voter, stolen, relay := enrol("v", wire.Voter), enrol("stolen", wire.Voter), enrol("relay", wire.Laptop)
	held := voter.submit(token("e41", trust.Crew), 3, 1)
	plain := voter.keys.Vouch(held[0].Stream)
	held[1].Proof = bayou.Hearsay(voter.keys.Vouch(held[0].Stream, stolen.id.KeyID()))
	trusting, wary := enrol("trusting", wire.Voter), enrol("wary", wire.Voter)
	wary.keys = origin.Distrusting(wary.keys, func(key state.KeyID) bool { return key == stolen.id.KeyID() })

	got := connect(voter, trusting).send(held)
	expect(t, "at a voter that has not heard", got, held)
	if keys := trusting.keys.Vouchers(got[1].Proof.Papers); !slices.Equal(keys, []state.KeyID{voter.id.KeyID(), stolen.id.KeyID()}) {
		t.Errorf("it is told that the write rests on %v", keys)
	}
	expect(t, "at one that has", connect(voter, wary).send(held))

	relayed := connect(voter, relay).send(held)
	expect(t, "through a relay", connect(relay, trusting).send(relayed), held)
	expect(t, "through a relay, at one that has heard", connect(relay, wary).send(relayed))
	relayed[1].Proof.Papers = plain
	expect(t, "under the voter's plain papers", connect(relay, wary).send(relayed[1:2]))
	expect(t, "under its next signature", connect(relay, wary).send(relayed[1:]))
}
