package main

import (
	"context"
	"fmt"
	"time"

	"emberline/client"
	"emberline/internal/area"
	"emberline/internal/exchange"
	"emberline/internal/phrase"
)

type moveCmd struct {
	Resource string `arg:"" predictor:"resource" help:"The resource."`
	Place    string `arg:"" predictor:"resource" help:"Where it is now, as LAT,LON or another resource."`
	At       string `env:"-" placeholder:"TIME" help:"When it was seen there, in local time. A later report stands, whichever arrives first. Default: now."`
	Far      bool   `env:"-" unshared:"" help:"Take a position that looks like a mistake: 0,0, or one that is thousands of km from the other units."`
	notedFlags
}

func (c *moveCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		to, err := locate(ctx, d, c.Place)
		if err != nil {
			return err
		}
		if err := c.doubt(ctx, d, *to); err != nil {
			return invalidIf(fmt.Errorf("%s was not moved: %w; give --far if it is really there", c.Resource, err))
		}
		at := d.reading.Now.Truncate(time.Second)
		if c.At != "" {
			lastDay := func() (phrase.Window, error) {
				return phrase.Window{Start: at.Add(time.Minute - 24*time.Hour), End: at}, nil
			}
			if at, err = d.timeWithin(c.At, lastDay); err != nil {
				return fmt.Errorf("--at: %w", err)
			}
		}
		return c.submit(ctx, d, client.Write{Move: &client.Move{Resource: c.Resource, Lat: to.Lat, Lon: to.Lon, At: at.UTC()}})
	})
}

// doubt says why a position can hardly be meant. If the replica can't be read, it leaves that for the write to report.
func (c *moveCmd) doubt(ctx context.Context, d *desk, to client.Point) error {
	if c.Far {
		return nil
	}
	var fleet []client.Listing
	if unit, err := d.AllowStale(func() {}).Resource(ctx, c.Resource, client.Timeout(0)); err == nil {
		if area.IsUsualMove(client.Point{Lat: unit.Lat, Lon: unit.Lon}, to) {
			return nil
		}
		fleet, _, _ = d.fleet(ctx)
	}
	return exchange.AreaOf(fleet, nil).Doubt(to)
}

type outOfServiceCmd struct {
	Resource string `arg:"" predictor:"resource" help:"The resource."`
	Window   string `arg:"" help:"When, in local time."`
	notedFlags
}

func (c *outOfServiceCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		window, err := d.window(c.Window)
		if err != nil {
			return err
		}
		return c.submit(ctx, d, client.Write{OutOfService: &client.Downtime{Resource: c.Resource, Start: window.Start, End: window.End}})
	})
}
