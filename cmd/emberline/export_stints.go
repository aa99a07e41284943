package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"emberline/client"
	"emberline/internal/exchange"
	"emberline/internal/timesheet"
	"emberline/internal/trust"
)

// histories are those of the bookings that may have time under other labels than they have now. Only a voter keeps them.
type histories struct {
	kept    bool                        // by this replica
	sheets  map[string]*timesheet.Sheet // by booking
	missing bool                        // one was needed, and this replica keeps none
}

func historiesAt(s client.Status) histories {
	return histories{kept: s.Role == trust.Voter, sheets: map[string]*timesheet.Sheet{}}
}

// read adds the histories that some bookings need.
func (h *histories) read(ctx context.Context, d *desk, bookings []client.Booking) error {
	var ids []string
	for _, b := range bookings {
		if d.mayBeDivided(b) && h.sheets[b.ID] == nil {
			ids = append(ids, b.ID)
		}
	}
	if len(ids) == 0 || !h.kept {
		h.missing = h.missing || len(ids) > 0
		return nil
	}
	sheets, err := readEach(ctx, "Reading histories", ids, d.sheetOf)
	for i, id := range ids {
		h.sheets[id], h.missing = sheets[i], h.missing || sheets[i] == nil
	}
	return err
}

// mayBeDivided reports whether a booking has begun, and has been edited. A write that stands in for one has no version.
func (d *desk) mayBeDivided(b client.Booking) bool {
	return b.Version != "" && b.Version != b.ID && slices.ContainsFunc(b.Slots, func(s client.Slot) bool { return s.Start.Before(d.reading.Now) })
}

// sheetOf follows one booking's history. It returns nil if no replica in reach keeps that, as when the voter has just failed.
func (d *desk) sheetOf(ctx context.Context, id string) (*timesheet.Sheet, error) {
	sheet := new(timesheet.Sheet)
	for e, err := range d.History(ctx, id) {
		if errors.Is(err, client.ErrNotFound) { // it has yet to commit
			break
		} else if errors.Is(err, client.ErrTruncated) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		sheet.Follow(&e)
	}
	return sheet, nil
}

func (h *histories) stints(b client.Booking) []exchange.Stint {
	if sheet := h.sheets[b.ID]; sheet != nil {
		return exchange.Stints(b, sheet.Periods(b.ID))
	}
	return exchange.Whole(b)
}

func (h *histories) warnOfMissing() {
	if h.missing {
		fmt.Fprintln(os.Stderr, "This replica keeps no history, so time that is over goes under each booking's present crew and incident. For the earlier ones, export at a voter.")
	}
}
