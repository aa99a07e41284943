package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
)

// MethodOverrideHeader is GET in a POST that stands for one, and whose body is the query.
const MethodOverrideHeader = "X-HTTP-Method-Override"

// lineBytesMax is the longest query or header that is sent as one. Proxies commonly allow 8 KiB.
const lineBytesMax = 6000

const joinPath = "/v1/session"

// One request joins about joinBytesMax of tokens, since proxies commonly allow 1 MiB. Each counts as at
// least joinTokenBytesMin, since a replica takes only 4,096.
const joinBytesMax, joinTokenBytesMin = 256 << 10, 128

// Joined answers a request to join session tokens.
type Joined struct {
	Session string `json:"session" doc:"Send it in place of the tokens."`
}

// A joiner lets the requests that find too many tokens at one time share one join.
type joiner struct {
	turn  chan struct{}
	begun atomic.Uint64 // counts the joins

	// The last that has ended, for whoever has the turn.
	ended  uint64
	tokens []string
	err    error
}

// shortSession returns tokens that fit a header, and cover the session as it is now.
func (c *Client) shortSession(ctx context.Context) ([]string, error) {
	if tokens := c.session.current(); fit(tokens) {
		return tokens, nil
	}
	j := &c.joiner
	before := j.begun.Load()
	select {
	case j.turn <- struct{}{}:
		defer func() { <-j.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if j.ended > before { // it began after this call, so it has all that this must cover
		return j.tokens, j.err
	}
	number := j.begun.Add(1)
	all := c.session.current()
	joined, err := c.join(ctx, joinTokens(all))
	if ctx.Err() != nil {
		return nil, errors.Join(ctx.Err(), err)
	}
	c.session.advance(all, joined)
	j.ended, j.tokens, j.err = number, []string{joined}, err
	return j.tokens, err
}

func fit(tokens []string) bool {
	size := -1
	for _, token := range tokens {
		size += len(token) + 1
	}
	return size <= lineBytesMax
}

// join has a replica make one token of several. It takes no place in flight, since those may all be waiting for it.
func (c *Client) join(ctx context.Context, tokens string) (string, error) {
	if len(tokens) <= lineBytesMax || !strings.Contains(tokens, ",") {
		return tokens, nil
	}
	var part []string // it begins with the union of the earlier parts
	size, all := 0, strings.Split(tokens, ",")
	for i, token := range all {
		if part, size = append(part, token), size+max(len(token), joinTokenBytesMin); size < joinBytesMax && i < len(all)-1 {
			continue
		}
		r := newRequest(http.MethodGet, joinPath, nil)
		r.query.Set("tokens", joinTokens(part))
		r.placed = true
		joined, err := call[Joined](ctx, c, r)
		if err != nil {
			return "", err
		} else if joined.Session == "" {
			return "", errors.New("the answer to a join has no session")
		}
		part, size = []string{joined.Session}, 0
	}
	return part[0], nil
}
