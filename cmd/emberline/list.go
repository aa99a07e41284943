package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"emberline/client"
	"emberline/internal/phrase"
)

type listCmd struct {
	Resources []string `arg:"" optional:"" predictor:"resource" help:"List the bookings of these resources instead."`
	All       bool     `xor:"what" help:"List everybody's bookings."`
	Fleet     bool     `xor:"what" help:"List the resources."`
	labelFlags
	selectionFlags
	jsonFlag
	clientFlags
}

func (c *listCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) (err error) {
		if c.Fleet {
			return c.listFleet(ctx, d)
		}
		var bookings []client.Booking
		filter, err := c.filter(c.selectionFlags)
		switch labelled := c.labelFlags != (labelFlags{}); {
		case err != nil:
		case len(c.Resources) > 0 && labelled:
			err = exitError{exitInvalid, errors.New("give either resources, or --owner, --crew, --incident and --mine")}
		case len(c.Resources) > 0:
			bookings, err = c.bookingsOf(ctx, d, c.Resources)
		case c.All || labelled:
			bookings, err = c.selected(ctx, d, filter)
		default:
			bookings, err = c.ownBookings(ctx, d)
		}
		if err != nil {
			return err
		}
		status, err := d.Status(ctx)
		if err != nil {
			return err
		}
		warnOfForgotten(status, "list")
		rows := [][]string{{"BOOKING", "STATE", "STATUS", "RESOURCE", "WHEN", "CREW", "OWNER"}}
		for _, b := range bookings {
			if len(b.Slots) == 0 {
				rows = append(rows, []string{b.ID, phrase.State(b.State), bookingStatus(b), "-", "-", b.Crew, b.Owner})
			}
			for i, s := range b.Slots {
				b := b
				b.OutOfService = slices.Contains(b.SlotsOut, i)
				rows = append(rows, []string{b.ID, phrase.State(b.State), bookingStatus(b), s.Resource, slotWindow(s), b.Crew, b.Owner})
			}
		}
		return c.print(d, bookings, rows...)
	})
}

func (c *listCmd) listFleet(ctx context.Context, d *desk) error {
	fleet, err := client.Collect(d.Resources(ctx, c.view()))
	if err != nil {
		return err
	}
	return c.print(d, fleet, fleetRows(fleet...)...)
}

// fleetRows begins with the headings. It leaves out either of the last two columns if no unit has anything for it.
func fleetRows(fleet ...client.Listing) [][]string {
	rows := [][]string{{"RESOURCE", "KIND", "PLACE", "SERVICE", "STATE", "TAGS", "SEEN", "ATTRIBUTES"}}
	for _, r := range fleet {
		service := "in"
		if !r.InService {
			service = "OUT"
		}
		var attributes []string
		for _, name := range slices.Sorted(maps.Keys(r.Attributes)) {
			attributes = append(attributes, name+"="+shellWord(r.Attributes[name]))
		}
		seen := ""
		if !r.SeenAt.IsZero() {
			seen = r.SeenAt.Local().Format("2006-01-02 15:04")
		}
		rows = append(rows, []string{r.ID, r.Kind, fmt.Sprintf("%.4f,%.4f", r.Lat, r.Lon), service, phrase.State(r.State), client.JoinList(r.Tags), seen, strings.Join(attributes, " ")})
	}
	for _, heading := range []string{"SEEN", "ATTRIBUTES"} {
		if column := slices.Index(rows[0], heading); !slices.ContainsFunc(rows[1:], func(row []string) bool { return row[column] != "" }) {
			for i := range rows {
				rows[i] = slices.Delete(rows[i], column, column+1)
			}
		}
	}
	return rows
}
