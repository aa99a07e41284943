package main

import (
	"context"
	"os"
	"time"

	"emberline/internal/lab/demo"
)

type demoCmd struct {
	Pace time.Duration `default:"3.5s" help:"Time to read each step of the story."`
}

func (d *demoCmd) Run(ctx context.Context) error {
	// The replicas are this same program, so `go run` needs nothing built first.
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return demo.Run(ctx, demo.Config{Binary: self, Out: os.Stdout, Pace: d.Pace})
}
