package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
	"emberline/internal/profile"
)

// news is the user's unacknowledged changes. It lets watch tell of bookings that were made on
// other machines, and say who has changed those that were made here.
type news struct {
	printed map[string]client.Change // by booking; only those that the profile doesn't have
	listed  map[string]client.Change
	readAt  time.Time
}

var ownChanges = client.Filter{Mine: true}

func (n *news) read(ctx context.Context, d *desk) ([]client.Change, error) {
	changes, err := client.Collect(d.Changes(ctx, ownChanges))
	n.listed, n.readAt = map[string]client.Change{}, time.Now()
	for _, change := range changes {
		n.listed[change.Booking] = change
	}
	return slices.DeleteFunc(changes, func(c client.Change) bool { return c.Past }), err
}

// why words the cause of a booking's change, if the list has one.
func (n *news) why(ctx context.Context, d *desk, booking string) string {
	if time.Since(n.readAt) > profilePoll {
		_, _ = n.read(ctx, d) // the line is worth printing without it
	}
	if change, ok := n.listed[booking]; ok {
		return " (" + phrase.Why(change) + ")"
	}
	return ""
}

// reportChanges is called when the stream says that the list is not as it was.
func (c *watchCmd) reportChanges(ctx context.Context, d *desk, event client.Event) error {
	changes, err := c.news.read(ctx, d)
	if err != nil {
		return err
	}
	made, err := d.file.Load()
	if err != nil {
		return err
	}
	d.remember(nothing)
	for _, change := range changes {
		before, told := c.news.printed[change.Booking]
		line := phrase.Change(change, time.Local)
		switch {
		case made.Find(change.Booking) != nil:
			continue
		case !told || before.Kind != change.Kind || before.OutOfService != change.OutOfService || !sameSlots(before.Now, change.Now):
			line = "CHANGED  " + line
		case before.State == change.State || change.State != client.Committed:
			continue
		}
		c.news.printed[change.Booking] = change
		if err := c.printEvent(event, change, line); err != nil {
			return err
		}
	}
	if err := c.reportUndone(ctx, d, event); err != nil || !c.Seen {
		return err
	}
	return d.Acknowledge(ctx, changes)
}

// reportUndone tells of changes that were printed, and then left the list because the booking is
// as it was again. Those that the owner has acknowledged or edited away are no news.
func (c *watchCmd) reportUndone(ctx context.Context, d *desk, event client.Event) error {
	for _, id := range slices.Sorted(maps.Keys(c.news.printed)) {
		if _, listed := c.news.listed[id]; listed {
			continue
		}
		b, err := d.Booking(ctx, id)
		if err != nil && !absent(err) {
			return err
		}
		change := c.news.printed[id]
		delete(c.news.printed, id)
		if !sameSlots(b.Slots, change.Was) || sameSlots(b.Slots, change.Now) && b.OutOfService == change.OutOfService {
			continue
		}
		b.ID = id
		line := fmt.Sprintf("CHANGED  %s  %s  back to %s", id, phrase.State(b.State), phrase.Slots(b.Slots, time.Local))
		if err := c.printEvent(event, b, line); err != nil {
			return err
		}
	}
	return nil
}

func sameSlots(a, b []client.Slot) bool {
	return !profile.Changed(client.Result{Slots: a}, client.Result{Slots: b})
}

func nothing(*profile.Profile) {}
