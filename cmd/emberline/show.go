package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
)

type showCmd struct {
	ID string `arg:"" predictor:"booking" help:"The id of a booking, another write or a resource."`
	viewFlag
	waitFlags
	jsonFlag
	clientFlags
}

// shown is all that goes by an id.
type shown struct {
	Result   *client.Result  `json:"result,omitzero"`
	Booking  *client.Booking `json:"booking,omitzero"`
	Resource *client.Listing `json:"resource,omitzero"`

	ServiceWindows []client.ServiceWindow `json:"service_windows,omitempty"`
}

func (c *showCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error { return c.show(ctx, d) })
}

func (c *showCmd) show(ctx context.Context, d *desk) error {
	view := c.view()
	if c.Wait {
		view = client.View(client.Tentative) // or there would be nothing to wait for
	}
	result, err := d.Result(ctx, c.ID, view)
	if absent(err) {
		return c.showResource(ctx, d, view, err)
	}
	if err == nil && c.Wait {
		result, err = c.await(ctx, d, result)
	}
	if err != nil {
		return err
	}
	answer := shown{Result: &result}
	rows := [][]string{{"Write", phrase.Result(result, time.Local)}}
	if b, err := d.Booking(ctx, c.ID, c.view()); err == nil {
		answer.Booking, rows = &b, append(rows, bookingDetails(b)...)
	} else if !absent(err) {
		return err
	}
	if answer.Booking != nil && result.Outcome == client.Rejected { // an amend has outlived its book
		result = client.Result{ID: c.ID, State: answer.Booking.State}
	}
	return errors.Join(c.print(d, answer, rows...), c.failureOf(result))
}

func (c *showCmd) showResource(ctx context.Context, d *desk, view client.Option, noWrite error) error {
	r, err := d.Resource(ctx, c.ID, view)
	for deadline := time.Now().Add(c.Timeout); c.Wait && err == nil && r.State != client.Committed && time.Now().Before(deadline); {
		time.Sleep(profilePoll)
		r, err = d.Resource(ctx, c.ID, view)
	}
	if absent(err) && errors.Is(noWrite, client.ErrTruncated) {
		return noWrite
	} else if absent(err) {
		return exitError{exitNotFound, fmt.Errorf("no write or resource %q here; one made elsewhere may not have arrived yet", c.ID)}
	} else if err != nil {
		return err
	}
	windows, err := d.ServiceWindows(ctx, c.ID, time.Time{}, time.Time{}, c.view())
	if err != nil && !absent(err) { // with --final, the resource may be only tentative
		return err
	}
	rows := fleetRows(r)
	for _, w := range windows {
		when := phrase.Window{Start: w.Start, End: w.End}.In(time.Local)
		rows = append(rows, []string{fmt.Sprintf("Out of service %s  %s  %s  %s", when, w.ID, phrase.State(w.State), w.Note)})
	}
	return errors.Join(c.print(d, shown{Resource: &r, ServiceWindows: windows}, rows...), c.failureOf(client.Result{ID: r.ID, State: r.State}))
}

func bookingDetails(b client.Booking) [][]string {
	rows := [][]string{{"Booking", bookingStatus(b) + ", " + phrase.State(b.State)}}
	for i, s := range b.Slots {
		holds := s.Resource + " " + slotWindow(s)
		if len(b.Slots) > 1 && slices.Contains(b.SlotsOut, i) {
			holds += ", OUT OF SERVICE"
		}
		rows = append(rows, []string{"Holds", holds})
	}
	for _, row := range [][]string{{"Crew", b.Crew}, {"Incident", b.Incident}, {"Request", b.Request}, {"Note", b.Note}, {"Owner", b.Owner}, {"By", b.By}, {"Version", b.Version}} {
		if strings.TrimSpace(row[1]) != "" {
			rows = append(rows, row)
		}
	}
	for _, w := range b.Warnings {
		rows = append(rows, []string{"Warning", phrase.Warning(w, time.Local)})
	}
	return rows
}

func bookingStatus(b client.Booking) string {
	if b.OutOfService {
		return "OUT OF SERVICE"
	}
	return string(b.Status)
}

func slotWindow(s client.Slot) string {
	return phrase.Window{Start: s.Start, End: s.End}.In(time.Local)
}
