package main

import (
	"errors"
	"os"

	"emberline/internal/lab/bench"
	"emberline/internal/lab/chart"
)

type plotCmd struct {
	Return plotReturnCmd `cmd:"" help:"Draw a camp's return over time."`
	Scale  plotScaleCmd  `cmd:"" help:"Draw cost against replicas and against history, from the reports of surge."`
}

type plotReturnCmd struct {
	Timeline *os.File `arg:"" help:"The file from bench settle --timeline."`
}

func (c *plotReturnCmd) Run() error {
	timeline, err := bench.ReadTimeline(c.Timeline)
	if err != nil {
		return err
	}
	return chart.Return(os.Stdout, timeline)
}

type plotScaleCmd struct {
	Replicas *os.File `required:"" placeholder:"FILE" help:"Reports that differ in the number of replicas, one a line."`
	History  *os.File `required:"" placeholder:"FILE" help:"Reports that differ in --history and --cancelled."`
}

func (c *plotScaleCmd) Run() error {
	byReplicas, errReplicas := chart.ReadReports(c.Replicas)
	byHistory, errHistory := chart.ReadReports(c.History)
	if err := errors.Join(errReplicas, errHistory); err != nil {
		return err
	}
	return chart.Scale(os.Stdout, byReplicas, byHistory)
}
