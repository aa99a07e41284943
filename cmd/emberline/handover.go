package main

import (
	"context"

	"emberline/client"
)

type handoverCmd struct {
	To string `arg:"" optional:"" help:"The voter to take over. Default: the one that is most up to date."`
	changeFlags
}

func (c *handoverCmd) Run(ctx context.Context, h home) error {
	return c.show(h, func(d *desk) (client.Voters, error) { return d.HandOver(ctx, c.To, client.Timeout(c.Timeout)) })
}
