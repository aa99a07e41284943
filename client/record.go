package client

import (
	"context"
	"iter"
	"net/url"
	"slices"
	"strconv"
)

// History yields every committed write that made, changed or tried to change a booking, in order.
// Only a voter has that, and any other replica gives ErrTruncated.
func (c *Client) History(ctx context.Context, booking string, opts ...Option) iter.Seq2[Entry, error] {
	return c.entries(ctx, get("/v1/bookings/"+url.PathEscape(booking)+"/history", opts), 0)
}

// BookingsSince returns a page of the bookings that have changed after a commit, whole and whatever their status.
// Ask again with the page's Commit: at once if it has a Next, and otherwise when you want to hear of more.
func (c *Client) BookingsSince(ctx context.Context, commit uint64, opts ...Option) (BookingsPage, error) {
	r := get("/v1/bookings", opts)
	r.query.Set("since", strconv.FormatUint(commit, 10))
	return call[BookingsPage](ctx, c, r)
}

// Parts returns the entry itself, or for a plan one entry for each of its steps.
func (e *Entry) Parts() []Entry { return []Entry{*e} }

// Names reports whether the entry's write makes, edits or may divert a booking.
func (e *Entry) Names(booking string) bool {
	return e.Result.ID == booking || e.Result.Booking == booking || e.Write != nil && e.Write.Book != nil && slices.Contains(e.Write.Book.Divert, booking)
}
