package main

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"

	"emberline/client"
	"emberline/internal/changes"
	"emberline/internal/exchange"
)

// writeHours reads the whole log, since only that says what crews were first told.
func (c *exportCmd) writeHours(ctx context.Context, d *desk, w io.Writer) error {
	window, err := c.window()
	if err != nil {
		return err
	}
	sheet, progress := exchange.Timesheet{Marked: bookingMarked}, newSpinner("Reading the log")
	defer progress.Close()
	var relabelled []string
	for e, err := range d.Log(ctx, 0, client.PageSize(steadyPage)) {
		if errors.Is(err, client.ErrTruncated) {
			return fmt.Errorf("hours need every request since the first, so export them at an office server that keeps its whole log: %w", client.ErrTruncated)
		} else if err != nil {
			return err
		}
		if e.Write == nil && (e.Result.Outcome == client.Booked || e.Result.Outcome == client.Applied) {
			return fmt.Errorf("hours need every request, and commit %d has come back from a camp without its own: %w", e.Commit, client.ErrTruncated)
		}
		relabelled = append(relabelled, sheet.Follow(&e)...)
		_ = progress.Add(1) // it only draws
	}
	slices.Sort(relabelled)
	bookings, err := readEach(ctx, "Reading bookings", slices.Compact(relabelled), func(ctx context.Context, id string) (client.Booking, error) {
		return d.Booking(ctx, id, client.View(client.Committed))
	})
	if err != nil {
		return err
	}
	for _, b := range bookings {
		sheet.Relabel(b)
	}
	name := client.NameIn(d.file.Bearer)
	return sheet.WriteHours(w, d.reading.Now, func(b client.Booking, s client.Slot) client.Slot {
		if c.ofAnotherIncident(b) || c.Mine && b.Owner != name || len(c.Resource) > 0 && !slices.Contains(c.Resource, s.Resource) {
			return client.Slot{}
		}
		if s.Start.Before(window.Start) {
			s.Start = window.Start
		}
		if c.During != "" && s.End.After(window.End) {
			s.End = window.End
		}
		return s
	})
}

func bookingMarked(mark string) string {
	row, _ := base64.RawURLEncoding.DecodeString(mark) // the log has only sound ones
	m, _ := changes.ReadMark(string(row))
	return m.Booking
}
