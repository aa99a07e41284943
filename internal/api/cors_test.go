package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestOnlyNamedOriginsAreAllowed(t *testing.T) {
	s := newVoter(t)
	const ours = "https://dispatch.example.org"
	ask := func(allowed Origins, method, origin string) http.Header {
		r, w := httptest.NewRequest(method, "/v1/resources", nil), httptest.NewRecorder()
		r.Header.Set("Origin", origin)
		if method == http.MethodOptions {
			r.Header.Set("Access-Control-Request-Method", http.MethodGet)
			r.Header.Set("Access-Control-Request-Headers", "authorization,content-type,emberline-session,last-event-id")
		}
		allowed.allow(s.server).ServeHTTP(w, r)
		return w.Header()
	}
	for _, method := range []string{http.MethodOptions, http.MethodGet} {
		same(t, ask(nil, method, ours).Get("Access-Control-Allow-Origin"), "")
		same(t, ask(Origins{ours}, method, ours).Get("Access-Control-Allow-Origin"), ours)
		same(t, ask(Origins{ours}, method, ours+".evil.example").Get("Access-Control-Allow-Origin"), "")
	}
	// This request has no token. A page must be able to read a refusal too.
	same(t, ask(Origins{ours}, http.MethodGet, ours).Get("Access-Control-Expose-Headers"), "Emberline-Session, Emberline-Stale, Emberline-Disputed, Emberline-Forgotten-Before, Emberline-Release, Retry-After")
}

// A form's POST needs no preflight, so a browser sends it for any page.
func TestOtherSitesCannotUseUpSignInGuesses(t *testing.T) {
	s := newVoter(t)
	const ours = "https://dispatch.example.org"
	guess := func(origin string) int {
		r, w := httptest.NewRequest(http.MethodPost, "http://replica/v1/sign-in", strings.NewReader(`{"code": "wrong"}`)), httptest.NewRecorder()
		r.Header.Set("Origin", origin)
		Origins{ours}.allow(s.server).ServeHTTP(w, r)
		return w.Code
	}
	for range guessesEachMax {
		same(t, guess("https://evil.example"), http.StatusForbidden)
		same(t, guess("null"), http.StatusForbidden)
	}
	for _, origin := range []string{"", "http://replica", ours} {
		same(t, guess(origin), http.StatusNotFound)
	}
}

func TestOriginsHaveTheFormThatBrowsersSend(t *testing.T) {
	for origin, valid := range map[string]bool{
		"*": true, "http://localhost:5173": true, "https://*.example.org": true, "http://[::1]:80": true,
		"": false, "null": false, "example.org": false, "https://example.org/": false, "https://*.*.org": false,
	} {
		if err := (Origins{origin}).Validate(); (err == nil) != valid {
			t.Errorf("%q: %v", origin, err)
		}
	}
}
