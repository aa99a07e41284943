package main

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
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
	var bare []uint64 // the commits that have lost their requests
	for e, err := range d.Log(ctx, 0, client.PageSize(steadyPage)) {
		if errors.Is(err, client.ErrTruncated) {
			return fmt.Errorf("hours need every request since the first, so export them at an office server that keeps its whole log: %w", client.ErrTruncated)
		} else if err != nil {
			return err
		} else if e.Result.Outcome == client.Booked && e.Bookings == nil {
			return errors.New("this server runs a release before 0.3.1, whose log does not state what bookings hold; export the hours at one that is upgraded")
		}
		if sheet.Follow(&e); e.Write == nil && e.Result.Cause != client.Malformed && e.Result.Cause != client.AboveLevel {
			bare = append(bare, e.Commit)
		}
		_ = progress.Add(1) // it only draws
	}
	if bare != nil {
		fmt.Fprintf(os.Stderr, "emberline: warning: the log lacks the requests of %d commits from %d to %d, as after a restore. The hours are right, but lost_hours may be too few.\n", len(bare), bare[0], bare[len(bare)-1])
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

func bookingMarked(mark string) (booking string, shown []client.Slot) {
	row, _ := base64.RawURLEncoding.DecodeString(mark) // the log has only sound ones
	m, _ := changes.ReadMark(string(row))
	for _, s := range m.Slots {
		shown = append(shown, client.Slot{Resource: s.Resource, Start: s.Start.Time(), End: s.End.Time()})
	}
	return m.Booking, shown
}
