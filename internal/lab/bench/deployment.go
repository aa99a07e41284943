package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/link"
)

// A deployment is the cluster under test: a lab of our own, or a remote one.
type deployment interface {
	Replicas() []cluster.Replica
	Cut(site string) error
	Heal(site string) error
	SetLink(site string, p link.Profile) error
	Traffic(site string) (up, down uint64, err error)
	Kill(name string) error
	Start(ctx context.Context, name string) error
	AddLaptop(ctx context.Context, site string) (cluster.Replica, error)
}

func (h *harness) up(ctx context.Context, spec cluster.Spec) (*cluster.Cluster, error) {
	if h.opts.Build == "" {
		return cluster.Up(ctx, spec)
	}
	spec.Binary = filepath.Join(h.opts.Build, "emberline")
	return cluster.DetachWith(ctx, filepath.Join(h.opts.Build, "emberlab"), spec)
}

// startLab starts a lab in a new folder. Stopping it removes the folder, but for
// the logs of a run that failed.
func (h *harness) startLab(ctx context.Context) error {
	dir, err := os.MkdirTemp(h.opts.Dir, "emberlab-bench-")
	if err != nil {
		return err
	}
	h.say("starting %d voters, %d camps of %d and %d trucks in %s", h.size.voters, h.size.camps, 1+h.size.laptops, h.size.trucks, dir)
	lab, err := h.up(ctx, cluster.Spec{
		Dir: dir, Binary: h.opts.Binary, Link: h.opts.Link, KeepLog: h.size.keepLog,
		Voters: h.size.voters, Offices: h.opts.Offices, Camps: h.size.camps, Laptops: h.size.laptops, Trucks: h.size.trucks,
		Packets: h.opts.Packets, CampCongestion: h.opts.CampCongestion,
	})
	h.stopLab = func(failed bool) (err error) {
		if lab != nil {
			err = lab.Down()
		}
		switch {
		case h.opts.Keep:
			h.say("data and logs stay in %s", dir)
			return err
		case failed:
			h.say("the replicas' logs stay in %s", dir)
			return errors.Join(err, os.RemoveAll(filepath.Join(dir, "data")))
		}
		return errors.Join(err, os.RemoveAll(dir))
	}
	if err != nil {
		return err
	}
	h.lab, h.labDir, h.token = lab, dir, lab.Token
	return nil
}
