package api

import (
	"net/http"
	"net/http/httptest"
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
	same(t, ask(Origins{ours}, http.MethodGet, ours).Get("Access-Control-Expose-Headers"), "Emberline-Session, Emberline-Stale, Retry-After")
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
