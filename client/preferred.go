package client

import (
	"context"
	"net/http"
	"sync"
	"time"
)

const (
	lookEvery    = 30 * time.Second
	lookPatience = 5 * time.Second
	// lookPath is a read that a replica serves only if it has all that the session has.
	lookPath = "/v1/resources?limit=1"
)

// A start says at which replica calls begin. A failure moves it on, and a look that succeeds brings it back to the first.
type start struct {
	mu       sync.Mutex
	at       int       // only ever rises, and stands for the replica at%len(urls)
	returns  int       // counts the looks that have succeeded
	lookedAt time.Time // or when it last moved on
	calls    int       // the writes and the waits for a commit that are under way
	looking  bool
	served   string // the session of the last look, if that was served while the session was in use
}

func (s *start) current() (at, returns int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.at, s.returns
}

// moveOn takes a failure. Those of concurrent calls move it only once.
func (s *start) moveOn(failed int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.at == failed {
		s.at, s.lookedAt = failed+1, time.Now()
	}
}

// begin counts a write or a wait as under way until it ends. The end of any call looks back.
func (c *Client) begin(r *request) (end func(*error)) {
	s, counted, began := c.start, 0, time.Now()
	if r.body != nil || r.query.Has("wait") {
		counted = 1
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls += counted
	return func(err *error) {
		s.mu.Lock()
		s.calls -= counted
		at := s.at
		s.mu.Unlock()
		if len(c.urls) > 0 {
			c.lookBack(c.urls[at%len(c.urls)], r.body != nil && *err == nil && time.Since(began) < lookPatience)
		}
	}
}

// lookBack is for a call or a stream that has used a replica. If that is not the first, it asks now and then whether the first
// is back. It does so aside, since the first may be silent, and a write that it had been sent would then be in doubt.
//
// One answer counts only if the session can't have grown meanwhile. Otherwise the two replicas might each lack a part of it, and
// if one of them is cut off, neither would serve its reads. A busy client therefore asks again as soon as it has just written.
// A replica that has that write too is in touch with the other, and will get the rest. Other calls can change the tokens and add nothing.
func (c *Client) lookBack(using string, justWrote bool) {
	s := c.start
	s.mu.Lock()
	defer s.mu.Unlock()
	grown := justWrote && s.served != "" && s.served != c.Session()
	if using == c.urls[0] || s.looking || !grown && time.Since(s.lookedAt) < lookEvery {
		return
	}
	s.looking, s.served, s.lookedAt = true, "", time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), lookPatience)
		defer cancel()
		tokens, err := c.shortSession(ctx)
		session := joinTokens(tokens)
		served := err == nil && c.serves(ctx, c.urls[0], session)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.looking = false; served && (grown || s.calls == 0 && c.Session() == session) {
			s.at, s.returns = s.at+len(c.urls)-s.at%len(c.urls), s.returns+1
		} else if served {
			s.served = session
		}
	}()
}

// serves reports whether a replica answers within a session. The caller sees nothing of that, so its session stays as it is.
func (c *Client) serves(ctx context.Context, url, session string) bool {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url+lookPath, nil)
	if err != nil {
		return false
	}
	req.Header.Set("Authorization", c.bearer)
	req.Header.Set(SessionHeader, session)
	resp, err := c.do(req)
	if err != nil {
		return false
	}
	resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}
