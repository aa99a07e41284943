package wire

import (
	"emberline/internal/bayou"
	"emberline/internal/release"
)

// Shared is a block that has been coded once for any number of far links. It arrives as Commits.
// A link must carry those of one SharedEncoder from the first on, in order, with no other commits between them.
type Shared struct {
	First, Last bayou.CSN
	Sealer      [8]byte
	EndsSegment bool
	frame       []byte
	tips        []bayou.Name // the last write of each stream in it
}

func (Shared) kind() kind { return kindSharedCommits }

// A SharedEncoder codes consecutive blocks with a model that belongs to no connection. Its zero value is ready for use.
type SharedEncoder struct{ e Encoder }

// Encode codes the next block, in the link version that every peer reads.
func (s *SharedEncoder) Encode(b bayou.Block) Shared {
	s.e.Far, s.e.Link, b.Packed, b.Requests = true, release.LinkMin, nil, nil
	frame := s.e.Encode(Commits{b})
	if kind(frame[0]) == kindColumnCommits {
		frame[0] = byte(kindSharedCommits)
	}
	return Shared{First: b.First, Last: b.Last(), Sealer: b.Seal.Sealer, EndsSegment: b.Seal.EndsSegment, frame: frame, tips: b.Tips()}
}
