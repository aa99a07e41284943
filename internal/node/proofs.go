package node

import (
	"emberline/internal/origin"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// Signatures of tentative writes are checked and passed on outside the lock, by the
// goroutines that read and write a link or a file.

func (sh *shell) newSender(to wire.Role) *origin.Sender {
	return origin.NewSender(sh.proofs, sh.self.Role, to)
}

// newChecker takes what the other side's certificate says.
func (sh *shell) newChecker(from wire.Member) *origin.Checker {
	notary := sh.proofs
	// A server may hold honest writes that only a voter has signed, and be their only way out.
	// Their origins get round a laptop by themselves.
	if from.Role == wire.Laptop {
		notary = origin.Distrusting(notary, func(key state.KeyID) bool { return sh.barred.Load().Signatures(key) })
	}
	return origin.NewChecker(notary, sh.self, from, func(err error) {
		sh.cfg.Log.Warn("refusing the writes of a stream", "from", from.Name, "err", err)
	})
}
