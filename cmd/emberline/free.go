package main

import (
	"context"
	"fmt"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
)

type freeCmd struct {
	Search string `arg:"" help:"A kind and a radius, such as tender:20km, and any tags: tender:20km,4x4."`
	Where  string `env:"-" placeholder:"CONDITION" help:"Only the units of which this is true, as in 'attrs.capacity >= 3000'."`
	Window string `arg:"" optional:"" default:"now+1h" help:"When, in local time. Default: ${default}."`
	Near   string `required:"" placeholder:"PLACE" predictor:"resource" help:"Where to measure from, as LAT,LON, a resource or a registered incident."`
	viewFlag
	jsonFlag
	clientFlags
}

func (c *freeCmd) Run(ctx context.Context, h home) error {
	wanted, err := phrase.ParseFallback(c.Search)
	if err != nil || wanted.Kind == "" || wanted.ShiftMinutes != 0 || wanted.Where != "" && c.Where != "" {
		return exitError{exitInvalid, fmt.Errorf("%q: give a kind and a radius, and any tags, as in tender:20km,4x4", c.Search)}
	}
	window, err := parseWindow(c.Window)
	if err != nil {
		return err
	}
	return c.at(h, func(d *desk) error {
		near, err := locate(ctx, d, c.Near)
		if err != nil {
			return err
		}
		search := client.Search{Kind: wanted.Kind, Near: *near, WithinKM: wanted.WithinKM, Start: window.Start, End: window.End, Tags: wanted.Tags, Where: c.Where + wanted.Where}
		free, err := client.Collect(d.Available(ctx, search, c.view()))
		if err != nil {
			return err
		}
		units, distances := make([]client.Listing, len(free)), []string{"KM"}
		for i, r := range free {
			units[i], distances = r.Listing, append(distances, fmt.Sprintf("%.1f", r.DistanceKM))
		}
		rows := [][]string{{fmt.Sprintf("%d free %s", len(free), window.In(time.Local))}}
		for i, row := range fleetRows(units...) {
			rows = append(rows, append([]string{distances[i]}, row...))
		}
		return c.print(d, free, rows...)
	})
}
