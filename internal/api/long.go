package api

import (
	"errors"
	"fmt"
	"io"
	"net/http"

	"emberline/client"
)

// Proxies allow a URL or a header about 8 KiB. So a long query may come as a body, and many session tokens may be joined beforehand.

// queryBytesMax is room for the tokens of all a session's open requests.
const queryBytesMax = 4 << 20

var tokensParam = param{name: "tokens", schema: text, doc: "give session tokens, separated by commas"}

// overridden returns the GET that a request stands for, or else the request itself.
func overridden(r *http.Request) *http.Request {
	if r.Method != http.MethodPost || r.Header.Get(client.MethodOverrideHeader) != http.MethodGet {
		return r
	}
	get := *r
	get.Method = http.MethodGet
	return &get
}

// rawQuery adds what the body has of the query. Call it only once the request is authorized, so that no stranger's body is read.
func (c *call) rawQuery() (string, error) {
	if c.r.Header.Get(client.MethodOverrideHeader) == "" || c.bearer == "" {
		return c.r.URL.RawQuery, nil
	}
	if c.r.Method != http.MethodGet {
		return "", invalid(client.MethodOverrideHeader, "only makes a GET of a POST", "leave it out")
	}
	form, err := io.ReadAll(http.MaxBytesReader(c.w, c.r.Body, queryBytesMax))
	if _, long := errors.AsType[*http.MaxBytesError](err); long {
		return "", problem(http.StatusRequestEntityTooLarge, "body", fmt.Sprintf("is over %d MiB", queryBytesMax>>20), "ask for less at a time")
	} else if err != nil {
		return "", problem(http.StatusRequestTimeout, "body", "did not arrive whole", "send it again")
	}
	return c.r.URL.RawQuery + "&" + string(form), nil
}

// joinSession answers with tokens that do for any later request what the given ones would. So one that can't be read leaves a trace.
func (s *Server) joinSession(c *call) (any, error) {
	union, unread := s.tokens.Decode(c.query.text(tokensParam))
	joined := client.Joined{Session: s.tokens.Encode(union)}
	if unread != nil {
		joined.Session += ",garbled"
	}
	return &joined, nil
}
