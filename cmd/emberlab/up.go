package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"text/tabwriter"

	"emberline/internal/lab/cluster"
)

type labFlags struct {
	Dir string `required:"" placeholder:"DIR" help:"The cluster's folder."`
}

// apply does something to the cluster in Dir.
func (f labFlags) apply(do func(*cluster.Cluster) error) error {
	c, err := cluster.Open(f.Dir)
	if err != nil {
		return err
	}
	return do(c)
}

// shapeFlags say what a new cluster consists of.
type shapeFlags struct {
	Voters  int    `placeholder:"N" help:"Office servers in the commit group (default 3, or 5 with --offices 2)."`
	Offices int    `placeholder:"N" help:"Offices that the voters are spread over (default 3)."`
	Camps   int    `default:"2" help:"Camps, each with one server."`
	Laptops int    `default:"2" help:"Laptops per camp."`
	Trucks  int    `placeholder:"N" help:"Lone replicas, each a site by itself with a link like a camp's."`
	Link    string `default:"geo" enum:"lan,wan,leo,geo,thin" help:"The camps' link: ${enum}."`
}

func (f shapeFlags) spec(dir string, keepLog int) cluster.Spec {
	return cluster.Spec{Dir: dir, Voters: cmp.Or(f.Voters, cluster.UsualVoters(f.Offices)), Offices: f.Offices, Camps: f.Camps, Laptops: f.Laptops, Trucks: f.Trucks, Link: f.Link, KeepLog: keepLog}
}

type upCmd struct {
	labFlags
	shapeFlags
	KeepLog int `placeholder:"N" help:"Make every replica keep only about the last N committed writes."`
}

func (u *upCmd) Run(ctx context.Context) error {
	c, err := cluster.Detach(ctx, u.spec(u.Dir, u.KeepLog))
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REPLICA\tSITE\tROLE\tURL\tPID")
	for _, r := range c.Replicas() {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\n", r.Name, r.Site, r.Role, r.URL, r.PID)
	}
	fmt.Fprintf(table, "\nThe token is in %s. Stop with: emberlab down --dir %s\n", filepath.Join(u.Dir, "lab.json"), u.Dir)
	return table.Flush()
}

type downCmd struct{ labFlags }

func (d *downCmd) Run() error { return d.apply((*cluster.Cluster).Down) }

type daemonCmd struct {
	Dir string `arg:""`
}

func (d *daemonCmd) Run(ctx context.Context) error { return cluster.Daemon(ctx, d.Dir) }
