package api

import (
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"emberline/internal/trust"
)

// A LabClock is a wall clock that the test bench can set wrong, or run fast to stamp 36
// hours of writes in seconds. The zero value tells the true time.
type LabClock struct {
	mu    sync.Mutex
	set   time.Time // the true time of the last adjustment
	shown time.Time // what the clock showed then
	rate  float64
}

// Now returns what the clock shows.
func (c *LabClock) Now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.at(time.Now())
}

func (c *LabClock) at(now time.Time) time.Time {
	if c.set.IsZero() {
		return now
	}
	return c.shown.Add(time.Duration(float64(now.Sub(c.set)) * c.rate))
}

// adjust makes the clock jump by offset, and then run at rate times true time.
func (c *LabClock) adjust(offset time.Duration, rate float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.shown = c.at(now).Add(offset)
	c.set, c.rate = now, rate
}

type clockSetting struct {
	OffsetMS int64   `json:"offset_ms"`
	Rate     float64 `json:"rate"`
}

// labRoutes are no part of the API, and stay out of its document. Profiles need no token,
// because go tool pprof can't send one.
func (s *Server) labRoutes() []route {
	profile := func(path string, h http.HandlerFunc) route {
		serve := func(*call) (any, error) { return rawAnswer(h), nil }
		return route{method: http.MethodGet, path: "/debug/pprof/" + path, sessionless: true, serve: serve}
	}
	return []route{
		{method: http.MethodPut, path: "/lab/clock", rights: trust.Admin, sessionless: true, serve: s.putClock},
		profile("", pprof.Index),
		profile("profile", pprof.Profile),
		profile("trace", pprof.Trace),
	}
}

func (s *Server) putClock(c *call) (any, error) {
	setting := clockSetting{Rate: 1}
	if err := newBody(c.r.Body).only(&setting); err != nil {
		return nil, err
	}
	if setting.Rate < 0 {
		return nil, invalid("rate", "is negative", "use offset_ms to go back")
	}
	s.Lab.adjust(time.Duration(setting.OffsetMS)*time.Millisecond, setting.Rate)
	return &setting, nil
}
