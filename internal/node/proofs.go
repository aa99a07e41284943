package node

import (
	"emberline/internal/origin"
	"emberline/internal/wire"
)

// Signatures of tentative writes are checked and passed on outside the lock, by the
// goroutines that read and write a link or a file.

func (r *run) newSender(to wire.Role) *origin.Sender {
	return origin.NewSender(r.proofs, r.self.Role, to)
}

// newChecker takes what the other side's certificate says.
func (r *run) newChecker(from wire.Member) *origin.Checker {
	return origin.NewChecker(r.proofs, r.self, from, func(err error) {
		r.cfg.Log.Warn("refusing the writes of a stream", "from", from.Name, "err", err)
	})
}
