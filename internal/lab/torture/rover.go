package torture

import (
	"cmp"
	"context"
	"net/url"
	"time"

	"emberline/client"
	"emberline/internal/lab/history"
	"emberline/internal/lab/traffic"
)

// A job is a resource and a booking of it that only one crew changes, so nearly every change takes effect.
// That crew is a rover: it goes to another replica for each change.
type job struct {
	resource, booking string
	version           string // as the crew last knew it
	changes           int
}

// takeJob makes the crew a rover, and returns the writes that set its job up.
func (c *crew) takeJob() []client.Write {
	c.job = &job{resource: "J-" + c.name, booking: "job-of-" + c.name}
	c.job.version = c.job.booking
	return []client.Write{
		{ID: c.job.resource, PutResource: c.job.moved()},
		{ID: c.job.booking, Book: &client.Book{Needs: c.job.shifted()}},
	}
}

// moved and shifted never give the same answer twice in a row, so a read shows which change stands.
func (j *job) moved() *client.Resource {
	j.changes++
	return &client.Resource{ID: j.resource, Kind: "dozer", Lat: 40 + float64(j.changes%10_000)/1000, Lon: -120, InService: j.changes%20 != 0}
}

func (j *job) shifted() []client.Need {
	j.changes++
	start := traffic.SeasonStart.Add(time.Duration(j.changes%1000) * time.Hour)
	return []client.Need{{Resource: j.resource, Start: start, End: start.Add(time.Hour)}}
}

func (c *crew) rove(ctx context.Context) {
	c.roam()
	j, w := c.job, client.Write{ID: c.newID()}
	switch roll := c.rng.IntN(100); {
	case roll < 35:
		w.PutResource = j.moved()
	case roll < 75:
		w.Amend = &client.Amend{Booking: j.booking, Needs: j.shifted()}
		j.version = w.ID
	case roll < 97:
		w.Amend = &client.Amend{Booking: j.booking, Needs: j.shifted(), IfVersion: c.version(ctx)}
		j.version = w.ID
	default:
		// The booking may outlive the cancel, and then it is in the way of one amend in a thousand.
		w.Cancel = &client.Cancel{Booking: j.booking, IfVersion: c.version(ctx)}
		c.remember(w)
		c.submit(ctx, []client.Write{w})
		w = client.Write{ID: c.newID(), Book: &client.Book{Needs: j.shifted()}}
		j.booking, j.version = w.ID, w.ID
	}
	c.remember(w)
	c.submit(ctx, []client.Write{w})
	if c.chance(25) {
		c.read(ctx)
	}
}

// version is what the crew takes its booking's version to be: what it reads, or else its own last amend.
func (c *crew) version(ctx context.Context) string {
	if c.chance(50) {
		op := &history.Op{Kind: history.ReadBooking, Key: c.job.booking, StaleOK: c.chance(50)}
		if c.send(ctx, op, url.Values{"timeout": {readWait}}).Booking != nil {
			return cmp.Or(op.Booking.Version, c.job.version)
		}
	}
	return c.job.version
}
