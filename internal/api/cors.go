package api

import (
	"fmt"
	"net/http"
	"regexp"
	"time"

	"github.com/rs/cors"

	"emberline/client"
)

// preflightAge is how long a browser may remember that a request is allowed. Asking again costs
// a round trip, and Chromium accepts no more than this.
const preflightAge = 2 * time.Hour

// Origins lists the web sites, other than the replica's own, whose pages may read its answers.
// An origin may have one * in its host, and * alone allows every site.
type Origins []string

var originForm = regexp.MustCompile(`^(\*|[A-Za-z][A-Za-z0-9+.-]*://[^/?#@*\s]*\*?[^/?#@*\s]+)$`)

// Validate refuses what no browser would send, such as an origin that ends in a slash.
func (o Origins) Validate() error {
	for _, origin := range o {
		if !originForm.MatchString(origin) {
			return fmt.Errorf("%q is not an origin; give a scheme, a host and perhaps a port, as in https://dispatch.example.org", origin)
		}
	}
	return nil
}

// fromOtherSite reports whether a browser has sent the request for a page that is neither the replica's own
// nor of an allowed origin. CORS keeps such a page from reading the answer, but not from asking.
//
// On plain HTTP a browser names only the origin, which can't be compared with a Host that a proxy has replaced.
// The replica's own page therefore sends a header that no other site's can send without being allowed to.
func (c *call) fromOtherSite() bool {
	return c.r.Header.Get("Emberline-Page") == "" && new(http.CrossOriginProtection).Check(c.r) != nil && c.w.Header().Get("Access-Control-Allow-Origin") == ""
}

// allow adds the CORS headers. It never allows credentials: the API has no cookies, and a page
// can do only what the bearer token that it was given may do.
func (o Origins) allow(h http.Handler) http.Handler {
	if len(o) == 0 {
		return h // the library would take an empty list for every origin
	}
	return cors.New(cors.Options{
		AllowedOrigins:      o,
		AllowedMethods:      []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete},
		AllowedHeaders:      []string{"Authorization", "Content-Type", client.SessionHeader, client.FirstSessionHeader, client.MethodOverrideHeader, lastEventParam.name},
		ExposedHeaders:      []string{client.SessionHeader, client.StaleHeader, client.DisputedHeader, client.ForgottenHeader, client.ReleaseHeader, "Retry-After"},
		AllowPrivateNetwork: true, // a replica is usually on loopback or in a camp's network
		MaxAge:              int(preflightAge.Seconds()),
	}).Handler(h)
}
