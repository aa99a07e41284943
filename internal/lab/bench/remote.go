package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/link"
)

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
	token, replicas, err := cluster.ReadListing(r.Cluster)
	if err != nil {
		return nil, err
	}
	return &remoteLab{Remote: r, ctx: ctx, token: token, replicas: replicas}, nil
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
