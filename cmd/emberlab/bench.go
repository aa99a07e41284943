package main

import (
	"context"
	"encoding/json"
	"os"
	"runtime/debug"

	"github.com/shirou/gopsutil/v4/mem"

	"emberline/internal/lab/bench"
)

type benchCmd struct {
	Settle  settleCmd  `cmd:"" help:"Time the return of a camp that was cut off for 36 hours."`
	Surge   surgeCmd   `cmd:"" help:"Have all sites write at once, and kill the primary halfway."`
	Trucks  trucksCmd  `cmd:"" help:"Have lone replicas write at once, lose the primary, go dark, and all return together."`
	Ceiling ceilingCmd `cmd:"" help:"Find the highest rate that three voters commit within 250 ms."`
	Voters  votersCmd  `cmd:"" help:"Time a mass return at the voters, with stand-ins for the camps."`
	Sites   sitesCmd   `cmd:"" help:"Link thousands of stand-ins for trucks, kill a voter, and have all return from the dark."`
	Restart restartCmd `cmd:"" help:"Time the start of a laptop that crashed with a long backlog."`
	Memory  memoryCmd  `cmd:"" help:"Measure a laptop's memory after a long history, and its start."`
	Readers readersCmd `cmd:"" help:"Time bookings beside the readers of each of the page's views."`
	Seasons seasonsCmd `cmd:"" help:"Book and archive five seasons, and measure a laptop in each."`
}

// AfterApply spends memory to leave the replicas more of the processors, where there is plenty of it.
func (*benchCmd) AfterApply() error {
	if memory, err := mem.VirtualMemory(); err == nil && memory.Available > 48<<30 && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
		debug.SetMemoryLimit(int64(memory.Available / 4))
	}
	return nil
}

type settleCmd struct{ bench.SettleOptions }

func (c *settleCmd) Run(ctx context.Context) error {
	c.Progress = os.Stderr
	return printFigures(bench.Settle(ctx, c.SettleOptions))
}

type surgeCmd struct{ bench.SurgeOptions }

func (c *surgeCmd) Run(ctx context.Context) error {
	c.Progress = os.Stderr
	return printFigures(bench.Surge(ctx, c.SurgeOptions))
}

type trucksCmd struct{ bench.TrucksOptions }

func (c *trucksCmd) Run(ctx context.Context) error {
	c.Progress = os.Stderr
	return printFigures(bench.Trucks(ctx, c.TrucksOptions))
}

type ceilingCmd struct{ bench.CeilingOptions }

func (c *ceilingCmd) Run(ctx context.Context) error {
	c.Progress = os.Stderr
	return printFigures(bench.Ceiling(ctx, c.CeilingOptions))
}

type votersCmd struct{ bench.VotersOptions }

func (c *votersCmd) Run(ctx context.Context) error {
	c.Progress = os.Stderr
	return printFigures(bench.Voters(ctx, c.VotersOptions))
}

type sitesCmd struct{ bench.SitesOptions }

func (c *sitesCmd) Run(ctx context.Context) error {
	c.Progress = os.Stderr
	return printFigures(bench.Sites(ctx, c.SitesOptions))
}

type restartCmd struct{ bench.Options }

func (c *restartCmd) Run(ctx context.Context) error {
	c.Progress = os.Stderr
	return printFigures(bench.Restart(ctx, c.Options))
}

type memoryCmd struct{ bench.MemoryOptions }

func (c *memoryCmd) Run(ctx context.Context) error {
	c.Progress = os.Stderr
	return printFigures(bench.Memory(ctx, c.MemoryOptions))
}

type readersCmd struct{ bench.ReadersOptions }

func (c *readersCmd) Run(ctx context.Context) error {
	c.Progress = os.Stderr
	return printFigures(bench.Readers(ctx, c.ReadersOptions))
}

type seasonsCmd struct{ bench.SeasonsOptions }

func (c *seasonsCmd) Run(ctx context.Context) error {
	c.Progress = os.Stderr
	return printFigures(bench.Seasons(ctx, c.SeasonsOptions))
}

// printFigures ends the output with one JSON object, also when the run failed.
func printFigures(report any, failure error) error {
	if failure != nil {
		report = map[string]string{"error": failure.Error()}
	}
	if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
		return err
	}
	return failure
}
