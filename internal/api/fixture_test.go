package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/commit/quorum"
	"emberline/internal/lab/ports"
	"emberline/internal/node"
	"emberline/internal/trust"
)

// final is longer than any commit should take, even on a loaded machine.
var final = client.WaitCommitted(20 * time.Second)

// A cluster makes real replicas, in this process, under one authority.
type cluster struct {
	t         testing.TB
	authority *trust.Authority
}

// A site is a running replica, with an administrator's client.
type site struct {
	*client.Client
	t                testing.TB
	server           *Server
	url, peer, token string
	stop             func()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newCluster(t testing.TB) *cluster { return &cluster{t, must(trust.NewAuthority())} }

func (c *cluster) token(rights trust.Rights) string {
	return must(c.authority.Token("tester", rights, time.Time{}))
}

func freeAddress(t testing.TB) string {
	var pool ports.Pool
	t.Cleanup(pool.Release)
	return must(pool.Take())
}

func (c *cluster) start(name, role string, cfg node.Config) *site {
	cfg.Dir, cfg.Site, cfg.Listen = cmp.Or(cfg.Dir, c.t.TempDir()), "office", freeAddress(c.t)
	cfg.Identity, cfg.Log = must(c.authority.Enrol(name, role)), slog.New(slog.DiscardHandler)
	if role == "voter" {
		cfg.KeyDir = c.t.TempDir()
		if err := node.Found(cfg.Dir, cfg.KeyDir, cfg.Identity, quorum.FirstRoster(node.VoterOf(cfg.Identity))); err != nil {
			c.t.Fatal(err)
		}
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	n := must(node.Start(cfg))
	s := &site{t: c.t, url: "http://" + listener.Addr().String(), peer: cfg.Listen, token: c.token(trust.Admin)}
	s.server = New(Config{Node: n, Identity: cfg.Identity, Log: cfg.Log, Lab: new(LabClock)})
	s.Client = client.New(client.Config{URLs: []string{s.url}, Token: s.token, Attempts: 1})

	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- s.server.Serve(ctx, listener) }()
	s.stop = sync.OnceFunc(func() {
		stop()
		if err := errors.Join(<-stopped, n.Close()); err != nil {
			c.t.Error(err)
		}
	})
	c.t.Cleanup(s.stop)
	return s
}

// voter starts a commit group of one, with tenders T-1 to T-3 a hundredth of a degree apart.
func (c *cluster) voter(cfg node.Config) *site {
	s := c.start("voter", "voter", cfg)
	must(s.SubmitBatch(c.t.Context(), []client.Write{put("T-1", 44.01), put("T-2", 44.02), put("T-3", 44.03)}, final))
	return s
}

func newVoter(t testing.TB) *site { return newCluster(t).voter(node.Config{}) }

func hour(h int) time.Time { return time.Date(2099, time.August, 3, h, 0, 0, 0, time.UTC) }

func put(id string, lat float64) client.Write {
	return client.Write{PutResource: &client.Resource{ID: id, Kind: "tender", Lat: lat, Lon: -121.31, Tags: []string{"type1"}, InService: true}}
}

func book(id, resource string, from, to int, otherwise ...client.Fallback) client.Write {
	need := client.Need{Resource: resource, Start: hour(from), End: hour(to), Else: otherwise}
	return client.Write{ID: id, Book: &client.Book{Needs: []client.Need{need}}}
}

// A reply is a raw answer. If it is an error, its problem is filled in.
type reply struct {
	*http.Response
	text    string
	problem client.Problem
}

// raw sends "METHOD /path" with headers given as name and value, and checks what every
// answer must have.
func (s *site) raw(request, body string, headers ...string) reply {
	s.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	req := must(http.NewRequest(method, s.url+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+s.token)
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	r := reply{Response: must(http.DefaultClient.Do(req))}
	defer r.Body.Close()
	r.text = string(must(io.ReadAll(r.Body)))
	if r.Header.Get(client.SessionHeader) == "" {
		s.t.Errorf("%s: no session header", request)
	}
	if r.StatusCode != http.StatusOK {
		err := json.Unmarshal([]byte(r.text), &r.problem)
		if err != nil || r.Header.Get("Content-Type") != problemJSON || r.problem.Status != r.StatusCode || r.problem.Remedy == "" {
			s.t.Errorf("%s: not a problem with a remedy: %s", request, r.text)
		}
	}
	return r
}

func (r reply) want(t testing.TB, status int, field string) {
	t.Helper()
	if r.StatusCode != status || r.problem.Field != field {
		t.Errorf("%s: want %d naming %q, got %d %.400s", r.Request.URL.RequestURI(), status, field, r.StatusCode, r.text)
	}
}

// same compares values as the JSON that a client sees.
func same(t testing.TB, got, want any) {
	t.Helper()
	if got, want := string(must(json.Marshal(got, json.Deterministic(true)))), string(must(json.Marshal(want, json.Deterministic(true)))); got != want {
		t.Errorf("\n got %s\nwant %s", got, want)
	}
}
