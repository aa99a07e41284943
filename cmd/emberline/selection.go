package main

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"emberline/client"
	"emberline/internal/phrase"
)

// readersMax is how many requests a long listing has under way.
const readersMax = 8

// selectionFlags are shared by the commands that gather bookings.
type selectionFlags struct {
	During string `placeholder:"WINDOW" help:"Only bookings that overlap this window, such as now+24h."`
	viewFlag
}

// window returns the chosen window, which is zero if there is none.
func (f selectionFlags) window() (phrase.Window, error) {
	if f.During == "" {
		return phrase.Window{}, nil
	}
	return parseWindow(f.During)
}

// bookingsOf returns the active bookings of some resources, or with none of the whole fleet.
func (f selectionFlags) bookingsOf(ctx context.Context, d *desk, resources []string) ([]client.Booking, error) {
	window, err := f.window()
	if err != nil {
		return nil, err
	}
	if len(resources) == 0 {
		for r, err := range d.Resources(ctx, f.view()) {
			if err != nil {
				return nil, err
			}
			resources = append(resources, r.ID)
		}
	}
	calendars, err := readEach(ctx, "Reading calendars", resources, func(ctx context.Context, id string) ([]client.Claim, error) {
		return client.Collect(d.Claims(ctx, id, window.Start, window.End, f.view()))
	})
	if err != nil {
		return nil, err
	}
	return f.bookingsBehind(ctx, d, slices.Concat(calendars...))
}

// bookingsBehind returns the bookings of some holds, in their order, if they are still active.
func (f selectionFlags) bookingsBehind(ctx context.Context, d *desk, claims []client.Claim) ([]client.Booking, error) {
	first := make(map[string]int, len(claims))
	for i, hold := range slices.Backward(claims) {
		first[hold.ID] = i
	}
	// In any other order than the log's, each booking would cost the replica a read from its disk.
	ids := slices.SortedFunc(maps.Keys(first), func(a, b string) int { return cmp.Compare(claims[first[a]].Made, claims[first[b]].Made) })
	bookings, err := f.readBookings(ctx, d, ids)
	slices.SortFunc(bookings, func(a, b client.Booking) int { return cmp.Compare(first[a.ID], first[b.ID]) })
	return slices.DeleteFunc(bookings, func(b client.Booking) bool { return b.Status != client.Active }), err
}

// ownBookings returns those that were made from this home, including any that came to nothing.
func (f selectionFlags) ownBookings(ctx context.Context, d *desk) ([]client.Booking, error) {
	window, err := f.window()
	if err != nil {
		return nil, err
	}
	bookings, err := f.readBookings(ctx, d, bookingIDs(d))
	overlaps := func(s client.Slot) bool { return s.Start.Before(window.End) && window.Start.Before(s.End) }
	return slices.DeleteFunc(bookings, func(b client.Booking) bool {
		return f.During != "" && !slices.ContainsFunc(b.Slots, overlaps)
	}), err
}

// readBookings leaves out the ids that the view lacks. A write that made no booking stands in
// for one, with its outcome as the status, so that a rejection is seen and not just a gap.
func (f selectionFlags) readBookings(ctx context.Context, d *desk, ids []string) ([]client.Booking, error) {
	bookings, err := readEach(ctx, "Reading bookings", ids, func(ctx context.Context, id string) (client.Booking, error) {
		b, err := d.Booking(ctx, id, f.view())
		if !absent(err) {
			return b, err
		}
		r, err := d.Result(ctx, id, f.view())
		if absent(err) {
			return client.Booking{}, nil
		}
		return client.Booking{ID: id, State: r.State, Status: client.BookingStatus(r.Outcome), Slots: r.Slots}, err
	})
	return slices.DeleteFunc(bookings, func(b client.Booking) bool { return b.ID == "" }), err
}

// readEach reads something for each id, several at a time, and shows its progress.
func readEach[T any](ctx context.Context, what string, ids []string, read func(context.Context, string) (T, error)) ([]T, error) {
	bar := newProgress(what, len(ids))
	defer bar.Finish()
	answers := make([]T, len(ids))
	readers, running := errgroup.WithContext(ctx)
	readers.SetLimit(readersMax)
	for i := 0; i < len(ids) && running.Err() == nil; i++ {
		readers.Go(func() (err error) {
			defer bar.Add(1)
			answers[i], err = read(running, ids[i])
			return err
		})
	}
	return answers, cmp.Or(readers.Wait(), ctx.Err())
}
