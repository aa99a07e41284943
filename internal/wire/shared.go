package wire

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/wire/pattern"
)

// Shared is a block that has been coded once for any number of far links. It arrives as Commits.
// A link must carry those of one SharedEncoder from the first on, in order, with no other commits between them.
type Shared struct {
	First, Last bayou.CSN
	Sealer      [8]byte
	frame       []byte
	tips        []bayou.Name // the last write of each stream in it
}

func (Shared) kind() kind { return kindSharedCommits }

// Size returns the bytes of its frame.
func (m Shared) Size() int { return len(m.frame) }

// A SharedEncoder codes consecutive blocks with a model that belongs to no connection. Its zero value codes for the highest link version.
type SharedEncoder struct{ e Encoder }

// NewSharedEncoder returns one for the links of some version.
func NewSharedEncoder(link uint16) *SharedEncoder { return &SharedEncoder{Encoder{Link: link}} }

// Encode codes the next block.
func (s *SharedEncoder) Encode(b bayou.Block) Shared {
	s.e.Far, b.Packed, b.Requests = true, nil, nil
	frame := s.e.Encode(Commits{b})
	if kind(frame[0]) == kindColumnCommits {
		frame[0] = byte(kindSharedCommits)
	}
	return Shared{First: b.First, Last: b.Last(), Sealer: b.Seal.Sealer, frame: frame, tips: b.Tips()}
}

// pass returns a shared frame, which must not be changed. The connection forgets what it has kept for those commits.
func (e *Encoder) pass(m Shared) []byte {
	e.patterns = pattern.Encoder{} // the peer has one model for those
	e.ahead.dropUpTo(m.Last)
	e.columns.Received.Forget(slices.Values(m.tips))
	return m.frame
}
