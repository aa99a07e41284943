package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"

	"emberline/client"
)

// narrow returns a way to a replica that refuses any line of over 8 KiB, as proxies do.
func narrow(t *testing.T, replica string) []string {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(replica)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if max(len(r.RequestURI), len(r.Header.Get(client.SessionHeader)), len(r.Header.Get(client.FirstSessionHeader))) > 8000 {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return []string{server.URL}
}

func TestLongListsAndSessionsPassAProxy(t *testing.T) {
	s := newVoter(t)
	must(s.Submit(t.Context(), put("T-14", 44), final))
	long := strings.Repeat(s.Session()+",", 600) + s.Session()
	crew := client.New(client.Config{URLs: narrow(t, s.url), Token: s.token, Session: long})
	ids := make([]string, client.FollowMax)
	var writers sync.WaitGroup
	for i := range ids {
		ids[i] = fmt.Sprintf("a%0120d:1", i)
		writers.Go(func() {
			_, err := crew.Submit(t.Context(), book(ids[i], "T-14", i, i+1), client.FirstSentWith(long))
			if err == nil {
				_, err = crew.Booking(t.Context(), ids[i])
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	told := map[string]bool{}
	for event, err := range crew.Events(t.Context(), client.Follow{Writes: ids}) {
		if told[must(event, err).Result.ID] = true; len(told) == len(ids) {
			break
		}
	}
}

func TestAJoinedSessionAsksForAllThatItsTokensDo(t *testing.T) {
	s := newVoter(t)
	must(s.Submit(t.Context(), put("T-14", 44), final))
	for tokens, status := range map[string]int{s.Session() + ",1": http.StatusOK, s.Session() + ",99": http.StatusServiceUnavailable, "1,nonsense": http.StatusBadRequest} {
		var joined client.Joined
		answer := s.raw("POST /v1/session", "tokens="+tokens, client.MethodOverrideHeader, "GET")
		if err := json.Unmarshal([]byte(answer.text), &joined); err != nil {
			t.Fatal(err)
		}
		same(t, s.raw("GET /v1/resources?timeout=0", "", client.SessionHeader, joined.Session).StatusCode, status)
	}
	s.raw("POST /v1/session", "tokens=1", client.MethodOverrideHeader, "GET", "Authorization", "").want(t, http.StatusUnauthorized, "Authorization")
	s.raw("POST /v1/writes", "{}", client.MethodOverrideHeader, "PUT").want(t, http.StatusBadRequest, client.MethodOverrideHeader)
}
