package client

import (
	"net/http"
	"slices"
	"strings"
	"sync"
)

// SessionHeader carries the session token, in requests and in answers.
const SessionHeader = "Emberline-Session"

// FirstSessionHeader carries, beside that, the session token with which a write was first sent; see FirstSentWith.
const FirstSessionHeader = "Emberline-First-Session"

// DisputedHeader is "true" in an answer from a replica that calls nothing final, because it has met
// two logs or has been replaced. Status.Alarm says which.
const DisputedHeader = "Emberline-Disputed"

// StaleHeader is "true" in an answer from a replica that was behind the session; see Client.AllowStale.
const StaleHeader = "Emberline-Stale"

// ForgottenHeader is in a list that reaches into archived time, from a replica that has forgotten it. It gives
// the time before which the list is incomplete.
const ForgottenHeader = "Emberline-Forgotten-Before"

// ReleaseHeader names the replica's release.
const ReleaseHeader = "Emberline-Release"

// InFlightMax is the most requests that one session has open, beside as many that wait for a commit; more wait their turn.
// It thereby also bounds the tokens that a session holds.
const InFlightMax = 1024

// A session holds the tokens that no later answer has superseded. Tokens are opaque, and
// those from overlapping requests each lack the other's write, so all of them are sent
// with the next request and the replica answers with their union.
type session struct {
	mu     sync.Mutex
	tokens []string // replaced, never changed in place
}

func (s *session) current() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tokens
}

// advance replaces the tokens that a request carried with the one that answered it.
func (s *session) advance(sent []string, answer string) {
	if answer == "" {
		return
	}
	superseded := make(map[string]bool, len(sent)+1)
	for _, token := range sent {
		superseded[token] = true
	}
	superseded[answer] = true

	s.mu.Lock()
	defer s.mu.Unlock()
	kept := slices.DeleteFunc(slices.Clone(s.tokens), func(token string) bool { return superseded[token] })
	s.tokens = append(kept, answer)
}

func joinTokens(tokens []string) string { return strings.Join(tokens, ",") }

// An answer that shows nothing of a view and stores nothing doesn't replace the tokens. A replica of another cluster
// can't read them.

// sessionless are the routes whose reads show no view.
var sessionless = []string{joinPath, "/v1/status", "/v1/replicas", "/v1/keys", "/v1/voters", "/v1/upgrade", "/v1/carry", "/v1/backup"}

func showsNothing(method string, p *Problem) bool {
	return p.Status == http.StatusBadRequest || p.Status == http.StatusUnauthorized || p.Field == "path" ||
		p.Status == http.StatusServiceUnavailable && method == http.MethodGet
}
