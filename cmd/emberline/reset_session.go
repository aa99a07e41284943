package main

import (
	"context"
	"fmt"

	"emberline/internal/profile"
)

type resetSessionCmd struct{ clientFlags }

func (c *resetSessionCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		if err := d.ResetSession(ctx); err != nil {
			return err
		}
		d.remember(func(p *profile.Profile) { p.Client = "" }) // a thief may have fenced its ids
		fmt.Println("Reads no longer wait for those of your writes that this replica lacks. Make them again.")
		return nil
	})
}
