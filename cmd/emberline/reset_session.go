package main

import "context"

type resetSessionCmd struct{ clientFlags }

func (c *resetSessionCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error { return d.ResetSession(ctx) })
}
