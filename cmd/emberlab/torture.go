package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"emberline/internal/lab/torture"
)

// starvedS is a wait for a processor that can add up to a late answer, since each request has several such waits.
const starvedS = 0.25

type tortureCmd struct {
	Duration time.Duration `default:"1m" help:"How long to write and inject faults."`
	Seed     uint64        `default:"1" help:"Fixes the writes and the draw of faults, though not their timing."`
	Rate     uint          `default:"1000" help:"Writes a second, in all."`
	Drills   bool          `default:"true" negatable:"" help:"After the faults, run the drills, which take about three minutes and need camps."`
	Backlog  uint          `default:"20000" help:"Bookings with which a camp returns to a fully booked fleet, in a drill. Another drill has a twentieth as many costly ones."`
	Fenced   bool          `help:"Destroy a disk only once a new write of its replica has committed, so that few losses are excused."`
	shapeFlags
	KeepLog int    `default:"2000" help:"Committed writes that a replica keeps; few, so that returning replicas catch up from trimmed history."`
	Dir     string `type:"path" placeholder:"DIR" help:"Keep the record, data and logs here. Default: a temporary folder, kept only on failure."`
	Next    string `type:"existingfile" placeholder:"PROGRAM" help:"Add upgrades to this later emberline, and rollbacks from it, to the faults. Make one with: go build -tags nextrelease -o bin/next ./cmd/emberline"`
	Cluster string `type:"existingfile" placeholder:"FILE" help:"Inject no faults, and use the running, empty cluster that this file lists as lab.json does."`
}

func (c *tortureCmd) Run(ctx context.Context) error {
	if c.Dir != "" {
		return c.runIn(ctx, c.Dir)
	}
	dir, err := os.MkdirTemp("", "emberlab-torture-")
	if err != nil {
		return err
	}
	if err := c.runIn(ctx, dir); err != nil {
		return err
	}
	return os.RemoveAll(dir)
}

func (c *tortureCmd) runIn(ctx context.Context, dir string) (err error) {
	cfg := torture.Config{Lab: c.spec(dir, c.KeepLog), Duration: c.Duration, Rate: int(c.Rate), Seed: c.Seed, Drills: c.Drills && c.Camps > 0, Backlog: int(c.Backlog), Fenced: c.Fenced, Next: c.Next, Log: slog.Default()}
	var report *torture.Report
	if c.Cluster != "" {
		report, err = torture.Attend(ctx, cfg, c.Cluster)
	} else {
		report, err = torture.Run(ctx, cfg)
	}
	if err != nil {
		err = fmt.Errorf("the run in %s went wrong: %w", dir, err)
	}
	if report == nil {
		return err
	}
	for _, v := range report.Examples {
		fmt.Printf("%s, at %.3fs: %s\n", v.Promise, v.At.Seconds(), v.What)
	}
	if s := report.Stalls; s != nil {
		fmt.Printf("Nothing was committed for %.0f%% of the time of the faults, and for %.0f%% while a sound majority of the voters was linked.\n", 100*s.Share, 100*s.AtMajority)
	}
	if report.Violations > 0 && report.StarvedS >= starvedS {
		fmt.Printf("The clients waited up to %.1f s for a processor, so a late answer may not be a replica's fault. Use more cores, or a lower --rate.\n", report.StarvedS)
	}
	if report.Inconclusive != "" {
		fmt.Println(report.Inconclusive)
	}
	if report.Violations > 0 {
		err = errors.Join(err, fmt.Errorf("%d violations; read %s, beside which lie the record and the replicas' logs",
			report.Violations, filepath.Join(dir, torture.CounterexampleFile)))
	}
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
}
