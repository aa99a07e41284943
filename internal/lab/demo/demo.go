// Package demo tells Emberline's story on a real cluster: two crews that can't
// hear each other want the same tender, helicopter and airtanker. A fallback settles one clash,
// a hold prevents another, and the crew that lost the third is told. A duty limit refuses a long day.
// After a longer outage, dispatch fills 350 losses at once.
//
// Nothing is staged. Every result it prints is what a replica has just answered.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"

	"emberline/internal/lab/cluster"
)

// Config says how to run the demo.
type Config struct {
	Binary string // emberline
	Out    io.Writer
	Pace   time.Duration // the rest after each step
}

// Run starts a cluster, tells the story and leaves the cluster to the user until
// ctx ends. Then it removes every process and file that it made.
func Run(ctx context.Context, cfg Config) error {
	dir, err := os.MkdirTemp("", "emberline-demo-")
	if err != nil {
		return err
	}
	fmt.Fprintln(cfg.Out, "Starting 2 offices with 2 servers each, and 2 fire camps, each a server and 2 laptops behind a 600 ms satellite link.")
	lab, err := cluster.Up(ctx, cluster.Spec{Dir: dir, Binary: cfg.Binary, Voters: 4, Offices: 2, Camps: 2, Laptops: 2, Link: "geo"})
	if err != nil {
		return errors.Join(unlessInterrupted(ctx, err), os.RemoveAll(dir))
	}
	s, err := newStory(cfg, lab, dir)
	if err == nil {
		err = s.tell(ctx)
	}
	if err == nil {
		err = s.stay(ctx, dir)
	}
	fmt.Fprintln(cfg.Out, "\nStopping the cluster.")
	return errors.Join(unlessInterrupted(ctx, err), lab.Down(), os.RemoveAll(dir))
}

// unlessInterrupted drops an error that only says that the user has had enough.
func unlessInterrupted(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// stay leaves the cluster to the user until ctx ends.
func (s *story) stay(ctx context.Context, dir string) error {
	board, err := openSwitchboard(s.lab, s.tokens)
	if err != nil {
		return err
	}
	defer board.close()
	if err := invite(s.Out, s.lab, dir); err != nil {
		return err
	}
	fmt.Fprint(s.Out, "\nOr open these in a browser. The first shows Engine 41's summary, and each has switches for a clash of your own:\n")
	for _, p := range board.pages {
		fmt.Fprintf(s.Out, "\n  %s\n  %s\n", p.Title, p.URL)
	}
	<-ctx.Done()
	return nil
}

const invitation = `
Try it from another terminal:

  export EMBERLINE_URL=%[2]s
  export EMBERLINE_TOKEN=%[1]s
  go run ./cmd/emberline book T-41 14:00-18:00 --else tender:20km    # also: list, watch, status
  go run ./cmd/emberlab cut --dir %[3]s camp-1    # also: heal, kill, start, pause, resume

The API is described at %[2]s/openapi.json. Press Ctrl-C to stop.
`

func invite(out io.Writer, lab *cluster.Cluster, dir string) error {
	laptop, err := lab.Replica(engineLaptop)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\nThe cluster is yours.\n\n")
	for _, r := range lab.Replicas() {
		fmt.Fprintf(table, "  %s\t%s\t%s\n", r.Name, r.Site, r.URL)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, invitation, lab.Token, laptop.URL, dir)
	return err
}
