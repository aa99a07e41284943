package sim

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/origin"
	"emberline/internal/origin/origintest"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

func (m *machine) proofs() origin.Notary {
	return prover{origintest.Notary{Name: m.name, Voter: m.role == wire.Voter}, m.world.credentials}
}

// A prover parses credentials only if nobody in its run has yet.
type prover struct {
	origintest.Notary
	read readCredentials
}

type readCredentials map[bayou.Credentials]*reading

type reading struct {
	mandate  origin.Mandate
	err      error
	vouchers []schema.KeyID
}

func (p prover) reading(shown *bayou.Credentials) *reading {
	r := p.read[*shown]
	if r == nil {
		r = &reading{vouchers: p.Notary.Vouchers(shown)}
		r.mandate, r.err = p.Notary.Examine(shown)
		r.mandate.Sources, p.read[*shown] = slices.Clip(r.mandate.Sources), r
	}
	return r
}

func (p prover) Vouchers(shown *bayou.Credentials) []schema.KeyID {
	return slices.Clone(p.reading(shown).vouchers)
}

func (p prover) Examine(shown *bayou.Credentials) (origin.Mandate, error) {
	r := p.reading(shown)
	return r.mandate, r.err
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
