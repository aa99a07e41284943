package main

import (
	"context"
	"fmt"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
)

type releaseCmd struct {
	Booking string `arg:"" optional:"" predictor:"booking" help:"The booking's id."`
	At      string `env:"-" placeholder:"TIME" help:"From when, such as 15:30 or 2027-08-03T15:30. With --incident, a time without a day is the nearest such, unless that was yesterday. Default: now."`
	Force   bool   `help:"Release it even if this replica hasn't heard of it yet."`
	incidentFlags
	versionFlag
	notedFlags
}

func (c *releaseCmd) Run(ctx context.Context, h home) error {
	if err := c.check(c.Booking, c.versionFlag, c.writeFlags); err != nil {
		return err
	}
	return c.at(h, func(d *desk) (err error) {
		if c.Incident != "" {
			return c.releaseIncident(ctx, d)
		}
		if !c.Force && d.profile.Find(c.ID) == nil {
			if err := cancellable(ctx, d, c.Booking); err != nil {
				return exitError{exitNotFound, fmt.Errorf("nothing was released: %w, and --force sends the release all the same", err)}
			}
		}
		release := &client.Release{Booking: c.Booking, IfVersion: c.IfVersion}
		if c.At != "" {
			if release.At, err = d.timeIn(ctx, c.Booking, c.At); err != nil {
				return fmt.Errorf("--at: %w", err)
			}
		}
		return c.giveBack(ctx, d, c.Booking, client.Write{Release: release})
	})
}

// releaseIncident takes a time without a day for the one that is nearest to now.
func (c *releaseCmd) releaseIncident(ctx context.Context, d *desk) error {
	e := ending{from: d.reading.Now.Truncate(time.Minute), stated: c.At != ""}
	if e.stated {
		around := phrase.Window{Start: e.from.Add(time.Minute - 12*time.Hour), End: e.from.Add(12 * time.Hour)}
		var err error
		if e.from, err = d.timeWithin(c.At, func() (phrase.Window, error) { return around, nil }); err != nil {
			return fmt.Errorf("--at: %w", err)
		}
		if moment, _ := phrase.ParseMoment(c.At); moment.Dayless() && e.from.Before(d.reading.Now) && e.from.Local().Day() != d.reading.Now.Local().Day() {
			return invalidIf(fmt.Errorf("--at: name the day, as in \"today %s\" or \"yesterday %[1]s\"", c.At))
		}
	}
	return c.end(ctx, d, e, &c.notedFlags)
}
