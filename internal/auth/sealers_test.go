package auth

import (
	"errors"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/trust"
)

func TestASealThatIsCheckedAheadVouchesForNoOtherBlock(t *testing.T) {
	checks := 0
	good := bayou.Block{First: 7, Entries: make([]bayou.Entry, 2), Digest: bayou.Digest{1}, Seal: bayou.Seal{Signature: bayou.Signature{2}}}
	s := &Sealers{list: []sealer{{VoterKey: trust.VoterKey{Signed: func(statement []byte, signature [trust.SignatureSize]byte) bool {
		checks++
		return string(statement) == string(good.Statement()) && signature == good.Seal.Signature
	}}}}}
	if s.CheckAhead(good); s.CheckBlock(good) != nil || checks != 1 {
		t.Errorf("a good seal took %d checks: %v", checks, s.CheckBlock(good))
	}
	for name, alter := range map[string]func(*bayou.Block){
		"end":       func(b *bayou.Block) { b.First++ },
		"digest":    func(b *bayou.Block) { b.Digest[31]++ },
		"flag":      func(b *bayou.Block) { b.Seal.EndsSegment = true },
		"sealer":    func(b *bayou.Block) { b.Seal.Sealer[0]++ },
		"signature": func(b *bayou.Block) { b.Seal.Signature[0]++ },
	} {
		b := good
		alter(&b)
		if s.CheckAhead(b); !errors.Is(s.CheckBlock(b), ErrForged) {
			t.Errorf("a block with another %s is believed", name)
		}
	}
}
