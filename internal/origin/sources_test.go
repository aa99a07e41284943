package origin_test

import (
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/origin"
	"emberline/internal/schema"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A voter has the middle of a run only on a stolen voter's word.
func TestNoRelayCanHideOnWhoseWordAVoterHasAWrite(t *testing.T) {
	voter, stolen, relay := enrol("v", wire.Voter), enrol("stolen", wire.Voter), enrol("relay", wire.Laptop)
	held := voter.submit(token("e41", trust.Crew), 3, 1)
	plain := voter.keys.Vouch(held[0].Stream)
	held[0].Proof, held[2].Proof = nil, nil
	held[1].Proof = bayou.Secondhand(voter.keys.Vouch(held[0].Stream, stolen.id.KeyID()))
	trusting, wary := enrol("trusting", wire.Voter), enrol("wary", wire.Voter)
	wary.keys = origin.Distrusting(wary.keys, func(key schema.KeyID) bool { return key == stolen.id.KeyID() })

	got := connect(voter, trusting).send(held)
	expect(t, "at a voter that has not heard", got, held)
	if keys := trusting.keys.Vouchers(got[1].Proof.Credentials); !slices.Equal(keys, []schema.KeyID{voter.id.KeyID(), stolen.id.KeyID()}) {
		t.Errorf("it is told that the write rests on %v", keys)
	}
	expect(t, "at one that has", connect(voter, wary).send(held))

	relayed := connect(voter, relay).send(held)
	expect(t, "through a relay", connect(relay, trusting).send(relayed), held)
	expect(t, "through a relay, at one that has heard", connect(relay, wary).send(relayed))
	relayed[1].Proof.Credentials = plain
	expect(t, "under the voter's plain credentials", connect(relay, wary).send(relayed[1:2]))
	expect(t, "under its next signature", connect(relay, wary).send(relayed[1:]))
}

// Only the start of a chain names the sources, so no signature may reach further than one write.
func TestNoRelayCanHideTheSourcesOfALoneWriteBehindAnother(t *testing.T) {
	voter, relay, other := enrol("v", wire.Voter), enrol("relay", wire.Laptop), enrol("other", wire.Voter)
	held := voter.submit(token("e41", trust.Crew), 3, 1)
	credentials := voter.keys.Vouch(held[0].Stream, schema.KeyID{1})
	var relayed []*bayou.Write
	for _, w := range held {
		lone, start := *w, origin.LoneStart(credentials)
		lone.Proof = &bayou.Proof{Before: start, Signature: voter.keys.Sign(origin.Extend(start, w)), Credentials: credentials}
		relayed = append(relayed, &lone)
	}
	expect(t, "as they are", connect(relay, other).send(relayed), held)
	for _, w := range relayed {
		w.Proof.Credentials = voter.keys.Vouch(w.Stream)
	}
	for i := range relayed {
		expect(t, "under plain credentials", connect(relay, other).send(relayed[i:]))
	}
}

func TestARevokedVotersOwnWritesNeedTheirWarrantsAndNotItsWord(t *testing.T) {
	stolen, relay, wary := enrol("stolen", wire.Voter), enrol("relay", wire.Laptop), enrol("wary", wire.Voter)
	wary.keys = origin.Distrusting(wary.keys, func(key schema.KeyID) bool { return key == stolen.id.KeyID() })
	own := stolen.submit(token("e41", trust.Crew), 2, 1)
	expect(t, "through a relay", connect(relay, wary).send(connect(stolen, relay).send(own)), own)
	got := connect(stolen, wary).send(own)
	if expect(t, "from the voter", got, own); got[0].Proof == nil || !got[0].Proof.Spare {
		t.Error("it passes for the voter's bare word")
	}

	inAnotherName, inAnotherStream := *own[0], *own[0]
	inAnotherName.Body = stolen.body(token("ada", trust.Admin))
	expect(t, "in another name", connect(stolen, wary).send([]*bayou.Write{&inAnotherName}))
	inAnotherStream.Stream++
	inAnotherStream.Proof = bayou.Warranted(bayou.NewCredentials(inAnotherStream.Stream, own[0].Proof.Credentials.Text))
	expect(t, "in another stream", connect(stolen, wary).send([]*bayou.Write{&inAnotherStream}))
}

// It has been enrolled again under its name, and has its old data folder or a backup of that.
func TestAVoterWithANewKeyPassesOnWhatItKeptUnderItsOldOne(t *testing.T) {
	old, renewed, other, relay := enrol("v", wire.Voter), enrol("v", wire.Voter), enrol("other", wire.Voter), enrol("relay", wire.Laptop)
	held, source := old.submit(token("e41", trust.Crew), 5, 1), schema.KeyID{1}
	heard := old.keys.Vouch(held[0].Stream, source)
	held[2].Proof, held[3].Proof = bayou.Secondhand(heard), &bayou.Proof{Credentials: heard, Signature: bayou.Signature{0: 'l'}} // as in a folder of format 6

	expect(t, "through a relay", connect(relay, other).send(connect(renewed, relay).send(held)), held)
	got := connect(renewed, other).send(held)
	if expect(t, "at a voter", got, held); t.Failed() {
		return
	}
	for _, w := range got[2:4] {
		if !slices.Contains(other.keys.Vouchers(w.Proof.Credentials), source) {
			t.Errorf("write %d has lost its source", w.Seq)
		}
	}
}

// He signs under one author's warrant, and the relay would show the other's.
func TestAThiefWhoStartsAChainAsAVoterDoesLeavesNothingThatVotersRefuse(t *testing.T) {
	thief, relay, voter := enrol("thief", wire.Laptop), enrol("relay", wire.Camp), enrol("v", wire.Voter)
	held := slices.Concat(thief.submit(token("e41", trust.Crew), 1, 1), thief.submit(token("e42", trust.Crew), 1, 2))
	first, next := held[0].Proof, held[1].Proof
	next.Before = origin.LoneStart(first.Credentials)
	next.Signature = thief.keys.Sign(origin.Extend(next.Before, held[1]))
	link := connect(thief, relay)
	m := link.Prove(wire.Writes(held)).(wire.Signed)
	m.Proofs[1].Signer = first.Credentials.ID.Hash
	if taken := link.deliver(m); len(taken) > 0 {
		expect(t, "from the relay to a voter", connect(relay, voter).send(taken), taken)
	}
}
