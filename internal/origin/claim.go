package origin

import (
	"runtime"
	"slices"
	"sync"

	"emberline/internal/bayou"
)

// A claim is a signature that has yet to be verified.
type claim struct {
	name      bayou.Name // of the write that it ends with
	signer    *examined
	chain     bayou.Digest
	signature *bayou.Signature
}

// shareMin is the least work, a few milliseconds, that is worth another core.
const shareMin = 64

// refuted returns the claims that are false, in order. A relay that takes over a backlog has
// one for each write, so they are shared out among half the cores.
func refuted(claims []claim) []claim {
	if len(claims) <= shareMin {
		return slices.DeleteFunc(claims, claim.holds)
	}
	shares := slices.Collect(slices.Chunk(claims, max(shareMin, 1+2*len(claims)/runtime.GOMAXPROCS(0))))
	var verifying sync.WaitGroup
	for i := range shares {
		verifying.Go(func() { shares[i] = slices.DeleteFunc(shares[i], claim.holds) })
	}
	verifying.Wait()
	return slices.Concat(shares...)
}

func (c claim) holds() bool { return c.signer.Signed(c.chain, *c.signature) }
