package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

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

// startLab starts a lab in a new folder. Stopping it removes the folder, but for
// the logs of a run that failed.
func (h *harness) startLab(ctx context.Context) error {
	dir, err := os.MkdirTemp(h.opts.Dir, "emberlab-bench-")
	if err != nil {
		return err
	}
	h.say("starting %d voters and %d camps of %d in %s", h.size.voters, h.size.camps, 1+h.size.laptops, dir)
	lab, err := cluster.Up(ctx, cluster.Spec{
		Dir: dir, Binary: h.opts.Binary, Link: h.opts.Link, KeepLog: h.size.keepLog,
		Voters: h.size.voters, Camps: h.size.camps, Laptops: h.size.laptops,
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
	h.lab, h.token = lab, lab.Token
	return nil
}

// Remote describes a cluster that somebody else runs. Its commands go to `sh -c`,
// with SITE, or REPLICA and its SITE, in the environment.
type Remote struct {
	Cluster    string `type:"existingfile" placeholder:"FILE" help:"Use the empty cluster that this file lists, in the format of lab.json."`
	CutCmd     string `placeholder:"CMD" help:"Cuts SITE off."`
	HealCmd    string `placeholder:"CMD" help:"Ends the cut of SITE."`
	KillCmd    string `placeholder:"CMD" help:"Kills REPLICA."`
	StartCmd   string `placeholder:"CMD" help:"Starts REPLICA again."`
	TrafficCmd string `placeholder:"CMD" help:"Prints two running totals: the bytes that SITE has sent and received over its link."`
	LinkCmd    string `placeholder:"CMD" help:"Shapes the link of SITE to ROUND_TRIP_MS, UP_BITS and DOWN_BITS (0: unlimited). Without it, links stay as they are."`
}

type remoteLab struct {
	Remote
	ctx      context.Context // ends the commands
	token    string
	replicas []cluster.Replica
}

func (r Remote) open(ctx context.Context) (*remoteLab, error) {
	data, err := os.ReadFile(r.Cluster)
	if err != nil {
		return nil, err
	}
	var listed struct {
		Token    string            `json:"token"`
		Replicas []cluster.Replica `json:"replicas"`
	}
	if err := json.Unmarshal(data, &listed); err != nil {
		return nil, fmt.Errorf("%s: %w", r.Cluster, err)
	}
	return &remoteLab{Remote: r, ctx: ctx, token: listed.Token, replicas: listed.Replicas}, nil
}

func (r *remoteLab) Replicas() []cluster.Replica { return r.replicas }

func (r *remoteLab) Cut(site string) error {
	_, err := r.run("--cut-cmd", r.CutCmd, "SITE="+site)
	return err
}

func (r *remoteLab) Heal(site string) error {
	_, err := r.run("--heal-cmd", r.HealCmd, "SITE="+site)
	return err
}

func (r *remoteLab) Kill(name string) error {
	_, err := r.run("--kill-cmd", r.KillCmd, r.naming(name)...)
	return err
}

func (r *remoteLab) Start(_ context.Context, name string) error {
	_, err := r.run("--start-cmd", r.StartCmd, r.naming(name)...)
	return err
}

func (r *remoteLab) SetLink(site string, p link.Profile) error {
	if r.LinkCmd == "" {
		return nil
	}
	_, err := r.run("--link-cmd", r.LinkCmd, "SITE="+site,
		"ROUND_TRIP_MS="+strconv.FormatInt(p.RoundTrip.Milliseconds(), 10),
		"UP_BITS="+strconv.FormatInt(p.UpBits, 10),
		"DOWN_BITS="+strconv.FormatInt(p.DownBits, 10))
	return err
}

// Traffic is zero without a command, so that times can be had without bytes.
func (r *remoteLab) Traffic(site string) (up, down uint64, err error) {
	if r.TrafficCmd == "" {
		return 0, 0, nil
	}
	output, err := r.run("--traffic-cmd", r.TrafficCmd, "SITE="+site)
	if err != nil {
		return 0, 0, err
	}
	if _, err := fmt.Sscan(output, &up, &down); err != nil {
		return 0, 0, fmt.Errorf("--traffic-cmd printed %q, not two numbers", output)
	}
	return up, down, nil
}

func (r *remoteLab) AddLaptop(context.Context, string) (cluster.Replica, error) {
	return cluster.Replica{}, errors.New("a laptop can't be added to the cluster of --cluster")
}

func (r *remoteLab) naming(replica string) []string {
	env := []string{"REPLICA=" + replica}
	for _, listed := range r.replicas {
		if listed.Name == replica {
			env = append(env, "SITE="+listed.Site)
		}
	}
	return env
}

func (r *remoteLab) run(flag, command string, env ...string) (string, error) {
	if command == "" {
		return "", fmt.Errorf("with --cluster, this scenario needs %s", flag)
	}
	cmd := exec.CommandContext(r.ctx, "sh", "-c", command)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), os.Stderr
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s with %v: %w", flag, env, err)
	}
	return string(output), nil
}
