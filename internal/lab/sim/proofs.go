package sim

import (
	"emberline/internal/bayou"
	"emberline/internal/origin"
	"emberline/internal/origin/origintest"
	"emberline/internal/wire"
)

func (m *machine) proofs() origin.Notary {
	return origintest.Notary{Name: m.name, Voter: m.role == wire.Voter}
}

// startProofs has the connection's writes signed and checked. Whatever one honest replica
// has taken, the next must take too.
func (e *end) startProofs() {
	p := e.process
	self, peer := p.machine, e.peer.process.machine
	e.sender = origin.NewSender(self.proofs(), self.role, peer.role)
	// With no sites given, a laptop checks even what its own server passes on.
	e.checker = origin.NewChecker(self.proofs(), wire.Member{Role: self.role}, wire.Member{Role: peer.role}, func(err error) {
		if !e.touchesThief() {
			p.violate("protocol", "refuses writes from %s: %v", e.peer.name, err)
		}
		p.world.trace.detailf(p.machine.label, "refuses writes from %s: %v", e.peer.name, err)
		p.world.tally["streams refused"]++
	})
}

// unproved returns a write without its proof, which is each replica's own.
func unproved(w *bayou.Write) bayou.Write {
	bare := *w
	bare.Proof = nil
	return bare
}
