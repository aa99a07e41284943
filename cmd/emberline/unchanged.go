package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/booking"
)

// A command that reads before it writes has its write check what it has read. This file has what such commands share.

// hasMends reports whether a write can carry those checks, and leave single fields. If the replica can't be asked, the write reports that.
func (d *desk) hasMends(ctx context.Context) bool {
	status, err := d.Status(ctx)
	return err == nil && status.Level >= uint8(booking.MendsLevel)
}

// versionMark stands between a booking's id and its version in a flag. No id has it.
const versionMark = "/"

// divert gives a book the names of --divert. A booking that is named with its version is diverted only as that left it.
func (d *desk) divert(ctx context.Context, book *client.Book, names []string) error {
	versions := map[string]string{}
	book.Divert = nil
	for _, name := range names {
		id, version, versioned := strings.Cut(name, versionMark)
		if book.Divert = append(book.Divert, id); !versioned {
			continue
		} else if b, err := d.current.Booking(ctx, id, client.Timeout(0)); err == nil && !d.repeats && b.Status == client.Active && b.Version != version {
			return exitError{exitRejected, fmt.Errorf("nothing was diverted: %s has changed since that was suggested; look at it again", id)}
		}
		versions[id] = version
	}
	if len(versions) > 0 && d.hasMends(ctx) {
		book.IfVersions = versions
	}
	return nil
}

// keeping returns the if_versions of a write that ends one half of a double, given the halves that are to stay.
// A half that is named without its version may have been changed since the user saw it. It must then still have the spare one's time.
func (d *desk) keeping(ctx context.Context, spare string, names []string) (map[string]string, error) {
	if len(names) == 0 || d.repeats {
		return d.reading.Keeps, nil
	}
	versions, kept, doubtful := map[string]string{}, []client.Slot(nil), ""
	for _, name := range names {
		id, version, versioned := strings.Cut(name, versionMark)
		b, err := d.Booking(ctx, id)
		switch {
		case err != nil:
			return nil, fmt.Errorf("--keeping: %w", err)
		case id == spare:
			return nil, invalidIf(errors.New("--keeping takes the other half of a double"))
		case b.Status != client.Active || !slices.ContainsFunc(b.Slots, func(s client.Slot) bool { return s.End.After(d.reading.Now) }):
			return nil, exitError{exitRejected, fmt.Errorf("nothing was cancelled: %s has ended, so this may be the crew's only unit", id)}
		case versioned && b.Version != version:
			return nil, exitError{exitRejected, fmt.Errorf("nothing was cancelled: %s has changed since that version; look at it again", id)}
		case !versioned && b.Version != b.ID:
			doubtful = id
		}
		versions[id], kept = b.Version, append(kept, b.Slots...)
	}
	if doubtful != "" {
		if b, err := d.peek(ctx, spare); err != nil {
			return nil, err
		} else if !spans(kept, b.Slots, d.reading.Now) {
			return nil, exitError{exitRejected, fmt.Errorf("nothing was cancelled: %s has been changed, and lacks some of the time of %s; if the crew can do without that, give --keeping %[1]s%[3]s",
				doubtful, spare, versionMark+versions[doubtful])}
		}
	}
	if d.hasMends(ctx) {
		d.reading.Keeps = versions
	}
	return d.reading.Keeps, nil
}

// spans reports whether some slots have all the time that others have after a moment, on whatever units. It sorts them.
func spans(slots, others []client.Slot, after time.Time) bool {
	slices.SortFunc(slots, func(a, b client.Slot) int { return a.Start.Compare(b.Start) })
	return !slices.ContainsFunc(others, func(o client.Slot) bool {
		reached := slices.MaxFunc([]time.Time{o.Start, after}, time.Time.Compare)
		for _, s := range slots {
			if !s.Start.After(reached) && s.End.After(reached) {
				reached = s.End
			}
		}
		return reached.Before(o.End)
	})
}

// divertedVersion returns the version of another's booking, if that is diverted here. To cancel it is then
// to withdraw its request, which must not end the booking if the divert turns out to have taken nothing.
func (d *desk) divertedVersion(ctx context.Context, id string) string {
	if d.repeats {
		return d.reading.Diverted
	} else if b, err := d.current.Booking(ctx, id, client.Timeout(0)); err == nil && b.Status == client.Diverted && d.isAnothers(b.Owner) {
		d.reading.Diverted = b.Version
	}
	return d.reading.Diverted
}
