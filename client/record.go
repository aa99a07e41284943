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

// Parts returns the entry itself, or for a plan one entry for each step of any alternative.
func (e *Entry) Parts() (parts []Entry) {
	if e.Write == nil || e.Write.Plan == nil {
		return []Entry{*e}
	}
	answer := func(plan *Shown) *Shown {
		if plan == nil || len(parts) >= len(plan.Steps) {
			return nil
		}
		return &plan.Steps[len(parts)]
	}
	for _, alternative := range e.Write.Plan {
		for _, step := range alternative.Do {
			part, w := *e, step.Write()
			w.Note = e.Write.Note
			part.Write, part.Shown, part.Answered, part.Result = &w, answer(e.Shown), answer(e.Answered), e.resultOf(step)
			parts = append(parts, part)
		}
	}
	return parts
}

// resultOf returns the result of a step. If the plan has not taken effect, the step shares its fate.
func (e *Entry) resultOf(s Step) Result {
	r := e.Result
	if i := slices.IndexFunc(r.Steps, func(step Result) bool { return step.ID == s.ID }); i >= 0 {
		return r.Steps[i]
	} else if r.Outcome == Applied {
		r = Result{State: r.State, Commit: r.Commit, Outcome: Rejected, Cause: NotChosen, Reason: "another alternative of its plan took effect"}
	}
	switch r.ID = s.ID; {
	case s.Amend != nil:
		r.Booking = s.Amend.Booking
	case s.Cancel != nil:
		r.Booking = s.Cancel.Booking
	case s.Release != nil:
		r.Booking = s.Release.Booking
	}
	return r
}

// Names reports whether the entry's write makes, edits or may divert a booking.
func (e *Entry) Names(booking string) bool {
	return e.Result.ID == booking || e.Result.Booking == booking || e.Write != nil && e.Write.Book != nil && slices.Contains(e.Write.Book.Divert, booking)
}
