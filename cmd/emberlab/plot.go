package main

import (
	"errors"
	"os"

	"emberline/internal/lab/chart"
)

type plotCmd struct {
	Replicas *os.File `required:"" placeholder:"FILE" help:"Reports that differ in the number of replicas, one a line."`
	History  *os.File `required:"" placeholder:"FILE" help:"Reports that differ in --history and --cancelled."`
}

func (c *plotCmd) Run() error {
	byReplicas, errReplicas := chart.ReadReports(c.Replicas)
	byHistory, errHistory := chart.ReadReports(c.History)
	if err := errors.Join(errReplicas, errHistory); err != nil {
		return err
	}
	return chart.Scale(os.Stdout, byReplicas, byHistory)
}
