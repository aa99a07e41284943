package torture

import (
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/cluster/clustertest"
	"emberline/internal/lab/history"
	"emberline/internal/long"
)

// Seen from outside, a camp that is cut off is like one that never passes its writes on.
func TestAFencedRunDestroysADiskOnlyBehindACommittedWrite(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("runs real processes")
	}
	binary, err := clustertest.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{
		Lab:    cluster.Spec{Dir: t.TempDir(), Binary: binary, Voters: 1, Camps: 1, Link: "leo"},
		Fenced: true,
		Log:    slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	lab, err := cluster.Up(t.Context(), cfg.Lab)
	if err != nil {
		t.Fatal(err)
	}
	defer lab.Down()
	record, err := history.Create(filepath.Join(cfg.Lab.Dir, RecordFile))
	if err != nil {
		t.Fatal(err)
	}
	defer record.Close()
	v := newVandal(cfg, lab, &load{line: newLine(lab.Token, record, 1)}, nil)
	a := &attack{vandal: v, ctx: t.Context(), stop: t.Context().Done(), rng: rand.New(rand.NewPCG(1, 0))}
	a.targets = all("camp")(a)
	server, c := a.targets[0], v.load.newCaller()

	a.backUp(server)
	v.must(lab.Cut(server.Site))
	written := c.write(a.ctx, server, fillers(c, 1)...)
	if written.Code != http.StatusOK {
		t.Fatalf("the write was not acknowledged: %+v", written)
	}
	v.fenceWait = time.Second // nothing can commit, however long it is given
	a.wipe()
	a.restore()
	if v.fenced.Load() != 0 || v.spared.Load() != 2 {
		t.Fatalf("with the link cut, %d disks were destroyed and %d spared", v.fenced.Load(), v.spared.Load())
	}

	a.heal()
	v.fenceWait = fenceWait
	for try := 0; v.fenced.Load() == 0; try++ {
		if try == 10 {
			t.Fatal("no disk is destroyed though the link is back")
		}
		a.wipe()
	}
	read := &history.Op{Kind: history.ReadResult, Key: written.Writes[0].ID, Aside: true}
	if c.do(a.ctx, all("voter")(a)[0], read, url.Values{}); len(read.Results) != 1 || read.Results[0].State != history.Committed {
		t.Errorf("the write from before the fence has not committed: %+v", read)
	}
	if err := v.failures(); err != nil {
		t.Error(err)
	}
}
