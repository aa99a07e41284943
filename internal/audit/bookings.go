package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"emberline/client"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// compareBookings returns the first difference between the replica's bookings and those that the rules have
// left, or "". The log shows no effects, so only this finds a right answer with a wrong effect.
func (c *checker) compareBookings(ctx context.Context, replica *client.Client) (mismatch string, err error) {
	committed, listed := client.View(client.Committed), map[string]bool{}
	for b, err := range replica.Bookings(ctx, client.Filter{}, committed) {
		if err != nil {
			return "", err
		}
		if listed[b.ID], mismatch = true, c.compareBooking(b); mismatch != "" {
			return mismatch, nil
		}
	}
	// The rest have been cancelled or moved since, or else are wrong.
	all := state.Filter{Window: schema.Window{End: schema.MinuteMax}}
	for after := new(paging.Cursor); after != nil; {
		var page []state.Booking
		page, after = c.tables.Bookings(all, *after, pageSize)
		for _, want := range page {
			if listed[want.ID] {
				continue
			}
			b, err := replica.Booking(ctx, want.ID, committed)
			if errors.Is(err, client.ErrNotFound) {
				return fmt.Sprintf("the booking %s is missing", want.ID), nil
			} else if err != nil {
				return "", err
			}
			if mismatch = c.compareBooking(b); mismatch != "" {
				return mismatch, nil
			}
		}
	}
	return "", nil
}

// compareBooking passes a booking that a commit after the audited ones has changed.
func (c *checker) compareBooking(got client.Booking) (mismatch string) {
	if _, audited := c.owners[got.Version]; !audited {
		return ""
	}
	want, made := c.tables.Booking(got.ID)
	slots := clientSlots(want.Slots)
	if made && want.Version == got.Version && want.Cancelled == (got.Status != client.Active) &&
		want.Owner == got.Owner && want.Crew == got.Crew && want.Incident == got.Incident && slices.EqualFunc(slots, got.Slots, sameSlot) {
		return ""
	}
	return fmt.Sprintf("the booking %s of %s is %s with %v since %s, but the rules leave it to %s with %v since %s",
		got.ID, got.Owner, got.Status, got.Slots, got.Version, want.Owner, slots, want.Version)
}

func clientSlots(slots []schema.Slot) (converted []client.Slot) {
	for _, s := range slots {
		converted = append(converted, client.Slot{Resource: s.Resource, Start: s.Start.Time(), End: s.End.Time(), Choice: s.Choice})
	}
	return converted
}
