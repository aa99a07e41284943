package main

import (
	"context"
	"fmt"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
)

type moveCmd struct {
	Resource string `arg:"" predictor:"resource" help:"The resource."`
	Place    string `arg:"" predictor:"resource" help:"Where it is now, as LAT,LON or another resource."`
	At       string `env:"-" placeholder:"TIME" help:"When it was seen there, in local time. A later report stands, whichever arrives first. Default: now."`
	notedFlags
}

func (c *moveCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		to, err := locate(ctx, d, c.Place)
		if err != nil {
			return err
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
