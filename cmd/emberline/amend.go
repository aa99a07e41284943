package main

import (
	"context"

	"emberline/client"
	"emberline/internal/phrase"
)

// versionFlag is shared by the commands that change a booking.
type versionFlag struct {
	IfVersion string `env:"-" placeholder:"ID" help:"Only if the booking still has this version, as 'show' prints it."`
}

type amendCmd struct {
	Booking string `arg:"" predictor:"booking" help:"The booking's id."`
	needArgs
	versionFlag
	notedFlags
}

func (c *amendCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		needs, err := c.needs(ctx, d, func(text string) (phrase.Window, error) { return d.windowFor(ctx, c.Booking, text) })
		if err != nil {
			return err
		}
		amend := &client.Amend{Booking: c.Booking, Needs: needs, IfVersion: c.IfVersion}
		amend.Keep, amend.HoldFirst = c.wishes()
		return c.submit(ctx, d, client.Write{Amend: amend})
	})
}
