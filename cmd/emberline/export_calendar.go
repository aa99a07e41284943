package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/gofrs/flock"

	"emberline/client"
	"emberline/internal/disk"
	"emberline/internal/exchange"
	"emberline/internal/fold"
)

// calendarsFolder, in the home, has what was last exported of each selection of bookings.
const calendarsFolder = "calendars"

// writeCalendar writes the listed bookings, and what has become of those that earlier exports of the selection had.
func (c *exportCmd) writeCalendar(ctx context.Context, d *desk, h home, cluster string, listed []client.Booking, w io.Writer) error {
	owner := ""
	if c.Mine {
		owner = client.NameIn(d.file.Bearer)
	}
	selection := fmt.Appendf(nil, "%q %q %q %t", cluster, owner, slices.Sorted(slices.Values(c.Resource)), c.Final)
	if c.Incident != "" {
		selection = fmt.Appendf(selection, " %q", fold.Key(c.Incident))
	}
	path := filepath.Join(h.path(calendarsFolder), fmt.Sprintf("%.8x", sha256.Sum256(selection)))
	lock := flock.New(path + ".lock")
	if os.MkdirAll(filepath.Dir(path), 0o700) == nil && lock.Lock() == nil { // otherwise saving fails too, and says so
		defer lock.Unlock()
	}
	var earlier exchange.Calendar
	data, err := disk.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &earlier)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s has the earlier exports, and can't be read; delete it, and import the next into an empty calendar: %w", path, err)
	}

	others, err := c.readBookings(ctx, d, earlier.Unlisted(listed))
	if err == nil {
		err = c.past.read(ctx, d, others)
	}
	if err != nil {
		return err
	}
	onResource := func(s client.Slot) bool { return slices.Contains(c.Resource, s.Resource) }
	unknown := func(b client.Booking) bool { // a write stands in for it, and doesn't say that it has gone
		return !slices.Contains([]client.BookingStatus{client.Active, client.Cancelled, client.Diverted, client.BookingStatus(client.Rejected)}, b.Status)
	}
	for i, b := range others {
		if holdsTime(b) && len(c.Resource) > 0 && !slices.ContainsFunc(b.Slots, onResource) {
			others[i].Status, others[i].Slots = client.Cancelled, nil // as far as this selection goes
		}
	}
	during, _ := c.window() // the bookings have been read by it
	export, keep := earlier.Revise(slices.DeleteFunc(listed, unknown), slices.DeleteFunc(others, unknown), c.divider(d), during, time.Now())
	if data, err = json.Marshal(keep); err == nil {
		err = disk.WriteFile(path, data)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "emberline: warning: later exports won't cancel the events that are new in this one:", err)
	}
	return export.Write(w)
}
