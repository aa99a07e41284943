package api

import (
	"bufio"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/trust"
)

var quiet = slog.New(slog.DiscardHandler)

func TestASessionHeaderCostsLittleMemory(t *testing.T) {
	s, header := newVoter(t), strings.Repeat("1,", 500_000)+"1"
	for _, c := range []struct {
		path, token string
		status      int
	}{{"/healthz", "", 200}, {"/nowhere", "", 404}, {"/v1/resources", "", 401}, {"/v1/resources", s.token, 400}} {
		r, w := httptest.NewRequest(http.MethodGet, c.path, nil), httptest.NewRecorder()
		r.Header.Set(client.SessionHeader, header)
		r.Header.Set("Authorization", "Bearer "+c.token)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s.server.ServeHTTP(w, r)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; w.Code != c.status || took > 20<<20 {
			t.Errorf("%s: got %d, and 1 MB of header took %d MB", c.path, w.Code, took>>20)
		}
		if c.token == "" && w.Header().Get(client.SessionHeader) != header {
			t.Errorf("%s: a stranger's header was not handed back as it came", c.path)
		}
	}
}

func TestAnEventStreamEndsWhenItsTokenExpires(t *testing.T) {
	var ahead atomic.Int64
	c := newCluster(t)
	s := c.voter(node.Config{Wall: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }})
	req := must(http.NewRequest(http.MethodGet, s.url+"/v1/events", nil))
	req.Header.Set("Authorization", "Bearer "+must(c.authority.Token("visitor", trust.Crew, time.Now().Add(time.Hour))))
	resp := must(http.DefaultClient.Do(req))
	defer resp.Body.Close()
	same(t, resp.StatusCode, http.StatusOK)

	ahead.Store(int64(2 * time.Hour))
	must(s.Submit(t.Context(), book("later:1", "T-1", 1, 2), final))
	for lines := bufio.NewReader(resp.Body); ; {
		if line, err := lines.ReadString('\n'); err == io.EOF {
			return
		} else if err != nil || strings.Contains(line, "later:1") {
			t.Fatalf("the stream of an expired token gave %q, %v", line, err)
		}
	}
}

func TestAPanicInARouteEndsOnlyItsRequest(t *testing.T) {
	c := newCluster(t)
	id := must(c.authority.Enrol("laptop", "laptop"))
	n := must(node.Start(node.Config{Dir: t.TempDir(), Site: "camp", Listen: "127.0.0.1:0", Identity: id, Log: quiet}))
	server := New(Config{Node: n, Identity: id, Log: quiet})
	ask := func(path string) int {
		defer func() { _ = recover() }() // as net/http does
		r, w := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+c.token(trust.Crew))
		server.ServeHTTP(w, r)
		return w.Code
	}
	server.mount([]route{
		{method: http.MethodGet, path: "/abort", rights: trust.Crew, serve: func(*call) (any, error) { panic(http.ErrAbortHandler) }},
		{method: http.MethodGet, path: "/open", serve: func(*call) (any, error) { panic("a stranger has found a fault") }},
		{method: http.MethodGet, path: "/fault", rights: trust.Crew, serve: func(*call) (any, error) { panic("a fault") }},
	})
	ask("/abort")
	ask("/open")
	same(t, ask("/healthz"), http.StatusOK)
	ask("/fault")
	same(t, []int{ask("/healthz"), ask("/v1/status")}, []int{http.StatusOK, http.StatusOK})
	if err := n.Close(); err != nil {
		t.Error(err)
	}
}
