package origin

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// Distrusting returns a Notary for which no signature is good that a voter's key makes once
// stolen reports it or one of its sources. That is asked each time, since a link may be older than the news.
func Distrusting(n Notary, stolen func(schema.KeyID) bool) Notary { return distrusting{n, stolen} }

type distrusting struct {
	Notary
	stolen func(schema.KeyID) bool
}

func (d distrusting) Examine(p *bayou.Credentials) (Mandate, error) {
	m, err := d.Notary.Examine(p)
	if signed := m.Signed; err == nil && m.Voter {
		m.Signed = func(chain bayou.Digest, signature bayou.Signature) bool {
			return !d.stolen(m.Key) && !slices.ContainsFunc(m.Sources, d.stolen) && signed(chain, signature)
		}
	}
	return m, err
}
