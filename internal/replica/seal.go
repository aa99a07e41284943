package replica

import (
	"fmt"

	"emberline/internal/bayou"
	"emberline/internal/trust"
)

// The primary seals each block before it proposes it. Only voters see a proposal, so a
// seal that has reached anybody else is that of a commit.

// A Notary makes and checks the signatures on commits. It must be safe for concurrent use.
type Notary interface {
	// Certificates returns this replica's own, for others to pass to Voter.
	Certificates() []byte
	Sign(statement []byte) [trust.SignatureSize]byte
	// Voter returns the key in a certificate, if that is of a voter of this cluster.
	Voter(certificates []byte) (trust.VoterKey, error)
}

// Vet returns a check for the blocks of a history that comes from elsewhere, given the
// certificates that came with it. It must see all blocks, in order.
func Vet(notary Notary, certificates [][]byte) (func(bayou.Block) error, error) {
	known := newSealers(notary)
	if _, err := known.learn(certificates); err != nil {
		return nil, err
	}
	var before bayou.Point
	return func(b bayou.Block) error {
		if err := known.check(b); err != nil {
			return err
		}
		if b.First != before.Commit+1 || !b.Continues(before.Digest) {
			return fmt.Errorf("%w: %d to %d don't match their seal", errForged, b.First, b.Last())
		}
		before = bayou.Point{Commit: b.Last(), Digest: b.Digest}
		return nil
	}, nil
}
