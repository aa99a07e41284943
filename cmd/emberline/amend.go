package main

import (
	"context"

	"emberline/client"
)

type amendCmd struct {
	Booking string `arg:"" predictor:"booking" help:"The booking's id."`
	needArgs
	writeFlags
}

func (c *amendCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		needs, err := c.needs(ctx, d)
		if err != nil {
			return err
		}
		return c.submit(ctx, d, client.Write{Amend: &client.Amend{Booking: c.Booking, Needs: needs}})
	})
}
