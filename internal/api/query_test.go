package api

import (
	"net/http"
	"regexp"
	"testing"

	"github.com/go-json-experiment/json"

	"emberline/client"
)

func (s *site) refusedField(method, target string) string {
	request := must(http.NewRequest(method, s.url+target, nil))
	request.Header.Set("Authorization", "Bearer "+s.token)
	answer := must(http.DefaultClient.Do(request))
	defer answer.Body.Close()
	var p client.Problem
	if answer.StatusCode == http.StatusBadRequest {
		_ = json.UnmarshalRead(answer.Body, &p) // then it names no field
	}
	return p.Field
}

func TestEveryRouteNamesAParameterThatItDoesNotKnow(t *testing.T) {
	s := newVoter(t)
	for _, rt := range s.server.documented() {
		target := regexp.MustCompile(`\{\w+\}`).ReplaceAllString(rt.path, "T-1") + "?status=cancelled"
		if field := s.refusedField(rt.method, target); field != "status" {
			t.Errorf("%s %s is refused for %q", rt.method, target, field)
		}
	}
	for target, want := range map[string]string{
		"/v1/bookings?Crew=a":                  "Crew",
		"/v1/bookings?kind=tender":             "kind",
		"/v1/bookings?wait=committed":          "wait",
		"/v1/bookings?crew=a&crew=b":           "crew",
		"/v1/bookings?Emberline-Session=0":     "Emberline-Session",
		"/v1/resources/T-1?next=T-1":           "next",
		"/v1/bookings?crew=a&crew=a":           "",
		"/v1/bookings?resources=a&resources=b": "",
		"/v1/resources?next=T-1":               "",
		"/v1/status?stale=ok&timeout=1s":       "",
		"/v1/log?view=committed":               "",
		"/?utm_source=radio":                   "",
	} {
		if field := s.refusedField(http.MethodGet, target); field != want {
			t.Errorf("%s is refused for %q, want %q", target, field, want)
		}
	}
}
