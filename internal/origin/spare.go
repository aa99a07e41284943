package origin

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// A write that rests on a voter's signature is dropped if that voter turns out to be stolen. So a voter keeps the
// origin's proof of each run that comes with its own signature, and passes that on in preference.

// keepSpare gives the writes of those runs a proof for the Checker to fill in. Their signatures are verified only when they are used.
func keepSpare(m wire.Signed) {
	var open bayou.Run
	start := 0
	for i, w := range m.Writes {
		if !open.Takes(w) {
			open, start = bayou.Run{}, i
		}
		if open.Add(w); m.Proofs[i].Signature == nil {
			continue
		}
		proofs := make([]bayou.Proof, i+1-start)
		for j := range proofs {
			proofs[j].Spare, m.Writes[start+j].Proof = true, &proofs[j]
		}
		w.Proof.Signature, open = *m.Proofs[i].Signature, bayou.Run{}
	}
}

// haveSpare reports of each write whether it is in a run that a sound signature of its origin's in the message covers.
func (s *Sender) haveSpare(writes wire.Writes) []bool {
	spare, later := make([]bool, len(writes)), map[bayou.Stream]*bayou.Write{}
	for i, w := range slices.Backward(writes) {
		next := later[w.Stream]
		if delete(later, w.Stream); w.Proof == nil || w.HasOnlyCredentials() {
			continue
		}
		inRun := w.EndsRun() || i+1 < len(writes) && writes[i+1] == next && next.Stamp == w.Stamp
		covered := inRun && next != nil && next.Seq == w.Seq+1 && next.Proof.Before == extend(w.Proof.Before, w)
		if spare[i] = covered || endsSoundly(s.notary, w); spare[i] {
			later[w.Stream] = w
		}
	}
	return spare
}
