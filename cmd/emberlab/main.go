// Emberlab is Emberline's test bench: it runs clusters of real replicas,
// breaks them, and measures them.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// Each command has a Run method, which may take a context.Context that ends on Ctrl-C.
type commands struct {
	Up      upCmd      `cmd:"" help:"Start a cluster in the background and write DIR/lab.json."`
	Down    downCmd    `cmd:"" help:"Stop every process of a cluster. Its data and logs stay."`
	Cut     cutCmd     `cmd:"" help:"Silently drop everything between a site and the rest."`
	Heal    healCmd    `cmd:"" help:"Restore a site's link."`
	Kill    killCmd    `cmd:"" help:"Crash a replica (SIGKILL)."`
	Start   startCmd   `cmd:"" help:"Restart a replica on the same folder, and wait until it takes writes."`
	Pause   pauseCmd   `cmd:"" help:"Freeze a replica (SIGSTOP)."`
	Resume  resumeCmd  `cmd:"" help:"Thaw a paused replica (SIGCONT)."`
	Wipe    wipeCmd    `cmd:"" help:"Crash a replica and destroy its data."`
	Plan    planCmd    `cmd:"" help:"Lay out a cluster over several machines, and write DIR/lab.json."`
	Host    hostCmd    `cmd:"" help:"Start or kill this machine's replicas of a planned cluster."`
	Bench   benchCmd   `cmd:"" help:"Measure a cluster, and check every answer."`
	Plot    plotCmd    `cmd:"" help:"Draw what a benchmark measured, as SVG on standard output."`
	Torture tortureCmd `cmd:"" help:"Hurt a cluster under load, and check what its clients saw against every promise."`
	Sim     simCmd     `cmd:"" help:"Run clusters on a simulated clock, network and disk, and check every promise."`
	Stories storiesCmd `cmd:"" help:"Play random stories, and compare the timesheet and the unfilled requests with what the crews were told."`
	Daemon  daemonCmd  `cmd:"" hidden:"" help:"Run a cluster's links and replicas; started by up."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cli := kong.Parse(&commands{},
		kong.Name("emberlab"),
		kong.Description("Run, break and measure Emberline clusters."),
		kong.ShortUsageOnError(),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	cli.FatalIfErrorf(cli.Run())
}
