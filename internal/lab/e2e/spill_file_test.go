package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/long"
)

// deadWrites are enough for a voter to take a checkpoint, and for the first to reach a spill file's file.
const deadWrites = 140_000

func TestOldWritesOutlastTheSpillFileAndTheCheckpoint(t *testing.T) {
	long.Only(t)
	const voter, server = "voter-1", "camp-1-server"
	l := up(t, cluster.Spec{Voters: 1, Camps: 1})
	old := []client.Write{bookTender("e41:1"), bookTender("6f1c2a9e-5b7d-4c3a-9e21-0d8f4b6a7c55")}
	writes := append(slices.Clone(old), cancelOf("e41:2", old[0].ID), cancelOf("e41:3", old[1].ID))
	for i := range deadWrites {
		writes = append(writes, cancelOf(fmt.Sprint("desk:", i+1), old[0].ID))
		if i%20 == 0 {
			writes[len(writes)-1].ID = fmt.Sprint("loose-", i)
		}
	}
	for batch := range slices.Chunk(writes, 10_000) {
		l.submitAll(l.at(voter), batch)
	}
	l.settle()

	expectOldWrites := func(name string) {
		t.Helper()
		for i, want := range []string{"committed booked T-14/0", "committed booked T-22/2"} {
			l.expect(l.result(l.at(name), old[i].ID), want)
			r, err := l.at(name).Submit(t.Context(), old[i], client.WaitCommitted(patience))
			l.must(err)
			l.expect(r, want)
			if b, err := l.at(name).Booking(t.Context(), old[i].ID); err != nil || len(b.Slots) > 0 {
				t.Fatalf("at %s, the cancelled %s is %+v: %v", name, old[i].ID, b, err)
			}
			if _, err := l.at(voter).Submit(t.Context(), cancelOf(old[i].ID, "e41:9")); statusOf(err) != http.StatusConflict {
				t.Fatalf("another write under the id %s got %v", old[i].ID, err)
			}
		}
	}

	// Even the only voter mends a lost spill file by itself, and refuses no write meanwhile.
	for _, name := range []string{server, voter} {
		expectOldWrites(name)
		r, stop := l.replica(name), l.keepWriting(name, "busy-"+name)
		spillFiles, _ := filepath.Glob(filepath.Join(r.Dir, "shelf-*"))
		if len(spillFiles) != 1 {
			t.Fatalf("%s has the shelves %v", name, spillFiles)
		}
		l.must(os.Truncate(spillFiles[0], 0))
		expectOldWrites(name)
		writes = append(writes, stop()...)
		if now := l.replica(name); now.PID != r.PID || !now.Running || !strings.Contains(l.logOf(name), "shelf") {
			t.Fatalf("%s has exited, or has not missed its shelf", name)
		}
	}

	checkpoint := filepath.Join(l.replica(voter).Dir, "history", "STATE")
	for _, damage := range []func(){func() {}, func() { l.flipBits(checkpoint) }, func() { l.must(os.Remove(checkpoint)) }} {
		eventually(t, func() error { _, err := os.Stat(checkpoint); return err })
		l.must(l.Kill(voter))
		damage()
		l.start(voter)
		expectOldWrites(voter)
	}
	eventually(t, func() error { _, err := os.Stat(checkpoint); return err }) // the next start is quick again
	l.expectCommittedOnce(writes...)
}
