package main

import (
	"context"

	"emberline/client"
)

type moveCmd struct {
	Resource string `arg:"" predictor:"resource" help:"The resource."`
	Place    string `arg:"" predictor:"resource" help:"Where it is now, as LAT,LON or another resource."`
	notedFlags
}

func (c *moveCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		to, err := locate(ctx, d, c.Place)
		if err != nil {
			return err
		}
		return c.submit(ctx, d, client.Write{Move: &client.Move{Resource: c.Resource, Lat: to.Lat, Lon: to.Lon}})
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
