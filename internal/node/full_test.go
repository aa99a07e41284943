//go:build unix

package node

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"emberline/internal/commit/quorum"
	"emberline/internal/store"
	"emberline/internal/trust"
)

// It puts another file system under all stores, and so may not run in parallel.
func TestAReplicaStartsOverThoughAFlushWaitsForRoom(t *testing.T) {
	var full atomic.Bool
	defer func(real vfs.FS) { vfs.Default = real }(vfs.Default)
	vfs.Default = fullDisk{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})), &full}
	cfg := newHome(t, trust.Voter)
	mustDo(t, Found(cfg.Dir, cfg.KeyDir, cfg.Identity, quorum.FirstRoster(VoterOf(cfg.Identity))))
	n := startForTest(t, cfg)
	defer n.Close()
	defer full.Store(false)
	commitTo(t, n, n, "e41:1")

	for _, cause := range []error{store.ErrSpillFileLost, errNewSeason, store.ErrWritesDamaged} {
		sh := n.shell.Load()
		for sh.folder.LacksRoom() {
			time.Sleep(time.Millisecond)
		}
		full.Store(true)
		sh.folder.Tail.SetNote("anything", nil)
		sh.tasks.Go(func() { _, _ = sh.folder.Tail.Flush() })
		for !sh.folder.LacksRoom() {
			time.Sleep(time.Millisecond)
		}
		sh.fail(cause)
		select {
		case <-sh.replaced:
		case <-n.Done():
			t.Fatalf("after %q it has stopped: %v", cause, n.Err())
		case <-time.After(2 * time.Minute):
			t.Fatalf("after %q it waits for room", cause)
		}
		full.Store(false)
	}
	for n.shell.Load().folder.LacksRoom() {
		time.Sleep(time.Millisecond)
	}
	mustDo(t, errors.Join(n.AwaitCommit(t.Context(), "e41:1", ""), n.Close()))
}

type fullDisk struct {
	vfs.FS
	full *atomic.Bool
}

func (d fullDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{}, nil
	}
	return d.FS.GetDiskUsage(dir)
}
