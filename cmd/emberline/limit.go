package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"emberline/client"
	"emberline/internal/fold"
	"emberline/internal/phrase"
)

type limitCmd struct {
	List   limitListCmd   `cmd:"" default:"withargs" help:"List the duty limits."`
	Put    limitPutCmd    `cmd:"" help:"Set a duty limit, or replace the one with this name. For administrators."`
	Remove limitRemoveCmd `cmd:"" help:"End a duty limit. For administrators."`
}

func (*limitCmd) Help() string {
	return `A limit is the most time for which each unit of a kind, or with a tag, may be booked in any window of some length. It binds later bookings, and leaves alone those that there are. "emberline warnings" lists the units that are beyond one.

Examples:
  emberline limit put flight-day 8h 24h --kind helicopter
  emberline limit put flight-week 36h 6d --kind helicopter`
}

type limitListCmd struct {
	viewFlag
	jsonFlag
	clientFlags
}

func (c *limitListCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		limits, err := d.Limits(ctx, c.view())
		if err != nil {
			return err
		}
		rows := [][]string{{"LIMIT", "FOR", "AT MOST", "STATE"}}
		for _, l := range limits {
			units := "the kind " + l.Kind
			if l.Tag != "" {
				units = "the tag " + l.Tag
			}
			rows = append(rows, []string{l.ID, units, fmt.Sprintf("%.4g hours in any %.5g", l.Hours, l.InHours), phrase.State(l.State)})
		}
		return c.print(d, limits, rows...)
	})
}

type limitPutCmd struct {
	Limit  string `arg:"" help:"A name for the limit, which a refusal gives."`
	Most   string `arg:"" help:"The most time, as in 8h or 7h30m."`
	Window string `arg:"" help:"In any window of this length, as in 24h or 6d."`
	Kind   string `env:"-" unshared:"" xor:"units" required:"" help:"It is for each unit of this kind."`
	Tag    string `env:"-" unshared:"" xor:"units" required:"" help:"It is for each unit with this tag."`
	notedFlags
}

func hoursIn(text string) (float64, error) {
	length, err := phrase.Length(text)
	if err != nil {
		return 0, invalidIf(fmt.Errorf("%q: give a length with its unit, as in 8h, 7h30m or 6d", text))
	}
	return length.Hours(), nil
}

func (c *limitPutCmd) Run(ctx context.Context, h home) (err error) {
	put := &client.PutLimit{ID: c.Limit, Kind: c.Kind, Tag: c.Tag}
	if put.Hours, err = hoursIn(c.Most); err != nil {
		return err
	} else if put.InHours, err = hoursIn(c.Window); err != nil {
		return err
	}
	return c.at(h, func(d *desk) error {
		limits, _ := d.AllowStale(func() {}).Limits(ctx, client.Timeout(0)) // if the replica can't be read, the write reports that
		if !slices.ContainsFunc(limits, func(l client.Limit) bool { return l.ID == c.Limit }) {
			if i := slices.IndexFunc(limits, func(l client.Limit) bool { return fold.Same(l.ID, c.Limit) }); i >= 0 {
				put.ID = limits[i].ID // or there would be two, of which the lower binds
			}
		}
		binds := func(r client.Listing) bool {
			return fold.Same(r.Kind, c.Kind) || slices.ContainsFunc(r.Tags, func(tag string) bool { return fold.Same(tag, c.Tag) })
		}
		if fleet, _, err := d.fleet(ctx); err == nil && !slices.ContainsFunc(fleet, binds) {
			fmt.Fprintf(os.Stderr, "emberline: warning: no unit here has the kind or the tag %q, so this limit binds none yet\n", c.Kind+c.Tag)
		}
		return c.submit(ctx, d, client.Write{PutLimit: put})
	})
}

type limitRemoveCmd struct {
	Limit string `arg:"" help:"Its name."`
	notedFlags
}

func (c *limitRemoveCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		limits, err := d.AllowStale(warnStale).Limits(ctx)
		if err != nil {
			return err
		} else if !slices.ContainsFunc(limits, func(l client.Limit) bool { return l.ID == c.Limit }) && d.profile.Find(c.ID) == nil {
			return exitError{exitNotFound, fmt.Errorf("there is no limit %q here; `emberline limit` lists them", c.Limit)}
		}
		return c.submit(ctx, d, client.Write{PutLimit: &client.PutLimit{ID: c.Limit, Remove: true}})
	})
}
