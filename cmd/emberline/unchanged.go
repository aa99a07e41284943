package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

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
func (d *desk) keeping(ctx context.Context, ids []string) (map[string]string, error) {
	if len(ids) == 0 || d.repeats {
		return d.reading.Keeps, nil
	}
	versions := map[string]string{}
	for _, id := range ids {
		b, err := d.Booking(ctx, id)
		if err != nil {
			return nil, fmt.Errorf("--keeping: %w", err)
		} else if b.Status != client.Active || !slices.ContainsFunc(b.Slots, func(s client.Slot) bool { return s.End.After(d.reading.Now) }) {
			return nil, exitError{exitRejected, fmt.Errorf("nothing was cancelled: %s has ended, so this may be the crew's only unit", id)}
		}
		versions[id] = b.Version
	}
	if d.hasMends(ctx) {
		d.reading.Keeps = versions
	}
	return d.reading.Keeps, nil
}
