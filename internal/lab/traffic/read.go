package traffic

import (
	"context"
	"iter"
	"time"

	"emberline/client"
)

// A Read makes one GET and drops the answer. It may fail with client.ErrNotFound,
// as when the booking that it asks about was rejected.
type Read func(context.Context, *client.Client) error

// NextRead returns a read that the client might send now: of its last write or
// booking, of a day of a resource's calendar, or of what is free near a place.
func (c *Client) NextRead() Read {
	r := c.world.resources[c.world.wanted(c.rng, c.home())]
	start, end := c.window().times()
	switch roll := c.rng.IntN(100); {
	case roll < 20 && c.lastID != "":
		id := c.lastID
		return func(ctx context.Context, api *client.Client) error {
			_, err := api.Result(ctx, id)
			return err
		}
	case roll < 40 && len(c.made) > 0:
		id := c.made[len(c.made)-1].id
		return func(ctx context.Context, api *client.Client) error {
			_, err := api.Booking(ctx, id)
			return err
		}
	case roll < 70:
		return func(ctx context.Context, api *client.Client) error {
			return firstPage(api.Claims(ctx, r.id, start, start.Add(24*time.Hour)))
		}
	default:
		search := client.Search{Kind: r.kind, Near: r.at, WithinKM: oneOf(c.rng, radiiKM[r.kind]), Start: start, End: end}
		return func(ctx context.Context, api *client.Client) error { return firstPage(api.Available(ctx, search)) }
	}
}

func firstPage[T any](list iter.Seq2[T, error]) error {
	for _, err := range list {
		return err
	}
	return nil
}
