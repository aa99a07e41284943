package demo

import (
	"context"
	"crypto/subtle"
	_ "embed"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/release"
)

//go:embed switches.js
var switchesScript string

// A switchboard stands between the browser and the replicas. It passes on the page and
// the API, and adds the routes under /demo/, of which no replica knows anything.
type switchboard struct {
	lab     *cluster.Cluster
	tokens  map[string]string // by name
	pages   []page
	servers []*http.Server

	mu      sync.Mutex
	cut     map[string]bool // by camp
	stopped string          // the office that is down, if one is
}

// A page is a link that signs in at one place in the cluster.
type page struct {
	Title string `json:"title"`
	URL   string `json:"url"`
}

func openSwitchboard(lab *cluster.Cluster, tokens map[string]string) (*switchboard, error) {
	b := &switchboard{lab: lab, tokens: tokens, cut: map[string]bool{"camp-1": false, "camp-2": false}}
	for _, place := range []struct {
		title, user string
		replica     func() string
	}{
		{"Engine 41, in camp 1", engine, func() string { return engineLaptop }},
		{"Hotshots 7, in camp 2", hotshots, func() string { return hotshotLaptop }},
		{"The dispatcher, at the office", dispatcher, b.runningVoter},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.close()
			return nil, err
		}
		server := &http.Server{Handler: b.routes(place.replica), ReadHeaderTimeout: 10 * time.Second}
		b.servers = append(b.servers, server)
		b.pages = append(b.pages, page{place.title, "http://" + listener.Addr().String() + "/#token=" + url.QueryEscape(tokens[place.user])})
		go server.Serve(listener)
	}
	return b, nil
}

func (b *switchboard) close() {
	for _, server := range b.servers {
		server.Close()
	}
}

func (b *switchboard) runningVoter() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if slices.Contains(b.votersOf(b.stopped), office) {
		return "voter-3"
	}
	return office
}

func (b *switchboard) votersOf(site string) (names []string) {
	for _, r := range b.lab.Replicas() {
		if r.Site == site {
			names = append(names, r.Name)
		}
	}
	return names
}

func (b *switchboard) routes(replica func() string) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if err := b.forward(w, r, replica()); err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
		}
	})
	mux.HandleFunc("GET /demo/switches.js", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/javascript; charset=utf-8")
		io.WriteString(w, switchesScript)
	})
	mux.Handle("GET /demo/switches", b.handler(func(*http.Request) error { return nil }))
	mux.Handle("POST /demo/cut/{camp}", b.handler(func(r *http.Request) error { return b.setCut(r.PathValue("camp"), true) }))
	mux.Handle("POST /demo/heal/{camp}", b.handler(func(r *http.Request) error { return b.setCut(r.PathValue("camp"), false) }))
	mux.Handle("POST /demo/stop", b.handler(func(r *http.Request) error { return b.stopPrimarysOffice(r.Context()) }))
	mux.Handle("POST /demo/start", b.handler(func(r *http.Request) error { return b.startAgain(r.Context()) }))
	return mux
}

func (b *switchboard) forward(w http.ResponseWriter, r *http.Request, name string) error {
	replica, err := b.lab.Replica(name)
	if err != nil {
		return err
	}
	target, err := url.Parse(replica.URL)
	if err != nil {
		return err
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0) // stopping replicas is the point
	proxy.ServeHTTP(w, r)
	return nil
}

// handler throws a switch under the lock, and answers with how all of them stand.
func (b *switchboard) handler(throw func(*http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.ReleaseHeader, release.Name) // the page takes no other answer
		if !b.admits(r) {
			http.Error(w, "open a link that the demo printed", http.StatusUnauthorized)
			return
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		w.Header().Set("Content-Type", "application/json")
		if err := throw(r); err != nil {
			w.WriteHeader(http.StatusConflict)
			json.NewEncoder(w).Encode(map[string]string{"detail": err.Error()})
			return
		}
		json.NewEncoder(w).Encode(map[string]any{"cut": b.cut, "stopped": b.stopped, "pages": b.pages})
	}
}

func (b *switchboard) admits(r *http.Request) bool {
	for _, token := range b.tokens {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) == 1 {
			return true
		}
	}
	return false
}

func (b *switchboard) setCut(camp string, cut bool) error {
	if _, known := b.cut[camp]; !known {
		return errors.New("there is no such camp")
	}
	throw := b.lab.Heal
	if cut {
		throw = b.lab.Cut
	}
	if err := throw(camp); err != nil {
		return err
	}
	b.cut[camp] = cut
	return nil
}

func (b *switchboard) stopPrimarysOffice(ctx context.Context) error {
	if b.stopped != "" {
		return errors.New("start " + b.stopped + " first: one office must run")
	}
	voter, err := b.lab.Replica(office)
	if err != nil {
		return err
	}
	status, err := client.New(client.Config{URLs: []string{voter.URL}, Token: b.lab.Token}).Status(ctx)
	if err != nil {
		return err
	}
	if status.Primary == "" {
		return errors.New("the voters are choosing a primary; try again in a moment")
	}
	primary, err := b.lab.Replica(status.Primary)
	if err != nil {
		return err
	}
	b.stopped = primary.Site
	for _, name := range b.votersOf(b.stopped) {
		err = errors.Join(err, b.lab.Kill(name))
	}
	return err
}

func (b *switchboard) startAgain(ctx context.Context) error {
	for _, name := range b.votersOf(b.stopped) {
		if err := b.lab.Start(context.WithoutCancel(ctx), name); err != nil {
			return err
		}
	}
	b.stopped = ""
	return nil
}
