// Emberline books aircraft and tenders for crews that may have no link. It runs a replica,
// and the commands that set up and use a cluster of them.
package main

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"

	"emberline/internal/release"
)

// A command's Run method may ask for a context.Context, which ends at the first
// interrupt, for a *slog.Logger and for the home.
type cli struct {
	Home      string           `default:"${home}" type:"path" placeholder:"DIR" help:"This machine's folder: emberline.toml, which may set any flag, and identity, data and token. Default: ${home}."`
	LogLevel  slog.Level       `default:"info" help:"Log from this level up: debug, info, warn or error."`
	LogFormat string           `default:"text" enum:"text,json" help:"Log as text or json."`
	Name      kong.VersionFlag `name:"version" env:"-" help:"Print the name of the release."`

	Demo demoCmd `cmd:"" help:"Start a small cluster, show a clash being settled, and leave it running."`

	Book         bookCmd                      `cmd:"" group:"Booking:" help:"Book one or more resources, all or none."`
	Amend        amendCmd                     `cmd:"" group:"Booking:" help:"Replace what a booking holds, its owner or its labels, or leave it as it is."`
	Cancel       cancelCmd                    `cmd:"" group:"Booking:" help:"Cancel a booking, or those of an incident."`
	Release      releaseCmd                   `cmd:"" group:"Booking:" help:"Give back the rest of a booking's time, and keep what has been worked."`
	Swap         swapCmd                      `cmd:"" group:"Booking:" help:"Have two bookings exchange their resources, or leave both as they are."`
	Plan         planCmd                      `cmd:"" group:"Booking:" help:"Make several changes all or none, with conditions and alternatives."`
	Show         showCmd                      `cmd:"" group:"Booking:" help:"Show a booking, a write or a resource."`
	List         listCmd                      `cmd:"" group:"Booking:" help:"List your bookings, others' or the fleet."`
	Free         freeCmd                      `cmd:"" group:"Booking:" help:"Find what is free nearby."`
	Changes      changesCmd                   `cmd:"" group:"Booking:" help:"List what has changed in your bookings, or which crews have yet to see theirs."`
	Unfilled     unfilledCmd                  `cmd:"" group:"Booking:" help:"List the requests that got no unit, urgent first, with what is free."`
	Fill         fillCmd                      `cmd:"" group:"Booking:" help:"Book a unit for an unfilled request, or for all that can have one."`
	History      historyCmd                   `cmd:"" group:"Booking:" help:"Show who made and changed a booking, or what has happened since some time."`
	Watch        watchCmd                     `cmd:"" group:"Booking:" help:"Tell of your results and bookings as they change or become final."`
	Status       statusCmd                    `cmd:"" group:"Booking:" help:"Say whether commits are flowing, and why not."`
	Import       importCmd                    `cmd:"" group:"Booking:" help:"Import a fleet from CSV or GeoJSON, or bookings from CSV."`
	Export       exportCmd                    `cmd:"" group:"Booking:" help:"Export bookings as CSV or iCalendar, or the fleet as CSV."`
	Audit        auditCmd                     `cmd:"" group:"Booking:" help:"Execute the log again, and compare with the recorded results."`
	ResetSession resetSessionCmd              `cmd:"" group:"Booking:" help:"Give up on your writes that were lost with a laptop."`
	Completion   kongplete.InstallCompletions `cmd:"" group:"Booking:" help:"Print the line that sets up completion in your shell."`

	Hold         holdCmd         `cmd:"" group:"Dispatching:" help:"Set resources aside for a site, so that what it books while cut off stands."`
	Incident     incidentCmd     `cmd:"" group:"Dispatching:" help:"Register an incident with its place and priority, or list them."`
	Limit        limitCmd        `cmd:"" group:"Dispatching:" help:"List or set the most hours for which a unit may be booked."`
	Warnings     warningsCmd     `cmd:"" group:"Dispatching:" help:"List the units that are booked beyond a duty limit, or for slots too far apart."`
	OutOfService outOfServiceCmd `cmd:"" group:"Dispatching:" help:"Take a resource out of service for a window. Cancel the write's id to end that."`
	Move         moveCmd         `cmd:"" group:"Dispatching:" help:"Say where a resource is now."`

	Init   initCmd   `cmd:"" group:"Setting up:" help:"Make a new cluster, with this machine as its first voter."`
	Invite inviteCmd `cmd:"" group:"Setting up:" help:"Print a short-lived code that enrols one machine, or a number of laptops."`
	Join   joinCmd   `cmd:"" group:"Setting up:" help:"Enrol this machine with a code."`
	Token  tokenCmd  `cmd:"" group:"Setting up:" help:"Print a token for a person or a program, or list the tokens."`
	Serve  serveCmd  `cmd:"" group:"Setting up:" help:"Run a replica."`
	Retire retireCmd `cmd:"" group:"Setting up:" help:"Make sure that a stopped replica's writes are committed, so that its folder can go. A voter leaves the commit group."`

	OpenAPI openAPICmd `cmd:"" name:"openapi" group:"Setting up:" help:"Print the OpenAPI document of the HTTP API, for a code generator."`

	Voters   votersCmd   `cmd:"" group:"Operations:" help:"List the commit group, or add or remove a voter."`
	Handover handoverCmd `cmd:"" group:"Operations:" help:"Make another voter the primary."`
	Revoke   revokeCmd   `cmd:"" group:"Operations:" help:"Shut out a lost machine or token, for good."`
	Version  versionCmd  `cmd:"" group:"Operations:" help:"Print what this program speaks, and the rules level in force."`
	Replicas replicasCmd `cmd:"" group:"Operations:" help:"List every replica as the voters last heard of it: its release, lag and tentative writes."`
	Upgrade  upgradeCmd  `cmd:"" group:"Operations:" help:"Switch on what a new release adds, once every voter runs it."`
	Archive  archiveCmd  `cmd:"" group:"Operations:" help:"Close a season, for good: its bookings leave the laptops, and stay at the voters."`
	Carry    carryCmd    `cmd:"" group:"Operations:" help:"Settle a site that has no link, with files on a USB stick."`
	Backup   backupCmd   `cmd:"" group:"Operations:" help:"Write a backup of a running replica to a file."`
	Restore  restoreCmd  `cmd:"" group:"Operations:" help:"Make a data folder from a backup."`
	Reclaim  reclaimCmd  `cmd:"" group:"Operations:" help:"Have a stopped voter take its key back from another machine, with the data folder that it has."`
}

func main() {
	adoptZone()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second interrupt ends the process at once

	var args cli
	parser := kong.Must(&args,
		kong.Name("emberline"),
		kong.Description("Book aircraft and tenders at any replica, with or without a link."),
		kong.DefaultEnvars("EMBERLINE"),
		kong.Vars{"home": defaultHome(), "version": release.Name},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.ShortUsageOnError(),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	completeIfAsked(parser, &args)
	words := os.Args[1:]
	if len(words) == 0 {
		words = []string{"--help"}
	}
	command, err := parser.Parse(words)
	if err != nil {
		parser.FatalIfErrorf(exitError{exitInvalid, err})
	}
	direct := args.logger(os.Stderr)
	queue := &logQueue{out: os.Stderr, report: func(n int) { direct.Warn("lines of this log were dropped, since nobody was reading it", "lines", n) }}
	err = command.Run(args.logger(queue))
	if !queue.flush(logPatience) && err != nil {
		time.AfterFunc(logPatience, func() { os.Exit(1) }) // nobody may ever read the error either
	}
	command.FatalIfErrorf(err)
}

// builtFrom is what go build found in the repository: a tag, or the time and hash of a commit.
func builtFrom() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}

func (c *cli) logger(w io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(w, options))
	}
	return slog.New(slog.NewTextHandler(w, options))
}
