package e2e

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"emberline/internal/lab/cluster"
)

func TestPlannedClusterKeepsWritesAcrossRestarts(t *testing.T) {
	t.Parallel()
	const officeHost, campHost = "127.0.0.1", "localhost"
	l := &lab{t: t, dir: t.TempDir()}
	plan := cluster.Plan{
		Offices: [][]string{{officeHost, officeHost, officeHost}},
		Camps:   [][]string{{campHost}},
		Laptops: 1,
		// Below the ports that labs claim, and unlikely to meet another run of this test.
		FirstPort: 9200 + 10*rand.N(100),
	}
	_, err := plan.Write(l.dir)
	l.must(err)
	l.Cluster, err = cluster.Open(l.dir)
	l.must(err)
	host := func(name string) cluster.Host {
		h := cluster.Host{Plan: l.dir, Name: name, Binary: emberline, Data: filepath.Join(l.dir, name)}
		t.Cleanup(func() { l.must(h.Kill(context.Background())) })
		l.must(h.Start(t.Context()))
		return h
	}
	office, camp := host(officeHost), host(campHost)
	l.submitAll(l.at("voter-1"), fleet())

	l.must(office.Kill(t.Context()))
	l.submit(l.at("camp-1-laptop-1"), bookTender("e41:1"))
	l.must(camp.Kill(t.Context(), "camp-1-laptop-1"))
	if _, err := l.at("camp-1-laptop-1").Status(t.Context()); err == nil {
		t.Error("a killed laptop answers")
	}
	l.status("camp-1-server")

	l.must(camp.Start(t.Context())) // the server still runs, and must be left alone
	l.must(office.Start(t.Context()))
	l.settle("voter-1", "voter-2", "voter-3", "camp-1-server", "camp-1-laptop-1")
	if r := l.result(l.at("voter-2"), "e41:1"); r.Commit == 0 {
		t.Errorf("the laptop's write is %s", describe(r))
	}
}
