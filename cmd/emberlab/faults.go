package main

import (
	"context"

	"emberline/internal/lab/cluster"
)

type siteArgs struct {
	labFlags
	Site string `arg:"" help:"A site, such as camp-1 or office-2."`
}

type replicaArgs struct {
	labFlags
	Replica string `arg:"" help:"A replica, such as voter-1 or camp-1-laptop-2."`
}

type (
	cutCmd    struct{ siteArgs }
	healCmd   struct{ siteArgs }
	killCmd   struct{ replicaArgs }
	startCmd  struct{ replicaArgs }
	pauseCmd  struct{ replicaArgs }
	resumeCmd struct{ replicaArgs }
	wipeCmd   struct{ replicaArgs }
)

func (a *cutCmd) Run() error {
	return a.apply(func(c *cluster.Cluster) error { return c.Cut(a.Site) })
}

func (a *healCmd) Run() error {
	return a.apply(func(c *cluster.Cluster) error { return c.Heal(a.Site) })
}

func (a *killCmd) Run() error {
	return a.apply(func(c *cluster.Cluster) error { return c.Kill(a.Replica) })
}

func (a *startCmd) Run(ctx context.Context) error {
	return a.apply(func(c *cluster.Cluster) error { return c.Start(ctx, a.Replica) })
}

func (a *pauseCmd) Run() error {
	return a.apply(func(c *cluster.Cluster) error { return c.Pause(a.Replica) })
}

func (a *resumeCmd) Run() error {
	return a.apply(func(c *cluster.Cluster) error { return c.Resume(a.Replica) })
}

func (a *wipeCmd) Run() error {
	return a.apply(func(c *cluster.Cluster) error { return c.Wipe(a.Replica) })
}
