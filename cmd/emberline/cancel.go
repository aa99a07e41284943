package main

import (
	"context"
	"fmt"

	"emberline/client"
)

type cancelCmd struct {
	Booking string `arg:"" predictor:"booking" help:"The id of a booking or a service window."`
	Force   bool   `help:"Cancel it even if this replica hasn't heard of it yet."`
	versionFlag
	notedFlags
}

func (c *cancelCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		// A cancel is always applied, so a mistyped id would pass for success. A replica
		// that can't say must still take the write.
		if !c.Force && d.profile.Find(c.Booking) == nil {
			if _, err := d.Result(ctx, c.Booking, client.Timeout(0)); absent(err) {
				return fmt.Errorf("%w, and --force cancels it unseen", err)
			}
		}
		return c.submit(ctx, d, client.Write{Cancel: &client.Cancel{Booking: c.Booking, IfVersion: c.IfVersion}})
	})
}
