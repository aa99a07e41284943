package main

import (
	"context"
	"errors"
	"fmt"

	"emberline/internal/profile"
)

type resetSessionCmd struct{ clientFlags }

// resetsMax is how often a reset is made again because a running command has saved a token meanwhile,
// which may still have the lost writes.
const resetsMax = 10

func (c *resetSessionCmd) Run(ctx context.Context, h home) error {
	for range resetsMax {
		alone := false
		err := c.at(h, func(d *desk) error {
			if err := d.ResetSession(ctx); err != nil {
				return err
			}
			saved := d.remember(func(p *profile.Profile) {
				p.Reset()
				d.profile.Resets, alone = p.Resets, len(p.Session) <= 1
			})
			if !saved {
				return errors.New("the session is not reset")
			}
			return nil
		})
		if err != nil {
			return err
		} else if alone {
			fmt.Println("Reads no longer wait for those of your writes that this replica lacks. Make them again.")
			return nil
		}
	}
	return errors.New("other commands keep changing the session; stop them, and reset it again")
}
