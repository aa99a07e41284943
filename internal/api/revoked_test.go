package api

import (
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/store"
	"emberline/internal/trust"
)

// guarded returns a sound request with a token for each route that needs one, by the route's name.
func (s *site) guarded(token string) map[string]*http.Request {
	write := string(must(json.Marshal(book("", "T-3", 1, 2))))
	bodies := map[string]string{
		"/v1/writes": write, "/v1/writes/batch": `{"writes": [` + write + `]}`,
		"/v1/positions": `{"positions": [{"resource": "T-1", "lat": 44.02, "lon": -121.31}]}`,
	}
	requests := map[string]*http.Request{}
	for _, rt := range s.server.documented() {
		if rt.rights != anybody {
			path := regexp.MustCompile(`\{\w+\}`).ReplaceAllString(rt.path, "T-1")
			r := httptest.NewRequestWithContext(s.t.Context(), rt.method, path, strings.NewReader(bodies[rt.path]))
			r.Header.Set("Authorization", "Bearer "+token)
			requests[rt.method+" "+rt.path] = r
		}
	}
	return requests
}

// refusesEverywhere tries each route with a token.
func (s *site) refusesEverywhere(token string) {
	s.t.Helper()
	for name, r := range s.guarded(token) {
		w := httptest.NewRecorder()
		if s.server.ServeHTTP(w, r); w.Code != http.StatusUnauthorized {
			s.t.Fatalf("%s: a revoked token got %d %.200q", name, w.Code, w.Body)
		}
	}
}

// revoke makes a token's revocation final.
func (s *site) revoke(token string) {
	id := must(s.server.Identity.Verify(token)).Token.ID.String()
	same(s.t, must(s.Submit(s.t.Context(), client.Write{Revoke: &client.Revoke{Token: id}}, final)).Outcome, client.Applied)
}

// heldBack returns an address that leads to another once open has been called.
func heldBack(t *testing.T, to string) (addr string, open func()) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	return l.Addr().String(), func() {
		go func() {
			for in, err := l.Accept(); err == nil; in, err = l.Accept() {
				if out, err := net.Dial("tcp", to); err == nil {
					go func() { io.Copy(in, out); in.Close() }()
					go func() { io.Copy(out, in); out.Close() }()
				}
			}
		}()
	}
}

// An answerWatcher calls first just before the first byte of an answer.
type answerWatcher struct {
	*httptest.ResponseRecorder
	first func()
}

func (w *answerWatcher) Write(b []byte) (int, error) {
	if w.Body.Len() == 0 {
		w.first()
	}
	return w.ResponseRecorder.Write(b)
}

// A lateBody calls first before it gives anything.
type lateBody struct {
	io.ReadCloser
	first func()
}

func (b lateBody) Read(p []byte) (int, error) {
	b.first()
	return b.ReadCloser.Read(p)
}

func TestARevokedTokenGetsNothingThatItWaitedForAtAStartingReplica(t *testing.T) {
	c := newCluster(t)
	voter, stolen := c.voter(node.Config{}), c.token(trust.Admin)
	voter.revoke(stolen)
	way, open := heldBack(t, voter.peer)
	laptop := c.start("laptop", "laptop", node.Config{Join: []string{way}})
	requests := laptop.guarded(stolen)
	var asking sync.WaitGroup
	for _, rt := range laptop.server.documented() {
		name := rt.method + " " + rt.path
		r, patient := requests[name], slices.ContainsFunc(rt.params, func(p param) bool { return p.name == timeoutParam.name })
		if patient && !strings.HasPrefix(rt.path, "/v1/writes") && rt.rights < trust.Admin || name == "GET /v1/writes/{id}" {
			r.URL.RawQuery = "timeout=30s"
		} else if name != "GET /v1/backup" {
			continue // it doesn't wait for the replica to catch up, which can't yet know better
		}
		asking.Go(func() {
			w := httptest.NewRecorder()
			if laptop.server.ServeHTTP(w, r); w.Code == http.StatusOK {
				t.Errorf("%s was answered: %.200q", name, w.Body)
			}
		})
	}
	time.Sleep(300 * time.Millisecond) // a request that is slower meets the revocation without waiting
	open()
	asking.Wait()
	laptop.refusesEverywhere(stolen)
}

func TestABodyThatComesAfterItsRevocationChangesNothing(t *testing.T) {
	c := newCluster(t)
	s := c.voter(node.Config{})
	file := s.raw("GET /v1/carry", "").text
	for _, rt := range s.server.documented() {
		if rt.body == nil || rt.rights == anybody {
			continue
		}
		stolen, name, w := c.token(trust.Admin), rt.method+" "+rt.path, httptest.NewRecorder()
		r, before := s.guarded(stolen)[name], must(s.Status(t.Context())).Commit
		if rt.path == "/v1/carry" {
			r.Body = io.NopCloser(strings.NewReader(file))
		}
		r.Body = lateBody{r.Body, sync.OnceFunc(func() { s.revoke(stolen) })}
		s.server.ServeHTTP(w, r)
		after := must(s.Submit(t.Context(), put("T-9", 44), final)).Commit
		if w.Code != http.StatusUnauthorized || after != before+2 {
			t.Errorf("%s: got %d %.200q, and %d other commits", name, w.Code, w.Body, after-before-2)
		}
	}
}

func TestARevocationEndsAFileThatIsBeingSent(t *testing.T) {
	c := newCluster(t)
	s := c.voter(node.Config{})
	var fleet []client.Write
	for range 5000 { // with names that don't compress, so that the files have many pieces
		fleet = append(fleet, put(rand.Text()+rand.Text(), 44))
	}
	must(s.SubmitBatch(t.Context(), fleet, final))
	for _, rt := range s.server.documented() {
		if rt.media != octetStream {
			continue
		}
		stolen := c.token(trust.Admin)
		r := s.guarded(stolen)[rt.method+" "+rt.path]
		if rt.path == "/v1/carry" {
			r.URL.RawQuery = "after=0"
		}
		func() {
			defer func() {
				if cause := recover(); cause != http.ErrAbortHandler {
					t.Errorf("%s: the file was not cut short: %v", rt.path, cause)
				}
			}()
			s.server.ServeHTTP(&answerWatcher{httptest.NewRecorder(), func() { s.revoke(stolen) }}, r)
		}()
		s.refusesEverywhere(stolen)
	}
}

// awaitRefusal waits until a revocation has come.
func (s *site) awaitRefusal(token string) {
	s.t.Helper()
	for began := time.Now(); s.raw("GET /v1/status", "", "Authorization", "Bearer "+token).StatusCode == http.StatusOK; time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			s.t.Fatal("the revocation has not come")
		}
	}
}

func TestARestoredOrWipedReplicaRemembersARevocation(t *testing.T) {
	c := newCluster(t)
	voter, stolen, keys := c.voter(node.Config{}), c.token(trust.Admin), t.TempDir()
	laptop := c.start("laptop", "laptop", node.Config{KeyDir: keys, Join: []string{voter.peer}})
	must(laptop.Resource(t.Context(), "T-1", client.Timeout(time.Minute)))
	backup, restored := laptop.raw("GET /v1/backup", "").text, t.TempDir()
	voter.revoke(stolen)
	laptop.awaitRefusal(stolen)
	laptop.stop()
	voter.stop()
	must(node.Restore(restored, laptop.server.Identity, strings.NewReader(backup)))
	for _, dir := range []string{restored, t.TempDir()} {
		laptop = c.start("laptop", "laptop", node.Config{Dir: dir, KeyDir: keys})
		laptop.refusesEverywhere(stolen)
		laptop.raw("GET /v1/status", "").want(t, 200, "")
		laptop.stop()
	}
}

func TestAReplicaThatIsLowOnDiskTakesARevocation(t *testing.T) {
	c := newCluster(t)
	voter, dir := c.voter(node.Config{}), t.TempDir()
	laptop := c.start("laptop", "laptop", node.Config{Dir: dir, Join: []string{voter.peer}})
	must(laptop.Resource(t.Context(), "T-1", client.Timeout(time.Minute)))
	laptop.stop()
	earlier, later := c.token(trust.Admin), c.token(trust.Admin)
	voter.revoke(earlier)
	laptop = c.start("laptop", "laptop", node.Config{Dir: dir, Join: []string{voter.peer}, Reserve: 4 * must(store.FreeBytes(dir))})
	laptop.awaitRefusal(earlier)
	voter.revoke(later)
	laptop.awaitRefusal(later)
	laptop.refusesEverywhere(earlier)
	laptop.refusesEverywhere(later)
	same(t, must(laptop.Status(t.Context())).Commit, 3)
}
