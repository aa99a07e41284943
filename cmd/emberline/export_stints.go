package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/exchange"
	"emberline/internal/timesheet"
	"emberline/internal/trust"
)

// histories are those of the bookings that may have time under other labels than they have now. Only a voter keeps them.
type histories struct {
	kept    bool                          // by this replica
	commit  uint64                        // that it had when the export began
	periods map[string][]timesheet.Period // by booking
	missing bool                          // one was needed, and this replica keeps none
}

func historiesAt(s client.Status) histories {
	return histories{kept: s.Role == trust.Voter, commit: s.Commit, periods: map[string][]timesheet.Period{}}
}

// read adds the histories that some bookings need.
func (h *histories) read(ctx context.Context, d *desk, bookings []client.Booking) error {
	var ids []string
	tentative := map[string]bool{}
	for _, b := range bookings {
		if _, known := h.periods[b.ID]; d.mayBeDivided(b) && !known {
			if ids = append(ids, b.ID); b.State == client.Tentative {
				tentative[b.ID] = true
			}
		}
	}
	if len(ids) == 0 || !h.kept {
		h.missing = h.missing || len(ids) > 0
		return nil
	}
	sheets, err := readEach(ctx, "Reading histories", ids, d.sheetOf)
	for i, id := range ids {
		if h.missing = h.missing || sheets[i] == nil; sheets[i] != nil {
			h.periods[id] = sheets[i].Periods(id)
		}
	}
	if err != nil || len(tentative) == 0 {
		return err
	}
	return h.addWaiting(ctx, d, tentative)
}

// addWaiting divides some bookings where a write that has yet to commit has changed their labels.
func (h *histories) addWaiting(ctx context.Context, d *desk, bookings map[string]bool) error {
	for change, err := range d.HistorySince(ctx, time.Time{}, client.HistoryFilter{}, client.AfterCommit(h.commit)) {
		if err != nil {
			return err
		} else if change.State != client.Tentative || !bookings[change.Booking] {
			continue
		}
		periods, next := h.periods[change.Booking], timesheet.Period{Owner: change.Owner, Crew: change.Crew, Incident: change.Incident}
		if len(periods) > 0 {
			last := periods[len(periods)-1]
			if next.From = last.From; next == last {
				continue
			} else if change.Rewrite {
				periods, next.From = nil, time.Time{}
			} else if made := change.At.Truncate(time.Minute); made.After(last.From) {
				next.From = made
			}
		}
		h.periods[change.Booking] = append(periods, next)
	}
	return nil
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
	return exchange.Stints(b, h.periods[b.ID])
}

func (h *histories) warnOfMissing() {
	if h.missing {
		fmt.Fprintln(os.Stderr, "This replica keeps no history, so time that is over goes under each booking's present crew and incident. For the earlier ones, export at a voter.")
	}
}
