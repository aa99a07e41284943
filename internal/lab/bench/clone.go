package bench

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// cloneAbove is the size of lab in which the history is loaded into one camp server and
// copied from there. Hundreds of replicas would take minutes to follow the loading.
const cloneAbove = 40

// toBeCloned returns the replicas that are to get the history as a copy.
func (h *harness) toBeCloned() []*replica {
	if h.opts.Cluster != "" || len(h.replicas) <= cloneAbove {
		return nil
	}
	return filter(h.replicas, func(r *replica) bool { return !r.office() })[1:]
}

// clone gives stopped replicas the folder of the one that has followed, and starts them.
func (h *harness) clone(ctx context.Context, clones []*replica) error {
	source := filter(h.running(), func(r *replica) bool { return !r.office() })
	h.say("copying %s to %d replicas", source[0].Name, len(clones))
	time.Sleep(3 * time.Second) // for it to save the last commits and drop its old log
	if err := h.stop(source); err != nil {
		return err
	}
	if err := each(clones, func(r *replica) error { return copyFolder(r.Dir, source[0].Dir) }); err != nil {
		return err
	}
	// A start keeps a core busy for a second or two.
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.NumCPU())
	for _, r := range slices.Concat(source, clones) {
		r.killed = false
		h.dialer.revived(r.addr())
		group.Go(func() error {
			if err := h.lab.Start(groupCtx, r.Name); err != nil {
				return err
			}
			_, err := h.converge(groupCtx, []*replica{r})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	h.notePIDs()
	_, err := h.converge(ctx, h.replicas)
	return err
}

// copyFolder links the files that a store never changes, and copies the rest.
func copyFolder(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(from), ".", func(name string, d fs.DirEntry, err error) error {
		src, dst := filepath.Join(from, name), filepath.Join(to, name)
		switch {
		case err != nil:
			return err
		case d.IsDir():
			return os.Mkdir(dst, 0o700)
		case filepath.Ext(name) == ".sst" && os.Link(src, dst) == nil: // that fails between two disks
			return nil
		}
		data, err := os.ReadFile(src)
		if err != nil {
			return err
		}
		return os.WriteFile(dst, data, 0o600)
	})
}
