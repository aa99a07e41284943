package holds

import (
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica/census"
	"emberline/internal/replica/local"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// The tests that need a whole replica, or several, are in package replica's holds_*_test.go.

var (
	ridge     = &state.Hold{HoldTerms: schema.HoldTerms{ID: "ridge", Site: "camp"}, Opened: 1}
	serverKey = schema.KeyID{1}
)

// startedVoter has heard nobody yet, and its clock begins at zero.
func startedVoter(now *time.Duration) *Manager {
	s := &Manager{servers: map[serverID]serverNews{}}
	s.Slept = func() time.Duration { return 0 }
	s.Env = &local.Env{Now: func() time.Duration { return *now }}
	s.Writes, s.Census = bayou.NewLog(new(booking.Rules), 1, nil, s.Now), new(census.Census)
	return s
}

func TestAVoterThatRestartsCountsASilenceFromAnothersLastWord(t *testing.T) {
	s := startedVoter(new(time.Duration))
	s.HearSites(wire.Sites{{Name: "camp", Key: serverKey, Ago: 25 * time.Second, Server: true}})
	if s.isDue(ridge, 4*time.Second) || !s.isDue(ridge, 5*time.Second) {
		t.Error("the hold is not due 30 s after the last word")
	}
}

// Otherwise voters whose links flap could keep a hold dormant while its camp relies on it.
func TestNewsThatGoesRoundTheVotersDoesNotPutAHoldOff(t *testing.T) {
	now := time.Minute
	s := startedVoter(&now)
	s.lookedAt = now
	s.HearSites(wire.Sites{{Name: "camp", Key: serverKey, Ago: time.Second, Server: true}})
	for range 29 {
		echo := s.lastWords(now)
		if len(echo) != 1 || s.isDue(ridge, now) {
			t.Fatalf("at %v it passes on %v, or the hold is due", now, echo)
		}
		now += time.Second
		s.lookedAt = now
		s.HearSites(echo)
	}
	if !s.isDue(ridge, now) {
		t.Error("the hold is not due 30 s after the last word")
	}
}
