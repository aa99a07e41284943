package api

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"emberline/client"
	"emberline/internal/replica"
)

// A replica that has met two logs, or has been replaced, calls nothing final. Its crews go on booking
// and reading, and are shown everything as tentative. What can only be had as final is refused.

// dispute marks an answer of such a replica. It returns how to encode that, or the refusal that takes its place.
func (s *Server) dispute(c *call, answer any) (json.Options, error) {
	why := s.Node.Disputed()
	if why == "" {
		return encodeOptions, nil
	}
	c.w.Header().Set(client.DisputedHeader, "true")
	_, isLog := answer.(*client.LogPage)
	if c.r.Method == http.MethodGet && (isLog || c.query.wait || c.query.view == replica.Committed) {
		return encodeOptions, disputedProblem(why)
	}
	return json.JoinOptions(encodeOptions, json.WithMarshalers(json.JoinMarshalers(
		json.MarshalFunc(func(client.State) ([]byte, error) { return []byte(`"` + client.Tentative + `"`), nil }),
		editing(func(r *client.Result) { r.Commit, r.CoveredBy, r.Reason = 0, "", cmp.Or(r.Reason, why) }),
		editing(func(b *client.Booking) { b.Covered = false }),
		editing(func(c *client.Claim) { c.Made = 0 }),
	))), nil
}

// editing changes each value of a type before it is encoded as usual.
func editing[T any](edit func(*T)) *json.Marshalers {
	return json.MarshalToFunc(func(_ *jsontext.Encoder, value *T) error {
		edit(value)
		return errors.ErrUnsupported
	})
}

func disputedProblem(why string) error {
	return problem(http.StatusServiceUnavailable, "", why, "ask at another replica, or read the tentative view here")
}
