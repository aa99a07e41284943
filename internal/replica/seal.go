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

// A sealer seals one primary's blocks, in order.
type sealer struct {
	notary  Notary
	key     trust.KeyID
	details bayou.Details // at the end of the last block
}

func (r *Replica) newSealer() sealer {
	return sealer{notary: r.cfg.Seals, key: r.sealers.own, details: r.details}
}

func (s *sealer) seal(b bayou.Block) bayou.Seal {
	s.details = s.details.Extend(b, new(rules))
	return bayou.Seal{Sealer: s.key, Details: s.details, Signature: s.notary.Sign(s.details.Statement(b.Last(), b.Digest))}
}

// Vet returns a check for the blocks of a history that comes from elsewhere, given the
// certificates that came with it. It must see each range's blocks in order. Digests are
// left to the next start, which follows their chain anyway.
func Vet(notary Notary, certificates [][]byte) (func(bayou.Block) (bayou.Block, error), error) {
	known := newSealers(notary)
	if _, err := known.learn(certificates); err != nil {
		return nil, err
	}
	var before bayou.Details
	return func(b bayou.Block) (bayou.Block, error) {
		if err := known.check(b.Last(), b.Digest, b.Seal); err != nil {
			return b, err
		}
		confirmed, err := before.Confirm(b)
		if err != nil {
			return b, fmt.Errorf("%w: %d to %d: %w", errForged, b.First, b.Last(), err)
		}
		before = b.Seal.Details
		return confirmed, nil
	}, nil
}
