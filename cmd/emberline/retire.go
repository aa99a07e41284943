package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"emberline/internal/node"
	"emberline/internal/trust"
)

type retireCmd struct {
	Timeout time.Duration `default:"1m" help:"How long to wait for the commits."`
	replicaFlags
}

func (c *retireCmd) Run(ctx context.Context, h home, log *slog.Logger) error {
	cfg, err := c.config(log)
	if err != nil {
		return err
	}
	if _, err := os.Stat(c.Data); err != nil {
		return fmt.Errorf("there is no data folder to vouch for: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	left, err := node.Retire(ctx, cfg)
	if err != nil {
		return fmt.Errorf("not retired: %w", err)
	}
	if left > 0 {
		return fmt.Errorf("not retired: %d of the writes here are not known to be committed; keep the folder, and try again with a link to the primary", left)
	}
	if cfg.Identity.Role == trust.Voter {
		fmt.Printf("%s is out of the commit group for good.\n", cfg.Identity.Name)
	}
	fmt.Printf("Every write that %s held is committed by the voters, so %s can go.\n", cfg.Identity.Name, c.Data)
	fmt.Printf("Don't start it again. Delete %s as well, and have an administrator run: emberline revoke replica %s\n", h, cfg.Identity.KeyID())
	return nil
}
