package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/booking"
)

// The rules keep worked time only from level 4. Until a cluster has been raised to that, an amend replaces all of a booking's
// slots, so it must ask again for those that are over. This file goes when no cluster can be at level 3.

// replacesPast reports whether the rules in force may be such.
func (d *desk) replacesPast(ctx context.Context) bool {
	status, err := d.Status(ctx)
	return err != nil || status.Level < uint8(booking.PastLevel)
}

// over returns the parts of some slots that lie before the present minute.
func (d *desk) over(slots []client.Slot) (parts []client.Slot) {
	for _, s := range slots {
		if s.End = slices.MinFunc([]time.Time{s.End, d.minute()}, time.Time.Compare); s.Start.Before(s.End) {
			parts = append(parts, s)
		}
	}
	return parts
}

func (d *desk) minute() time.Time { return d.reading.Now.Truncate(time.Minute).UTC() }

// restating cuts some needs to the present minute, and adds one for each slot that is over. Without such slots it changes nothing.
func (d *desk) restating(typed []client.Need, over []client.Slot) (needs []client.Need, err error) {
	if len(over) == 0 {
		return typed, nil
	}
	for _, n := range typed {
		if n.Start = slices.MaxFunc([]time.Time{n.Start, d.minute()}, time.Time.Compare); n.Start.Before(n.End) {
			needs = append(needs, n)
		}
	}
	if len(needs) == 0 {
		return nil, invalidIf(errors.New("nothing was changed: that time is over; to correct the record, add --rewrite"))
	}
	for _, s := range over {
		if i := slices.IndexFunc(needs, func(n client.Need) bool { return n.Resource == s.Resource && n.Start.Equal(s.End) && n.Else == nil }); i >= 0 {
			needs[i].Start = s.Start
		} else {
			needs = append(needs, client.Need{Resource: s.Resource, Start: s.Start, End: s.End})
		}
	}
	return needs, nil
}

// overAtLevel3 returns the slots that an edit of a booking must restate. A repeat of the command gets the same.
func (d *desk) overAtLevel3(ctx context.Context, write, id string) []client.Slot {
	if d.profile.Find(write) == nil && d.replacesPast(ctx) {
		// A book that was lost has worked nothing. A replica that can't say must still take the edit, and a guess loses fewer hours than none.
		b, err := d.Booking(ctx, id, client.Timeout(0))
		if err != nil && !absent(err) {
			if b.Slots = d.lastTold(id); b.Slots == nil && errors.Is(err, client.ErrBehind) {
				b, _ = d.AllowStale(warnStale).Booking(ctx, id, client.Timeout(0))
			}
		}
		d.reading.Worked = d.over(b.Slots)
	}
	return d.reading.Worked
}
