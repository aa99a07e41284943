package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/trust"
)

func TestARequestThatHasEndedTheReplicaIsRefusedAfterTheRestart(t *testing.T) {
	c := newCluster(t)
	id, token := must(c.authority.Enrol("laptop", "laptop")), c.token(trust.Crew)
	start := func(dir string) (*node.Node, func(body string) int) {
		n := must(node.Start(node.Config{Dir: dir, Site: "camp", Listen: "127.0.0.1:0", Identity: id, Log: quiet}))
		server := New(Config{Node: n, Identity: id, Log: quiet})
		server.mount([]route{{method: http.MethodPost, path: "/fault", rights: trust.Crew, serve: func(c *call) (any, error) {
			if string(must(io.ReadAll(c.r.Body))) != "harmless" { // a write without a request panics in its step
				_, _ = n.Submit(c.r.Context(), &replica.WriteCall{Writes: []replica.Write{{ID: "e41:1"}}, Session: new(session.Session)})
			}
			return &health{}, nil
		}}})
		return n, func(body string) int {
			defer func() { _ = recover() }() // as net/http does
			r, w := httptest.NewRequest(http.MethodPost, "/fault", strings.NewReader(body)), httptest.NewRecorder()
			r.Header.Set("Authorization", "Bearer "+token)
			server.ServeHTTP(w, r)
			return w.Code
		}
	}
	// A folder stays locked after a crash until the process ends, so the restart is in another.
	first, second := t.TempDir(), t.TempDir()
	if n, _ := start(second); n.Close() != nil {
		t.Fatal(n.Err())
	}
	n, ask := start(first)
	if ask("poison"); n.Close() == nil {
		t.Fatal("a panic in a step has not stopped the node")
	}
	often := strings.Replace(string(must(os.ReadFile(filepath.Join(first, "SHUNNED")))), `"crashes":1`, `"crashes":9`, 1) // so that it outlasts a slow test
	if err := os.WriteFile(filepath.Join(second, "SHUNNED"), []byte(often), 0o600); err != nil {
		t.Fatal(err)
	}
	n, ask = start(second)
	same(t, []int{ask("poison"), ask("harmless")}, []int{http.StatusServiceUnavailable, http.StatusOK})
	if err := n.Close(); err != nil {
		t.Error(err)
	}
}

func TestMetricsShowTheMoreSilentOfTwoNamesakes(t *testing.T) {
	fleet := []client.Replica{{Name: "ridge-server", SilentS: 1}, {Name: "ridge-server", SilentS: 900}}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { collectFleet(slices.Clone(fleet), out) }))
	values := map[string]float64{}
	for _, family := range must(registry.Gather()) {
		values[family.GetName()] = family.Metric[0].GetGauge().GetValue()
	}
	same(t, values["emberline_replica_silent_seconds"], 900.0)
}

func TestMetricsOutliveTwoMachinesOfOneName(t *testing.T) {
	replaced := replica.Status{Replica: "north", Primary: "north", Links: []replica.LinkStatus{{Peer: "east", Sent: 1}, {Peer: "east", Sent: 2}}}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { collect(replaced, out) }))
	values := map[string]float64{}
	for _, family := range must(registry.Gather()) {
		values[family.GetName()] = family.Metric[0].GetCounter().GetValue() + family.Metric[0].GetGauge().GetValue()
	}
	same(t, []float64{values["emberline_link_sent_bytes_total"], values["emberline_primary"]}, []float64{3, 0})
}
