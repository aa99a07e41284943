package origin

import (
	"runtime"
	"slices"
	"sync"

	"emberline/internal/bayou"
)

// A claim is a signature that has yet to be verified.
type claim struct {
	write     *bayou.Write // that it ends with
	span      *span
	signer    *examined
	chain     bayou.Digest
	signature *bayou.Signature
	covered   bool // by a later one in the message
}

// shareMin is the least work, a few milliseconds, that is worth another core.
const shareMin = 64

// refuted returns the claims that are false, in order. A backlog that a voter vouches for has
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
