package origin

import (
	"crypto/sha256"
	"sync"

	"emberline/internal/bayou"
)

// sharedCredentialsMax is more than the links of one replica are ahead of each other, as a rule.
const sharedCredentialsMax = 4 << 10

// Sharing returns a Notary that checks each set of credentials once for all its callers.
// When a camp's server returns, all its laptops send it the same ones at the same time.
func Sharing(n Notary) Notary {
	return &sharing{Notary: n, mandates: memo[finding]{max: sharedCredentialsMax}}
}

type sharing struct {
	Notary
	mandates memo[finding]
}

type finding struct {
	Mandate
	err error
}

func (s *sharing) Examine(p *bayou.Credentials) (Mandate, error) {
	credentials := sha256.Sum256(append(scopeOf(p.ID.Stream), p.Text...)) // a thief could match the hash in their ID
	found := s.mandates.of(credentials, func() finding {
		m, err := s.Notary.Examine(p)
		return finding{m, err}
	})
	return found.Mandate, found.err
}

// A memo remembers at least the latest max answers, and at most twice as many, by the hash of
// their questions. Whoever asks while an answer is being worked out waits for it.
type memo[V any] struct {
	max         int
	mu          sync.Mutex
	recent, old map[[sha256.Size]byte]func() V
}

func (m *memo[V]) of(question [sha256.Size]byte, work func() V) V {
	m.mu.Lock()
	answer := m.recent[question]
	if answer == nil {
		if answer = m.old[question]; answer == nil {
			answer = sync.OnceValue(work)
		}
		if m.recent == nil || len(m.recent) >= m.max {
			m.old, m.recent = m.recent, map[[sha256.Size]byte]func() V{}
		}
		m.recent[question] = answer
	}
	m.mu.Unlock()
	return answer()
}
