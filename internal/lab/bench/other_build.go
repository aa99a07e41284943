package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"emberline/client"
	"emberline/internal/release"
)

func (h *harness) hasOtherRules(ctx context.Context) (bool, error) {
	if h.opts.Build == "" {
		return false, nil
	}
	status, err := h.voters()[0].api.Status(ctx)
	return status.Level < 4 || release.Level(status.Level) > release.LevelMax, err
}

// unjoined lets today's client talk to a build that has no route for joining session tokens.
// It answers a join with the tokens as they were, which any replica takes when no proxy is in between.
type unjoined struct{ *http.Transport }

func (t unjoined) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/v1/session" {
		return t.Transport.RoundTrip(r)
	}
	answer := fmt.Sprintf(`{"session": %q}`, r.Clone(r.Context()).FormValue("tokens"))
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{client.ReleaseHeader: {"other"}}, Body: io.NopCloser(strings.NewReader(answer))}, nil
}
